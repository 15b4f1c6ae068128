package reprise.postgres.gateway.probe;

import reprise.postgres.raw.Snapshot;

/**
 * Tells when probing would deepen a pile-up of writers. The server sorts and sends all their IDs
 * for each probe. A gateway's workers share it.
 */
public final class PileUp {
  public static final Loss LOSS = Loss.sparing("over 1,000 writing transactions were open");

  private static final int MANY_WRITERS = 1000;

  /** About what one of the server's cores lists. */
  private static final long IDS_PER_MICRO = 6;

  /** Thousands of sessions that meet a cold gateway queue for some seconds, and recover. */
  private static final long COLD_MICROS = 30_000_000;

  /** The IDs that have been listed beyond an allowance. */
  private static final class Debt {
    private final long allowedPerMicro;

    /** The most is paid off in this time, which ends the pile-up. */
    private final long memoryMicros;

    private long began;
    private long owed;

    Debt(long allowedPerMicro, long memoryMicros) {
      this.allowedPerMicro = allowedPerMicro;
      this.memoryMicros = memoryMicros;
    }

    /** Returns how long it has lasted. */
    long add(int ids, long passed, long clock) {
      long left = owed - allowedPerMicro * passed;
      began = left > 0 ? began : clock;
      owed = Math.min(Math.max(0, left) + ids, allowedPerMicro * memoryMicros);
      return clock - began;
    }
  }

  private final Debt overAThirdOfACore = new Debt(IDS_PER_MICRO / 3, 3_000_000);
  private final Debt overTwoCores = new Debt(2 * IDS_PER_MICRO, 300_000);
  private volatile long warmFrom = Long.MAX_VALUE;
  private long clock;

  /** Returns whether such probes have taken more than their share of the server for too long. */
  public boolean isDeepenedBy(Snapshot snapshot) {
    if (warmFrom == Long.MAX_VALUE) {
      warmFrom = snapshot.clock() + COLD_MICROS;
    }
    return snapshot.running().length > MANY_WRITERS && charge(snapshot);
  }

  private synchronized boolean charge(Snapshot snapshot) {
    long passed = Math.max(0, snapshot.clock() - clock);
    clock += passed;
    int ids = snapshot.running().length;
    long mild = overAThirdOfACore.add(ids, passed, clock);
    long severe = overTwoCores.add(ids, passed, clock);
    return mild > 15_000_000 || Math.min(severe, clock - warmFrom) > 1_500_000;
  }
}
