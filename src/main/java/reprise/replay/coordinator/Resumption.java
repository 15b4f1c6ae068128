package reprise.replay.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Uncertainty;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.OutcomeBuilder;
import reprise.model.Request;
import reprise.model.Sensitive;
import reprise.model.TableDigests;
import reprise.replay.Cut;
import reprise.replay.Slicer;
import reprise.replay.TestDatabase;
import reprise.replay.protocol.GateControl;
import reprise.run.Checkpoint;
import reprise.run.Finding;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.run.StatementName;
import reprise.runtime.Futures;

/**
 * Takes a whole run on after a lost attempt, on a database that cannot give sessions their
 * snapshots back. The next attempt gets a new database with production's rows at a cut below every
 * lane's mark, so no write takes effect twice. A request that has been judged runs again unjudged.
 */
final class Resumption {
  private static final Logger LOG = LoggerFactory.getLogger(Resumption.class);

  /** The first and the last request follow whose mismatch a loss may explain. */
  private static final String DOUBTED = "doubted-by-a-loss-";

  private static final int MOST_LOSSES_IN_ONE_PLACE = 8;
  private static final int TRIES = 3;

  final CrashSuspects suspects = new CrashSuspects();

  private final Job job;
  private final Runs runs;
  private final RunLedger ledger;
  private long judgedAtLoss = -1;
  private int lossesThere;

  Resumption(Job job, Runs runs, RunLedger ledger) {
    this.job = job;
    this.runs = runs;
    this.ledger = ledger;
  }

  /** If it fails, the run can be resumed. {@code drive} takes the next attempt's name. */
  CompletableFuture<Ending> after(
      Ending.Lost lost, Function<String, CompletableFuture<Ending>> drive) {
    OptionalLong culprit = suspects.note(lost.underWay());
    if (culprit.isPresent()) {
      return blame(culprit.getAsLong());
    }
    lossesThere = ledger.compared() > judgedAtLoss ? 1 : lossesThere + 1;
    judgedAtLoss = ledger.compared();
    if (lossesThere > MOST_LOSSES_IN_ONE_PLACE) {
      return completedFuture(new Ending.Stopped(lost.why(), true));
    }
    var slicer = (Slicer.Resuming) job.database().slicer();
    return job.checkInCharge()
        .thenCompose(_ -> job.gateways().askAll(GateControl.LEAVE, job.claim()))
        .thenCompose(_ -> awaitServer(lost.why()))
        .thenCompose(_ -> slicer.cutBelow(job.capture(), stretch(), ledger.compared()))
        // An attempt that was repeating requests has not got as far as they are judged.
        .thenCompose(
            cut ->
                cut.position() - 1 <= ledger.settled()
                    ? completedFuture(cut)
                    : slicer.cutBelow(job.capture(), stretch(), ledger.settled()))
        .thenCompose(cut -> keepFindings(slicer, cut.position()).thenApply(_ -> cut))
        .thenCompose(cut -> beginAtOrBefore(slicer, cut, lost))
        .thenCompose(drive);
  }

  /** Requests whose rows cannot be compared at the cut run again too. */
  private CompletableFuture<String> beginAtOrBefore(
      Slicer.Resuming slicer, Cut cut, Ending.Lost lost) {
    return beginAt(slicer, cut, lost)
        .thenCompose(
            next ->
                compareRows(slicer, next, cut)
                    .thenCompose(
                        uncompared ->
                            uncompared >= cut.position()
                                ? completedFuture(next)
                                : slicer
                                    .cutBelow(job.capture(), stretch(), uncompared - 1)
                                    .thenCompose(earlier -> beginAt(slicer, earlier, lost))));
  }

  private CompletableFuture<String> beginAt(Slicer.Resuming slicer, Cut cut, Ending.Lost lost) {
    return rewind(cut.position())
        .thenCompose(_ -> begin(slicer.startingAt(cut, List.of(cut)), lost));
  }

  private Slice stretch() {
    Slice slice = job.info().slice();
    return slice == null ? new Slice(1, Math.max(1, job.info().plan().requests())) : slice;
  }

  /** Does work on the database, and again if the server was lost meanwhile and has come back. */
  <T> CompletableFuture<T> outlast(Supplier<CompletableFuture<T>> work) {
    return job.resumesAtCuts() ? outlast(work, TRIES) : work.get();
  }

  private <T> CompletableFuture<T> outlast(Supplier<CompletableFuture<T>> work, int tries) {
    return work.get()
        .exceptionallyCompose(
            error ->
                tries == 1 || !Failure.is(Failure.Kind.FAILED, error)
                    ? failedFuture(error)
                    : awaitServer(Failure.describe(error))
                        .thenCompose(_ -> outlast(work, tries - 1)));
  }

  /** Those that the run's lost attempts leave. */
  CompletableFuture<List<Uncertainty>> doubts() {
    if (!job.resumesAtCuts()) {
      return completedFuture(List.of());
    }
    return runs.notesAfter(job.info().run(), DOUBTED)
        .thenApply(
            notes ->
                notes.stream()
                    .map(it -> it.split("-", -1))
                    .map(
                        ends ->
                            new Uncertainty(
                                Uncertainty.Cause.TEST_DISTURBED,
                                "a fault of the test side, or someone else's work there, may have caused the mismatches up to request %s: replay again"
                                    .formatted(ends[1]),
                                List.of(
                                    new Uncertainty.Range(
                                        Long.parseLong(ends[0]), Long.parseLong(ends[1]))),
                                List.of()))
                    .toList());
  }

