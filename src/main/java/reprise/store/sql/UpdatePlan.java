package reprise.store.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.runtime.Futures;
import reprise.store.kv.Prefetcher;
import reprise.store.sql.Scan.Match;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.expr.Draws;
import reprise.store.sql.expr.EvaluationFrame;
import reprise.store.sql.expr.NameScope;
import reprise.store.sql.syntax.StoreCommand;
import reprise.store.sql.table.StoreTable;

/** UPDATE. Rows change in key order. */
final class UpdatePlan implements TablePlan {
  private final Draws draws;
  private final Access access;
  private final Projection returning;
  private final Assignments assignments;

  UpdatePlan(Binder binder, StoreCommand.Update update) {
    draws = new Draws();
    StoreTable table = binder.relation(update.table().table(), StoreTable.class);
    String alias = update.table().alias();
    access = new Access(table, Access.where(binder, update.where(), table, alias));
    returning =
        Projection.returning(binder, update.returning(), NameScope.of("RETURNING", table, alias));
    assignments =
        new Assignments(
            binder, table, update.set(), NameScope.of("UPDATE", table, alias).with(draws));
  }

  private UpdatePlan(UpdatePlan plan, StoreTable other) {
    draws = plan.draws;
    access = new Access(plan.access, other);
    returning = plan.returning;
    assignments = plan.assignments;
  }

  @Override
  public StatementPlan on(StoreTable other) {
    return new UpdatePlan(this, other);
  }

  @Override
  public List<ResultColumn> columns() {
    return returning.columns();
  }

  @Override
  public void prefetch(EvaluationFrame frame, Prefetcher storage) {
    access.prefetch(frame, storage);
  }

  @Override
  public CompletableFuture<StatementResult> run(Execution execution) {
    EvaluationFrame frame = execution.frame;
    var writer = new RowWriter(access.table, returning, execution);
    var scan = new Scan(access, execution, Long.MAX_VALUE);
    CompletableFuture<Done> updated =
        scan.forEachAtSinksPace(
            page -> {
              if (assignments.changeKey && scan.hasMore()) {
                // A row that moves ahead of the scan must not be found again.
                scan.freeze();
              }
              return Futures.then(
                  draws.reserve(frame, page.size(), i -> page.get(i).values()),
                  _ -> update(page, writer, frame));
            });
    return execution.resultAfter(
        assignments.changeKey ? orderingUnseenKeys(updated, execution) : updated, "UPDATE");
  }

  /** Unless it moved all its rows and has their witness, a replay could move one to any key. */
  private CompletableFuture<Done> orderingUnseenKeys(
      CompletableFuture<Done> updated, Execution execution) {
    return updated.whenComplete(
        (_, error) -> {
          if (error != null || execution.rowCount == 0) {
            execution.readAll(access.table.name());
          }
        });
  }

  private CompletableFuture<Done> update(
      List<Match> page, RowWriter writer, EvaluationFrame frame) {
    if (!assignments.changeKey) {
      for (Match match : page) {
        writer.write(match.key(), assignments.apply(match.values(), frame));
      }
      return Futures.done();
    }
    List<@Nullable Object[]> rows = new ArrayList<>(page.size());
    for (Match match : page) {
      rows.add(assignments.apply(match.values(), frame));
    }
    return writer.move(page.stream().map(Match::key).toList(), rows);
  }
}
