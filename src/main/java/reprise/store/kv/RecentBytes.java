package reprise.store.kv;

import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongIterator;

/** Counts bytes by timestamp, and tells how far back a limit reaches. */
final class RecentBytes {
  private static final int STRETCHES = 16;

  private final long limit;

  /** The bytes of each stretch of timestamps, by its last. */
  private final Long2LongRBTreeMap stretches = new Long2LongRBTreeMap();

  private long total;
  private long since;

  RecentBytes(long limit) {
    this.limit = limit;
  }

  /** What was counted after this timestamp is within the limit. */
  long since() {
    return since;
  }

  /**
   * Timestamps may come in any order. One call counts as half the limit at most, so that one large
   * commit does not end the transactions beside it.
   */
  void add(long timestamp, long bytes) {
    if (timestamp <= since || bytes == 0) {
      return;
    }
    long counted = Math.min(bytes, limit / 2);
    long end = timestamp;
    if (!stretches.isEmpty()) {
      LongIterator later = stretches.keySet().iterator(timestamp - 1);
      long nearest = later.hasNext() ? later.nextLong() : stretches.lastLongKey();
      if (stretches.get(nearest) < limit / STRETCHES) {
        end = Math.max(nearest, timestamp);
        stretches.addTo(end, stretches.remove(nearest));
      }
    }
    stretches.addTo(end, counted);
    for (total += counted; total > limit; total -= stretches.remove(since)) {
      since = stretches.firstLongKey();
    }
  }
}
