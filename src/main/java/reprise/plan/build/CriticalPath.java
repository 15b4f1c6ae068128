package reprise.plan.build;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import reprise.plan.format.ChunkGraph;
import reprise.plan.format.Chunks;
import reprise.plan.format.PathSample;
import reprise.plan.input.Prefetch;
import reprise.runtime.Env;

/**
 * The longest chain of edges and session order, counted in requests.
 *
 * <p>A request's <em>depth</em> is the length of the longest chain that ends at it. To keep memory
 * flat, only the latest segments of IDs keep their depths, and an older request counts as the
 * deepest of its segment. So every depth is an upper bound, and a bit below it says whether a real
 * chain has that length. If the longest lacks the bit, a second pass keeps every segment. The
 * lowest bits hold the chain's last {@linkplain PathLinks link}.
 *
 * <p>It takes the chunks in order, and may do so while a plan grows. The result is the same.
 */
final class CriticalPath {
  static final int SEGMENT_BITS = 18;
  private static final int KEPT_SEGMENTS = 64;
  private static final int CHUNKS_AHEAD = 6;
  private static final long REAL = 1L << PathLinks.BITS;
  private static final long LINK = REAL - 1;
  private static final long ONE_REQUEST = 2 * REAL;
  private static final long[] FORGOTTEN = {};

  /**
   * @param sessionEdges how many snapshot nodes follow a request of their own session. Only a pass
   *     over all chunks can tell.
   */
  record Measure(long length, long sessionEdges, List<PathSample.Link> sample) {
    static final Measure UNKNOWN = new Measure(0, 0, List.of());
  }

  private final int segmentBits;
  private final int keptSegments;

  /** By segment and by ID within it. */
  private long[][] depths = {};

  private long[] deepestOfSegment = {};

  /** The depth of each live session's latest request, and of each chain's latest join. */
  private final Long2LongOpenHashMap latest = new Long2LongOpenHashMap();

  /** The deepest request behind each chain's latest join. */
  private final Long2LongOpenHashMap behindJoin = new Long2LongOpenHashMap();

  private final PathLinks links = new PathLinks();
  private int added;
  private long longest = REAL;
  private long sessionEdges;

  /** A segment has 2 to the power of {@code segmentBits} IDs. */
  CriticalPath(int segmentBits) {
    this(segmentBits, KEPT_SEGMENTS);
  }

  private CriticalPath(int segmentBits, int keptSegments) {
    this.segmentBits = segmentBits;
    this.keptSegments = keptSegments;
    latest.defaultReturnValue(REAL);
  }

  /** For all of a plan's chunks. It reads those that it has not taken yet. */
  CompletableFuture<Measure> measure(
      Env env, Chunks chunks, IntFunction<CompletableFuture<byte[]>> graphs) {
    return extendTo(env, chunks, graphs)
        .thenCompose(
            _ ->
                (longest & REAL) != 0
                    ? completedFuture(this)
                    : new CriticalPath(segmentBits, Integer.MAX_VALUE)
                        .extendTo(env, chunks, graphs))
        .thenApply(path -> path.result(chunks.requests()));
  }

  private Measure result(long requests) {
    long length = longest / ONE_REQUEST;
    return new Measure(length, sessionEdges, links.chain((int) (longest & LINK), length, requests));
  }

  /** One call at a time. One that could not read a graph may be repeated. */
  CompletableFuture<CriticalPath> extendTo(
      Env env, Chunks chunks, IntFunction<CompletableFuture<byte[]>> graphs) {
    int segments = Math.toIntExact((chunks.requests() >> segmentBits) + 1);
    depths = Arrays.copyOf(depths, segments);
    deepestOfSegment = Arrays.copyOf(deepestOfSegment, segments);
    int first = added;
    // Prefetch is done with a chunk before it loads the one that takes its outline.
    List<GraphOutline> outlines = Stream.generate(GraphOutline::new).limit(CHUNKS_AHEAD).toList();
    return Prefetch.offloaded(
            env,
            chunks.count() - first,
            CHUNKS_AHEAD,
            next ->
                graphs
                    .apply(first + next)
                    .thenCompose(
                        blob -> env.offload(() -> outlines.get(next % CHUNKS_AHEAD).read(blob))),
            this::add)
        .thenApply(_ -> this);
  }

