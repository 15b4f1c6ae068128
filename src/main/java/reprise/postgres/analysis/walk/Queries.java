package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.effects.CodeEffects;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.effects.ResultFacts.Order;
import reprise.postgres.analysis.effects.ResultParts;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Command.Locking;
import reprise.postgres.sql.parse.Command.Query;
import reprise.postgres.sql.parse.Command.Select;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.parse.From;
import reprise.postgres.sql.text.OrderBy;
import reprise.postgres.sql.text.Tokens;

/** Follows a query: what it reads and locks, and what can be proved of its rows and their order. */
public record Queries(Analysis analysis) {
  private static final Select ALL_COLUMNS =
      Select.of(List.of(new Expr.Name(List.of(), true)), List.of());

  /** {@code inherited} is a FOR UPDATE outside it that applies to its tables. */
  ResultFacts of(Query query, Scope outer, Locking inherited) {
    Scope scope = outer.inner();
    scope.mayStop = !query.limits().isEmpty() || !analysis.isOwn(query);
    var parts = new PartFinder(analysis, scope);
    scope.parts = parts;
    with(query.with(), scope);
    Locking locking = query.locking().and(inherited);
    Select select =
        switch (query.body()) {
          case Select own -> own;
          case Command.Values values -> selectAll(values(values, scope), scope);
          case Command.Combination both ->
              selectAll(
                  scope.source(List.of(), analysis.results, () -> combine(both, scope, locking)),
                  scope);
        };
    ResultFacts rows = select(query, select, scope, locking, parts);
    noteReads(scope, locking, analysis.isOwn(query));
    if (!select.into().isEmpty()) {
      new DdlCommands(analysis).selectInto(select.into(), scope);
    }
    CodeEffects whole = parts.close();
    QueryResult result = scope.result;
    if (result != null) {
      analysis.results.note(rows, result);
      result.passesConditions =
          query.limits().isEmpty()
              && !query.cutsTies()
              && select.distinctOn().isEmpty()
              && !(select.groupingSets() || scope.hasWindows || locking.locks())
              && whole.onlyReads();
    }
    if (locking.locks()) {
      scope.sources.forEach(source -> analysis.noteComputed(source, whole));
    }
    return rows;
  }

  public void with(Command.With with, Scope scope) {
    if (with.recursive()) {
      with.queries()
          .forEach(it -> scope.queries.put(it.alias().name(), ResultFacts.unlisted(Order.FIXED)));
    }
    for (Command.NamedQuery named : with.queries()) {
      Supplier<ResultFacts> follow =
          () -> {
            ResultFacts rows = analysis.run(named.query(), scope, Locking.NONE);
            if (named.query() instanceof Query query && query.locking().skipsLocked()) {
              // A queue has far too many rows for a look-up, which would read its base.
              analysis.results.forget(rows);
            }
            // A recursive query may pass a value from one column to another.
            return with.recursive() ? rows.with(null) : rows;
          };
      scope.queries.put(
          named.alias().name(), scope.source(named.alias().columns(), analysis.results, follow));
    }
  }

  /** Notes the access to each table of a level, once all its clauses have been read. */
  private void noteReads(Scope scope, Locking locking, boolean outermost) {
    boolean alone = scope.sources.size() == 1;
    scope.sources.forEach(
        source -> noteRead(source, scope, locking.on(source.name), alone, outermost));
  }

