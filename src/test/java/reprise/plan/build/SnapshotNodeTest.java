package reprise.plan.build;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.model.Touch.Mode.READ;
import static reprise.model.Touch.Mode.WRITE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reprise.capture.Manifest;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.plan.build.Histories.Style;
import reprise.plan.build.PlanRig.Edge;
import reprise.plan.format.Plan;
import reprise.plan.read.Trace;
import reprise.vault.MemoryVault;

class SnapshotNodeTest {
  private static final int SEEDS = Integer.getInteger("seeds", 15);
  static final int SIZE = 250;

  @Test
  void aCommitFollowsOnlyTheSnapshotAndASchemaChangeTheWholeRead() {
    List<Request> history =
        List.of(
            request(1, 1, Touch.row(WRITE, "t", 1)),
            request(2, 2, Touch.row(READ, "u", 1)),
            taking(3_000_000, request(3, 2, Touch.wholeTable(READ, "t"))),
            request(4, 3, Touch.row(WRITE, "t", 2)),
            request(5, 3, Touch.wholeTable(WRITE, "t")));
    var rig = new PlanRig(1, new MemoryVault());
    Plan plan = rig.plan(rig.capture("c", history), 2);
    assertThat(rig.edges(plan).stream().map(edge -> edge.from() + ">" + edge.to()))
        .containsExactly("6>3", "6>4", "1>5", "3>5", "1>6", "2>6");
  }

  @Test
  void aChangeOfOneTablesSchemaFollowsAllOfAReadOfEveryTable() {
    List<Request> history =
        List.of(
            taking(50_000, request(1, 1, Touch.wholeTable(READ, Touch.EVERY_TABLE))),
            request(2, 2, Touch.wholeTable(WRITE, "t")));
    var rig = new PlanRig(1, new MemoryVault());
    assertThat(rig.edges(rig.plan(rig.capture("c", history), 1))).contains(new Edge(1, 2));
  }

  @Test
  void onlyASlowReadIsSplitAndAScanIsSlowSooner() {
    Request row = request(1, 1, Touch.row(READ, "t", 1));
    Request scan = request(1, 1, Touch.wholeTable(READ, "t"));
    Request commit = request(1, 1, Touch.row(WRITE, "t", 1));
    assertThat(List.of(taking(10_000, row), taking(1_000, scan))).allMatch(Request::snapshotNode);
    assertThat(List.of(taking(9_999, row), taking(999, scan), taking(1_000_000, commit)))
        .noneMatch(Request::snapshotNode);
  }

