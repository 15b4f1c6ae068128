package reprise.postgres.gateway.probe;

import reprise.postgres.raw.Snapshot;

/**
 * Tells when probing would deepen a pile-up of writers. The server sorts and sends all their IDs
 * for each probe. A gateway's workers share it.
 */
public final class PileUp {
  public static final Loss LOSS = Loss.sparing("over 1,000 writing transactions were open");

  private static final int MANY_WRITERS = 1000;

  /** About what a third of a core lists. */
  private static final long IDS_PER_MICRO = 2;

  /** It is paid off in three seconds, which ends the pile-up. */
  private static final long MOST_OWED = 6_000_000;

  /** Thousands of sessions that begin at once queue for some seconds, and recover. */
  private static final long PATIENCE_MICROS = 15_000_000;

  private long began;
  private long owed;
  private long clock;

  /** Returns whether such probes have taken more than their share of the server for too long. */
  public boolean isDeepenedBy(Snapshot snapshot) {
    return snapshot.running().length > MANY_WRITERS && charge(snapshot);
  }

  private synchronized boolean charge(Snapshot snapshot) {
    long passed = Math.max(0, snapshot.clock() - clock);
    clock += passed;
    long left = owed - IDS_PER_MICRO * passed;
    began = left > 0 ? began : clock;
    owed = Math.min(Math.max(0, left) + snapshot.running().length, MOST_OWED);
    return clock - began > PATIENCE_MICROS;
  }
}
