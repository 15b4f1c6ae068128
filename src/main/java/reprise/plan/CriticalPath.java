package reprise.plan;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * The longest chain of edges and session order, counted in requests. To keep memory flat, it does
 * not follow an edge that reaches back over more than {@link #WINDOW} requests.
 */
final class CriticalPath {
  private static final int WINDOW = 1 << 24;

  /** The length of the longest chain that ends at each recent request, by ID modulo its size. */
  private final int[] depths;

  /** The same for each live session's latest request, and each chain's latest join. */
  private final Long2IntOpenHashMap latest = new Long2IntOpenHashMap();

  private int longest;

  CriticalPath(long requests) {
    depths = new int[(int) Math.min(WINDOW, Long.highestOneBit(requests + 1) * 2)];
  }

  /** Takes the next chunk. */
  void add(ChunkGraph graph) {
    int joins = 0;
    for (int i = 0; i < graph.size(); i++) {
      long id = graph.first + i;
      for (; joins < graph.joins.size() && graph.joins.get(joins).position() == id; joins++) {
        long[] pairs = graph.joins.get(joins).predecessors();
        latest.put(graph.joins.get(joins).chain(), deepest(pairs, 0, pairs.length, id));
      }
      long session = graph.session[i];
      int deepest = deepest(graph.predecessors, graph.pairsAt[i], graph.pairsAt[i + 1], id);
      int depth = 1 + Math.max(latest.get(session), deepest);
      if (graph.has(i, ChunkGraph.LAST_OF_SESSION)) {
        latest.remove(session);
      } else {
        latest.put(session, depth);
      }
      depths[(int) id & (depths.length - 1)] = depth;
      longest = Math.max(longest, depth);
    }
  }

  long length() {
    return longest;
  }

  private int deepest(long[] pairs, int from, int to, long id) {
    int deepest = 0;
    for (int i = from; i < to; i += 2) {
      if (pairs[i] < 0) {
        deepest = Math.max(deepest, latest.get(pairs[i]));
      } else if (id - pairs[i + 1] <= WINDOW) {
        deepest = Math.max(deepest, depths[(int) pairs[i + 1] & (depths.length - 1)]);
      }
    }
    return deepest;
  }
}
