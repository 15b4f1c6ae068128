package reprise.replay.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.build.GrowingPlan;
import reprise.plan.format.Chunks;
import reprise.plan.format.Plan;
import reprise.plan.read.PlanRepair;
import reprise.replay.TestDatabase;
import reprise.run.Finding;
import reprise.run.OpenDoubts;
import reprise.run.RunInfo;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.runtime.Futures;

/**
 * How much of its capture a run may replay. A complete plan is all there from the start. One that
 * grows is admitted chunk by chunk, each once the test database is ready for it.
 */
final class Intake {
  private static final Logger LOG = LoggerFactory.getLogger(Intake.class);

  private final Runs runs;
  private final TestDatabase database;
  private final @Nullable GrowingPlan growing;
  private final @Nullable EarlyFindings early;
  private Manifest capture;
  private OpenDoubts doubts;
  private Plan plan;
  private int lastChunk;
  private long horizon;
  private Instant until = Instant.EPOCH;
  private String trouble = "";
  private CompletableFuture<?> advancing = Futures.done();
  private CompletableFuture<?> stored = Futures.done();
  private @Nullable Failure voided;

  Intake(
      Runs runs,
      PlanRepair repair,
      TestDatabase database,
      Manifest capture,
      OpenDoubts doubts,
      RunInfo info) {
    this.runs = runs;
    this.database = database;
    this.capture = capture;
    this.doubts = doubts;
    plan = info.plan();
    Slice slice = info.slice();
    if (plan.growing() && slice == null) {
      growing = repair.grow(plan);
      early = new EarlyFindings(growing);
      lastChunk = -1;
    } else {
      growing = null;
      early = null;
      lastChunk =
          slice == null
              ? plan.chunks()
              : plan.growing() ? plan.chunks() - 1 : Chunks.of(plan).holding(slice.until());
      horizon = Long.MAX_VALUE;
    }
  }

  /** It has its closing once all is admitted. */
  Manifest capture() {
    return capture;
  }

  OpenDoubts doubts() {
    return doubts;
  }

  Plan plan() {
    return plan;
  }

  /** As in a {@link reprise.replay.protocol.Poll}. */
  int lastChunk() {
    return lastChunk;
  }

  /** No step above this position may start yet. */
  long horizon() {
    return horizon;
  }

  boolean isWhole() {
    return horizon == Long.MAX_VALUE;
  }

  /** The time in production up to which all is admitted. */
  Instant until() {
    return until;
  }

  /** What it waits for, in words. */
  String awaited() {
    return trouble.isEmpty() ? "the next segment" : "the next segment (" + trouble + ")";
  }

  /** The pause before the next {@link #advance}. */
  Duration pause() {
    return growing == null || growing.isCaughtUp() || !trouble.isEmpty()
        ? GrowingPlan.PAUSE
        : Duration.ZERO;
  }

  /** Admits what has been published since. It outlasts any node that is out of reach. */
  CompletableFuture<Done> advance(String attempt, List<String> gateways) {
    GrowingPlan source = growing;
    if (source == null || isWhole()) {
      return Futures.done();
    }
    CompletableFuture<Done> next =
        advancing
            .thenCompose(_ -> source.advance())
            .thenCompose(_ -> admit(source, attempt, gateways))
            .handle(this::advanced);
    advancing = next.handle((_, _) -> Done.DONE);
    return next;
  }

  /** Takes the mismatches that a checkpoint has saved. */
  void tell(List<Finding> findings) {
    if (early != null) {
      early.tell(findings);
    }
  }

  /**
   * Ends the run's use of it. It fails if nothing of the run stands, since the capture has a gap or
   * cannot be replayed here, or with {@link Failure.Code#START_OVER}.
   */
  CompletableFuture<?> close() {
    if (voided != null) {
      return failedFuture(voided);
    }
    return growing == null || isWhole()
        ? stored
        : growing
            .requireStanding()
            .exceptionallyCompose(
                error -> voids(error) ? failedFuture(error) : completedFuture(Optional.empty()));
  }

  static boolean voids(Throwable error) {
    return Failure.is(Failure.Kind.REFUSED, error)
        || Failure.codeOf(error) == Failure.Code.START_OVER;
  }

  private Done advanced(@Nullable Done done, @Nullable Throwable error) {
    trouble = error == null ? "" : Failure.describe(error);
    if (error == null || Failure.is(Failure.Kind.UNREACHABLE, error)) {
      return Done.DONE;
    }
    voided = voids(error) ? Failure.expect(error) : voided;
    throw Failure.expect(error);
  }

  private CompletableFuture<Done> admit(GrowingPlan source, String attempt, List<String> gateways) {
    boolean whole = source.complete().isPresent() && source.isCaughtUp();
    if (isWhole() || (!whole && source.chunks() == lastChunk + 1)) {
      until = source.until();
      return Futures.done();
    }
    Manifest newest = source.complete().orElse(capture);
    return database
        .admit(newest, attempt, gateways)
        .thenCombine(
            OpenDoubts.of(runs, newest),
            (startOver, itsDoubts) -> {
              if (startOver.isPresent()) {
                throw Failure.failed(Failure.Code.START_OVER, startOver.get());
              }
              capture = newest;
              doubts = itsDoubts;
              plan = source.soFar();
              lastChunk = whole ? plan.chunks() : plan.chunks() - 1;
              horizon = whole ? Long.MAX_VALUE : plan.requests();
              until = source.isCaughtUp() ? source.until() : until;
              if (whole) {
                stored = store(source);
              } else {
                source.finishAhead();
              }
              return Done.DONE;
            });
  }

  /** The report needs the finished plan, and makes it if this fails. */
  private static CompletableFuture<?> store(GrowingPlan source) {
    return source
        .finish()
        .handle(
            (_, error) -> {
              if (error != null) {
                LOG.debug("the plan is not finished: {}", Failure.describe(error));
              }
              return Done.DONE;
            });
  }
}