  void noteRead(Source source, Scope scope, Locking locking, boolean alone, boolean outermost) {
    Table table = source.table;
    if (table == null) {
      return;
    }
    var keys = new KeyFinder(source, scope, analysis);
    RowReach rows = keys.selected();
    if (locking.locks()) {
      boolean own = alone && outermost;
      long exposed = alone ? keys.exposed(rows, own) : source.used;
      var lock = new Effects.Access(table, Effects.Mode.LOCK, rows, source.used, exposed, 0, own);
      analysis.add(lock);
      analysis.effects.locking.forUpdate |= locking.forUpdate();
      boolean shown = outermost && showsAllItLocks(source, scope);
      analysis.selections.ofSource(
          lock, keys, shown ? Selection.Reach.SHOWN : Selection.Reach.MATCHING);
      analysis.effects.recomputed.equalities.put(lock, keys.equalities());
    }
    // FOR KEY SHARE gives its snapshot's version of a row whose key has not changed.
    if (!locking.locks() || locking.keyOnly()) {
      var read =
          new Effects.Access(table, Effects.Mode.READ, rows, source.used, source.used, 0, false);
      analysis.add(read);
      analysis.selections.ofSource(read, keys, Selection.Reach.MATCHING);
      if (alone && table.withCode().isEmpty() && onlyTotals(scope)) {
        analysis.effects.totals.add(read);
      }
    }
    if (locking.skipsLocked()) {
      analysis.effects.doubts.add(Doubt.SKIPS_LOCKED);
      analysis.effects.locking.skipping.add(table);
    }
  }

  /** A result tells which table a column is of, and not through which source. */
  private boolean showsAllItLocks(Source source, Scope scope) {
    return !analysis.effects.command.has("offset")
        && scope.sources.stream()
            .allMatch(it -> it == source || (it.table != null && it.table != source.table));
  }

  /** A plan relies on a unique key only to join, group or sort. A scan comes to every row. */
  private static boolean onlyTotals(Scope scope) {
    return scope.aggregates
        && scope.groups.isEmpty()
        && scope.correlated == 0
        && !(scope.aggregatesInOrder || scope.joinsSubquery || scope.callsInOrder || scope.draws);
  }

  /** The order of a level's rows as they come from its sources. */
  static Order orderOfSources(Scope scope) {
    var all = new Proofs(scope, List.of());
    if (all.hasOneOrder()) {
      return Order.FIXED;
    }
    boolean open = all.openSources().stream().anyMatch(it -> it.rows.order() == Order.OPEN);
    return open ? Order.OPEN : Order.UNKNOWN;
  }

  private Select selectAll(ResultFacts rows, Scope scope) {
    analysis.sources.derived(rows, From.Alias.NONE, scope);
    return ALL_COLUMNS;
  }

  private ResultFacts values(Command.Values values, Scope scope) {
    var cells = new ArrayList<List<ValueType>>();
    List<List<Term>> rows =
        values.rows().stream().map(it -> analysis.terms.all(it, scope)).toList();
    for (List<Term> terms : rows) {
      for (int i = 0; i < terms.size(); i++) {
        if (i == cells.size()) {
          cells.add(new ArrayList<>());
        }
        cells.get(i).add(terms.get(i).type());
      }
    }
    List<ValueType> types = cells.stream().map(ValueType::either).toList();
    List<String> names =
        IntStream.rangeClosed(1, types.size()).mapToObj(i -> "column" + i).toList();
    List<String> key = values.rows().size() == 1 ? List.of() : null;
    return analysis.results.noteListed(
        new ResultFacts(ResultFacts.columns(names, types), true, Order.FIXED, key, true, 0),
        scope,
        rows);
  }

  private ResultFacts combine(Command.Combination both, Scope scope, Locking locking) {
    ResultFacts left = analysis.run(both.left(), scope, locking);
    ResultFacts right = analysis.run(both.right(), scope, locking);
    List<ValueType> ours = List.copyOf(left.columns().values());
    List<ValueType> theirs = List.copyOf(right.columns().values());
    boolean aligned = left.complete() && right.complete() && ours.size() == theirs.size();
    var types = new ArrayList<ValueType>();
    for (int i = 0; i < ours.size(); i++) {
      ValueType other = aligned ? theirs.get(i) : right.anyType();
      types.add(ours.get(i).or(other));
      if (BadRowFinder.mayNotUnify(List.of(ours.get(i), other))) {
        scope.risk.mayFail(true);
      }
    }
    List<String> names = List.copyOf(left.columns().keySet());
    boolean listed = left.listed() && right.listed();
    var rows =
        new ResultFacts(
            ResultFacts.columns(names, types), left.complete(), Order.OPEN, null, listed, 0);
    if (both.appends()) {
      // A parallel plan mixes the rows of both.
      boolean open =
          Stream.of(left, right).allMatch(it -> it.isOneRow() || it.order() == Order.OPEN);
      ResultParts first = left.parts();
      ResultParts second = right.parts();
      rows =
          rows.ordered(
                  listed ? left.order().then(right.order()) : open ? Order.OPEN : Order.UNKNOWN,
                  null)
              .with(aligned && first != null && second != null ? first.append(second) : null);
    } else {
      analysis.choices.picksAmongEqual(rows.anyType(), () -> false);
    }
    analysis.results.noteSame(rows, left, right);
    return rows;
  }

