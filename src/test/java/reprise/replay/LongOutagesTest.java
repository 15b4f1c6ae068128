package reprise.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import reprise.model.Done;
import reprise.run.RunResult;
import reprise.run.RunResult.Verdict;
import reprise.sim.Machine;

/** Outages of over two minutes, on a database that cannot make its sessions again. */
class LongOutagesTest {
  @Test
  void aRunResumesAfterALongPauseOfAGateway() {
    SimulatedReplay replay = underWay();
    replay.gateways.getFirst().pause();
    expectResumableStop(replay, "test-gateway-1");
    replay.resume();
    expectResumableStop(replay, "test-gateway-1");
    replay.sim.healAll();
    replay.resume();
    assertThat(replay.awaitExactVerdict().attempts()).isOne();
  }

  @Test
  void aRunResumesAfterItsGatewaysWereCutApart() {
    SimulatedReplay replay = underWay();
    replay.sim.network().partition(replay.gateways.subList(0, 1), replay.gateways.subList(1, 2));
    expectResumableStop(replay, "cannot reach test-gateway-");
    replay.sim.healAll();
    replay.resume();
    assertThat(replay.awaitExactVerdict().attempts()).isOne();
  }

  @Test
  void aRunResumesAfterItsDatabaseWasOutOfReach() {
    SimulatedReplay replay = underWay();
    var reachable = new CompletableFuture<Done>();
    replay.database.reachable = reachable;
    expectResumableStop(replay, "cannot reach the database");
    reachable.complete(Done.DONE);
    replay.resume();
    assertThat(replay.awaitExactVerdict().attempts()).isOne();
  }

  @Test
  void aRunResumesAfterItsGatewaysWerePausedAsTheyJoined() {
    var replay = new SimulatedReplay(1, 100, false);
    replay.start(1, false, Long.MAX_VALUE);
    replay.sim.runUntil(() -> replay.database.joined, Duration.ofMinutes(1));
    replay.gateways.forEach(Machine::pause);
    expectResumableStop(replay, "no answer in time");
    replay.sim.healAll();
    replay.resume();
    assertThat(replay.awaitExactVerdict().attempts()).isOne();
  }

  @Test
  void aRunWhoseGatewayDiedWhileItWasStoppedSaysThatItCannotGoOn() {
    SimulatedReplay replay = underWay();
    replay.gateways.getFirst().pause();
    expectResumableStop(replay, "test-gateway-1");
    replay.gateways.getFirst().restart();
    replay.sim.runFor(Duration.ofSeconds(1));
    replay.resume();
    RunResult result = replay.await();
    assertThat(result.reason()).contains("its sessions are lost");
    assertThat(result.resumable()).isFalse();
  }

  private static void expectResumableStop(SimulatedReplay replay, String why) {
    RunResult stopped = replay.await();
    assertThat(stopped.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(stopped.reason()).contains(why);
    assertThat(stopped.resumable()).isTrue();
  }

  private static SimulatedReplay underWay() {
    var replay = new SimulatedReplay(7, 3000, false);
    replay.start(1, false, Long.MAX_VALUE);
    replay.runUntilStarted(500);
    return replay;
  }
}
