package reprise.plan.stages;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import reprise.capture.block.BlockReader;
import reprise.capture.block.CallFormat;
import reprise.capture.block.Flags;
import reprise.capture.block.Packing;
import reprise.capture.block.Touches;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.plan.format.ChunkGraph;
import reprise.plan.format.GraphWriter;
import reprise.plan.format.LaidOut;
import reprise.plan.format.Page;
import reprise.plan.format.PageBuilder;
import reprise.plan.format.Pairs;
import reprise.plan.format.PlanFolders;
import reprise.plan.format.PlanIndex;
import reprise.plan.format.StatementTable;
import reprise.plan.format.Step;
import reprise.plan.input.MergedBlocks;
import reprise.plan.input.Ranks;

/** The last stage: deals one chunk's requests, with their final edges, into the lanes' pages. */
public final class ChunkLayout {
  private final int chunk;
  private final Packing packing;
  private final GraphWriter graph;
  private final List<ChunkGraph.Join> joins = new ArrayList<>();
  private final boolean lean;
  private final StatementTable statements;
  private final SettledEdges[] edges = new SettledEdges[Step.LANES];
  private final PageBuilder[] lanes = new PageBuilder[Step.LANES];
  private final int[] pages = new int[Step.LANES];
  private final Map<String, byte[]> blobs = new LinkedHashMap<>();

  /** The graph's texts, and each statement's place among them. */
  private final List<String> labels = new ArrayList<>();

  private final IntArrayList labelOf = new IntArrayList();
  private final Map<String, Integer> places = new HashMap<>();
  private final Touches touch = new Touches();
  private final ByteWriter scratch = new ByteWriter();
  private int joinsDealt;

  private ChunkLayout(StageJob job, int chunk, List<byte[]> ofSessions, Packing packing) {
    this.chunk = job.numberInPlan(chunk);
    this.packing = packing;
    lean = job.isLean();
    statements = new StatementTable(lean);
    long first = job.chunks().first(chunk);
    int size = job.chunks().size(chunk);
    graph = new GraphWriter(first, size, ofSessions.stream().mapToInt(b -> b.length).sum());
    int lane = 0;
    for (byte[] part : ofSessions) {
      for (var in = new ByteReader(part); in.hasMore(); lane++) {
        readJoins(SortedRuns.next(in), first);
        edges[lane] = new SettledEdges(SortedRuns.next(in), first);
        lanes[lane] =
            new PageBuilder(
                statements,
                Math.min(Page.MAX_STEPS, size / Step.LANES),
                job.earlierLayout() && !job.bySegment());
      }
    }
    joins.sort(ChunkGraph.Join.ORDER);
  }

  public static Task.Output run(
      StageJob job,
      int chunk,
      Ranks.Slice slice,
      List<BlockReader> blocks,
      List<byte[]> ofSessions) {
    try (var packing = new Packing()) {
      var layout = new ChunkLayout(job, chunk, ofSessions, packing);
      MergedBlocks.visit(slice, blocks, layout::open);
      return layout.finish();
    }
  }

  private void readJoins(ByteReader in, long first) {
    while (in.hasMore()) {
      var join = new ChunkGraph.Join(first + in.varint(), in.int64(), new long[2 * in.count()]);
      long[] pairs = join.predecessors();
      Pairs.read(pairs, 0, pairs.length, join.chain(), join.position(), in);
      joins.add(join);
    }
  }

  private MergedBlocks.Visitor open(BlockReader block, BlockReader.Heads heads, int firstIndex) {
    BlockReader.Calls calls = block.calls(heads);
    var numbers = new IntArrayList();
    for (ByteReader in = calls.statements(); in.hasMore(); ) {
      int length = in.smallVarint();
      numbers.add(statements.number(in.array(), in.skip(length), length));
    }
    while (labelOf.size() < statements.size()) {
      labelOf.add(label(statements.get(labelOf.size())));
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
      if (Flags.snapshotNode(flags)) {
        graph.snapshotNode(id);
      }
      int bodyAt = calls.bodyAt()[index];
      int bodyBytes = calls.bodyAt()[index + 1] - bodyAt;
      deal(id, session, statement, marks, bodyBytes)
          .work(flags, statement, calls.startMicros()[index], calls.digest()[index])
          .raw(calls.bodies(), bodyAt, bodyBytes);
      int lane = Step.laneOf(session);
      if (lanes[lane].isLarge()) {
        turnPage(lane);
      }
    };
  }

  private int label(byte[] encoded) {
    String text = CallFormat.decode(encoded, 0, encoded.length).label();
    String label = lean ? withoutTags(text) : text;
    int place = lean ? places.computeIfAbsent(label, _ -> labels.size()) : labels.size();
    if (place == labels.size()) {
      labels.add(label);
    }
    return place;
  }

  /** Tracing puts a comment before or behind a statement, which differs in each request. */
  static String withoutTags(String text) {
    int from = text.startsWith("/*") && text.contains("*/") ? text.indexOf("*/") + 2 : 0;
    int to = text.endsWith("*/") || text.endsWith("*/;") ? text.lastIndexOf("/*") : text.length();
    return to <= from || to - from == text.length() ? text : text.substring(from, to).strip();
  }

  /** Adds a request's step, after the joins that hold it back, and returns its page. */
  private PageBuilder deal(long id, long session, int statement, int marks, int bodyBytes) {
    while (joinsDealt < joins.size() && joins.get(joinsDealt).position() == id) {
      ChunkGraph.Join join = joins.get(joinsDealt++);
      pageOf(Step.laneOf(join.chain()))
          .step(id, join.chain(), PageBuilder.JOIN, join.predecessors());
    }
    int lane = Step.laneOf(session);
    SettledEdges into = edges[lane];
    into.moveTo(id);
    int last = (into.head & PageBuilder.LAST_OF_SESSION) != 0 ? ChunkGraph.LAST_OF_SESSION : 0;
    graph
        .request(
            session, marks | last, labelOf.getInt(statement), into.head >> PageBuilder.HEAD_BITS)
        .raw(into.bytes(), into.pairsAt, into.pairsLength);
    if (lanes[lane].isTooFullFor(statement, bodyBytes)) {
      turnPage(lane);
    }
    PageBuilder page = pageOf(lane);
    page.step(id, session, into.head).raw(into.bytes(), into.pairsAt, into.pairsLength);
    return page;
  }

  private PageBuilder pageOf(int lane) {
    if (lanes[lane].isFull()) {
      turnPage(lane);
    }
    return lanes[lane];
  }

  private void turnPage(int lane) {
    blobs.put(
        PlanFolders.pageKey(chunk, lane, pages[lane]++), lanes[lane].finish(packing, scratch));
  }

  private Task.Output finish() {
    for (int lane = 0; lane < Step.LANES; lane++) {
      if (!lanes[lane].isEmpty()) {
        turnPage(lane);
      }
    }
    blobs.put(PlanFolders.graphKey(chunk), graph.finish(labels, joins));
    var laidOut =
        new LaidOut(
            graph.edges(joins),
            joins.size(),
            graph.snapshots(),
            pages,
            PlanIndex.sha256(blobs.values()));
    return new Task.Output(Map.of(), blobs, Task.Result.of(laidOut));
  }
}
