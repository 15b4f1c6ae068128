package reprise.store.sql;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.pgtypes.PgType;
import reprise.pgtypes.SqlError;
import reprise.runtime.Futures;
import reprise.store.kv.Prefetcher;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.expr.Draws;
import reprise.store.sql.expr.EvaluationFrame;
import reprise.store.sql.expr.NameScope;
import reprise.store.sql.expr.TypedExpr;
import reprise.store.sql.syntax.StoreCommand;
import reprise.store.sql.syntax.SyntaxNode;
import reprise.store.sql.table.Keys;
import reprise.store.sql.table.StoreTable;

/** INSERT, with ON CONFLICT. */
final class InsertPlan implements TablePlan {
  private final StoreTable table;
  private final Draws draws;

  /** For each row, an expression for every column of the table. */
  private final List<List<TypedExpr>> rows;

  private final boolean toleratesConflicts;
  private final @Nullable Assignments update;
  private final @Nullable TypedExpr updateIf;
  private final Projection returning;
  private final boolean targetIsKey;

  InsertPlan(Binder binder, StoreCommand.Insert insert) {
    draws = new Draws();
    rows = new ArrayList<>();
    table = binder.relation(insert.into().table(), StoreTable.class);
    String alias = insert.into().alias();
    List<Integer> targets = targets(table, insert.columns());
    int width = insert.rows().getFirst().size();
    for (List<SyntaxNode> row : insert.rows()) {
      if (row.size() != width) {
        throw new SqlError(SqlError.SYNTAX, "VALUES lists must all be the same length");
      }
      if (width > targets.size() || width < insert.columns().size()) {
        throw new SqlError(
            SqlError.SYNTAX, "INSERT must have as many expressions as target columns");
      }
      rows.add(bindRow(binder, targets, row));
    }
    StoreCommand.OnConflict conflict = insert.onConflict();
    toleratesConflicts = conflict != null;
    List<String> target = conflict == null ? List.of() : conflict.target();
    targetIsKey =
        target.isEmpty()
            || Set.copyOf(target.stream().map(table::require).toList())
                .equals(Set.copyOf(table.key()));
    NameScope scope = NameScope.of("ON CONFLICT", table, alias).withExcluded();
    if (conflict == null || conflict.set().isEmpty()) {
      update = null;
      updateIf = null;
    } else if (target.isEmpty()) {
      throw new SqlError(SqlError.SYNTAX, "ON CONFLICT DO UPDATE requires inference specification");
    } else {
      update = new Assignments(binder, table, conflict.set(), scope);
      updateIf = conflict.where() == null ? null : binder.as(PgType.BOOL, conflict.where(), scope);
    }
    returning =
        Projection.returning(binder, insert.returning(), NameScope.of("RETURNING", table, alias));
  }

  private InsertPlan(InsertPlan plan, StoreTable other) {
    table = other;
    draws = plan.draws;
    rows = plan.rows;
    toleratesConflicts = plan.toleratesConflicts;
    update = plan.update;
    updateIf = plan.updateIf;
    returning = plan.returning;
    targetIsKey = plan.targetIsKey;
  }

  @Override
  public StatementPlan on(StoreTable other) {
    return new InsertPlan(this, other);
  }

  /** The columns that a list names, or all of them if it is empty. */
  static List<Integer> targets(StoreTable table, List<String> names) {
    return names.isEmpty()
        ? IntStream.range(0, table.columns().size()).boxed().toList()
        : table.requireDistinct(names);
  }

  static @Nullable Object[] evaluate(List<TypedExpr> row, EvaluationFrame frame) {
    @Nullable Object[] values = new Object[row.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = row.get(i).value(frame);
    }
    return values;
  }

  @Override
  public List<ResultColumn> columns() {
    return returning.columns();
  }

  @Override
  public void prefetch(EvaluationFrame frame, Prefetcher storage) {
    if (table.key().isEmpty() || !draws.isEmpty()) {
      return;
    }
    for (int i = 0; i < Math.min(rows.size(), MAX_PREFETCHED); i++) {
      @Nullable Object[] row = evaluate(rows.get(i), frame);
      if (table.hasKey(row)) {
        storage.prefetch(table.name(), Keys.of(table, row));
      }
    }
  }

  @Override
  public CompletableFuture<StatementResult> run(Execution execution) {
    if (!targetIsKey) {
      throw new SqlError(
          SqlError.INVALID_COLUMN_REFERENCE,
          "there is no unique or exclusion constraint matching the ON CONFLICT specification");
    }
    return execution.resultAfter(
        Futures.then(draws.reserve(execution.frame, 1), _ -> insert(execution)), "INSERT 0");
  }

  private List<TypedExpr> bindRow(Binder binder, List<Integer> targets, List<SyntaxNode> given) {
    NameScope scope = NameScope.of("VALUES", null, "").with(draws);
    var row =
        new ArrayList<>(
            Collections.<SyntaxNode>nCopies(table.columns().size(), new SyntaxNode.Default()));
    for (int i = 0; i < given.size(); i++) {
      row.set(targets.get(i), given.get(i));
    }
    var bound = new ArrayList<TypedExpr>(row.size());
    for (int i = 0; i < row.size(); i++) {
      bound.add(binder.stored(row.get(i), table.columns().get(i), scope));
    }
    return bound;
  }

  private CompletableFuture<Done> insert(Execution execution) {
    List<@Nullable Object[]> proposed = new ArrayList<>(rows.size());
    for (List<TypedExpr> row : rows) {
      proposed.add(evaluate(row, execution.frame));
    }
    var writer = new RowWriter(table, returning, execution);
    if (update != null) {
      if (update.changeKey) {
        // Which rows it moves, and so which keys it looks up, depends on the conflicts it meets.
        execution.readAll(table.name());
      }
      return new Upsert(update, writer, execution.frame).all(proposed);
    }
    return toleratesConflicts ? writer.insert(proposed, (_, _, _) -> {}) : writer.insert(proposed);
  }

  /** ON CONFLICT DO UPDATE. */
  private final class Upsert {
    private final Assignments assignments;
    private final RowWriter writer;
    private final EvaluationFrame frame;
    private final Set<byte[]> written = new TreeSet<>(Arrays::compareUnsigned);
    private CompletableFuture<Done> move = Futures.done();

    Upsert(Assignments assignments, RowWriter writer, EvaluationFrame frame) {
      this.assignments = assignments;
      this.writer = writer;
      this.frame = frame;
      writer.reportKeysTo(written::add);
    }

    /** An update that can change a key must look the new key up before the next row is tried. */
    CompletableFuture<Done> all(List<@Nullable Object[]> proposed) {
      return assignments.changeKey
          ? Futures.forEach(
              proposed,
              1,
              row ->
                  writer
                      .insert(Collections.singletonList(row), this::resolve)
                      .thenCompose(_ -> move))
          : writer.insert(proposed, this::resolve);
    }

    private void resolve(byte[] key, byte[] existing, @Nullable Object[] proposed) {
      if (written.contains(key)) {
        throw new SqlError(
            "21000", "ON CONFLICT DO UPDATE command cannot affect row a second time");
      }
      frame.excluded = proposed;
      frame.row = table.decode(existing);
      if (updateIf != null && !updateIf.isTrue(frame)) {
        return;
      }
      @Nullable Object[] row = assignments.apply(frame.row, frame);
      if (assignments.changeKey) {
        move = writer.move(List.of(key), Collections.singletonList(row));
      } else {
        writer.write(key, row);
      }
    }
  }
}
