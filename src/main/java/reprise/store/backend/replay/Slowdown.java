package reprise.store.backend.replay;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.runtime.Env;
import reprise.store.kv.PlantedFault;
import reprise.store.kv.StoreSnapshot;

/**
 * The planted fault {@code slow}: holds a statement's result back by a share of the time that it
 * took. A loop cannot keep a timer of microseconds, so the end of a delay is waited out on the
 * spot.
 */
public final class Slowdown {
  /** A timer is this late at worst. */
  private static final long TIMER_SLACK_NANOS = 150_000;

  /** A clock that reads the same so often is simulated, and only a timer moves it. */
  private static final int MOST_EQUAL_READINGS = 100;

  private final Env env;

  public Slowdown(Env env) {
    this.env = env;
  }

  /** The statement's snapshot and its reads may be known only once it has ended. */
  public <T> CompletableFuture<T> apply(
      long beganNanos,
      CompletableFuture<T> statement,
      Supplier<@Nullable StoreSnapshot> snapshot,
      List<Touch> reads) {
    if (statement.isDone() && percent(snapshot.get(), reads) == 0) {
      return statement;
    }
    return statement.thenCompose(
        result -> {
          long now = env.nanoTime();
          long delay = (now - beganNanos) * percent(snapshot.get(), reads) / 100;
          var delayed = new CompletableFuture<T>();
          runAt(now + delay, () -> delayed.complete(result));
          return delayed;
        });
  }

  private static int percent(@Nullable StoreSnapshot snapshot, List<Touch> reads) {
    PlantedFault fault = snapshot == null ? null : snapshot.fault();
    if (fault != null) {
      for (Touch read : reads) {
        if (fault.slows(read.table())) {
          return fault.percent();
        }
      }
    }
    return 0;
  }

  private void runAt(long due, Runnable task) {
    long left = due - env.nanoTime();
    if (left > TIMER_SLACK_NANOS) {
      env.schedule(Duration.ofNanos(left - TIMER_SLACK_NANOS), () -> runAt(due, task));
      return;
    }
    for (int equal = 0; left > 0 && equal < MOST_EQUAL_READINGS; ) {
      long before = left;
      left = due - env.nanoTime();
      equal = left == before ? equal + 1 : 0;
    }
    if (left > 0) {
      env.schedule(Duration.ofNanos(left), task);
    } else {
      task.run();
    }
  }
}
