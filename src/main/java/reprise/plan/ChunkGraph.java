package reprise.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import reprise.capture.block.Packing;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/**
 * One chunk of the finished graph, in ID order: what edge listings, traces and the critical path
 * read. Arrays are indexed by ID less {@link #first}.
 */
final class ChunkGraph {
  static final int OPENS = 1;
  static final int STAMPED = 2;
  static final int LAST_OF_SESSION = 4;
  private static final int MARK_BITS = 3;

  /** A join node. Its predecessors are (session, position) pairs, as in {@link Step}. */
  record Join(long position, long chain, long[] predecessors) {
    static final Comparator<Join> ORDER =
        Comparator.comparingLong(Join::position).thenComparingLong(Join::chain);
  }

  final long first;
  final long[] session;
  final byte[] marks;
  final int[] statement;
  final List<String> statements = new ArrayList<>();

  /** Where each request's pairs start in {@link #predecessors}, and where the last one's end. */
  final int[] pairsAt;

  long[] predecessors = {};

  /** In {@link Join#ORDER}, which is also the order of their IDs. */
  final List<Join> joins = new ArrayList<>();

  private ChunkGraph(long first, int size) {
    this.first = first;
    session = new long[size];
    marks = new byte[size];
    statement = new int[size];
    pairsAt = new int[size + 1];
  }

  int size() {
    return session.length;
  }

  boolean has(int index, int mark) {
    return (marks[index] & mark) != 0;
  }

  /** The index in {@link #joins} of a join of this chunk. */
  int joinIndex(long position, long chain) {
    return Collections.binarySearch(joins, new Join(position, chain, predecessors), Join.ORDER);
  }

  /** Encodes a chunk's graph, a request at a time. */
  static final class Writer {
    private final long first;
    private final int size;
    private final ByteWriter requests;
    private final ByteWriter edges;
    private long lastSession;
    private long edgesIntoRequests;

    Writer(long first, int size, int expectedEdgeBytes) {
      this.first = first;
      this.size = size;
      requests = new ByteWriter(5 * size);
      edges = new ByteWriter(expectedEdgeBytes);
    }

    /** Returns where the request's {@link Pairs} must be written next. */
    ByteWriter request(long session, int marks, int statement, int predecessors) {
      requests
          .varint((long) predecessors << MARK_BITS | marks)
          .signed(session - lastSession)
          .varint(statement);
      lastSession = session;
      edgesIntoRequests += predecessors;
      return edges;
    }

    long edges(List<Join> joins) {
      return edgesIntoRequests + joins.stream().mapToLong(j -> j.predecessors.length / 2).sum();
    }

    byte[] finish(List<String> statements, List<Join> joins) {
      var header = new ByteWriter().varint(first).varint(size).varint(2 * edgesIntoRequests);
      header.varint(statements.size());
      statements.forEach(header::string);
      header.varint(joins.size());
      for (Join join : joins) {
        header.varint(join.position - first).int64(join.chain).varint(join.predecessors.length);
        Pairs.write(join.predecessors, 0, join.position, header);
      }
      return Packing.of(header, requests, edges);
    }
  }

  static ChunkGraph decode(byte[] blob) {
    var in = new ByteReader(blob);
    ByteReader header = Packing.unpack(in);
    var graph = new ChunkGraph(header.varint(), header.smallVarint());
    graph.predecessors = new long[header.smallVarint()];
    for (int left = header.count(); left > 0; left--) {
      graph.statements.add(header.string());
    }
    for (int left = header.count(); left > 0; left--) {
      var join = new Join(graph.first + header.varint(), header.int64(), new long[header.count()]);
      Pairs.read(join.predecessors, 0, join.predecessors.length, 0, join.position, header);
      graph.joins.add(join);
    }
    graph.readRequests(Packing.unpack(in), Packing.unpack(in));
    return graph;
  }

  private void readRequests(ByteReader requests, ByteReader edges) {
    long current = 0;
    for (int i = 0; i < size(); i++) {
      long head = requests.varint();
      marks[i] = (byte) (head & ((1 << MARK_BITS) - 1));
      pairsAt[i + 1] = pairsAt[i] + 2 * (int) (head >> MARK_BITS);
      current += requests.signed();
      session[i] = current;
      statement[i] = requests.smallVarint();
      Pairs.read(predecessors, pairsAt[i], pairsAt[i + 1], current, first + i, edges);
    }
  }
}
