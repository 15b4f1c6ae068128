package reprise.plan.build;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reprise.capture.Manifest;
import reprise.capture.StagedCapture;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.plan.build.Histories.Style;
import reprise.plan.build.PlanRig.Edge;
import reprise.plan.format.Plan;
import reprise.plan.format.Step;
import reprise.plan.read.Trace;
import reprise.vault.MemoryVault;

class SegmentPlanTest {
  private static final int SEEDS = Integer.getInteger("seeds", 45);
  private static final int SIZE = SnapshotNodeTest.SIZE;

  @Test
  void randomHistoriesKeepEveryOrderingWhereverTheSeamsFall() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      List<Request> history =
          Histories.of(seed, Style.values()[seed % Style.values().length], SIZE).stream()
              .map(request -> SnapshotNodeTest.taking(random.nextBoolean() ? 50_000 : 1, request))
              .toList();
      var rig = new PlanRig(seed, new MemoryVault());
      StagedCapture staged = staged(rig, history, 1 + seed % 3);
      int longest = List.of(3, 20, 90, 90, 140).get(seed % 5);
      do {
        staged.publishThrough(Math.min(SIZE, staged.published() + random.nextInt(longest)));
      } while (staged.published() < SIZE - 2 * (seed % 7) - 1);
      Manifest capture = staged.stop();
      Plan plan = rig.plan(capture, 0);
      assertThat(plan.bySegment()).isTrue();
      List<Edge> edges = rig.edges(plan);
      assertThat(edges).isSortedAccordingTo(Edge.LISTED).doesNotHaveDuplicates();
      assertThat(plan.edges()).isEqualTo(edges.size());
      var graph = new SnapshotNodeTest.Listed(history, edges);
      graph.checkOrderings(seed);
      assertThat(plan.criticalPath()).isEqualTo(graph.criticalPath());
      rig.checkPath(plan, history);
      for (Trace trace : rig.traces(plan, capture, LongStream.rangeClosed(1, SIZE).toArray())) {
        graph.check(trace, seed);
      }
      checkEverySourceIsAStep(rig.lanes(plan));
    }
  }

  @Test
  void neighboursHaveOnlyExactEdges() {
    List<Request> history =
        LongStream.rangeClosed(1, 6)
            .mapToObj(id -> request(id, id, Touch.row(Touch.Mode.WRITE, "t", id == 4 ? 1 : id)))
            .toList();
    var rig = new PlanRig(1, new MemoryVault());
    StagedCapture staged = staged(rig, history, 1);
    staged.publishThrough(2);
    staged.publishThrough(4);
    // Joins 7 and 8 end the second chunk, and 9 and 10 the third.
    assertThat(rig.edges(rig.plan(staged.stop(), 0)).stream().map(it -> it.from() + ">" + it.to()))
        .containsExactly("1>4", "8>5", "10>6", "1>8", "2>8", "7>9", "3>10", "4>10", "8>10");
  }

  /**
   * The first chunk orders its commit after the read's snapshot alone, as it has no schema change.
   */
  @Test
  void aSchemaChangeFollowsAllOfAReadOfEveryTableAcrossASeam() {
    Touch every = Touch.wholeTable(Touch.Mode.READ, Touch.EVERY_TABLE);
    List<Request> history =
        List.of(
            SnapshotNodeTest.taking(50_000, request(1, 1, every)),
            request(2, 2, Touch.row(Touch.Mode.WRITE, "t", 1)),
            request(3, 3, every),
            request(4, 4, Touch.wholeTable(Touch.Mode.WRITE, "u")));
    var rig = new PlanRig(1, new MemoryVault());
    StagedCapture staged = staged(rig, history, 1);
    staged.publishThrough(3);
    assertThat(rig.edges(rig.plan(staged.stop(), 0))).contains(new Edge(1, 4));
  }

  @Test
  void plannersLeaveOnlyTheLastSegmentAndGiveTheSameBytesAsABuildAfterwards() {
    var rig = new PlanRig(1, 2);
    StagedCapture staged = staged(rig, Histories.of(1, Style.EVERY_MODE, 1000), 3);
    for (int last = 100; last < 1000; last += 100) {
      staged.publishThrough(last);
      rig.sim.runFor(Duration.ofSeconds(2));
      if (last == 500) {
        rig.planners.getFirst().restart();
      }
    }
    rig.sim.runFor(Duration.ofSeconds(10));
    long before = rig.tasksRun();
    Manifest capture = staged.stop();
    Plan live = rig.plan(capture, 0);
    assertThat(rig.tasksRun() - before).isOne();
    rig.planners.getLast().kill();
    Plan afterwards = rig.plan(capture, 0);
    assertThat(afterwards.folder()).isNotEqualTo(live.folder());
    assertThat(afterwards.digest()).isEqualTo(live.digest());
    Plan repaired = rig.sim.await(Planning.rebuild(rig.env, rig.cluster, rig.vault, capture, live));
    assertThat(repaired.digest()).isEqualTo(live.digest());
    assertThat(rig.plan(capture, 3).bySegment()).isFalse();
  }

  @Test
  void aWithdrawnGenerationLeavesNoTraceInThePlan() {
    List<Request> history = Histories.of(2, Style.EVERY_MODE, 400);
    var rig = new PlanRig(1, 2);
    StagedCapture staged = staged(rig, history, 3);
    staged.publishThrough(100);
    rig.sim.runFor(Duration.ofSeconds(10));
    staged.withdraw("the slot was lost");
    Manifest capture = staged.stop();
    Plan plan = rig.plan(capture, 0);
    assertThat(plan.bySegment()).isFalse();
    new Oracle(history, rig.edges(plan)).checkAll();
    assertThat(rig.sim.await(rig.vault.folders(capture.folder() + "/")))
        .containsExactly(plan.folder());
  }

  @Test
  void segmentsThatMissedABlockAreNotUsed() {
    List<Request> history = Histories.of(3, Style.EVERY_MODE, 1000);
    var rig = new PlanRig(1, new MemoryVault());
    StagedCapture staged = staged(rig, history, 3);
    staged.overlookABlock();
    staged.publishThrough(20);
    assertThat(rig.plan(staged.stop(), 0).bySegment()).isFalse();
  }

  /** A step that waited for a join which no chunk has would wait for ever. */
  private static void checkEverySourceIsAStep(Map<Integer, List<Step>> lanes) {
    List<Step> steps = lanes.values().stream().flatMap(List::stream).toList();
    var nodes = new HashSet<List<Long>>();
    steps.forEach(step -> assertThat(nodes.add(List.of(step.session(), step.position()))).isTrue());
    for (Step step : steps) {
      assertThat(step.work() != null && step.work().lastOfSession()).isFalse();
      long[] pairs = step.predecessors();
      for (int i = 0; i < pairs.length; i += 2) {
        assertThat(nodes.contains(List.of(pairs[i], Step.stepOf(pairs[i + 1])))).isTrue();
      }
    }
  }

  private static StagedCapture staged(PlanRig rig, List<Request> history, int streams) {
    return new StagedCapture(rig.sim, rig.env, rig.vault, "c", history, streams);
  }

  private static Request request(long id, long session, Touch touch) {
    return Histories.request(id, session, true, true, List.of(touch), List.of(touch));
  }
}
