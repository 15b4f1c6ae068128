package reprise.store.cluster;

import java.time.Duration;
import reprise.store.consensus.Log;

/**
 * A store node's sizes. Tests shrink them, so that small runs reach every path.
 *
 * @param spareLogBytes how far the log may outgrow one and a half times the rows
 * @param imageBytes the size of each piece of a checkpoint
 * @param clientTimeout how long a silent client's snapshots are kept
 * @param historyBytes how much each of the node's two partitions keeps for old snapshots
 * @param runAheadBytes how much a replay may write past its saved marks
 * @param electsEagerly false where an election costs more than a stall: it ends a replay's attempt
 */
record Tuning(
    Log.Sizes log,
    long spareLogBytes,
    int imageBytes,
    Duration clientTimeout,
    long historyBytes,
    long runAheadBytes,
    boolean electsEagerly) {
  static Tuning of(long heapBytes, boolean replays) {
    long runAhead = heapBytes / 32;
    // A replayed snapshot can be taken a run-ahead early and be saved one late, and one more is
    // written until the store has let go of it.
    long history = heapBytes / 16 + (replays ? 3 * runAhead : 0);
    long spareLog = Math.min(1 << 30, heapBytes);
    int segment = (int) (spareLog / 32);
    return new Tuning(
        new Log.Sizes(segment, segment, Math.min(384 << 20, heapBytes / 8)),
        spareLog,
        segment / 128,
        Duration.ofSeconds(30),
        history,
        runAhead,
        !replays);
  }

  /** How much the ledger keeps for old snapshots. It has the keys of all partitions. */
  long keyBytes() {
    return historyBytes + 2 * runAheadBytes;
  }
}
