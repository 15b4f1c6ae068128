package reprise.plan.format;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import reprise.capture.block.Packing;
import reprise.model.ByteWriter;
import reprise.plan.format.ChunkGraph.Join;

/** Encodes a chunk's graph, a request at a time. */
public final class GraphWriter {
  private final long first;
  private final int size;
  private final ByteWriter requests;
  private final ByteWriter edges;
  private final LongArrayList snapshots = new LongArrayList();
  private long lastSession;
  private long edgesIntoRequests;

  public GraphWriter(long first, int size, int expectedEdgeBytes) {
    this.first = first;
    this.size = size;
    requests = new ByteWriter(5 * size);
    edges = new ByteWriter(expectedEdgeBytes);
  }

  /** Returns where the request's {@link Pairs} must be written next. */
  public ByteWriter request(long session, int marks, int statement, int predecessors) {
    requests
        .varint((long) predecessors << GraphReader.MARK_BITS | marks)
        .signed(session - lastSession)
        .varint(statement);
    lastSession = session;
    edgesIntoRequests += predecessors;
    return edges;
  }

  /** Notes that a request has a snapshot node. */
  public void snapshotNode(long id) {
    snapshots.add(id);
  }

  public int snapshots() {
    return snapshots.size();
  }

  public long edges(List<Join> joins) {
    return edgesIntoRequests
        + snapshots.size()
        + joins.stream().mapToLong(j -> j.predecessors().length / 2).sum();
  }

  public byte[] finish(List<String> statements, List<Join> joins) {
    var header = new ByteWriter().varint(first).varint(size).varint(2 * edgesIntoRequests);
    header.varint(statements.size());
    statements.forEach(header::string);
    header.varint(joins.size());
    for (Join join : joins) {
      header.varint(join.position() - first).int64(join.chain()).varint(join.predecessors().length);
      Pairs.write(join.predecessors(), 0, join.position(), header);
    }
    snapshots.forEach((long id) -> header.varint(id - first));
    return Packing.of(header, requests, edges);
  }
}
