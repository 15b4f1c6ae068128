package reprise.replay.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.read.PlanRepair;
import reprise.replay.RowChanges;
import reprise.replay.TestDatabase;
import reprise.replay.coordinator.Succession;
import reprise.replay.coordinator.TestGateways;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.run.SliceLedger;
import reprise.run.StatementName;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/** Starts and resumes sliced runs on all of a cluster's test databases. */
public final class Fleet {
  public static final int MOST_SLICES = 1024;

  /** In the place of a number of slices, has the run choose one. */
  public static final int AUTO = 0;

  /** A shorter slice takes less time than its start and its end. */
  private static final int FEWEST_REQUESTS = 500;

  /** A store goes on to its next slice with no restore, so several even out the work. */
  private static final int SLICES_PER_STORE = 6;

  private final Env env;
  private final Cluster cluster;
  private final Vault vault;
  private final Runs runs;
  private final TestGateways gateways;
  private final Backend backend;
  private final Progress progress;
  private final CompletableFuture<Done> interrupted = new CompletableFuture<>();
  private @Nullable List<StatementName> toAccept;
  private @Nullable String reservedFor;

  /** Reaches the database that is the cluster's test side. */
  public interface Backend {
    TestDatabase testDatabase(Env env, Cluster cluster);
  }

  public Fleet(Env env, Cluster cluster, Vault vault, Backend backend, Progress progress) {
    this.env = env;
    this.cluster = cluster;
    this.vault = vault;
    this.backend = backend;
    this.progress = progress;
    runs = new Runs(env, vault);
    gateways = TestGateways.ofAll(env, cluster);
  }

  /** Has the run accept these statements, and no others. */
  public void accept(List<StatementName> names) {
    toAccept = names;
  }

  /** Has it leave the test databases alone once the run has lost its reservation. */
  public void relyOnReservationOf(String run) {
    reservedFor = run;
  }

  /** Stops the run soon. Its finished slices are kept. */
  public void interrupt() {
    interrupted.complete(Done.DONE);
  }

  /**
   * Runs a new replay. The cuts are checked and the databases restored while it is being planned.
   * One that is refused leaves no run behind.
   *
   * @param plan makes the plan, and describes the run of that name
   */
  public CompletableFuture<RunResult> start(
      Manifest capture, String run, int slices, Supplier<CompletableFuture<RunInfo>> plan) {
    if (slices != AUTO) {
      return start(capture, run, slices, 1, plan);
    }
    return backend
        .testDatabase(env, cluster)
        .slicer()
        .mostAtOnce(capture)
        .thenCompose(
            seats -> {
              int room =
                  cluster.testDatabases().size()
                      * (cluster.usesPostgres() ? seats : SLICES_PER_STORE);
              long worthwhile = Math.clamp(capture.requests() / FEWEST_REQUESTS, 2, MOST_SLICES);
              return start(capture, run, (int) Math.min(room, worthwhile), seats, plan);
            });
  }

  private CompletableFuture<RunResult> start(
      Manifest capture,
      String run,
      int slices,
      int mostSeats,
      Supplier<CompletableFuture<RunInfo>> plan) {
    return new RowChanges(env, vault)
        .evenCuts(capture, slices)
        .thenCompose(even -> backend.testDatabase(env, cluster).slicer().allowedCuts(capture, even))
        .thenApply(allowed -> allowed.stream().distinct().sorted().toList())
        .thenCombine(gateways.refuseIfRunning(""), (cuts, _) -> cuts)
        .thenCompose(
            cuts -> {
              CompletableFuture<RunInfo> planned = plan.get();
              int seats =
                  Math.clamp(
                      Math.ceilDiv(cuts.size() - 1, cluster.testDatabases().size()), 1, mostSeats);
              return drive(
                  new SlicedRun(
                      env,
                      cluster,
                      runs,
                      reservedFor,
                      backend,
                      new PlanRepair(env, cluster, vault),
                      capture,
                      run,
                      cuts,
                      seats,
                      progress),
                  SliceLedger.EMPTY,
                  () ->
                      planned
                          .thenApply(info -> info.withCuts(cuts, seats))
                          .thenCompose(info -> runs.create(info).thenApply(_ -> info))
                          .thenCompose(info -> claim(capture, info)));
            });
  }

  /** Takes a run over with its finished slices, whether its command is dead or not. */
  public CompletableFuture<RunResult> resume(Manifest capture, RunInfo info) {
    return runs.result(info.run())
        .thenCompose(
            result ->
                result.filter(RunResult::finished).isPresent()
                    ? completedFuture(result.orElseThrow())
                    : takeOver(capture, info));
  }

  private CompletableFuture<RunResult> takeOver(Manifest capture, RunInfo info) {
    var run =
        new SlicedRun(
            env,
            cluster,
            runs,
            reservedFor,
            backend,
            new PlanRepair(env, cluster, vault),
            capture,
            info.run(),
            info.cuts(),
            info.seats(),
            progress);
    return gateways
        .refuseIfRunning(info.run())
        .thenCompose(_ -> claim(capture, info))
        .thenCompose(
            totals ->
                runs.slices(info.run())
                    .thenCompose(
                        earlier ->
                            totals
                                .recover(earlier)
                                .thenCompose(
                                    _ -> drive(run, earlier, () -> completedFuture(totals)))));
  }

  private CompletableFuture<Totals> claim(Manifest capture, RunInfo info) {
    List<StatementName> names = toAccept;
    return (names == null ? Futures.done() : runs.accept(info.run(), names))
        .thenCompose(_ -> runs.claim(info.run()))
        .thenApply(log -> new Totals(runs, log, info, capture));
  }

  private CompletableFuture<RunResult> drive(
      SlicedRun run, SliceLedger earlier, Supplier<CompletableFuture<Totals>> claim) {
    interrupted.thenRun(() -> run.stop("its command was stopped"));
    return run.prepare(earlier)
        .thenCompose(_ -> claim.get())
        .exceptionallyCompose(error -> run.release().thenCompose(_ -> failedFuture(error)))
        .thenCompose(
            totals -> {
              RunInfo info = totals.info();
              return new Succession(
                      env, runs, gateways, info.run(), () -> resume(totals.capture(), info))
                  .after(totals.log(), run.replay(totals))
                  .exceptionallyCompose(
                      error ->
                          forgetIfRefused(run, totals, error)
                              .thenCompose(_ -> failedFuture(error)));
            });
  }

  /** Only a restore shows some of the reasons why a server cannot take a capture. */
  private CompletableFuture<Done> forgetIfRefused(SlicedRun run, Totals totals, Throwable error) {
    return Failure.is(Failure.Kind.REFUSED, error) && run.isRefusedEverywhere()
        ? run.release().thenCompose(_ -> runs.delete(totals.info().run()))
        : Futures.done();
  }
}
