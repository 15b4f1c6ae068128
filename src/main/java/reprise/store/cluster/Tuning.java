package reprise.store.cluster;

import java.time.Duration;
import java.util.function.ToLongFunction;
import reprise.runtime.HeapShare;
import reprise.store.consensus.Log;

/**
 * A store node's sizes. Tests shrink them, so that small runs reach every path.
 *
 * @param spareLogBytes how far the log may outgrow one and a half times the rows before a
 *     checkpoint is due
 * @param imageBytes the size of each piece of a checkpoint
 * @param clientTimeout how long a silent client's snapshots are kept
 * @param historyBytes how much each of the node's two partitions keeps for old snapshots
 * @param keyBytes how much the ledger keeps for them
 * @param rowBytes how much the latest rows of both partitions may take
 * @param runAheadBytes how much a replay may write past its saved marks
 * @param electsEagerly false where an election costs more than a stall: it ends a replay's attempt
 */
record Tuning(
    Log.Sizes log,
    long spareLogBytes,
    int imageBytes,
    Duration clientTimeout,
    long historyBytes,
    long keyBytes,
    long rowBytes,
    long runAheadBytes,
    boolean electsEagerly) {
  static Tuning of(long heapBytes, boolean replays) {
    ToLongFunction<HeapShare> ofReplay = share -> replays ? share.of(heapBytes) : 0;
    int segment = (int) (Math.min(1 << 30, heapBytes) / 32);
    // Commits may add a quarter before the checkpoint ends, which stays within 32 segments.
    long spareLog = 25L * segment;
    long log = Math.min(384 << 20, HeapShare.LOG.of(heapBytes));
    return new Tuning(
        new Log.Sizes(segment, (int) Math.min(segment, log / 4), log),
        spareLog,
        segment / 128,
        Duration.ofSeconds(30),
        (HeapShare.VERSIONS.of(heapBytes) + ofReplay.applyAsLong(HeapShare.REPLAY_VERSIONS)) / 2,
        HeapShare.KEYS.of(heapBytes) + ofReplay.applyAsLong(HeapShare.REPLAY_KEYS),
        HeapShare.ROWS.of(heapBytes) + ofReplay.applyAsLong(HeapShare.REPLAY_ROWS),
        HeapShare.RUN_AHEAD.of(heapBytes),
        !replays);
  }
}
