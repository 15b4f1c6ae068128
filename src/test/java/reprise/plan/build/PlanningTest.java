package reprise.plan.build;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reprise.model.Touch.Mode.READ;
import static reprise.model.Touch.Mode.WRITE;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.capture.Manifest;
import reprise.model.Call;
import reprise.model.Failure;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.plan.build.Histories.Style;
import reprise.plan.build.PlanRig.Edge;
import reprise.plan.format.Page;
import reprise.plan.format.Plan;
import reprise.plan.format.StatementCache;
import reprise.plan.format.Step;
import reprise.plan.format.StepCursor;

class PlanningTest {
  private final PlanRig rig = new PlanRig(1, new FlakyVault());
  private final List<Request> history = new ArrayList<>();

  @Test
  void aScanFollowsAllWritersThroughOneJoinAndDoesNotSerialiseThem() {
    for (int round = 0; round < 2; round++) {
      for (int session = 0; session < 100; session++) {
        add(session + 200 * round, Touch.row(WRITE, "t", history.size()));
      }
      for (int session = 100; session < 200; session++) {
        add(session + 200 * round, Touch.wholeTable(READ, "t"));
      }
    }
    Plan plan = rig.plan(rig.capture("c", history), 7);
    assertThat(plan.criticalPath()).isEqualTo(4);
    assertThat(plan.edges()).isEqualTo(3 * 200);
  }

  @Test
  void aRangeIsOrderedByItsRangeAndCoarserObjectsByTheirs() {
    add(1, Touch.row(WRITE, "t", 5));
    add(2, Touch.row(WRITE, "t", 11));
    add(3, Touch.row(WRITE, "t", 100_000));
    add(4, Touch.row(WRITE, "u", 5));
    add(5, new Touch(READ, "t", 1, 10));
    add(6, new Touch(READ, "t", 90_000, 110_000));
    Manifest capture = rig.capture("c", history);
    assertThat(edges(capture, Plan.Granularity.ROW)).isEqualTo("1>5 3>6");
    assertThat(edges(capture, Plan.Granularity.TABLE)).isEqualTo("1>2 2>3 3>5 3>6");
    assertThat(edges(capture, Plan.Granularity.DATABASE)).isEqualTo("1>2 2>3 3>4 4>5 4>6");
  }

  /** Request 10 is the deepest of its segment, and 11 shares that segment. */
  @ParameterizedTest
  @CsvSource({"10, 25", "11, 16"})
  void theCriticalPathFollowsAnEdgeFromAForgottenRequest(long source, long length) {
    for (int id = 1; id <= 11; id++) {
      add(id <= 10 ? 1 : 2, Touch.row(WRITE, "t", id));
    }
    for (int session = 100; session < 400; session++) {
      add(session, Touch.row(READ, "t", 0));
    }
    for (int i = 0; i < 15; i++) {
      add(3, Touch.row(READ, "t", source));
    }
    assertThat(rig.criticalPathWithShortMemory(rig.plan(rig.capture("c", history), 5)))
        .isEqualTo(length);
  }

  @Test
  void theCriticalPathNamesTheNarrowestConflictOfEachEdge() {
    add(1, Touch.row(WRITE, "t", 5), Touch.row(WRITE, "u", 1));
    add(2, Touch.wholeTable(READ, "u"), Touch.row(READ, "t", 5));
    add(2, new Touch(READ, "v", 1, 10));
    add(3, Touch.row(WRITE, "v", 7));
    add(4, Touch.wholeTable(READ, "v"));
    add(5, Touch.row(READ, "t", 5));
    assertThat(rig.path(rig.plan(rig.capture("c", history), 2)))
        .extracting(
            hop ->
                hop.request()
                    + (hop.conflict() == null
                        ? ""
                        : " " + hop.conflict().extent() + " " + hop.conflict().table()))
        .containsExactly("1", "2 ROW t", "3", "4 RANGE v", "5 TABLE v");
  }

