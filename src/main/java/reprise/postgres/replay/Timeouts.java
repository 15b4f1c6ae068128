package reprise.postgres.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;

/** Keeps a timeout that the replay's surroundings caused from being blamed on its statement. */
record Timeouts(Stalls stalls, ClockWatch clock) implements AutoCloseable {
  private static final String CANCELLED = "57014";
  private static final String LOCK_TIMED_OUT = "55P03";

  CompletableFuture<Outcome> judge(Batch batch, Outcome outcome, long sentNanos) {
    CompletableFuture<Boolean> cancelled = batch.cancelled;
    return cancelled == null
        ? judgeOwn(outcome, sentNanos)
        : cancelled.thenCompose(
            ours -> ours ? completedFuture(asLockTimeout(outcome)) : judgeOwn(outcome, sentNanos));
  }

  /**
   * No probe can follow a command that commits by itself, so its place may be before the end of a
   * lock that it waited for.
   */
  static Outcome ofMaintenance(Outcome outcome, boolean stoodAlone) {
    if (!isOfLock(outcome)) {
      return outcome;
    }
    if (!stoodAlone) {
      throw Failure.failed("a command such as ANALYZE met a lock, and failed its transaction");
    }
    return outcome.undecided();
  }

  static boolean isOfLock(Outcome outcome) {
    return outcome.sqlState().equals(LOCK_TIMED_OUT);
  }

  @Override
  public void close() {
    stalls.close();
    clock.close();
  }

  private static Outcome asLockTimeout(Outcome outcome) {
    if (!outcome.sqlState().equals(CANCELLED)) {
      throw Failure.failed(
          "the test server's clock was set back, and the cancel of a lock wait came too late");
    }
    return OutcomeBuilder.failed(LOCK_TIMED_OUT, "it waited too long for a lock", outcome.micros());
  }

  /** A statement's timeout runs on while the server waits for a stalled gateway to take rows. */
  private CompletableFuture<Outcome> judgeOwn(Outcome outcome, long sentNanos) {
    if (!outcome.sqlState().equals(CANCELLED)) {
      return completedFuture(outcome);
    }
    if (stalls.anySince(sentNanos)) {
      throw Failure.failed("a statement timed out while the gateway stood still");
    }
    return clock
        .hasJumpedAhead()
        .thenApply(
            jumped -> {
              if (jumped) {
                throw Failure.failed("a statement timed out after the test server's clock jumped");
              }
              return outcome;
            });
  }
}