  @Test
  void randomHistoriesKeepEveryOrderingForAnyChunkCount() {
    int snapshotsOnPaths = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      List<Request> history =
          Histories.of(seed, Style.values()[seed % Style.values().length], SIZE).stream()
              .map(request -> taking(random.nextBoolean() ? 50_000 : 1, request))
              .toList();
      var rig = new PlanRig(seed, new MemoryVault());
      Manifest capture = rig.capture("c", history);
      List<Edge> edges = rig.edges(rig.plan(capture, 1));
      var graph = new Listed(history, edges);
      assertThat(edges)
          .as("seed %d", seed)
          .isSortedAccordingTo(Edge.LISTED)
          .doesNotHaveDuplicates();
      graph.checkOrderings(seed);
      for (int chunks : List.of(2, 7, 40)) {
        Plan plan = rig.plan(capture, chunks);
        assertThat(rig.edges(plan)).as("seed %d, %d chunks", seed, chunks).isEqualTo(edges);
        assertThat(plan.edges()).isEqualTo(edges.size());
        assertThat(plan.criticalPath()).isEqualTo(graph.criticalPath());
        assertThat(rig.criticalPathWithShortMemory(plan)).isEqualTo(plan.criticalPath());
        rig.checkPath(plan, history);
        for (Trace trace : rig.traces(plan, capture, LongStream.rangeClosed(1, SIZE).toArray())) {
          graph.check(trace, seed);
          snapshotsOnPaths +=
              trace.path().stream().anyMatch(hop -> hop.session() == Trace.Hop.SNAPSHOT) ? 1 : 0;
        }
      }
    }
    assertThat(snapshotsOnPaths).isGreaterThan(SEEDS);
  }

  /** A graph as `reprise graph` lists it, and the order of each session's requests. */
  static final class Listed {
    private final List<Request> history;
    private final Map<Integer, List<Integer>> sources = new HashMap<>();
    private final Map<Integer, BitSet> ancestors = new HashMap<>();
    private final Map<Integer, Integer> depths = new HashMap<>();

    Listed(List<Request> history, List<Edge> edges) {
      this.history = history;
      edges.forEach(edge -> sources(edge.to()).add(edge.from()));
      var latest = new HashMap<Long, Integer>();
      for (int id = 1; id <= SIZE; id++) {
        Integer before = latest.put(request(id).session(), id);
        if (before != null && !request(id).snapshotNode()) {
          sources(id).add(before);
        }
      }
    }

    void checkOrderings(int seed) {
      for (int later = 1; later <= SIZE; later++) {
        for (int id = 1; id < later; id++) {
          for (Touch touch : request(later).touches()) {
            if (request(id).touches().stream().anyMatch(touch::conflictsWith)
                && !ancestors(start(later)).get(changesSchema(touch) ? id : start(id))) {
              throw new AssertionError("seed %d: %d must follow %d".formatted(seed, later, id));
            }
          }
          if (request(id).snapshotNode()
              && request(id).session() != request(later).session()
              && request(id).touches().stream()
                  .noneMatch(it -> it.table().equals(Touch.EVERY_TABLE))
              && sources(later).contains(id)) {
            assertThat(request(later).touches()).anyMatch(Listed::changesSchema);
          }
        }
      }
    }

    void check(Trace trace, int seed) {
      List<Integer> path = trace.path().stream().map(hop -> (int) hop.id()).toList();
      assertThat(path.size() == 1).as("seed %d: %s", seed, path).isEqualTo(trace.fromBase());
      for (int i = 1; i < path.size(); i++) {
        int from = path.get(i - 1);
        int to = path.get(i);
        boolean inSession =
            from < to && to <= SIZE && request(from).session() == request(to).session();
        assertThat(inSession || sources(to).contains(from)).as("seed %d: %s", seed, path).isTrue();
      }
    }

    long criticalPath() {
      return IntStream.rangeClosed(1, SIZE).map(this::depth).max().orElseThrow();
    }

    private int depth(int node) {
      if (!depths.containsKey(node)) {
        int before = sources(node).stream().mapToInt(this::depth).max().orElse(0);
        depths.put(node, before + (node <= SIZE ? 1 : 0));
      }
      return depths.get(node);
    }

    private BitSet ancestors(int node) {
      if (!ancestors.containsKey(node)) {
        var all = new BitSet();
        for (int source : sources(node)) {
          all.set(source);
          all.or(ancestors(source));
        }
        ancestors.put(node, all);
      }
      return ancestors.get(node);
    }

    private int start(int id) {
      if (request(id).snapshotNode()) {
        assertThat(sources(id)).hasSize(1).allMatch(source -> source > SIZE);
        return sources(id).getFirst();
      }
      return id;
    }

    private List<Integer> sources(int node) {
      return sources.computeIfAbsent(node, _ -> new ArrayList<>());
    }

    private Request request(int id) {
      return history.get(id - 1);
    }

    private static boolean changesSchema(Touch touch) {
      return touch.mode() == WRITE && touch.low() != touch.high();
    }
  }

  private static Request request(long id, long session, Touch touch) {
    return Histories.request(id, session, true, true, List.of(touch), List.of(touch));
  }

  static Request taking(long micros, Request request) {
    return new Request(
            request.key(),
            request.session(),
            request.kind(),
            request.opens(),
            request.closes(),
            request.startMicros(),
            request.call(),
            request.touches(),
            request.reads(),
            new Outcome("", 0, 0, new byte[0], micros),
            request.check())
        .splitIfSlow();
  }
}
