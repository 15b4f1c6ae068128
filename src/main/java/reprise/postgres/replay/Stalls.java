package reprise.postgres.replay;

import java.time.Duration;
import reprise.runtime.Env;

/** Notices when the gateway's loop stood still, as when its process was paused. */
final class Stalls implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(100);
  private static final long STALL_NANOS = 2 * TICK.toNanos();

  private final Env env;
  private Env.Timer timer;
  private long tickNanos;
  private long stallEndNanos;

  Stalls(Env env) {
    this.env = env;
    tickNanos = env.nanoTime();
    stallEndNanos = tickNanos;
    timer = env.schedule(TICK, this::tick);
  }

  boolean anySince(long nanos) {
    return stallEndNanos - nanos > 0 || env.nanoTime() - tickNanos > STALL_NANOS;
  }

  @Override
  public void close() {
    timer.cancel();
  }

  private void tick() {
    long now = env.nanoTime();
    stallEndNanos = now - tickNanos > STALL_NANOS ? now : stallEndNanos;
    tickNanos = now;
    timer = env.schedule(TICK, this::tick);
  }
}
