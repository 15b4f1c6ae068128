package reprise.faults.processes;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.faults.processes.Rig.awaitCommits;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Clients' histories and the capture of them, while production's nodes and the recorders fail. */
// Cores: 4, sees 16
// Memory: 10 GB
class CaptureFaultsIT extends OnOneRig {
  CaptureFaultsIT() {
    super(Rig.onStore("--planners", "1"));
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

  @Test
  void noConfirmedCommitIsLostWithAStoreNodesDisk() {
    JsonNode capture =
        rig.capture(
            "disks",
            load -> {
              String first = rig.sequencer("production");
              cluster.wipe(first);
              awaitCommits(load, 100);
              rig.bringBack(first);

              String second = rig.sequencer("production");
              cluster.backUp(second);
              awaitCommits(load, 100);
              cluster.revertDisk(second);
              rig.bringBack(second);
              awaitCommits(load, 100);

              String third = rig.sequencer("production");
              cluster.pause(third);
              awaitCommits(load, 100);
              cluster.resume(third);
              awaitCommits(load, 100);

              // The newest commits are on two disks only when one of those is lost.
              String last = rig.sequencer("production");
              var voters = new ArrayList<>(rig.nodes("production-store"));
              voters.remove(last);
              cluster.pause(voters.getFirst());
              awaitCommits(load, 100);
              cluster.wipe(last);
              voters.forEach(cluster::kill);
              cluster.restartStopped();
              awaitCommits(load, 100);
            });
    assertThat(capture.get("state").asString()).as("%s", capture).isEqualTo("complete");
    rig.driver.plan("disks", 4, 7);
    rig.driver.new Replay("disks", List.of("--speed", "max")).finish().expect(0);
    rig.assertOnlyTimeWasLost();
  }
}
