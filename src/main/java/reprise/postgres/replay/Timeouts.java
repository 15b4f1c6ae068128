package reprise.postgres.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;

/** Keeps a cancel or a timeout that a replay's surroundings caused from passing for a result. */
final class Timeouts {
  private static final String CANCELLED = "57014";
  private static final String LOCK_TIMED_OUT = "55P03";

  private Timeouts() {}

  static CompletableFuture<Outcome> judge(Batch batch, Outcome outcome) {
    CompletableFuture<Boolean> cancelled = batch.cancelled;
    return cancelled == null
        ? completedFuture(unlessCancelled(outcome))
        : cancelled.thenApply(ours -> ours ? asLockTimeout(outcome) : unlessCancelled(outcome));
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

  private static Outcome asLockTimeout(Outcome outcome) {
    if (!outcome.sqlState().equals(CANCELLED)) {
      throw Failure.failed(
          "the test server's clock was set back, and the cancel of a lock wait came too late");
    }
    return OutcomeBuilder.failed(LOCK_TIMED_OUT, "it waited too long for a lock", outcome.micros());
  }

  private static Outcome unlessCancelled(Outcome outcome) {
    if (outcome.sqlState().equals(CANCELLED)) {
      throw Failure.failed("a statement was cancelled on the test server");
    }
    return outcome;
  }
}
