package reprise.store.cuts;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.capture.Captures;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.replay.Cut;
import reprise.replay.RowChanges;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.store.kv.StoreAdmin;
import reprise.vault.Vault;

/** Works in this process. A task stops if its progress throws. */
public final class LocalWorker implements CutWorker {
  private final Env env;
  private final RowChanges changes;
  private final Captures captures;
  private final StoreAdmin store;
  private Meter loading = new Meter("", Progress.NONE);

  public LocalWorker(Env env, Vault vault, StoreAdmin store) {
    this.env = env;
    this.store = store;
    captures = new Captures(env, vault);
    changes = new RowChanges(env, vault);
  }

  @Override
  public CompletableFuture<List<Cut>> scan(Scan task, Progress progress) {
    var meter = new Meter("finding the cuts", progress);
    return new CutScan(task.capture(), changes, share -> new Rounds(env, captures, meter, share))
        .run(task.positions());
  }

  @Override
  public CompletableFuture<Done> load(Load task, Progress progress) {
    loading.stop(Failure.failed("another restore has begun on the test store since this one did"));
    var meter = new Meter("restore", progress);
    loading = meter;
    var load = new StateLoad(env, captures, store, task, meter);
    return Futures.done()
        .thenCompose(_ -> load.run(changes))
        .whenComplete((_, _) -> meter.stop(Failure.failed("the restore is over")));
  }
}
