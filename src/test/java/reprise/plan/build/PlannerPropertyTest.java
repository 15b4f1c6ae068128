package reprise.plan.build;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reprise.capture.Manifest;
import reprise.model.Call;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.plan.build.Histories.Style;
import reprise.plan.build.PlanRig.Edge;
import reprise.plan.format.Plan;
import reprise.plan.format.Step;
import reprise.plan.read.Trace;
import reprise.vault.MemoryVault;

class PlannerPropertyTest {
  /** {@code -Dseeds=N} runs more. */
  private static final int SEEDS = Integer.getInteger("seeds", 60);

  @ParameterizedTest
  @EnumSource(Style.class)
  void agreesWithTheOracleForAnyChunkCount(Style style) {
    int withJoins = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      List<Request> history = Histories.of(seed, style, seed % 10 == 0 ? 2500 : 200 + seed % 200);
      try {
        withJoins += check(seed, history) ? 1 : 0;
      } catch (AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
      }
    }
    if (style == Style.PLAIN) {
      assertThat(withJoins).isZero();
    } else {
      assertThat(withJoins).isGreaterThan(SEEDS / 10);
    }
  }

  /** Returns whether the graph has joins. */
  private static boolean check(long seed, List<Request> history) {
    var rig = new PlanRig(seed, new MemoryVault());
    Manifest capture = rig.capture("c", history);
    Plan whole = rig.plan(capture, 1);
    List<Edge> edges = rig.edges(whole);
    var oracle = new Oracle(history, edges);
    oracle.checkAll();
    for (int chunks : List.of(1, 2, 7, 200)) {
      Plan plan = rig.plan(capture, chunks);
      assertThat(plan.chunks()).isEqualTo(chunks);
      assertThat(rig.edges(plan)).as("%d chunks", chunks).isEqualTo(edges);
      assertThat(plan.edges()).isEqualTo(edges.size());
      assertThat(plan.criticalPath()).isEqualTo(oracle.criticalPath());
      assertThat(rig.criticalPathWithShortMemory(plan)).isEqualTo(plan.criticalPath());
      rig.checkPath(plan, history);
      checkLanes(rig.lanes(plan), history, edges);
    }
    return edges.stream().anyMatch(edge -> edge.to() > history.size());
  }

  @ParameterizedTest
  @EnumSource(Plan.Granularity.class)
  void tracesArePathsFromTheLastCommit(Plan.Granularity objects) {
    for (int seed = 0; seed < SEEDS / 2; seed++) {
      List<Request> history = Histories.of(seed, Style.values()[seed % Style.values().length], 400);
      var rig = new PlanRig(seed, new MemoryVault());
      Manifest capture = rig.capture("c", history);
      Plan plan =
          rig.sim.await(rig.start(capture, new Planning.Options(0, 1 + seed % 30, objects)));
      var oracle = new Oracle(history, rig.edges(plan));
      oracle.everyOrderingIsImplied();
      long[] every = LongStream.rangeClosed(1, history.size()).toArray();
      for (long[] ids : List.of(every, new long[] {17, 333}, new long[] {400})) {
        List<Trace> traces = rig.traces(plan, capture, ids);
        assertThat(traces.stream().mapToLong(Trace::id).toArray()).isEqualTo(ids);
        traces.forEach(oracle::check);
      }
    }
  }

  /** The lanes hold every request once, with its call, and the same edges as the listing. */
  private static void checkLanes(
      Map<Integer, List<Step>> lanes, List<Request> history, List<Edge> edges) {
    var steps = new ArrayList<Step>();
    Comparator<Step> order =
        Comparator.comparingLong(Step::position).thenComparingLong(Step::session);
    lanes.forEach(
        (lane, ofLane) -> {
          assertThat(ofLane).isSortedAccordingTo(order);
          assertThat(ofLane).allMatch(step -> Step.laneOf(step.session()) == lane);
          steps.addAll(ofLane);
        });
    steps.sort(order);
    var lastIds = new HashMap<Long, Long>();
    var ids = new HashMap<List<Long>, Integer>();
    int nextJoin = history.size() + 1;
    for (Step step : steps) {
      lastIds.put(step.session(), step.position());
      int id = step.work() == null ? nextJoin++ : (int) step.position();
      ids.put(List.of(step.session(), step.position()), id);
    }
    var found = new ArrayList<Edge>();
    for (Step step : steps) {
      long[] pairs = step.predecessors();
      for (int i = 0; i < pairs.length; i += 2) {
        found.add(
            new Edge(
                ids.get(List.of(pairs[i], pairs[i + 1])),
                ids.get(List.of(step.session(), step.position()))));
      }
    }
    found.sort(Edge.LISTED);
    assertThat(found).isEqualTo(edges);
    assertThat(
            steps.stream().filter(step -> step.work() != null).map(step -> fields(step)).toList())
        .isEqualTo(
            IntStream.range(0, history.size())
                .mapToObj(i -> fields(history.get(i), i + 1, lastIds))
                .toList());
  }

  private static List<Object> fields(Step step) {
    Step.Work work = step.work();
    return List.of(
        List.of(step.position(), step.session(), work.lastOfSession()),
        List.of(work.kind(), work.opens(), work.closes(), work.startMicros(), work.check()),
        fields(work.call(), work.expected()));
  }

  private static List<Object> fields(Request request, long id, Map<Long, Long> lastIds) {
    return List.of(
        List.of(id, request.session(), lastIds.get(request.session()) == id),
        List.of(
            request.kind(),
            request.opens(),
            request.closes(),
            request.startMicros(),
            request.check()),
        fields(request.call(), request.outcome()));
  }

  private static List<Object> fields(Call call, Outcome outcome) {
    return List.of(
        call.statement(),
        new String(call.arguments().getFirst(), UTF_8),
        outcome.rowCount(),
        outcome.digest(),
        outcome.micros());
  }
}
