package reprise.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reprise.capture.block.BlockReader;
import reprise.capture.block.CallFormat;
import reprise.capture.block.Flags;
import reprise.capture.block.Packing;
import reprise.capture.block.Touches;
import reprise.model.ByteReader;

/** The last stage: deals one chunk's requests, with their final edges, into the lanes' pages. */
final class ChunkLayout {
  private final int chunk;
  private final Packing packing;
  private final ChunkGraph graph;
  private final StatementTable statements = new StatementTable();
  private final PageBuilder[] lanes = new PageBuilder[Step.LANES];
  private final int[] pages = new int[Step.LANES];
  private final Map<String, byte[]> blobs = new LinkedHashMap<>();
  private final Touches touch = new Touches();
  private int joinsDealt;

  private ChunkLayout(Job job, int chunk, Packing packing) {
    this.chunk = chunk;
    this.packing = packing;
    graph = new ChunkGraph(job.chunks().first(chunk), job.chunks().size(chunk));
    Arrays.setAll(lanes, _ -> new PageBuilder(statements));
  }

  static Task.Output run(
      Job job, int chunk, Ranks.Slice slice, List<BlockReader> blocks, List<byte[]> ofSessions) {
    try (var packing = new Packing()) {
      var layout = new ChunkLayout(job, chunk, packing);
      layout.gatherEdges(ofSessions);
      MergedBlocks.visit(slice, blocks, layout::open);
      return layout.finish();
    }
  }

  /** A counting sort by target. Each target's edges are together in one part, and keep order. */
  private void gatherEdges(List<byte[]> parts) {
    int[] pairsAt = graph.pairsAt;
    var joins = new TreeMap<ChunkGraph.Join, LongArrayList>(ChunkGraph.Join.ORDER);
    for (byte[] part : parts) {
      edgesOf(part)
          .readAll(
              (toSession, to, fromSession, from) -> {
                if (toSession >= 0) {
                  pairsAt[(int) (to - graph.first) + 1] += 2;
                } else {
                  var join = new ChunkGraph.Join(to, toSession, graph.predecessors);
                  LongArrayList pairs = joins.computeIfAbsent(join, _ -> new LongArrayList());
                  pairs.add(fromSession);
                  pairs.add(from);
                }
              });
    }
    joins.forEach(
        (join, pairs) ->
            graph.joins.add(
                new ChunkGraph.Join(join.position(), join.chain(), pairs.toLongArray())));
    for (int i = 1; i < pairsAt.length; i++) {
      pairsAt[i] += pairsAt[i - 1];
    }
    long[] pairs = new long[pairsAt[graph.size()]];
    int[] next = pairsAt.clone();
    for (byte[] part : parts) {
      edgesOf(part)
          .readAll(
              (toSession, to, fromSession, from) -> {
                if (toSession >= 0) {
                  int index = (int) (to - graph.first);
                  pairs[next[index]++] = fromSession;
                  pairs[next[index]++] = from;
                }
              });
    }
    graph.predecessors = pairs;
  }

  /** Marks the part's last requests of sessions, which come before its edges. */
  private EdgeCursor edgesOf(byte[] part) {
    var in = new ByteReader(part);
    for (int left = in.count(); left > 0; left--) {
      graph.marks[(int) (in.varint() - graph.first)] = ChunkGraph.LAST_OF_SESSION;
    }
    return new EdgeCursor(in);
  }

  private MergedBlocks.Visitor open(BlockReader block, BlockReader.Heads heads, int firstIndex) {
    BlockReader.Calls calls = block.calls(heads);
    var numbers = new IntArrayList();
    for (ByteReader in = calls.statements(); in.hasMore(); ) {
      int length = in.smallVarint();
      numbers.add(statements.number(in.array(), in.skip(length), length));
    }
    ByteReader stamps = block.stamps();
    for (int i = 0; i < firstIndex; i++) {
      touch.skipAll(stamps);
    }
    return (id, index) -> {
      int flags = heads.flags()[index];
      int statement = numbers.getInt(calls.statement()[index]);
      long session = heads.session()[index];
      int marks =
          (Flags.opens(flags) ? ChunkGraph.OPENS : 0)
              | (touch.skipAll(stamps) > 0 ? ChunkGraph.STAMPED : 0);
      int bodyAt = calls.bodyAt()[index];
      deal(id, session, statement, marks)
          .work(flags, statement, calls.startMicros()[index], calls.digest()[index])
          .raw(calls.bodies(), bodyAt, calls.bodyAt()[index + 1] - bodyAt);
    };
  }

  /** Adds a request's step, after the joins that hold it back, and returns its page. */
  private PageBuilder deal(long id, long session, int statement, int marks) {
    while (joinsDealt < graph.joins.size() && graph.joins.get(joinsDealt).position() == id) {
      ChunkGraph.Join join = graph.joins.get(joinsDealt++);
      long[] pairs = join.predecessors();
      pageOf(join.chain()).step(id, join.chain(), PageBuilder.JOIN, pairs, 0, pairs.length);
    }
    int index = (int) (id - graph.first);
    graph.session[index] = session;
    graph.statement[index] = statement;
    graph.marks[index] |= (byte) marks;
    int head = graph.has(index, ChunkGraph.LAST_OF_SESSION) ? PageBuilder.LAST_OF_SESSION : 0;
    PageBuilder page = pageOf(session);
    page.step(
        id, session, head, graph.predecessors, graph.pairsAt[index], graph.pairsAt[index + 1]);
    return page;
  }

  private PageBuilder pageOf(long session) {
    int lane = Step.laneOf(session);
    if (lanes[lane].isFull()) {
      turnPage(lane);
    }
    return lanes[lane];
  }

  private void turnPage(int lane) {
    blobs.put(PlanFolders.pageKey(chunk, lane, pages[lane]++), lanes[lane].finish(packing));
  }

  private Task.Output finish() {
    for (int lane = 0; lane < Step.LANES; lane++) {
      if (!lanes[lane].isEmpty()) {
        turnPage(lane);
      }
    }
    for (int number = 0; number < statements.size(); number++) {
      graph.statements.add(CallFormat.readStatement(new ByteReader(statements.get(number))).text());
    }
    blobs.put(PlanFolders.graphKey(chunk), graph.encode());
    var laidOut =
        new Task.LaidOut(
            graph.edges(), graph.joins.size(), pages, PlanIndex.sha256(blobs.values()));
    return new Task.Output(Map.of(), blobs, new Task.Result(List.of(), 0, Map.of(), laidOut));
  }
}
