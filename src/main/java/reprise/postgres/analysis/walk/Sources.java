package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.tables.ValueType.Trait;
import reprise.postgres.raw.Hints;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Command.Locking;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.parse.From;

/** Adds the items of a FROM clause to their level, with the conditions that their rows meet. */
public record Sources(Analysis analysis) {
  private static final Set<String> SERVER_SCHEMAS = Set.of("pg_catalog", "information_schema");

  public void from(List<From> items, @Nullable Expr where, Scope scope, Locking locking) {
    items.forEach(item -> add(item, scope, locking));
    if (where != null) {
      Conditions.constrain(analysis.terms.test(where, scope), scope.sources);
    }
    checkCalls(scope);
  }

  /** Joins more items to the target of a write. */
  void joinTo(Source target, Command.Change change, Scope scope) {
    var joined = new ArrayList<Source>();
    change.from().forEach(item -> joined.addAll(add(item, scope, Locking.NONE)));
    if (change.where() != null) {
      Conditions.constrain(
          analysis.terms.test(change.where(), scope),
          confined(change.join(), List.of(target), joined));
    }
    checkCalls(scope);
  }

  /**
   * The plan decides how often a condition or a lateral function runs, unless one whole scan gives
   * it its rows.
   */
  private void checkCalls(Scope scope) {
    for (Choices.Runs runs : List.of(Choices.Runs.NOTICES, Choices.Runs.WRITES)) {
      long functions = scope.callingSources.stream().filter(it -> it.compareTo(runs) >= 0).count();
      if ((scope.calls.compareTo(runs) >= 0 || functions > 0)
          && !scope.sources.isEmpty()
          && !isOneScan(scope, functions)) {
        analysis.choices.leaveToServer(runs);
      }
    }
  }

  /** Leaves that many of its sources aside. */
  private static boolean isOneScan(Scope scope, long functions) {
    Source scanned = scope.sources.getFirst();
    boolean mayBeJoin = scanned.table == null ? scanned.query != null : scanned.table.hasKind("v");
    return scope.sources.stream().allMatch(it -> it.rows.listed() && it.rows.isOneRow())
        || (scope.sources.size() - functions == 1
            && (!(mayBeJoin || scope.joinsSubquery || scope.mayStop)
                || new Proofs(scope, List.of(), List.of(scanned)).isOneRow()
                || (scanned.rows.listed() && !scope.joinsSubquery)));
  }

  /** A table or a view, with the code that any access to it runs. */
  public Source table(From.Relation item, Scope scope, Locking locking) {
    Table table = analysis.schema.table(item.name());
    noteKind(item, table);
    if (!scope.context.nested()) {
      analysis.effects.named.add(table);
    }
    ResultFacts rows =
        scope.source(
            item.alias().columns(),
            analysis.results,
            () -> analysis.routines.onAccess(table, locking.ofAll()));
    long usedByPolicies = analysis.routines.usedByPolicies(table);
    Table triggeredBy = scope.context.triggeredBy();
    boolean plain =
        item.alias().columns().isEmpty()
            && (triggeredBy == null
                || !new Triggers(analysis.schema, triggeredBy).mayShadow(item.name()));
    Source source = add(item.name(), item.alias(), table, rows, plain, scope);
    source.schema = item.alias().name().isEmpty() ? item.schema() : "";
    source.qualifier = item.schema();
    source.used |= usedByPolicies;
    source.tested |= usedByPolicies;
    return source;
  }

  Source derived(ResultFacts rows, From.Alias alias, Scope scope) {
    return add("", alias, null, rows, false, scope);
  }

  private Source add(
      String name,
      From.Alias alias,
      @Nullable Table table,
      ResultFacts rows,
      boolean plain,
      Scope scope) {
    var source =
        new Source(
            analysis.nextNumber(),
            alias.name().isEmpty() ? name : alias.name(),
            table,
            rows.renamed(alias.columns()),
            plain);
    scope.sources.add(source);
    analysis.results.read(source, scope, rows);
    return source;
  }

  private List<Source> add(From item, Scope scope, Locking locking) {
    return switch (item) {
      case From.Relation relation -> {
        ResultFacts query = relation.schema().isEmpty() ? scope.query(relation.name()) : null;
        yield List.of(
            query == null
                ? table(relation, scope, locking)
                : add(relation.name(), relation.alias(), null, query, false, scope));
      }
      case From.Derived(var query, From.Alias alias, boolean lateral) -> {
        List<Source> visible = lateral ? List.copyOf(scope.sources) : List.of();
        Supplier<ResultFacts> follow =
            () -> seeingOnly(visible, scope, () -> analysis.run(query, scope, locking.ofAll()));
        Source source =
            derived(scope.source(alias.columns(), analysis.results, follow), alias, scope);
        source.query = query;
        yield List.of(source);
      }
      case From.Functions functions -> List.of(functions(functions, scope));
      case From.Join join -> join(join, scope, locking);
    };
  }

  private void noteKind(From.Relation item, Table table) {
    Effects effects = analysis.effects;
    boolean isSequence = !analysis.schema.sequences(item.name()).isEmpty();
    effects.generation.peeksAtSequences |= isSequence || Hints.PEEKS.contains(item.name());
    if (isSequence
        || SERVER_SCHEMAS.contains(item.schema())
        || (item.name().startsWith("pg_") && !analysis.schema.hasTable(item.name()))) {
      effects.doubts.add(Doubt.SERVER_STATE);
    }
    if (item.sampled()) {
      effects.doubts.add(Doubt.VOLATILE);
    }
    if (table.hasKind("f")) {
      effects.doubts.add(Doubt.REMOTE);
    }
    if (table.hasKind("m")) {
      effects.doubts.add(Doubt.MATERIALIZED);
    }
  }