  private ResultFacts select(
      Query query, Select select, Scope scope, Locking locking, PartFinder parts) {
    analysis.sources.from(select.from(), select.where(), scope, locking);
    scope.windows = select.windows();
    parts.decidesRows();
    var shown = new SelectList(analysis, select.targets(), mergesColumns(select.from()), scope);
    scope.groups = select.groups().stream().map(shown::groupItem).toList();
    scope.groupingSets = select.groupingSets();
    if (select.having() != null) {
      analysis.terms.test(select.having(), scope);
      analysis.effects.badRows.shield();
    }
    List<Term> distinctOn = select.distinctOn().stream().map(shown::sortItem).toList();
    Supplier<List<Term>> sort = () -> sortItems(query.order(), shown, scope);
    boolean keepsAll = query.limits().isEmpty() && distinctOn.isEmpty() && !locking.locks();
    List<Term> sorted = analysis.isOwn(query) && keepsAll ? parts.onlyOrders(sort) : sort.get();
    List<Term> limits = analysis.terms.all(query.limits(), scope);
    limits.forEach(it -> BadRowFinder.specifies(it, scope));

    parts.check();
    analysis.noteBadRows(BadRowFinder.conclude(analysis.effects.badRows, scope));
    analysis.choices.merge(scope.groups, scope);
    analysis.choices.merge(
        select.distinct() && distinctOn.isEmpty() ? shown.terms : List.of(), scope);
    var ties = Proofs.afterGrouping(scope, sorted);
    analysis.choices.openUnless(!scope.callsInOrder || showsInOneOrder(ties, scope));
    boolean counted = analysis.isOwn(query) && !Choices.isGrouped(scope) && !select.distinct();
    analysis.effects.generation.unordered |=
        scope.draws && !counted && !showsInOneOrder(ties, scope);

    Order order = order(select, shown, sorted, ties, scope, locking);
    analysis.choices.openUnless(distinctOn.isEmpty() || order == Order.FIXED);
    if (query.cutsTies() && order != Order.FIXED) {
      analysis.cutsOpenOrder(query);
    }
    if (shown.complete) {
      scope.result = shown.result();
    }
    analysis.ordersRows |=
        !sorted.isEmpty() && distinctOn.isEmpty() && !analysis.isOwn(query) && !mayTakeOne(query);
    scope.assumed.forEach(analysis.choices::assume);
    ResultParts found = parts.finish();
    if (analysis.isOwn(query)) {
      analysis.effects.result.leavesNoChoice =
          showsInOneOrder(Proofs.afterGrouping(scope, List.of()), scope);
    }
    if (counted) {
      if (shown.complete) {
        analysis.selections.noteShown(shown.terms);
      }
      Tokens sql = analysis.effects.command;
      if (limits.size() == 1
          && !sorted.isEmpty()
          && sql.is(0, "select")
          && !sql.has("offset")
          && scope.sets == null
          && !(scope.hasWindows || locking.locks() || analysis.effects.executes)) {
        OrderBy.descendsFirst(sql)
            .ifPresent(it -> analysis.selections.noteCut(sorted.getFirst(), it, limits.getFirst()));
      }
      analysis.approximate.noteShown(shown.terms, sorted);
    }
    SequencedMap<String, ValueType> columns = shown.columns();
    List<String> key = scope.sets == null ? key(select, shown, columns, distinctOn, scope) : null;
    boolean listed = scope.sources.stream().allMatch(it -> it.rows.listed());
    return new ResultFacts(columns, shown.complete, order, key, listed, scope.correlated)
        .with(select.distinct() || scope.sets != null ? null : found);
  }

