package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.effects.Batch;
import reprise.postgres.analysis.effects.CodeEffects;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.effects.ResultFacts.Order;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.tables.ValueType.Trait;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Command.Change;
import reprise.postgres.sql.parse.Command.Insert;
import reprise.postgres.sql.parse.Command.Locking;
import reprise.postgres.sql.parse.Command.OnConflict;
import reprise.postgres.sql.parse.Expr;

/** Follows one INSERT, UPDATE, DELETE or MERGE as far as the rows and columns that it writes. */
final class WriteCommands {
  /** An item of SET. */
  private record Assigned(List<String> columns, Term value) {}

  private final Analysis analysis;
  private final Effects effects;
  private final Writes writes;
  private final Scope scope;
  private final RepeatedWrites repeated;

  /** Whether the client's row count is that of this write. */
  private final boolean own;

  private final List<Assigned> assigned = new ArrayList<>();

  /** What runs for a row before it is locked. */
  private final CodeEffects computed = new CodeEffects();

  /** The bits of the sources that its RETURNING depends on. */
  private long shownSources;

  /** That of its RETURNING, if all its columns are known. */
  private @Nullable QueryResult result;

  /** Those of the last row that its VALUES lists. */
  private List<Term> inserted = List.of();

  WriteCommands(Analysis analysis, Command command, Command.With with, Scope outer) {
    this.analysis = analysis;
    effects = analysis.effects;
    writes = analysis.writes;
    scope = outer.inner();
    repeated = new RepeatedWrites(analysis, scope);
    own =
        analysis.isOwn(command)
            && with.queries().stream().allMatch(it -> it.query() instanceof Command.Query);
    effects.writing.indirect |= !own && !scope.context.nested();
    analysis.queries.with(with, scope);
  }

  /** Whether a statement has a result, beside its count of rows. */
  static boolean returnsRows(Command command) {
    return switch (command) {
      case Insert insert -> !insert.returning().targets().isEmpty();
      case Change change -> !change.returning().targets().isEmpty();
      default -> command instanceof Command.Query || command instanceof Command.Dynamic;
    };
  }

  ResultFacts insert(Insert insert) {
    Table table = analysis.schema.table(insert.target().name());
    var insertion = new Insertion(insert, table);
    Order order = insertedOrder(insert, insertion, table);
    boolean listed = order == Order.FIXED;
    effects.writing.fixedOrder |= own && listed;
    effects.generation.unordered |= !own && !listed;
    // Where several rows of a query may compete for one row of a write, their order decides.
    analysis.choices.openUnless(listed || insert.onConflict() != OnConflict.SKIP);
    analysis.noteBadRows(!listed);
    if (!listed) {
      analysis.repeats.manyRows(table, own);
    }
    if (insert.overridesUser()) {
      // A replay's identity columns are plain defaults, which override nothing.
      effects.doubts.add(Doubt.GENERATED);
    }
    Source target = analysis.sources.table(insert.target(), scope, Locking.NONE);
    target.aliases.add("excluded");
    insert.assignments().forEach(it -> assign(it, target));
    analysis.terms.all(insert.conditions(), scope);
    repeated.conditions();
    analysis.noteWrites(repeated.of(insertion, target));
    ResultFacts returned = returning(insert.returning(), target, order);

    var keys = new KeyFinder(target, scope, analysis);
    RowReach rows = writes.insert(insertion, keys, target.used, own, inserted);
    if (insert.onConflict() == OnConflict.UPDATE) {
      writes.updateOnConflict(table, keys, rows, changed(table), columns(WriteCommands::isDefault));
    }
    if (scope.readByCalls.stream().anyMatch(it -> it.table() == table)) {
      analysis.repeats.orderedValue();
    }
    noteResult(returned, insert.returning(), target, false);
    return returned;
  }