  /** They run once, unless their arguments come from other sources. */
  private Source functions(From.Functions item, Scope scope) {
    boolean calledInOrder = scope.callsInOrder;
    Choices.Runs called = scope.calls;
    scope.calls = Choices.Runs.UNSEEN;
    List<Term> calls = analysis.terms.all(item.calls(), scope);
    long correlated = Term.sourcesOf(calls);
    if ((correlated & scope.bits()) != 0) {
      scope.callingSources.add(scope.calls);
    }
    scope.calls = called;
    scope.callsInOrder &= calledInOrder || (correlated & scope.bits()) != 0;
    String name = item.calls().getFirst() instanceof Expr.Call call ? call.name() : "";
    ResultFacts.Order order = scope.sets;
    scope.sets = null;
    scope.zipsOpenSets = false;
    if (order == null
        && !analysis.schema.routines(name).stream().allMatch(Catalog.Routine::isReadable)) {
      order = ResultFacts.Order.UNKNOWN;
    }
    analysis.choices.openUnless(
        (!item.numbered() && calls.size() == 1)
            || order == null
            || order == ResultFacts.Order.FIXED);
    var rows =
        new ResultFacts(
            columns(item, calls),
            false,
            order == null ? ResultFacts.Order.FIXED : order,
            order == null ? List.of() : null,
            analysis.schema.routines(name).isEmpty(),
            correlated);
    Source source = add(name, item.alias(), null, rows, false, scope);
    if (name.equals("unnest")
        && analysis.schema.routines(name).isEmpty()
        && calls.size() == 1
        && item.columns().isEmpty()
        && !item.alias().columns().isEmpty()) {
      source.arrays = calls.getFirst().operands();
    }
    return source;
  }

  /** Those that the item defines, behind one with no name that stands for any other. */
  private SequencedMap<String, ValueType> columns(From.Functions item, List<Term> calls) {
    ValueType any = Term.typeFrom(calls);
    var columns = ResultFacts.columns(List.of(""), List.of(any));
    for (From.Column column : item.columns()) {
      ValueType type =
          Overloads.ofCast(analysis.schema, column.type(), any.with(Trait.VARIES).as(25));
      columns.put(column.name(), type);
      if (type.is(Trait.TIME)) {
        calls.forEach(analysis.terms.texts::unpack);
      }
    }
    return columns;
  }

  private List<Source> join(From.Join join, Scope scope, Locking locking) {
    List<Source> left = add(join.left(), scope, locking);
    List<Source> right = add(join.right(), scope, locking);
    var both = new ArrayList<>(left);
    both.addAll(right);
    List<Source> constrained = confined(join.kind(), left, right);
    Expr on = join.on();
    long tested = Proofs.bitsOf(both);
    if (on != null) {
      Term condition = seeingOnly(both, scope, () -> analysis.terms.test(on, scope));
      Conditions.constrain(condition, constrained);
      tested = condition.sources();
    }
    join.using().forEach(column -> using(column, left, right, constrained, scope));
    if (join.natural()) {
      analysis.calls.operator("=", scope);
      both.forEach(source -> source.use("*", true));
    }
    if (join.kind() == From.Join.Kind.FULL) {
      both.forEach(source -> source.mayBeAbsent(Proofs.bitsOf(both)));
    } else if (join.kind() != From.Join.Kind.INNER) {
      long deciders =
          constrained.stream()
              .mapToLong(it -> it.rows.correlated())
              .reduce(tested, (a, b) -> a | b);
      constrained.forEach(source -> source.mayBeAbsent(deciders & ~Proofs.bitsOf(constrained)));
    }
    if (!join.alias().name().isEmpty()) {
      both.forEach(source -> source.hideBehind(join.alias()));
    }
    return both;
  }

  private void using(
      String column, List<Source> left, List<Source> right, List<Source> constrained, Scope scope) {
    analysis.calls.operator("=", scope);
    var sides = new ArrayList<Term>();
    for (List<Source> side : List.of(left, right)) {
      List<Source> having = side.stream().filter(it -> it.mayHave(column)).toList();
      having.forEach(source -> source.use(column, true));
      if (having.size() == 1) {
        sides.add(having.getFirst().term(column));
      }
    }
    if (sides.size() == 2) {
      Conditions.equate(sides.getFirst(), sides.getLast(), constrained);
    }
  }

  /** The sources of a join whose rows count only if they meet its condition. */
  private static List<Source> confined(From.Join.Kind kind, List<Source> left, List<Source> right) {
    return switch (kind) {
      case INNER -> Stream.concat(left.stream(), right.stream()).toList();
      case LEFT -> right;
      case RIGHT -> left;
      case FULL -> List.of();
    };
  }

  /** Follows a part in which the names of the level's other sources mean an outer query's. */
  private static <T> T seeingOnly(List<Source> visible, Scope scope, Supplier<T> follow) {
    List<Source> all = List.copyOf(scope.sources);
    scope.sources.retainAll(visible);
    T result = follow.get();
    scope.sources.clear();
    scope.sources.addAll(all);
    return result;
  }
}
