package reprise.plan.build;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import reprise.plan.format.ChunkGraph;
import reprise.plan.format.GraphReader;
import reprise.plan.format.Pairs;
import reprise.plan.format.Step;

/**
 * What the critical path needs of one chunk's graph, decoded and numbered so that little is left
 * for its serial pass. The arrays are used again for a later chunk.
 */
final class GraphOutline {
  static final long SNAPSHOT = 1L << 62;

  long first;
  int size;
  List<ChunkGraph.Join> joins = List.of();

  /** The IDs of the requests that have a snapshot node, and then 0. */
  long[] snapshots = {};

  /** The chunk's sessions, by number, and those that end in it. */
  final LongArrayList sessions = new LongArrayList();

  final LongArrayList ended = new LongArrayList();

  /** By ID less {@link #first}. */
  int[] sessionNumbers = {};

  /** For each edge into a request, in order: the target's ID less {@link #first}. Then -1. */
  int[] targets = {};

  /** For each edge: what {@link #source} gives. */
  long[] sources = {};

  /** A request's ID, maybe with {@link #SNAPSHOT}, or the chain of a join, which is negative. */
  static long source(long session, long position) {
    return session < 0
        ? session
        : Step.stepOf(position) | (Step.isSnapshot(position) ? SNAPSHOT : 0);
  }

  GraphOutline read(byte[] blob) {
    var graph = new GraphReader(blob);
    first = graph.first;
    size = graph.size;
    joins = graph.joins;
    snapshots = Arrays.copyOf(graph.snapshots.toLongArray(), graph.snapshots.size() + 1);
    sessions.clear();
    ended.clear();
    sessionNumbers = IntArrays.grow(sessionNumbers, size, 0);
    targets = IntArrays.grow(targets, graph.pairValues / 2 + 1, 0);
    sources = LongArrays.grow(sources, graph.pairValues / 2, 0);
    var numbers = new Long2IntOpenHashMap();
    numbers.defaultReturnValue(-1);
    var pair = new long[2];
    int edge = 0;
    for (int i = 0; i < size; i++) {
      graph.next();
      sessionNumbers[i] = numbers.putIfAbsent(graph.session, sessions.size());
      if (sessionNumbers[i] < 0) {
        sessionNumbers[i] = sessions.size();
        sessions.add(graph.session);
      }
      if ((graph.marks & ChunkGraph.LAST_OF_SESSION) != 0) {
        ended.add(graph.session);
      }
      for (int left = graph.predecessors; left > 0; left--) {
        Pairs.read(pair, 0, 2, graph.session, first + i, graph.edges);
        targets[edge] = i;
        sources[edge++] = source(pair[0], pair[1]);
      }
    }
    targets[edge] = -1;
    return this;
  }
}
