package reprise.postgres.gateway.probe;

import reprise.postgres.raw.Snapshot;

/** How fast the server's transactions end, as one worker's probes show it. */
public final class CommitRate {
  private static final long PERIOD_MICROS = 100_000;

  /** With one end in this time, a second Bind costs less than the misses of a plan do. */
  private static final long HIGH_MICROS = 1000;

  private long finished;
  private long periodBegan;
  private long finishedThen;
  private boolean high;

  public void observe(Snapshot snapshot) {
    finished = Math.max(finished, snapshot.finished());
    long micros = snapshot.clock() - periodBegan;
    if (micros > PERIOD_MICROS) {
      high = periodBegan != 0 && (finished - finishedThen) * HIGH_MICROS > micros;
      periodBegan = snapshot.clock();
      finishedThen = finished;
    }
  }

  public boolean isHigh() {
    return high;
  }

  /** At least so many have ended by now. */
  public long finished() {
    return finished;
  }
}
