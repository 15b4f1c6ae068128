package reprise.store.sql;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A statement bound to one version of the catalog. It keeps nothing between executions. */
interface Plan {
  /** Empty if it returns no rows. */
  List<ResultColumn> columns();

  CompletableFuture<Result> run(Execution execution);
}
