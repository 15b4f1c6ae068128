package reprise.plan;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The memo table that drops inter-session-transitive edges: for each pair of sessions, the latest
 * request of the source that the target already follows. Targets must come in ID order.
 */
final class PairMemo {
  private final Long2ObjectOpenHashMap<Long2LongOpenHashMap> followed =
      new Long2ObjectOpenHashMap<>();
  private long[] positions = new long[16];
  private long[] sessions = new long[16];
  private int offered;
  private final long capacity;
  private long pairs;

  /**
   * With more than {@code capacity} pairs it forgets them all. That only keeps more edges, and
   * keeps a first filter within the processor's cache.
   */
  PairMemo(long capacity) {
    this.capacity = capacity;
  }

  /** Offers a predecessor for the next target. */
  void offer(long session, long position) {
    if (offered == positions.length) {
      positions = Arrays.copyOf(positions, 2 * offered);
      sessions = Arrays.copyOf(sessions, 2 * offered);
    }
    positions[offered] = position;
    sessions[offered++] = session;
  }

  /** Passes on the offers that say something new, the latest first. */
  void settle(long session, long position, EdgeSink kept) {
    if (offered == 0) {
      return;
    }
    LongArrays.quickSort(positions, sessions, 0, offered);
    // A join's predecessors are all later than its chain's last join, so it needs no memory.
    Long2LongOpenHashMap latest =
        session < 0
            ? new Long2LongOpenHashMap(offered)
            : followed.computeIfAbsent(session, _ -> new Long2LongOpenHashMap(4));
    for (int i = offered - 1; i >= 0; i--) {
      long before = latest.put(sessions[i], positions[i]);
      if (before < positions[i]) {
        pairs += before == 0 ? 1 : 0;
        kept.edge(session, position, sessions[i], positions[i]);
      } else {
        latest.put(sessions[i], before);
      }
    }
    offered = 0;
    if (pairs > capacity) {
      followed.clear();
      pairs = 0;
    }
  }

  /** Forgets a target session that has ended. */
  void forget(long session) {
    followed.remove(session);
  }
}
