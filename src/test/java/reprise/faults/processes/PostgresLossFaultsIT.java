package reprise.faults.processes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reprise.harness.Ran;
import tools.jackson.databind.JsonNode;

/** The losses that a replay on PostgreSQL cannot outlive. */
// Cores: 4
// Memory: 6 GB
class PostgresLossFaultsIT extends OnOneRig {
  PostgresLossFaultsIT() {
    super(Rig.onPostgres("--agents", "3", "--planners", "3"));
  }

  @BeforeAll
  void capture() {
    Scenarios.captureAndPlan(rig, CAPTURE);
  }

  @Test
  void aLostTestGatewayIsInconclusive() {
    expectInconclusive(
        () -> {
          rig.cluster.kill("test-gateway-2");
          rig.bringBack("test-gateway-2");
        },
        "test-gateway-2");
  }

  @Test
  void aLostTestServerIsInconclusive() {
    expectInconclusive(
        () -> {
          rig.testServer().crash();
          rig.testServer().startAgain();
        },
        "server");
  }

  /** The node is back at once, which must not tempt the run or a resume to go on. */
  private void expectInconclusive(Runnable loss, String cause) {
    var replay = new PacedReplay(rig, CAPTURE);
    replay.at(30, loss);
    Commands commands = rig.driver.commands;
    assertInconclusive(commands.await(), cause);
    commands.start(List.of("replay", CAPTURE, "--resume"));
    assertInconclusive(commands.await(), "lost");
    commands.takeSetbacks();

    rig.driver.new Replay(CAPTURE, List.of("--speed", "max")).finish().expect(0);
    rig.assertOnlyTimeWasLost();
  }

  private static void assertInconclusive(Ran ran, String what) {
    JsonNode result = ran.expect(4).json();
    assertThat(result.get("verdict").asString()).isEqualTo("inconclusive");
    assertThat(result.get("reason").asString()).contains("did not finish", what);
    assertThat(result.get("mismatches").asLong()).isZero();
  }
}
