package reprise.faults.processes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Replays on the store, while each role fails. */
// With fewer cores, the six nodes of the test side would not poll.
// Cores: 12, exclusive
// Memory: 10 GB
class ReplayFaultsIT extends OnOneRig {
  ReplayFaultsIT() {
    super(Rig.onStore("--agents", "3", "--planners", "1", "--shards", "4"));
  }

  @BeforeAll
  void capture() {
    Scenarios.captureAndPlan(rig, CAPTURE);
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

  @Test
  void aLostShardAndTwoLostSequencersGiveNoFalseMismatch() {
    var replay = new PacedReplay(rig, CAPTURE);
    replay.at(10, () -> cluster.wipe("test-store-4"));
    replay.at(20, () -> rig.bringBack("test-store-4"));
    replay.at(45, () -> cluster.wipe(rig.sequencer("test")));
    replay.at(70, this::restartSequencer);
    JsonNode result = replay.finish().expect(0).json();
    assertThat(result.get("attempts").asInt()).isGreaterThan(1);
    rig.assertOnlyTimeWasLost();
  }

  @Test
  void sequencersThatWakeWithTheirGatesAreFenced() {
    var replay = new PacedReplay(rig, CAPTURE);
    String sequencer = rig.sequencer("test");
    replay.at(15, () -> cluster.pause(sequencer));
    replay.at(35, () -> cluster.resume(sequencer));
    replay.at(50, replay::pauseSequencerUntilGivenUp);
    JsonNode result = replay.finish().expect(0).json();
    assertThat(result.get("attempts").asInt()).isGreaterThan(1);
    rig.assertOnlyTimeWasLost();
  }

  @Test
  void resumeFinishesARunAfterTheWholeClusterWasKilled() {
    var replay = new PacedReplay(rig, CAPTURE);
    replay.at(
        50,
        () -> {
          String sequencer = rig.sequencer("test");
          rig.nodes("").forEach(cluster::pause);
          rig.driver.commands.latest().close();
          rig.nodes("").forEach(cluster::kill);
          cluster.wipe(sequencer);
          cluster.restartStopped();
          replay.resume();
        });
    replay.finish().expect(0);
    rig.assertOnlyTimeWasLost();
  }

  /** The checker compares the first causes of runs with one bug, and finds lost mismatches. */
  @ParameterizedTest
  @ValueSource(strings = {"stale-read", "lost-write"})
  void aPlantedBugHasTheSameFirstCausesWithAndWithoutFaults(String bug) {
    rig.driver.new Replay(CAPTURE, List.of("--speed", "max", "--inject", bug)).finish().expect(1);
    var replay = new PacedReplay(rig, CAPTURE, "--inject", bug);
    replay.at(10, () -> cluster.kill("agent-1"));
    replay.at(25, replay::killAndResume);
    replay.at(45, () -> cluster.kill(rig.sequencer("test")));
    replay.at(60, () -> cluster.pause("agent-2"));
    replay.at(75, this::restartSequencer);
    assertThat(replay.finish().expect(1).json().get("mismatches").asLong()).isPositive();
    rig.assertOnlyTimeWasLost();
  }

  /** With one voter down already, the store then needs both back. */
  private void restartSequencer() {
    cluster.kill(rig.sequencer("test"));
    rig.nodes("test-store").stream().filter(it -> !cluster.hasProcess(it)).forEach(cluster::launch);
  }
}
