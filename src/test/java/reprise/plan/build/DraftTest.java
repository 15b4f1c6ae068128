package reprise.plan.build;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.capture.Manifest;
import reprise.model.Request;
import reprise.plan.build.Histories.Style;
import reprise.plan.format.Plan;
import reprise.plan.format.Step;
import reprise.plan.read.PlanRepair;
import reprise.plan.read.Plans;
import reprise.runtime.Progress;
import reprise.sim.Machine;

/** A replay reads a plan's pages from the planners while they are still being stored. */
class DraftTest {
  private static final int CHUNKS = 12;
  private static final List<Request> HISTORY = Histories.of(1, Style.EVERY_MODE, 600);

  private final FlakyVault vault = new FlakyVault();
  private final PlanRig rig = new PlanRig(1, vault);
  private final Plan clean = rig.plan(rig.capture("clean", HISTORY), CHUNKS);
  private final Map<Integer, List<Step>> steps = rig.lanes(clean);
  private final Manifest capture = rig.capture("c", HISTORY);

  @Test
  void allPagesAreReadBeforeAnyIsStored() {
    vault.hangs = key -> !key.startsWith("commits");
    Planning.Draft draft = draft();
    assertThat(draft.plan().digest()).isEqualTo(clean.digest());
    assertSameSteps(new Plans(rig.env, rig.cluster, vault), draft.plan());
    assertThat(draft.stored()).isNotDone();
  }

  @Test
  void theStoredPlanIsTheSameAndNeedsNoPlannerAndNoSecondReadOfTheCapture() {
    Planning.Draft draft = draft();
    long blockReads = vault.blockReads;
    assertSamePlan(rig.sim.await(draft.stored()));
    assertThat(vault.blockReads).isEqualTo(blockReads).isPositive();
    rig.planners.forEach(Machine::pause);
    long start = rig.env.nanoTime();
    assertSameSteps(new Plans(rig.env, rig.cluster, vault), draft.plan());
    assertThat(rig.env.nanoTime() - start).isLessThan(ofSeconds(1).toNanos());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostPlannersDraftsAreLaidOutAgain(boolean paused) {
    Planning.Draft draft = draft();
    if (paused) {
      rig.planners.getFirst().pause();
    } else {
      rig.planners.getFirst().kill();
    }
    assertSameSteps(new Plans(rig.env, rig.cluster, vault), draft.plan());
    assertSamePlan(rig.sim.await(draft.stored()));
  }

  @Test
  void aReaderFinishesADraftThatWasLostWithItsCommand() {
    Plan drafted = draft().plan();
    rig.planners.forEach(Machine::restart);
    rig.restartCoordinator();
    assertSameSteps(new PlanRepair(rig.env, rig.cluster, vault).plans(), drafted);
    assertThat(rig.sim.await(vault.folders(capture.folder() + "/")))
        .containsExactly(drafted.folder());
  }

  private Planning.Draft draft() {
    var options = new Planning.Options(0, CHUNKS, Plan.Granularity.ROW);
    return rig.sim.await(
        Planning.findOrDraft(rig.env, rig.cluster, vault, capture, options, Progress.NONE));
  }

  private void assertSameSteps(Plans plans, Plan plan) {
    assertThat(rig.lanes(plans, plan)).usingRecursiveComparison().isEqualTo(steps);
  }

  private void assertSamePlan(Plan plan) {
    assertThat(plan)
        .usingRecursiveComparison()
        .ignoringFields("folder", "capture")
        .isEqualTo(clean);
    assertThat(rig.edges(plan)).isEqualTo(rig.edges(clean));
  }
}