  @Test
  void aLongCriticalPathIsSampledEvenly() {
    for (int i = 0; i < 40_000; i++) {
      add(i % 3, Touch.row(WRITE, i < 10_000 ? "early" : "late", 1));
      add(3 + i % 50, Touch.row(WRITE, "beside", i));
    }
    var hops = rig.path(rig.plan(rig.capture("c", history), 3));
    assertThat(hops).hasSizeBetween(1900, 2200).allMatch(hop -> hop.request() % 2 == 1);
    assertThat(hops.stream().skip(1).filter(hop -> hop.conflict().table().equals("early")))
        .hasSizeBetween(hops.size() * 22 / 100, hops.size() * 28 / 100);
  }

  @Test
  void pagesAreBoundedInStepsAndBytes() {
    for (int i = 0; i < 3000; i++) {
      add(1, Touch.row(READ, "t", 1));
    }
    var random = new Random(1);
    for (int i = 0; i < 40; i++) {
      var context = new byte[50_000];
      random.nextBytes(context);
      Request small = history.get(i);
      history.set(
          i,
          new Request(
              small.key(),
              1,
              small.kind(),
              true,
              true,
              0,
              new Call(Statement.COMMIT, List.of(), context),
              List.of(),
              List.of(),
              small.outcome(),
              small.check()));
    }
    Plan plan = rig.plan(rig.capture("c", history), 1);
    List<Step> steps = rig.lanes(plan).get(Step.laneOf(1));
    assertThat(steps).hasSize(3000);
    assertThat(steps.get(0).work().call().statement())
        .isSameAs(steps.get(39).work().call().statement());
    assertThat(rig.page(plan, 1, 0).bytes()).hasSizeLessThan(320_000);
    Page beyond = rig.page(plan, 1, 1L << 32);
    assertThat(beyond.last()).isTrue();
    assertThat(new StepCursor(beyond.bytes(), new StatementCache())).isExhausted();
  }

  /** A stored plan that has lost a part is repaired only if it comes out the same again. */
  @Test
  void plansHaveTheBytesThatTheFirstReleaseGaveThem() {
    Plan plan = rig.plan(rig.capture("c", Histories.of(10, Style.EVERY_MODE, 5000)), 3);
    assertThat(rig.edges(plan)).as("joins").anyMatch(edge -> edge.to() > 5000);
    assertThat(plan.digest())
        .isEqualTo("65f6e84c5e2cc072ca4be50a11ed5ec85b2e4502f025e32d21f348e583cbdb91");
  }

  @Test
  void anEmptyCaptureHasAnEmptyPlan() {
    Plan plan = rig.plan(rig.capture("c", history), 200);
    assertThat(List.of(plan.requests(), plan.edges(), plan.criticalPath())).containsOnly(0L);
    assertThat(plan.lanes()).isEmpty();
    assertThat(rig.edges(plan)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void refusesKeysThatAreNotUnique(int chunks) {
    for (long id : List.of(1L, 2L, 2L, 3L)) {
      history.add(Histories.request(id, history.size(), true, true, List.of(), List.of()));
    }
    assertRefused(chunks, "two requests with the order key 0.2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void refusesASnapshotFromBeforeItsSessionsLastCommit(int chunks) {
    history.add(Histories.request(1, 7, true, false, List.of(), List.of()));
    history.add(Histories.request(3, 7, false, true, List.of(), List.of()));
    history.add(Histories.request(2, 7, true, true, List.of(), List.of()));
    assertRefused(chunks, "session 7: request 2 opens a transaction before the last one has ended");
  }

  private void assertRefused(int chunks, String message) {
    Manifest capture = rig.capture("c", history);
    assertThatThrownBy(() -> rig.plan(capture, chunks))
        .matches(error -> Failure.is(Failure.Kind.REFUSED, error))
        .hasMessageContaining(message);
  }

  private void add(long session, Touch... touches) {
    history.add(
        Histories.request(history.size() + 1, session, true, true, List.of(touches), List.of()));
  }

  private String edges(Manifest capture, Plan.Granularity objects) {
    List<Edge> edges =
        rig.edges(rig.sim.await(rig.start(capture, new Planning.Options(0, 2, objects))));
    return edges.stream()
        .map(edge -> edge.from() + ">" + edge.to())
        .collect(Collectors.joining(" "));
  }
}