  /** Whether its ORDER BY may only be there to pick a row. A client's LIMIT is a parameter. */
  private static boolean mayTakeOne(Query query) {
    return query.limits().stream()
        .anyMatch(it -> it instanceof Expr.Parameter || it.equals(new Expr.Constant("1")));
  }

  /** Whether its select list is computed in one order of rows, which a window's sort may alter. */
  private static boolean showsInOneOrder(Proofs ties, Scope scope) {
    return scope.sortsOfWindows.isEmpty() ? ties.hasOneOrder() : ties.isOneRow();
  }

  /** What a query sorts by decides which rows it locks first. */
  private List<Term> sortItems(List<Expr> items, SelectList shown, Scope scope) {
    scope.sorting = true;
    List<Term> sorted = items.stream().map(shown::sortItem).toList();
    scope.sorting = false;
    if (sorted.stream().anyMatch(it -> it.is(ValueType.Trait.OBJECT_ID))) {
      analysis.effects.doubts.add(Doubt.SERVER_STATE);
    }
    return sorted;
  }

  private Order order(
      Select select,
      SelectList shown,
      List<Term> sorted,
      Proofs ties,
      Scope scope,
      Locking locking) {
    boolean grouped = Choices.isGrouped(scope) || select.groupingSets();
    boolean reorders = select.distinct() || scope.hasWindows;
    boolean fixed =
        (grouped ? ties.isOneGroup() : reorders ? ties.isOneRow() : ties.hasOneOrder())
            || (!locking.locks() && ties.looksAlike(shown.terms));
    if (fixed && (scope.sets == null || scope.sets == Order.FIXED)) {
      return Order.FIXED;
    }
    if (fixed && sorted.isEmpty() && ties.isOneRow() && scope.sets == Order.OPEN) {
      return Order.OPEN;
    }
    if (!sorted.isEmpty()) {
      return Order.UNKNOWN;
    }
    Order rows = grouped || select.distinct() ? Order.OPEN : orderOfSources(scope);
    boolean inParts =
        !select.distinct()
            && (analysis.ordersRows
                || analysis.schema.returnsSet(scope.context.dynamic().routine()))
            && ((scope.sets != null && scope.sets != Order.OPEN)
                || (!grouped && scope.sources.stream().anyMatch(Queries::hasOrder)));
    return rows == Order.FIXED || inParts ? Order.UNKNOWN : rows;
  }

  private static boolean hasOrder(Source source) {
    return source.rows.order() != Order.OPEN && !source.rows.isOneRow();
  }

  /** The shown columns that tell its rows apart, if the one likely choice of them does. */
  private static @Nullable List<String> key(
      Select select,
      SelectList shown,
      SequencedMap<String, ValueType> columns,
      List<Term> distinctOn,
      Scope scope) {
    if (select.groupingSets()) {
      return null;
    }
    boolean grouped = Choices.isGrouped(scope);
    var none = new Proofs(scope, List.of());
    if (grouped ? none.isOneGroup() : none.isOneRow()) {
      return List.of();
    }
    List<Long> merged =
        (distinctOn.isEmpty() ? scope.groups : distinctOn).stream().map(Term::id).toList();
    List<Integer> places =
        IntStream.range(0, shown.terms.size())
            .filter(
                i ->
                    merged.isEmpty()
                        ? isKey(shown.terms.get(i))
                        : merged.contains(shown.terms.get(i).id()))
            .boxed()
            .toList();
    List<Term> items = places.stream().map(shown.terms::get).toList();
    boolean unique =
        merged.isEmpty()
            ? new Proofs(scope, items).isOneRow()
            : items.stream().map(Term::id).toList().containsAll(merged);
    List<String> names = List.copyOf(columns.keySet());
    return unique ? places.stream().map(names::get).toList() : null;
  }

  private static boolean isKey(Term term) {
    return term.field() instanceof Term.Field(Source source, String column) && source.isKey(column);
  }

  private static boolean mergesColumns(List<From> items) {
    return items.stream()
        .anyMatch(
            item ->
                item instanceof From.Join join
                    && (join.natural()
                        || !join.using().isEmpty()
                        || mergesColumns(List.of(join.left(), join.right()))));
  }
}
