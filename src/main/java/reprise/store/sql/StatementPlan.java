package reprise.store.sql;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.store.kv.Prefetcher;
import reprise.store.sql.expr.EvaluationFrame;

/** A statement bound to one version of the catalog. It keeps nothing between executions. */
interface StatementPlan {
  int MAX_PREFETCHED = 64;

  /** Empty if it returns no rows. */
  List<ResultColumn> columns();

  CompletableFuture<StatementResult> run(Execution execution);

  /** Tells the storage of the first rows that a run with these values would read. */
  default void prefetch(EvaluationFrame frame, Prefetcher storage) {}
}
