package reprise.replay.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.build.GrowingPlan;
import reprise.plan.read.PlanRepair;
import reprise.plan.read.Plans;
import reprise.replay.RowChanges;
import reprise.replay.Slicer;
import reprise.replay.TestDatabase;
import reprise.replay.coordinator.Succession;
import reprise.replay.coordinator.TestGateways;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.run.Slice;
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

  /** With fewer steps that can run at once, one slice leaves much of a server idle. */
  private static final int NARROW_GRAPH = 8;

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Logger LOG = LoggerFactory.getLogger(Fleet.class);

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
  private int mostTries = Integer.MAX_VALUE;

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
    Slicer slicer = backend.testDatabase(env, cluster).slicer();
    return (slices == AUTO
            ? choose(capture, slicer)
            : new RowChanges(env, vault)
                .evenCuts(capture, slices)
                .thenApply(it -> new SlicedRun.Layout(capture, it, 1)))
        .thenCompose(
            wished ->
                slicer
                    .allowedCuts(capture, wished.positions())
                    .thenApply(allowed -> allowed.stream().distinct().sorted().toList())
                    .thenApply(
                        cuts ->
                            new SlicedRun.Layout(
                                capture,
                                cuts,
                                Math.clamp(
                                    Math.ceilDiv(cuts.size() - 1, databases()),
                                    1,
                                    wished.seats()))))
        .thenCombine(gateways.refuseIfRunning(""), (layout, _) -> layout)
        .thenCompose(layout -> begin(run, layout, plan.get()));
  }

  /**
   * Runs a new replay behind a capture that still records, on PostgreSQL. It fails as a whole run
   * that follows does, and then leaves no run behind.
   *
   * @param first has the plan of the first segments
   * @param mostAtOnce how many slices may run at once, or {@link #AUTO}
   * @param onFirstCut until then there is no run to {@link #interrupt}
   */
  public CompletableFuture<RunResult> follow(
      Manifest recording, RunInfo first, int mostAtOnce, Runnable onFirstCut) {
    mostTries = mostAtOnce == AUTO ? Integer.MAX_VALUE : mostAtOnce;
    Frontier frontier = frontierOf(recording, first);
    var cuts = new ArrayList<>(List.of(1L));
    return gateways
        .refuseIfRunning("")
        .thenCompose(
            _ ->
                Futures.repeat(
                    () ->
                        Futures.retry(env, PATIENCE, frontier::advance)
                            .thenCompose(
                                _ -> frontier.cutsAfter(1, Math.min(databases(), mostTries)))
                            .thenCompose(
                                found -> {
                                  if (cuts.addAll(found)) {
                                    return completedFuture(false);
                                  }
                                  progress.update(
                                      "waiting for the first cut" + frontier.held(), 0, 0, "");
                                  return Futures.sleep(env, frontier.pause()).thenApply(_ -> true);
                                })))
        .thenRun(onFirstCut)
        .thenCompose(
            _ ->
                begin(
                    first.run(),
                    new SlicedRun.Layout(frontier.capture(), cuts, 1, frontier, mostTries),
                    completedFuture(first)));
  }

  private int databases() {
    return cluster.testDatabases().size();
  }

  private Frontier frontierOf(Manifest capture, RunInfo info) {
    return new Frontier(
        GrowingPlan.of(env, cluster, vault, info.plan()),
        info.plan(),
        (Slicer.Following) backend.testDatabase(env, cluster).slicer(),
        capture);
  }

  /** Seats multiply the loading, so several large databases take them only for a narrow graph. */
  private CompletableFuture<SlicedRun.Layout> choose(Manifest capture, Slicer slicer) {
    var changes = new RowChanges(env, vault);
    CompletableFuture<Boolean> inTurns =
        cluster.usesPostgres() && databases() > 1
            ? slicer
                .goesOnForward(capture)
                .thenCombine(
                    new Plans(env, vault).find(capture),
                    (forward, plan) ->
                        forward && plan.filter(it -> it.parallelism() < NARROW_GRAPH).isEmpty())
            : completedFuture(false);
    return inTurns.thenCompose(
        takesTurns ->
            takesTurns
                ? changes
                    .evenCuts(capture, 1)
                    .thenApply(
                        ends ->
                            Shares.cuts(capture, 1, ends.getLast(), databases(), FEWEST_REQUESTS))
                    .thenApply(cuts -> new SlicedRun.Layout(capture, cuts, 1))
                : slicer
                    .mostAtOnce(capture)
                    .thenCompose(
                        seats -> {
                          int room =
                              databases() * (cluster.usesPostgres() ? seats : SLICES_PER_STORE);
                          long worthwhile =
                              Math.clamp(capture.requests() / FEWEST_REQUESTS, 2, MOST_SLICES);
                          return changes
                              .evenCuts(capture, (int) Math.min(room, worthwhile))
                              .thenApply(cuts -> new SlicedRun.Layout(capture, cuts, seats));
                        }));
  }

  private CompletableFuture<RunResult> begin(
      String run, SlicedRun.Layout layout, CompletableFuture<RunInfo> planned) {
    return drive(
        newRun(run, layout),
        SliceLedger.EMPTY,
        () ->
            planned
                .thenApply(info -> info.withCuts(layout.positions(), layout.seats()))
                .thenCompose(runs::create)
                .thenCompose(_ -> runs.info(run))
                .thenCompose(info -> claim(layout.capture(), info)));
  }

  private SlicedRun newRun(String run, SlicedRun.Layout layout) {
    return new SlicedRun(
        env,
        cluster,
        runs,
        reservedFor,
        backend,
        new PlanRepair(env, cluster, vault),
        run,
        layout,
        progress);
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

  /** The run is read again once it is claimed, since its earlier command may have added cuts. */
  private CompletableFuture<RunResult> takeOver(Manifest capture, RunInfo info) {
    return gateways
        .refuseIfRunning(info.run())
        .thenCompose(_ -> claim(capture, info))
        .thenCompose(
            totals ->
                runs.slices(info.run())
                    .thenCompose(
                        earlier ->
                            info.plan().growing()
                                ? followOn(totals, earlier)
                                : goOn(
                                    totals,
                                    earlier,
                                    new SlicedRun.Layout(capture, info.cuts(), info.seats()))));
  }

  private CompletableFuture<RunResult> goOn(
      Totals totals, SliceLedger earlier, SlicedRun.Layout layout) {
    return totals
        .recover(earlier)
        .thenCompose(
            _ ->
                drive(newRun(totals.info().run(), layout), earlier, () -> completedFuture(totals)));
  }

  /** The slices on both sides of a cut that has been forbidden since become one, and run again. */
  private CompletableFuture<RunResult> followOn(Totals totals, SliceLedger earlier) {
    String run = totals.info().run();
    Frontier frontier = frontierOf(totals.capture(), totals.info());
    return Futures.repeat(
            () ->
                Futures.retry(env, PATIENCE, frontier::advance)
                    .thenApply(_ -> frontier.pause().isZero()))
        .thenCompose(_ -> runs.info(run))
        .thenCompose(info -> frontier.slicer.stillAllowed(frontier.capture(), info.cuts()))
        .thenCompose(
            allowed -> allowed.size() > 1 ? completedFuture(allowed) : failedFuture(noCutLeft()))
        .exceptionallyCompose(
            error -> forgetIfVoid(totals, error).thenCompose(_ -> failedFuture(error)))
        .thenCompose(
            cuts ->
                totals
                    .cutAt(cuts)
                    .thenCompose(_ -> stillCounting(earlier, totals.info()))
                    .thenCompose(
                        kept ->
                            goOn(
                                totals,
                                kept,
                                new SlicedRun.Layout(
                                    frontier.capture(), cuts, 1, frontier, mostTries))));
  }

  private static Failure noCutLeft() {
    return Failure.failed(Failure.Code.START_OVER, "later requests forbid all of the run's cuts");
  }

  private CompletableFuture<SliceLedger> stillCounting(SliceLedger earlier, RunInfo info) {
    Set<Slice> slices = Set.copyOf(info.allSlices());
    var kept = new ArrayList<>(earlier.finished());
    return Futures.forEach(
            earlier.finished(),
            16,
            one ->
                runs.info(one.run())
                    .thenApply(it -> slices.contains(it.slice()) || kept.remove(one)))
        .thenApply(
            _ ->
                new SliceLedger(
                    kept, earlier.elapsedMillis(), earlier.repeated(), earlier.longestStallMs()));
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
                          forgetIfRefused(run, totals, error).thenCompose(_ -> failedFuture(error)))
                  .thenCompose(
                      result -> {
                        if (!run.hasLostACut() || interrupted.isDone()) {
                          return completedFuture(result);
                        }
                        LOG.warn(
                            "a later request forbids one of the run's cuts: the slices beside it"
                                + " run again");
                        return takeOver(totals.capture(), totals.info());
                      });
            });
  }

  /** A gap, or an order that is withdrawn, leaves nothing of a run that follows. */
  private static boolean isVoid(Totals totals, Throwable error) {
    return totals.info().plan().growing()
        && (Failure.is(Failure.Kind.REFUSED, error)
            || Failure.codeOf(error) == Failure.Code.START_OVER);
  }

  private CompletableFuture<Done> forgetIfVoid(Totals totals, Throwable error) {
    return isVoid(totals, error) ? runs.delete(totals.info().run()) : Futures.done();
  }

  /** Only a restore shows some of the reasons why a server cannot take a capture. */
  private CompletableFuture<Done> forgetIfRefused(SlicedRun run, Totals totals, Throwable error) {
    return isVoid(totals, error)
            || (Failure.is(Failure.Kind.REFUSED, error) && run.isRefusedEverywhere())
        ? run.release().thenCompose(_ -> runs.delete(totals.info().run()))
        : Futures.done();
  }
}
