package reprise.plan.stages;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import reprise.model.ByteWriter;
import reprise.plan.format.Pairs;
import reprise.plan.format.Step;

/**
 * The memo table that drops inter-session-transitive edges: for each pair of sessions, the latest
 * node of the source that the target already follows. Targets must come in ID order.
 */
final class PairMemo {
  private final Long2ObjectOpenHashMap<Long2LongOpenHashMap> followed =
      new Long2ObjectOpenHashMap<>();
  private long[] ranks = new long[16];
  private long[] sessions = new long[16];
  private int offered;

  /** Offers a predecessor for the next target. */
  void offer(long session, long position) {
    if (offered == ranks.length) {
      ranks = Arrays.copyOf(ranks, 2 * offered);
      sessions = Arrays.copyOf(sessions, 2 * offered);
    }
    ranks[offered] = Step.rank(position);
    sessions[offered++] = session;
  }

  /** Writes the offers that say something new as {@link Pairs}, latest first, and counts them. */
  int settle(long session, long position, ByteWriter out) {
    LongArrays.quickSort(ranks, sessions, 0, offered);
    // A join's predecessors are all later than its chain's last join, so it needs no memory.
    Long2LongOpenHashMap latest =
        session < 0
            ? new Long2LongOpenHashMap(offered)
            : followed.computeIfAbsent(session, _ -> new Long2LongOpenHashMap(4));
    int kept = 0;
    for (int i = offered - 1; i >= 0; i--) {
      long before = latest.put(sessions[i], ranks[i]);
      if (before < ranks[i]) {
        Pairs.write(sessions[i], Step.ofRank(ranks[i]), session, position, out);
        kept++;
      } else {
        latest.put(sessions[i], before);
      }
    }
    offered = 0;
    return kept;
  }

  /** Forgets a target session that has ended. */
  void forget(long session) {
    followed.remove(session);
  }
}
