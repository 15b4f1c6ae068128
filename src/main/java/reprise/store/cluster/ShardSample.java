package reprise.store.cluster;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Picks the reads of a replay that go to the shards although the cache could answer them. The cache
 * gets each commit from the log, so it would hide a shard that serves wrong rows.
 *
 * <p>The sample is dense at first, so that a short replay tests the shards too, and then thins out.
 * Its gaps vary, so that it does not fall into step with a workload.
 */
final class ShardSample {
  private static final int FIRST_GAP = 8;
  private static final int LAST_GAP = 1024;

  /** The mean gap is this share of the reads so far. */
  private static final int THINNING = 256;

  private long reads;
  private long next = 1;

  boolean takesNext() {
    if (++reads < next) {
      return false;
    }
    int gap = Math.clamp(reads / THINNING, FIRST_GAP, LAST_GAP);
    next = reads + 1 + Long.remainderUnsigned(HashCommon.mix(reads), 2L * gap - 1);
    return true;
  }
}
