package reprise.store.sql;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.runtime.Futures;
import reprise.store.kv.Prefetcher;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.expr.EvaluationFrame;
import reprise.store.sql.expr.NameScope;
import reprise.store.sql.syntax.StoreCommand;
import reprise.store.sql.table.StoreTable;

/** DELETE. */
final class DeletePlan implements TablePlan {
  private final Access access;
  private final Projection returning;

  DeletePlan(Binder binder, StoreCommand.Delete delete) {
    StoreTable table = binder.relation(delete.from().table(), StoreTable.class);
    String alias = delete.from().alias();
    access = new Access(table, Access.where(binder, delete.where(), table, alias));
    returning =
        Projection.returning(binder, delete.returning(), NameScope.of("RETURNING", table, alias));
  }

  private DeletePlan(DeletePlan plan, StoreTable other) {
    access = new Access(plan.access, other);
    returning = plan.returning;
  }

  @Override
  public StatementPlan on(StoreTable other) {
    return new DeletePlan(this, other);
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
    var writer = new RowWriter(access.table, returning, execution);
    return execution.resultAfter(
        new Scan(access, execution, Long.MAX_VALUE)
            .forEachAtSinksPace(
                page -> {
                  page.forEach(writer::delete);
                  return Futures.done();
                }),
        "DELETE");
  }
}
