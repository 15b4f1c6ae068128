package reprise.faults.processes;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The same load and checker, with PostgreSQL on both sides. */
// Cores: 6, exclusive
// Memory: 6 GB
class PostgresFaultsIT extends OnOneRig {
  PostgresFaultsIT() {
    super(Rig.onPostgres("--agents", "3", "--planners", "3"));
  }

  @BeforeAll
  void capture() {
    Scenarios.captureAndPlan(rig, CAPTURE);
  }

  @Test
  void plannersAndTheCommandAreKilledAndPaused() {
    Scenarios.planningFails(rig, PlanBuild.calmly(rig, CAPTURE), 8);
  }

  @Test
  void killedAndPausedAgentsStallTheOthersForUnderTwoSeconds() {
    Scenarios.agentsFail(rig, CAPTURE);
  }

  @Test
  void aCoordinatorThatWakesBesideItsSuccessorIsFenced() {
    Scenarios.coordinatorWakesBesideItsSuccessor(rig, CAPTURE);
  }

  @Test
  void aKilledOrPausedCoordinatorCostsOnlyTime() {
    Scenarios.coordinatorFails(rig, CAPTURE);
  }
}
