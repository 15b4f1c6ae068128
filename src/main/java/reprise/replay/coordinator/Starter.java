package reprise.replay.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.replay.TestDatabase;
import reprise.replay.protocol.GateControl;
import reprise.replay.protocol.GateControl.Holding;
import reprise.run.Checkpoint;
import reprise.run.Mark;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.run.Timings;
import reprise.runtime.Futures;

/** Gets a claimed run's coordinator going, from the beginning or from where another left off. */
final class Starter {
  private static final Logger LOG = LoggerFactory.getLogger(Starter.class);

  private final Runs runs;
  private final TestDatabase database;
  private boolean restored;
  private @Nullable Coordinator latest;
  private @Nullable String reservedFor;

  Starter(Runs runs, TestDatabase database) {
    this.runs = runs;
    this.database = database;
  }

  /** The base is in place already for the run that begins next. */
  void skipNextRestore() {
    restored = true;
  }

  void relyOnReservationOf(String run) {
    reservedFor = run;
  }

  /** Drops what earlier runs left in the gateways, unless the test database is now another's. */
  CompletableFuture<?> clear(TestGateways gateways) {
    return gateways.clearIf(this::requireReserved);
  }

  CompletableFuture<Done> requireReserved() {
    return reservedFor == null ? Futures.done() : runs.requireReserved(reservedFor);
  }

  CompletableFuture<RunResult> begin(Job job) {
    Manifest capture = job.capture();
    boolean restore = job.info().restore() && !restored;
    restored = false;
    job.database().expectAsRestored(job.info().restore());
    job.progress().update("preparing the test database", 0, 0, "");
    return Futures.retry(
            job.env(),
            Job.PATIENCE,
            () ->
                (restore
                        ? job.database().restoreIf(job::checkInCharge, capture, job.progress())
                        : job.log().checkCurrent())
                    .thenCompose(_ -> job.database().checkReady(capture)))
        .thenCompose(_ -> Coordinator.beginAttempt(job, job.firstAttempt()))
        .handle(
            (attempt, error) ->
                error == null
                    ? atOrigin(job).thenCompose(it -> it.startIn(attempt))
                    : notBegun(job, error))
        .thenCompose(Function.identity());
  }

  /** A run that has found differences, or a slice whose starting state is wrong, has a verdict. */
  private CompletableFuture<RunResult> notBegun(Job job, Throwable error) {
    Supplier<CompletableFuture<RunResult>> stop =
        () -> atOrigin(job).thenCompose(it -> it.endWith(Coordinator.stoppedBy(error, false)));
    if (!Failure.isRejection(error)) {
      return job.end() == null ? failedFuture(error) : stop.get();
    }
    String run = job.info().run();
    return job.log()
        .checkCurrent()
        .thenCompose(_ -> runs.hasAbandoned(run))
        .thenCompose(
            found -> found ? stop.get() : runs.delete(run).thenCompose(_ -> failedFuture(error)));
  }

  /** Completes once the differences that the latest coordinator knows of are saved. */
  CompletableFuture<Done> saveDifferences() {
    return latest == null ? Futures.done() : latest.saveDifferences();
  }

  /** What ended the latest coordinator's run early, if anything did. */
  Failure.Code stopCause() {
    return latest == null ? Failure.Code.NONE : latest.stopCause();
  }

  private CompletableFuture<Coordinator> atOrigin(Job job) {
    return RunLedger.origin(job)
        .thenApply(origin -> latest = new Coordinator(job, runs, origin, Timings.none()));
  }

  /** Fences the run's earlier coordinator, and goes on from its last checkpoint. */
  CompletableFuture<RunResult> takeOver(Job job) {
    return job.gateways()
        .askAll(GateControl.FENCE, job.claim())
        .thenCompose(
            holdings ->
                job.log()
                    .recover()
                    .thenCompose(
                        last ->
                            last.isEmpty() || last.get().standing().attempts() == 0
                                ? beginAgain(job)
                                : takeUp(job, last.get(), holdings)));
  }

  private CompletableFuture<RunResult> takeUp(
      Job job, Checkpoint last, Map<String, Holding> holdings) {
    Checkpoint.Standing standing = last.standing();
    // Where it can, even a run with nothing left asks for an attempt, to learn of a restore since.
    if (last.compared() == Mark.END.compared() && !database.canRepeat()) {
      return coordinator(job, last)
          .thenCompose(coordinator -> coordinator.endWith(new Ending.Complete()));
    }
    // A gateway that is only silent may still have sessions that cannot be made again.
    Predicate<String> holds =
        gateway ->
            holdings.containsKey(gateway)
                ? requireNonNull(holdings.get(gateway)).attempt().equals(standing.attempt())
                : !database.canRepeat();
    boolean held = standing.gateways().stream().allMatch(holds);
    if (job.restoresAfterALoss() && (!held || standing.gateways().isEmpty())) {
      return coordinator(job, last)
          .thenCompose(it -> it.endWith(new Ending.Lost("its sessions are lost", List.of())));
    }
    if (held) {
      return coordinator(job, last).thenCompose(Coordinator::carryOn);
    }
    return Coordinator.beginAttempt(
            job, job.firstAttempt().after(standing.attempt(), standing.reached()))
        .handle(
            (attempt, error) ->
                error != null
                    ? cannotGoOn(job, last, error)
                    // The old coordinator is fenced only now, and may have saved more.
                    : job.log()
                        .recover()
                        .thenCompose(latest -> coordinator(job, latest.orElseThrow()))
                        .thenCompose(coordinator -> coordinator.startIn(attempt)))
        .thenCompose(Function.identity());
  }

  /** A test store that has been restored or used since can still run it all again. */
  private CompletableFuture<RunResult> cannotGoOn(Job job, Checkpoint last, Throwable error) {
    if (!Failure.is(Failure.Kind.REFUSED, error)
        || !database.canRepeat()
        || !job.info().restore()) {
      Ending ending = Coordinator.stoppedBy(error, database.canRepeat());
      return coordinator(job, last).thenCompose(coordinator -> coordinator.endWith(ending));
    }
    return startOver(job, Failure.describe(error));
  }

  CompletableFuture<RunResult> startOver(Job job, String why) {
    LOG.warn("{}: starting the run over", why);
    Slice slice = job.info().slice();
    return requireReserved()
        .thenCompose(_ -> job.log().abandon(slice == null ? 1 : slice.from()))
        .thenCompose(_ -> beginAgain(job));
  }

  /** A checkpoint of its own term overrules any of an earlier one that is still on its way. */
  private CompletableFuture<RunResult> beginAgain(Job job) {
    return RunLedger.origin(job)
        .thenCompose(job.log()::startOver)
        .thenCompose(_ -> job.gateways().clearIf(job::checkInCharge))
        .thenCompose(_ -> begin(job));
  }

  private CompletableFuture<Coordinator> coordinator(Job job, Checkpoint from) {
    return runs.timings(job.info().run())
        .thenApply(RunTally::new)
        .thenCompose(
            tally -> job.log().recoverSamples(tally::addSamples).thenApply(_ -> tally.timings()))
        // This also drops samples whose checkpoint was never saved. Those will come again.
        .thenCompose(
            timings ->
                job.log()
                    .save(timings)
                    .thenApply(_ -> latest = new Coordinator(job, runs, from, timings)));
  }
}
