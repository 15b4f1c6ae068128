package reprise.faults.processes;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checker holds every build here to the bytes of an undisturbed one. */
// Cores: 4
// Memory: 8 GB
class PlanFaultsIT extends OnOneRig {
  private PlanBuild.Calm calm;

  PlanFaultsIT() {
    super(Rig.onStore("--planners", "3", "--agents", "1"));
  }

  @BeforeAll
  void capture() {
    rig.capture(CAPTURE, load -> Rig.awaitCommits(load, 1500));
    calm = PlanBuild.calmly(rig, CAPTURE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8, 32})
  void plannersAndTheCommandAreKilledAndPaused(int workers) {
    Scenarios.planningFails(rig, calm, workers);
  }

  @Test
  void finishedTasksAreNotDoneAgain() {
    var build = new PlanBuild(rig, calm, 1);
    build.at(30, build::killCommand);
    build.at(60, () -> rig.cluster.kill("planner-1"));
    build.at(75, build::killCommand);
    build.finish();
    // Tasks under way are done again, as are those of a planner that a busy machine silences.
    assertThat(build.tasksDone()).isLessThan(calm.tasks() * 105 / 100);
    rig.assertOnlyTimeWasLost();
  }
}
