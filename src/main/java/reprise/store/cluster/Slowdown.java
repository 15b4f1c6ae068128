package reprise.store.cluster;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.kv.PlantedFault;
import reprise.store.kv.Snapshot;

/**
 * The planted fault {@code slow}: holds a read's answer back by a share of the time that it took. A
 * read that begins as its snapshot arrives counts the wait for the snapshot too, so that the whole
 * statement is slower by that share.
 *
 * <p>A busy loop cannot keep a delay of microseconds: it comes back a whole turn later. So a read
 * that was held too long is made up for by letting later ones pass, and the share holds for the
 * geometric mean. A read from memory is too short for that, and is waited out on the spot.
 */
final class Slowdown {
  /** A timer is this late at worst, so the end of a delay is polled for. */
  private static final long TIMER_SLACK_NANOS = 150_000;

  /** Holding an answer back costs about this much in itself. */
  private static final long LEAST_HOLD_NANOS = 1000;

  /** A longer overrun is a pause of the machine, which hits other tables too. */
  private static final double MAX_OVERRUN = Math.log(3);

  private record Held(long due, Runnable release) {}

  private final Env env;
  private final PriorityQueue<Held> held = new PriorityQueue<>(Comparator.comparingLong(Held::due));
  private @Nullable Snapshot arriving;
  private long askedAt;

  /** The logarithm of the factor by which reads have been slowed more than was asked. */
  private double overrun;

  Slowdown(Env env) {
    this.env = env;
  }

  /** Passes a snapshot on, and notes while its callbacks run when it was asked for. */
  CompletableFuture<Snapshot> timed(CompletableFuture<Snapshot> asked) {
    long start = env.nanoTime();
    var passed = new CompletableFuture<Snapshot>();
    asked.whenComplete(
        (snapshot, error) -> {
          releaseDue();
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
    if (fault == null || fault.kind() != PlantedFault.Kind.SLOW) {
      return read;
    } else if (!fault.slows(table)) {
      return read.whenComplete((_, _) -> releaseDue());
    }
    long start = snapshot.equals(arriving) ? askedAt : env.nanoTime();
    return read.thenCompose(rows -> delay(start, fault.percent()).thenApply(_ -> rows));
  }

  private CompletableFuture<Done> delay(long start, int percent) {
    releaseDue();
    long took = Math.max(1, env.nanoTime() - start);
    long delay = took * percent / 100;
    long due = start + took + delay;
    if (delay < LEAST_HOLD_NANOS) {
      spinUntil(due);
      return Futures.done();
    }
    double wanted = Math.log1p(percent / 100.0);
    if (overrun > wanted / 2) {
      overrun -= wanted;
      return Futures.done();
    }
    var released = new CompletableFuture<Done>();
    held.add(
        new Held(
            due,
            () -> {
              double slowed = Math.log((double) Math.max(took, env.nanoTime() - start) / took);
              overrun += Math.min(slowed - wanted, MAX_OVERRUN);
              released.complete(Done.DONE);
            }));
    runAt(due, start, this::releaseDue);
    return released;
  }

  /** Gives up if the clock stands still, as a simulated one does. */
  private void spinUntil(long due) {
    long last = env.nanoTime();
    for (long now = env.nanoTime(); now != last && now - due < 0; now = env.nanoTime()) {
      last = now;
    }
  }

  /** Every answer of the store is a chance to do this in the middle of a turn. */
  private void releaseDue() {
    while (!held.isEmpty() && held.element().due - env.nanoTime() <= 0) {
      held.remove().release.run();
    }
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
