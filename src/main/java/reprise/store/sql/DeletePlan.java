package reprise.store.sql;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.runtime.Futures;
import reprise.store.kv.Prefetcher;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.expr.Frame;
import reprise.store.sql.expr.Scope;
import reprise.store.sql.syntax.Command;
import reprise.store.sql.table.Table;

/** DELETE. */
final class DeletePlan implements TablePlan {
  private final Access access;
  private final Projection returning;

  DeletePlan(Binder binder, Command.Delete delete) {
    Table table = binder.relation(delete.from().table(), Table.class);
    String alias = delete.from().alias();
    access = new Access(table, Access.where(binder, delete.where(), table, alias));
    returning =
        Projection.returning(binder, delete.returning(), Scope.of("RETURNING", table, alias));
  }

  private DeletePlan(DeletePlan plan, Table other) {
    access = new Access(plan.access, other);
    returning = plan.returning;
  }

  @Override
  public Plan on(Table other) {
    return new DeletePlan(this, other);
  }

  @Override
  public List<ResultColumn> columns() {
    return returning.columns();
  }

  @Override
  public void prefetch(Frame frame, Prefetcher storage) {
    access.prefetch(frame, storage);
  }

  @Override
  public CompletableFuture<Result> run(Execution execution) {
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