  ResultFacts change(Change change) {
    analysis.trace(computed, () -> compute(change));
    Source target = scope.sources.getFirst();
    Table table = Objects.requireNonNull(target.table);
    boolean oneRow = new Proofs(scope, List.of()).openSources().stream().noneMatch(target::equals);
    ResultFacts returned = returning(change.returning(), target, oneRow ? Order.FIXED : Order.OPEN);
    analysis.noteBadRows(BadRowFinder.conclude(effects.badRows, scope));
    analysis.choices.openUnless(!change.atCursor());

    List<Source> joined = scope.sources.subList(1, scope.sources.size());
    joined.forEach(it -> analysis.queries.noteRead(it, scope, Locking.NONE, false, false));
    if (!oneRow || change.kind() == Change.Kind.MERGE) {
      analysis.repeats.manyRows(table, own);
      analysis.noteBadRows(change.kind() != Change.Kind.DELETE);
      collides(writes.mayCollide(table, columns(it -> it.is(Trait.VARIES))));
    }
    var keys = new KeyFinder(target, scope, analysis);
    RowReach rows = keys.selected();
    int first = effects.accesses.size();
    CodeEffects written =
        analysis.trace(() -> write(change, target, rows, keys.exposed(rows, own)));
    analysis.noteComputed(target, computed);
    if (change.kind() != Change.Kind.MERGE) {
      describeRows(change, effects.accesses.get(first), keys);
    }
    effects.generation.unordered |= !own && !oneRow && (scope.draws || written.draws);
    if (scope.callsInOrder || written.changesAnyOf(scope.readByCalls)) {
      analysis.repeats.orderedValue();
    }
    if (change.kind() != Change.Kind.MERGE) {
      analysis.choices.openUnless(takesNothingFrom(joined) || matchesOnce(change, joined));
    }
    ResultFacts facts =
        returned.ordered(returned.order(), oneRow && joined.isEmpty() ? List.of() : null);
    if (change.kind() != Change.Kind.MERGE) {
      noteResult(facts, change.returning(), target, change.kind() == Change.Kind.DELETE);
    }
    return facts;
  }

  private void describeRows(Change change, Effects.Access access, KeyFinder keys) {
    analysis.selections.ofSource(access, keys, Selection.Reach.MATCHING);
    effects.recomputed.equalities.put(access, keys.equalities());
    if (access.own() && change.where() == null && change.from().isEmpty() && !change.atCursor()) {
      effects.unconditional.add(access);
    }
    if (own
        && assigned.stream()
            .anyMatch(
                it -> it.value.expr() instanceof Expr.Call call && call.name().equals("nextval"))) {
      effects.recomputed.counted = access;
    }
  }

  private void compute(Change change) {
    Source target = analysis.sources.table(change.target(), scope, Locking.NONE);
    analysis.sources.joinTo(target, change, scope);
    change.others().forEach(it -> analysis.terms.of(it, scope));
    repeated.conditions();
    change.assignments().forEach(it -> assign(it, target));
    if (change.kind() != Change.Kind.DELETE) {
      Objects.requireNonNull(target.table)
          .definitions
          .forEach(it -> analysis.routines.sql(it.checks(), null));
    }
  }

  private void write(Change change, Source target, RowReach rows, long exposed) {
    Table table = Objects.requireNonNull(target.table);
    if (change.kind() == Change.Kind.MERGE) {
      analysis.noteOverwrite();
    } else {
      analysis.noteWrites(repeated.of(change, target, table));
    }
    switch (change.kind()) {
      case UPDATE -> {
        writes.update(table, rows, target.used, exposed, changed(table), own);
        analysis.trace(computed, () -> writes.fill(table, columns(WriteCommands::isDefault)));
      }
      case DELETE -> writes.delete(table, rows, target.used, exposed, own);
      case MERGE -> writes.any(table);
    }
  }

