package reprise.store.cluster;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.runtime.Env;
import reprise.store.kv.PlantedFault;
import reprise.store.kv.Snapshot;

/**
 * The planted fault {@code slow}: holds a read's answer back by a share of the time that it took. A
 * read that begins as its snapshot arrives counts the wait for the snapshot too, so that the whole
 * statement is slower by that share.
 */
final class Slowdown {
  /** A timer is this late at worst, so the end of a delay is polled for. */
  private static final long TIMER_SLACK_NANOS = 150_000;

  private final Env env;
  private @Nullable Snapshot arriving;
  private long askedAt;

  Slowdown(Env env) {
    this.env = env;
  }

  /** Passes a snapshot on, and notes while its callbacks run when it was asked for. */
  CompletableFuture<Snapshot> timed(CompletableFuture<Snapshot> asked) {
    long start = env.nanoTime();
    var passed = new CompletableFuture<Snapshot>();
    asked.whenComplete(
        (snapshot, error) -> {
          if (error != null) {
            passed.completeExceptionally(error);
            return;
          }
          arriving = snapshot;
          askedAt = start;
          passed.complete(snapshot);
          arriving = null;
        });
    return passed;
  }

  <T> CompletableFuture<T> apply(Snapshot snapshot, String table, CompletableFuture<T> read) {
    PlantedFault fault = snapshot.fault();
    if (fault == null || !fault.slows(table)) {
      return read;
    }
    long start = snapshot.equals(arriving) ? askedAt : env.nanoTime();
    return read.thenCompose(
        rows -> {
          long now = env.nanoTime();
          var delayed = new CompletableFuture<T>();
          runAt(now + (now - start) * fault.percent() / 100, start, () -> delayed.complete(rows));
          return delayed;
        });
  }

  private void runAt(long due, long lastLook, Runnable task) {
    long now = env.nanoTime();
    long left = due - now;
    if (left <= 0) {
      task.run();
    } else if (now == lastLook) {
      // Polling does not move a simulated clock.
      env.schedule(Duration.ofNanos(left), task);
    } else if (left > TIMER_SLACK_NANOS) {
      env.schedule(Duration.ofNanos(left - TIMER_SLACK_NANOS), () -> runAt(due, now, task));
    } else {
      env.execute(() -> runAt(due, now, task));
    }
  }
}
