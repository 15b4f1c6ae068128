package reprise.postgres.proxy;

import reprise.postgres.raw.Snapshot;

/**
 * Tells when probing would deepen a pile-up of writers. The server sorts and sends all their IDs
 * for each probe. A gateway's workers share it.
 */
final class PileUp {
  static final String CAUSE =
      "over 1,000 writing transactions were open, and probing stopped to spare the server";

  private static final int MANY_WRITERS = 1000;

  /** About what a third of a core lists. */
  private static final long IDS_PER_MICRO = 2;

  /** A core's work for a second. */
  private static final long MOST_OWED = 6_000_000;

  private long owed;
  private long clock;

  /** Returns whether such probes have now taken more of the server than they may. */
  boolean isDeepenedBy(Snapshot snapshot) {
    return snapshot.running().length > MANY_WRITERS && charge(snapshot);
  }

  private synchronized boolean charge(Snapshot snapshot) {
    long passed = Math.max(0, snapshot.clock() - clock);
    clock += passed;
    owed = Math.max(0, owed - IDS_PER_MICRO * passed) + snapshot.running().length;
    return owed > MOST_OWED;
  }
}
