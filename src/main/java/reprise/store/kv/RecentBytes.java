package reprise.store.kv;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Counts bytes by timestamp, and tells how far back a limit reaches. */
final class RecentBytes {
  private static final int STRETCHES = 16;

  private final long limit;

  /** The last timestamp of each stretch of them, in order, and its bytes. */
  private final LongArrayList ends = new LongArrayList();

  private final LongArrayList sizes = new LongArrayList();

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
    int later = ends.size();
    while (later > 0 && ends.getLong(later - 1) >= timestamp) {
      later--;
    }
    int nearest = Math.min(later, ends.size() - 1);
    if (nearest >= 0
        && (sizes.getLong(nearest) < limit / STRETCHES || ends.getLong(nearest) == timestamp)) {
      ends.set(nearest, Math.max(ends.getLong(nearest), timestamp));
      sizes.set(nearest, sizes.getLong(nearest) + counted);
    } else {
      ends.add(later, timestamp);
      sizes.add(later, counted);
    }
    for (total += counted; total > limit; total -= sizes.removeLong(0)) {
      since = ends.removeLong(0);
    }
  }
}