  private Order insertedOrder(Insert insert, Insertion insertion, Table table) {
    Command query = insert.rows();
    List<ValueType> types = insertion.columns.stream().map(table::typeOf).toList();
    if (query == null) {
      effects.times.copiesTimes =
          types.isEmpty() || types.stream().anyMatch(it -> it.is(Trait.TIME));
      return Order.FIXED;
    }
    if (insertion.isFromQuery()) {
      ResultFacts rows = analysis.run(query, scope, Locking.NONE);
      repeated.inserted(Expr.DEFAULT);
      List<ValueType> given = List.copyOf(rows.columns().values());
      for (int i = 0; i < Math.min(given.size(), types.size()); i++) {
        if (given.get(i).is(Trait.OBJECT_ID) && types.get(i).isNumericId()) {
          effects.doubts.add(Doubt.SERVER_STATE);
        }
      }
      return rows.order();
    }
    for (List<Expr> row : insertion.rows) {
      inserted = new ArrayList<>();
      for (int i = 0; i < row.size(); i++) {
        ValueType type = i < types.size() ? types.get(i) : ValueType.PLAIN;
        Term value = analysis.terms.of(row.get(i), type, scope);
        repeated.inserted(row.get(i));
        inserted.add(value);
        analysis.terms.convert(value, type, scope);
      }
    }
    analysis.choices.openUnless(!scope.zipsOpenSets);
    return Objects.requireNonNullElse(scope.sets, Order.FIXED);
  }

  private void assign(Command.Assignment assignment, Source target) {
    analysis.terms.all(assignment.subscripts(), scope);
    Term value = analysis.terms.of(assignment.value(), scope);
    for (String column : assignment.columns()) {
      analysis.terms.convert(value, Objects.requireNonNull(target.table).typeOf(column), scope);
      if (assignment.partial()) {
        target.use(column, false);
      }
    }
    assigned.add(new Assigned(assignment.columns(), value));
    repeated.assigned(assignment, value);
  }

  private ResultFacts returning(Command.Returning returning, Source target, Order order) {
    if (scope.context.triggeredBy() == null) {
      target.aliases.addAll(returning.aliases());
    }
    var shown = new SelectList(analysis, returning.targets(), false, scope);
    shownSources = Term.sourcesOf(shown.terms);
    result = shown.complete ? shown.result() : null;
    return new ResultFacts(shown.columns(), shown.complete, order, null, false, 0);
  }

  private void noteResult(
      ResultFacts rows, Command.Returning returning, Source target, boolean old) {
    boolean namesVersions =
        returning.targets().stream()
            .anyMatch(
                it ->
                    it.value() instanceof Expr.Name name
                        && name.parts().stream().anyMatch(returning.aliases()::contains));
    if (result != null && !namesVersions) {
      result.written = new QueryResult.Written(target, old);
      analysis.results.note(rows, result);
    }
  }

  /** Whether the write stores and returns nothing of the rows that it joins. */
  private boolean takesNothingFrom(List<Source> joined) {
    long taken = shownSources | Term.sourcesOf(assigned.stream().map(Assigned::value).toList());
    return joined.stream().noneMatch(it -> (taken & it.bit) != 0);
  }

  /** A write takes any one of the joined rows that match its own. A list's keys show if two can. */
  private boolean matchesOnce(Change change, List<Source> joined) {
    if (new Proofs(scope, List.of(), joined).isOneRow()) {
      return true;
    }
    Optional<Batch> batch = new BatchFinder(change, scope, analysis).find(own);
    batch.ifPresent(effects.writing.batches::add);
    return batch.isPresent();
  }

  /** The row count of the statement's own write may yet show that there was no such order. */
  private void collides(boolean mayCollide) {
    effects.writing.orderMatters |= mayCollide && own;
    analysis.choices.openUnless(!mayCollide || own);
  }

  private static boolean isDefault(Term value) {
    return Expr.DEFAULT.equals(value.expr());
  }

  private List<String> columns(Predicate<Term> test) {
    return assigned.stream()
        .filter(it -> test.test(it.value))
        .flatMap(it -> it.columns.stream())
        .toList();
  }

  private long changed(Table table) {
    return table.maskOrAll(columns(_ -> true));
  }
}
