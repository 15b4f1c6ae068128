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

  ChunkGraph(long first, int size) {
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

  long edges() {
    return (predecessors.length + joins.stream().mapToLong(j -> j.predecessors.length).sum()) / 2;
  }

  /** The index in {@link #joins} of a join of this chunk. */
  int joinIndex(long position, long chain) {
    return Collections.binarySearch(joins, new Join(position, chain, predecessors), Join.ORDER);
  }

  byte[] encode() {
    var header = new ByteWriter().varint(first).varint(size()).varint(predecessors.length);
    header.varint(statements.size());
    statements.forEach(header::string);
    header.varint(joins.size());
    for (Join join : joins) {
      header.varint(join.position - first).int64(join.chain).varint(join.predecessors.length);
      Pairs.write(join.predecessors, 0, join.predecessors.length, 0, join.position, header);
    }
    var requests = new ByteWriter(5 * size());
    var edges = new ByteWriter(3 * predecessors.length);
    for (int i = 0; i < size(); i++) {
      requests
          .varint((long) (pairsAt[i + 1] - pairsAt[i]) << 2 | marks[i])
          .signed(session[i] - (i == 0 ? 0 : session[i - 1]))
          .varint(statement[i]);
      Pairs.write(predecessors, pairsAt[i], pairsAt[i + 1], session[i], first + i, edges);
    }
    return Packing.of(header, requests, edges);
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
      marks[i] = (byte) (head & 7);
      pairsAt[i + 1] = pairsAt[i] + 2 * (int) (head >> 3);
      current += requests.signed();
      session[i] = current;
      statement[i] = requests.smallVarint();
      Pairs.read(predecessors, pairsAt[i], pairsAt[i + 1], current, first + i, edges);
    }
  }
}
