package reprise.plan.format;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * One chunk of the finished graph, in ID order: what edge listings and traces read. Arrays are
 * indexed by ID less {@link #first}.
 */
public final class ChunkGraph {
  public static final int OPENS = 1;
  public static final int STAMPED = 2;
  public static final int LAST_OF_SESSION = 4;

  /** A join node. Its predecessors are (session, position) pairs, as in {@link Step}. */
  public record Join(long position, long chain, long[] predecessors) {
    public static final Comparator<Join> ORDER =
        Comparator.comparingLong(Join::position).thenComparingLong(Join::chain);
  }

  public final long first;
  public final long[] session;
  final byte[] marks;
  public final int[] statement;
  public final List<String> statements;

  /** Where each request's pairs start in {@link #predecessors}, and where the last one's end. */
  public final int[] pairsAt;

  public final long[] predecessors;

  /** In {@link Join#ORDER}, which is also the order of their IDs. */
  public final List<Join> joins;

  private final long[] snapshots;

  public ChunkGraph(byte[] blob) {
    var in = new GraphReader(blob);
    first = in.first;
    statements = in.statements;
    joins = in.joins;
    snapshots = in.snapshots.toLongArray();
    session = new long[in.size];
    marks = new byte[in.size];
    statement = new int[in.size];
    pairsAt = new int[in.size + 1];
    predecessors = new long[in.pairValues];
    for (int i = 0; i < in.size; i++) {
      in.next();
      session[i] = in.session;
      marks[i] = (byte) in.marks;
      statement[i] = in.statement;
      pairsAt[i + 1] = pairsAt[i] + 2 * in.predecessors;
      Pairs.read(predecessors, pairsAt[i], pairsAt[i + 1], in.session, first + i, in.edges);
    }
  }

  public int size() {
    return session.length;
  }

  public boolean has(int index, int mark) {
    return (marks[index] & mark) != 0;
  }

  /** The index of a request's snapshot node among the chunk's. Negative if it has none. */
  public int snapshotIndex(long id) {
    return Arrays.binarySearch(snapshots, id);
  }

  /** The index in {@link #joins} of a join of this chunk. */
  public int joinIndex(long position, long chain) {
    return Collections.binarySearch(joins, new Join(position, chain, predecessors), Join.ORDER);
  }
}
