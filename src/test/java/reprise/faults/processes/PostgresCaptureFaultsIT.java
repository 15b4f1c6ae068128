package reprise.faults.processes;

import org.junit.jupiter.api.Test;

/** Captures of PostgreSQL, while its gateways and the recorders fail. */
// Cores: 4, sees 16
// Memory: 6 GB
class PostgresCaptureFaultsIT extends OnOneRig {
  PostgresCaptureFaultsIT() {
    super(Rig.onPostgres("--agents", "3", "--planners", "3"));
  }

  @Test
  void recordersThatPauseOrReturnWithOldDisksMakeNoGapAndCatchUp() {
    Scenarios.recordersFail(rig);
  }

  @Test
  void aGatewayThatIsPausedAcrossTheStopMakesNoGap() {
    Scenarios.productionGatewayIsPausedAcrossTheStop(rig);
  }

  @Test
  void aLostGatewayMakesAGapThatIsRefusedWhileClientsCarryOn() {
    Scenarios.productionGatewayIsLost(rig);
  }
}
