package reprise.plan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import reprise.runtime.Env;

/**
 * The longest chain of edges and session order, counted in requests.
 *
 * <p>A request's <em>depth</em> is the length of the longest chain that ends at it. To keep memory
 * flat, only the latest segments of IDs keep their depths, and an older request counts as the
 * deepest of its segment. So every depth is an upper bound, and its low bit says whether a real
 * chain has that length. If the longest lacks the bit, a second pass keeps every segment.
 */
final class CriticalPath {
  static final int SEGMENT_BITS = 18;
  private static final int KEPT_SEGMENTS = 64;
  private static final int CHUNKS_AHEAD = 4;
  private static final long REAL = 1;
  private static final long ONE_REQUEST = 2;
  private static final int[] FORGOTTEN = {};

  private final int segmentBits;
  private final int keptSegments;

  /** Unsigned, by segment and by ID within it. */
  private final int[][] depths;

  private final long[] deepestOfSegment;

  /** The depth of each live session's latest request, and of each chain's latest join. */
  private final Long2LongOpenHashMap latest = new Long2LongOpenHashMap();

  private long[] pairs = {};
  private long longest = REAL;

  private CriticalPath(long requests, int segmentBits, int keptSegments) {
    this.segmentBits = segmentBits;
    this.keptSegments = keptSegments;
    depths = new int[Math.toIntExact((requests >> segmentBits) + 1)][];
    deepestOfSegment = new long[depths.length];
    latest.defaultReturnValue(REAL);
  }

  /** A segment has 2 to the power of {@code segmentBits} IDs. */
  static CompletableFuture<Long> length(
      Env env, Chunks chunks, int segmentBits, IntFunction<CompletableFuture<GraphReader>> graphs) {
    return new CriticalPath(chunks.requests(), segmentBits, KEPT_SEGMENTS)
        .pass(env, chunks, graphs)
        .thenCompose(
            bound ->
                (bound & REAL) != 0
                    ? completedFuture(bound)
                    : new CriticalPath(chunks.requests(), segmentBits, Integer.MAX_VALUE)
                        .pass(env, chunks, graphs))
        .thenApply(depth -> depth / ONE_REQUEST);
  }

  private CompletableFuture<Long> pass(
      Env env, Chunks chunks, IntFunction<CompletableFuture<GraphReader>> graphs) {
    return Prefetch.offloaded(env, chunks.count(), CHUNKS_AHEAD, graphs, this::add)
        .thenApply(_ -> longest);
  }

  private void add(GraphReader graph) {
    int joins = 0;
    for (long id = graph.first; id < graph.first + graph.size; id++) {
      for (; joins < graph.joins.size() && graph.joins.get(joins).position() == id; joins++) {
        long[] ofJoin = graph.joins.get(joins).predecessors();
        latest.put(graph.joins.get(joins).chain(), deepest(REAL, ofJoin, ofJoin.length));
      }
      graph.next();
      long own = latest.addTo(graph.session, ONE_REQUEST);
      int values = 2 * graph.predecessors;
      pairs = LongArrays.grow(pairs, values, 0);
      Pairs.read(pairs, 0, values, graph.session, id, graph.edges);
      long before = deepest(own, pairs, values);
      if ((graph.marks & ChunkGraph.LAST_OF_SESSION) != 0) {
        latest.remove(graph.session);
      } else if (before > own) {
        latest.put(graph.session, before + ONE_REQUEST);
      }
      keep(id, before + ONE_REQUEST);
    }
  }

  private void keep(long id, long depth) {
    int segment = (int) (id >> segmentBits);
    if (depths[segment] == null && segment < keptSegments) {
      depths[segment] = new int[1 << segmentBits];
    } else if (depths[segment] == null) {
      depths[segment] = depths[segment - keptSegments];
      depths[segment - keptSegments] = FORGOTTEN;
    }
    depths[segment][offset(id)] = (int) depth;
    deepestOfSegment[segment] = Math.max(deepestOfSegment[segment], depth);
    longest = Math.max(longest, depth);
  }

  private long deepest(long least, long[] pairs, int values) {
    long deepest = least;
    for (int i = 0; i < values; i += 2) {
      int segment = (int) (pairs[i + 1] >> segmentBits);
      if (pairs[i] < 0) {
        deepest = Math.max(deepest, latest.get(pairs[i]));
      } else if (deepestOfSegment[segment] > deepest) {
        long depth =
            depths[segment].length == 0
                ? deepestOfSegment[segment] & ~REAL
                : Integer.toUnsignedLong(depths[segment][offset(pairs[i + 1])]);
        deepest = Math.max(deepest, depth);
      }
    }
    return deepest;
  }

  private int offset(long id) {
    return (int) id & ((1 << segmentBits) - 1);
  }
}
