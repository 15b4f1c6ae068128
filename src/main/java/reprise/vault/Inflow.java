package reprise.vault;

import java.time.Duration;

/** The bytes a second of the last 10 to 20 seconds. */
final class Inflow {
  private static final long PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  private long period;
  private long earlier;
  private long current;

  void add(long bytes, long nanos) {
    long now = Math.floorDiv(nanos, PERIOD_NANOS);
    if (now != period) {
      earlier = now == period + 1 ? current : 0;
      current = 0;
      period = now;
    }
    current += bytes;
  }

  long perSecond(long nanos) {
    add(0, nanos);
    return (long)
        Math.ceil(1e9 * (earlier + current) / (PERIOD_NANOS + Math.floorMod(nanos, PERIOD_NANOS)));
  }
}
