package reprise.replay.coordinator;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.runtime.Futures;

/**
 * Waits until the test database would remember all that it has answered so far. A later attempt
 * skips what a mark has passed, and with it the wait for that step's predecessors. So no mark may
 * move while one of those could still be forgotten, and be repeated too late.
 */
final class Confirmations {
  /** Hundreds of agents' answers share a call. */
  private static final Duration GATHERING = Duration.ofMillis(5);

  /** Completes with the reason, once the database cannot confirm the attempt. */
  final CompletableFuture<Throwable> refused = new CompletableFuture<>();

  private final Job job;
  private final RunLedger ledger;
  private final String attempt;
  private @Nullable CompletableFuture<Done> next;

  Confirmations(Job job, RunLedger ledger, String attempt) {
    this.job = job;
    this.ledger = ledger;
    this.attempt = attempt;
  }

  /** Fails only after {@link #refused} has completed. */
  CompletableFuture<Done> next() {
    if (!job.database().canRepeat()) {
      return Futures.done();
    }
    if (next == null) {
      next = Futures.sleep(job.env(), GATHERING).thenCompose(_ -> ask());
    }
    return next;
  }

  private CompletableFuture<Done> ask() {
    next = null;
    return job.database()
        .forgetBelow(attempt, 0)
        .thenApply(
            timestamp -> {
              ledger.noteDurable(timestamp);
              return Done.DONE;
            })
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                refused.complete(error);
              }
            });
  }
}
