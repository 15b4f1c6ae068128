package reprise.postgres.replay.execute;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.postgres.connection.Pipe;
import reprise.postgres.directions.Directions;
import reprise.postgres.replay.compare.Answer;
import reprise.runtime.Futures;

/**
 * Lets a run go on past a query that takes far too long, if no later step needs it. The query is
 * cancelled, and is undecidable. It is timed up to there, and explained like any other.
 */
final class Runaway {
  /** A statement that runs away more often ends the run, which might otherwise take days. */
  private static final int MOST = 10;

  /** A routine can catch a cancel. */
  private static final long PATIENCE_MILLIS = 2000;

  private final ReplayShape shape;
  private final boolean inBlock;
  private String why = "";
  private long stoppedAtMillis;
  private CompletableFuture<?> cancelled = Futures.done();

  private Runaway(ReplayShape shape, boolean inBlock) {
    this.shape = shape;
    this.inBlock = inBlock;
  }

  /** Null unless the step may be stopped. */
  static @Nullable Runaway of(Directions directions, ReplayShape shape, Answer answer) {
    return directions.is(Directions.Flag.DISPENSABLE)
            && directions.action == Directions.Action.RUN
            && !answer.onlyBinds
        ? new Runaway(
            shape,
            directions.is(Directions.Flag.BINDS_SECOND_QUERIES)
                || directions.is(Directions.Flag.BEGIN_READ_COMMITTED)
                || directions.is(Directions.Flag.BEGIN_REPEATABLE_READ))
        : null;
  }

  /** Returns whether the run may go on. A commit that was sent ahead would fail. */
  boolean stop(
      ReplayConnection link,
      RoundTrip batch,
      String reason,
      Supplier<CompletableFuture<?>> cancel) {
    if (isStopped()) {
      return batch.ageMillis - stoppedAtMillis < PATIENCE_MILLIS;
    } else if ((inBlock && link.hasSentAhead()) || shape.runaways.incrementAndGet() > MOST) {
      return false;
    }
    why = reason;
    stoppedAtMillis = batch.ageMillis;
    cancelled = batch.answered.isDone() ? cancelled : cancel.get();
    return true;
  }

  boolean isStopped() {
    return !why.isEmpty();
  }

  /** Takes the answer of one that was stopped. It waits, so that the cancel hits no later step. */
  CompletableFuture<Outcome> conclude(
      ReplayAttempt attempt, ReplayConnection link, Outcome outcome) {
    return cancelled
        .thenCompose(
            _ -> {
              if (!inBlock || !outcome.failed()) {
                return completedFuture(0L);
              }
              link.send(Sender.FREE_ALL, List.of(), Pipe.UNHEARD);
              return link.finishOwn(Pipe.UNHEARD, false).answered;
            })
        .thenCompose(_ -> attempt.remark(why))
        .thenApply(_ -> outcome.undecided());
  }
}
