package reprise.plan.format;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import reprise.capture.block.Packing;
import reprise.model.ByteReader;
import reprise.plan.format.ChunkGraph.Join;

/**
 * Reads what a {@link GraphWriter} wrote, a request at a time. After each {@link #next} the
 * request's {@link Pairs} must be read from {@link #edges}.
 */
public final class GraphReader {
  static final int MARK_BITS = 3;

  public final long first;
  public final int size;

  /** Two for each edge into a request. */
  public final int pairValues;

  final List<String> statements = new ArrayList<>();
  public final List<Join> joins = new ArrayList<>();

  /** The IDs of the requests that have a snapshot node, in order. */
  public final LongArrayList snapshots = new LongArrayList();

  public final ByteReader edges;
  public long session;
  public int marks;
  int statement;
  public int predecessors;
  private final ByteReader requests;

  public GraphReader(byte[] blob) {
    var in = new ByteReader(blob);
    ByteReader header = Packing.unpack(in);
    first = header.varint();
    size = header.smallVarint();
    pairValues = header.smallVarint();
    for (int left = header.count(); left > 0; left--) {
      statements.add(header.string());
    }
    for (int left = header.count(); left > 0; left--) {
      var join = new Join(first + header.varint(), header.int64(), new long[header.count()]);
      Pairs.read(join.predecessors(), 0, join.predecessors().length, 0, join.position(), header);
      joins.add(join);
    }
    while (header.hasMore()) {
      snapshots.add(first + header.varint());
    }
    requests = Packing.unpack(in);
    edges = Packing.unpack(in);
  }

  public void next() {
    long head = requests.varint();
    marks = (int) head & ((1 << MARK_BITS) - 1);
    predecessors = (int) (head >> MARK_BITS);
    session += requests.signed();
    statement = requests.smallVarint();
  }
}