  private CompletableFuture<?> awaitServer(String why) {
    job.progress().update("waiting for the test server", 0, 0, "");
    return Futures.retry(
        job.env(),
        Job.PATIENCE,
        () ->
            job.database()
                .answers()
                .thenCompose(
                    answers ->
                        answers
                            ? Futures.done()
                            : failedFuture(
                                Failure.unreachable(
                                    why + ", and the test server does not answer"))));
  }

  private CompletableFuture<Done> rewind(long cut) {
    LOG.warn("going on from production's rows at request {}", cut);
    return runs.note(job.info().run(), Runs.RESUMED_AT_A_CUT)
        .thenCompose(_ -> RunLedger.origin(job, cut))
        .thenCompose(
            origin -> {
              ledger.rewind(origin.marks());
              return ledger.save();
            });
  }

  /**
   * A session that was lost while idle freed its locks before anyone knew. It took them after the
   * cut, so the mismatches before that stand, unless the lost database shows another cause.
   */
  private CompletableFuture<Done> keepFindings(Slicer.Resuming slicer, long cut) {
    Checkpoint.Standing lost = ledger.standing();
    if (lost.gateways().isEmpty()) {
      return Futures.done();
    }
    return outlast(() -> slicer.keepFindingsOfLost(job.capture(), lost.attempt()))
        .thenApply(doubts -> doubts.stream().mapToLong(Uncertainty::first).reduce(cut, Math::min))
        .exceptionallyCompose(error -> remarkOnUnread(error).thenApply(_ -> 1L))
        .thenCompose(this::doubtMismatchesFrom);
  }

  /** A server that is only away may still have the database, once the run is resumed. */
  private CompletableFuture<Done> remarkOnUnread(Throwable error) {
    return Failure.is(Failure.Kind.UNREACHABLE, error)
        ? failedFuture(error)
        : runs.remark(
            job.info().run(),
            "the database of an attempt that was lost could not be checked (%s): replay again"
                .formatted(Failure.describe(Failure.expect(error))));
  }

  private CompletableFuture<Done> doubtMismatchesFrom(long first) {
    if (ledger.standing().counts().mismatches() == 0) {
      return Futures.done();
    }
    String run = job.info().run();
    var last = new AtomicLong();
    return ledger
        .save()
        .thenCompose(
            _ ->
                runs.findings(
                    run,
                    Long.MAX_VALUE,
                    batch -> completedFuture(last.getAndSet(batch.getLast().request()))))
        .thenCompose(
            _ ->
                first > last.get()
                    ? Futures.done()
                    : runs.note(run, DOUBTED + first + "-" + last.get()));
  }

  /**
   * Gives {@link Slicer.Resuming.Comparison#uncompared}. A difference proves no regression, since a
   * crash may lose commits that were not durable.
   */
  private CompletableFuture<Long> compareRows(Slicer.Resuming slicer, String next, Cut cut) {
    String lost = ledger.standing().attempt();
    if (lost.isEmpty()) {
      return completedFuture(cut.position());
    }
    job.progress().update("comparing the lost attempt's rows", 0, 0, "");
    long furthest = Math.min(ledger.compared(), job.info().plan().requests()) + Attempt.RUN_AHEAD;
    return slicer
        .compareLost(job.capture(), lost, next, furthest)
        .exceptionally(
            error -> {
              LOG.warn(
                  "the lost attempt's rows are not compared: {}",
                  Failure.expect(error).getMessage());
              return new Slicer.Resuming.Comparison(List.of(), stretch().from());
            })
        .thenCompose(
            found ->
                (found.differing().isEmpty()
                        ? Futures.done()
                        : runs.remark(
                            job.info().run(),
                            "an attempt that was lost had left other rows than production's in %s: replay again"
                                .formatted(TableDigests.some(found.differing()))))
                    .thenApply(_ -> found.uncompared()));
  }

  private CompletableFuture<String> begin(TestDatabase atCut, Ending.Lost lost) {
    return outlast(
            () ->
                atCut
                    .restoreIf(job::checkInCharge, job.capture(), job.progress())
                    .thenCompose(_ -> atCut.beginAttempt(job.capture(), job.firstAttempt())))
        .exceptionallyCompose(
            error ->
                failedFuture(
                    Failure.expect(error)
                        .after(lost.why() + ", and it could not go on from a cut: ")));
  }

  /** The replay's own steps, and a request that the capture has in doubt, prove no regression. */
  private CompletableFuture<Ending> blame(long id) {
    var found = new ArrayList<Request>();
    return job.repair()
        .plans()
        .trace(job.info().plan(), job.capture(), new long[] {id}, it -> found.add(it.request()))
        .thenApply(
            _ -> {
              Request request = found.getFirst();
              String how =
                  "crashed the test server, or ended its own connection, each time that it ran";
              var finding =
                  new Finding(
                      id, request.session(), OutcomeBuilder.failed("08006", "it " + how, 0));
              String why =
                  "request %d (%s) %s: %s"
                      .formatted(
                          id,
                          StatementName.of(request.call().statement().text()),
                          how,
                          Sensitive.of(request.call().statement().text()));
              if (request.kind() == Request.Kind.AUXILIARY
                  || !job.doubts().leaveProof(List.of(finding), List.of())) {
                return new Ending.CutShort(why);
              }
              ledger.addMismatch(finding, request.kind() == Request.Kind.READ);
              return new Ending.Crashed(why);
            });
  }
}