  private void add(GraphOutline graph) {
    long[] ofSession = graph.sessions.longStream().map(session -> latest.get(session)).toArray();
    for (int i = 0, edge = 0, joins = 0, snapshots = 0; i < graph.size; i++) {
      long id = graph.first + i;
      for (; joins < graph.joins.size() && graph.joins.get(joins).position() == id; joins++) {
        add(graph.joins.get(joins));
      }
      if (links.isDueToThin(id)) {
        relink(links.thin(id), ofSession);
      }
      long depth = ofSession[graph.sessionNumbers[i]];
      if (graph.snapshots[snapshots] == id) {
        snapshots++;
        sessionEdges += depth >= ONE_REQUEST ? 1 : 0;
      }
      long source = 0;
      for (; graph.targets[edge] == i; edge++) {
        long deeper = deeper(depth, graph.sources[edge]);
        source = deeper == depth ? source : graph.sources[edge];
        depth = deeper;
      }
      depth += ONE_REQUEST;
      if (links.wants(depth / ONE_REQUEST, id)) {
        int link = links.add((int) (depth & LINK), depth / ONE_REQUEST, id, requestOf(source));
        depth = (depth & ~LINK) | link;
      }
      ofSession[graph.sessionNumbers[i]] = depth;
      keep(id, depth);
    }
    for (int number = 0; number < ofSession.length; number++) {
      latest.put(graph.sessions.getLong(number), ofSession[number]);
    }
    graph.ended.forEach((long session) -> latest.remove(session));
    added++;
  }

  /** Gives every depth that it holds its link's new number. */
  private void relink(int[] numbers, long[] ofSession) {
    LongUnaryOperator renumber = depth -> (depth & ~LINK) | numbers[(int) (depth & LINK)];
    Stream.concat(
            Stream.of(ofSession, deepestOfSegment), Stream.of(depths).filter(Objects::nonNull))
        .forEach(some -> Arrays.setAll(some, i -> renumber.applyAsLong(some[i])));
    latest.long2LongEntrySet().forEach(it -> it.setValue(renumber.applyAsLong(it.getLongValue())));
    longest = renumber.applyAsLong(longest);
  }

  private void add(ChunkGraph.Join join) {
    long[] pairs = join.predecessors();
    long depth = REAL;
    long source = 0;
    for (int i = 0; i < pairs.length; i += 2) {
      long predecessor = GraphOutline.source(pairs[i], pairs[i + 1]);
      long deeper = deeper(depth, predecessor);
      source = deeper == depth ? source : predecessor;
      depth = deeper;
    }
    latest.put(join.chain(), depth);
    behindJoin.put(join.chain(), requestOf(source));
  }

  private long requestOf(long source) {
    return source < 0 ? behindJoin.get(source) : source & ~GraphOutline.SNAPSHOT;
  }

  private void keep(long id, long depth) {
    int segment = (int) (id >> segmentBits);
    if (depths[segment] == null && segment < keptSegments) {
      depths[segment] = new long[1 << segmentBits];
    } else if (depths[segment] == null) {
      depths[segment] = depths[segment - keptSegments];
      depths[segment - keptSegments] = FORGOTTEN;
    }
    depths[segment][offset(id)] = depth;
    deepestOfSegment[segment] = Math.max(deepestOfSegment[segment], depth);
    longest = Math.max(longest, depth);
  }

  private long deeper(long depth, long source) {
    if (source < 0) {
      return longer(depth, latest.get(source));
    }
    long id = source & ~GraphOutline.SNAPSHOT;
    int segment = (int) (id >> segmentBits);
    if (longer(depth, deepestOfSegment[segment]) == depth) {
      return depth;
    }
    long ofRequest =
        depths[segment].length == 0
            ? deepestOfSegment[segment] & ~REAL
            : depths[segment][offset(id)];
    return longer(depth, id == source ? ofRequest : ofRequest - ONE_REQUEST);
  }

  /** A tie goes to the first, so that an edge is blamed only where it lengthens the chain. */
  private static long longer(long first, long second) {
    return second > (first | LINK) ? second : first;
  }

  private int offset(long id) {
    return (int) id & ((1 << segmentBits) - 1);
  }
}
