package reprise.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.replay.protocol.GateControl.Wish;
import reprise.run.RunResult;
import reprise.run.RunResult.Verdict;
import reprise.runtime.Futures;
import reprise.sim.Machine;
import reprise.sim.Simulation;

class ReplayTest {
  private static final long ALL = Long.MAX_VALUE;
  private static final double FLAT_OUT = 0;
  private static final double SLOWLY = 0.02;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void keepsOrderAndReportsEachMismatchOnceWhateverFails(long seed) {
    var replay = new SimulatedReplay(seed, 6000, true);
    replay.start(seed % 2 == 0 ? FLAT_OUT : 1, false, ALL);
    replay.runUntilStarted(1);
    List<Machine> nodes =
        Stream.of(replay.agents, replay.gateways, replay.recorders).flatMap(List::stream).toList();
    torment(replay, nodes);
    replay.awaitExactVerdict();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void runsNothingTwiceWhenOnlyAgentsAndCoordinatorsFail(long seed) {
    var replay = new SimulatedReplay(seed, 6000, false);
    replay.start(seed % 2 == 0 ? FLAT_OUT : 1, false, ALL);
    replay.runUntilStarted(1);
    torment(replay, replay.agents);
    assertThat(replay.awaitExactVerdict().attempts()).isEqualTo(1);
    replay.checkEachRequestIsTimedOnce();
  }

  @Test
  void aCommandThatIsKilledAgainAndAgainLosesNoTiming() {
    var replay = new SimulatedReplay(3, 3000, false);
    replay.start(SLOWLY, false, ALL);
    for (int started = 900; started < 3000; started += 900) {
      replay.runUntilStarted(started);
      replay.coordinator.kill();
      replay.resume();
    }
    assertThat(replay.awaitExactVerdict().seconds())
        .as("past a few saved timings")
        .isGreaterThan(90);
    replay.checkEachRequestIsTimedOnce();
  }

  @Test
  void aCoordinatorThatNoFenceReachedLetsNothingBeForgottenThatItsSuccessorMayRepeat() {
    var replay = new SimulatedReplay(2, 6000, true);
    replay.start(0.2, false, ALL);
    replay.runUntilStarted(1000);
    replay.claimRun();
    int startedAtClaim = replay.database.starts.size();
    replay.runUntilStarted(5900);
    assertThat(replay.database.forgottenBelow).isBetween(1L, startedAtClaim + 1L);
  }

  @Test
  void aCommitWaitsOnlyForTheSnapshotOfASlowRead() {
    var replay = new SimulatedReplay(1, 3000, true);
    replay.start(FLAT_OUT, false, ALL);
    replay.awaitExactVerdict();
    assertThat(replay.database.overtakes).isPositive();
  }

  @Test
  void aRunThatCannotRepeatSurvivesTheLossOfItsCommandAtAnyMomentOfItsStart() {
    boolean started = false;
    for (int micros = 0; !started; micros += 250) {
      var replay = new SimulatedReplay(1, 100, false);
      replay.start(FLAT_OUT, false, ALL);
      replay.runUntilAttemptHasBegun();
      replay.sim.runFor(Duration.ofNanos(micros * 1000L));
      started = !replay.database.starts.isEmpty();
      replay.coordinator.kill();
      replay.resume();
      replay.awaitExactVerdict();
    }
  }

  @Test
  void aPausedAgentStallsNobodyForTwoSeconds() {
    var replay = new SimulatedReplay(1, 20_000, false);
    replay.start(FLAT_OUT, false, ALL);
    replay.runUntilStarted(100);
    replay.agents.getFirst().pause();
    RunResult result = replay.awaitExactVerdict();
    assertThat(result.takeovers()).isEqualTo(1);
    assertThat(result.longestStallMs()).isLessThan(2000);
  }

  @ParameterizedTest
  @CsvSource({
    "recorder, true",
    "recorder, false",
    "test-gateway, true",
    "test-gateway, false",
    "coordinator, true",
    "coordinator, false"
  })
  void anAgentThatIsCutOffOneWayStallsNobodyForTwoSeconds(String from, boolean deaf) {
    var replay = new SimulatedReplay(1, 6000, false);
    replay.start(1, false, ALL);
    replay.runUntilStarted(100);
    Machine agent = replay.agents.getFirst();
    if (from.equals("recorder")) {
      // It has fetched all its pages by now.
      agent.restart();
    }
    replay.sim.machines().stream()
        .filter(other -> other.host().startsWith(from))
        .forEach(
            other -> replay.sim.network().cutOneWay(deaf ? other : agent, deaf ? agent : other));
    RunResult result = replay.awaitExactVerdict();
    assertThat(result.takeovers()).isPositive();
    assertThat(result.longestStallMs()).isLessThan(2000);
    assertThat(result.seconds()).isLessThan(8);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 5})
  void anAgentsSecondOutageInARowGetsNoSecondTimeout(long seed) {
    var replay = new SimulatedReplay(seed, 6000, false);
    Machine agent = replay.agents.getFirst();
    // So that it has offered only its first pages when the run starts.
    replay.recorders.forEach(recorder -> recorder.disk().setDelay(Duration.ofMillis(30)));
    replay.start(FLAT_OUT, false, ALL);
    replay.runUntilStarted(1);
    replay.sim.network().partition(List.of(agent), replay.gateways);
    replay.sim.runFor(Duration.ofSeconds(1));
    replay.sim.network().isolate(agent);
    assertThat(replay.awaitExactVerdict().longestStallMs()).isLessThan(1700);
  }

  @Test
  void agentsThatAreAllBusyForSecondsKeepTheirLanes() {
    var replay =
        LongStream.iterate(1, seed -> seed + 1)
            .mapToObj(seed -> new SimulatedReplay(seed, 6000, false))
            .filter(it -> it.agents.size() > 2)
            .findFirst()
            .orElseThrow();
    replay.start(1, false, ALL);
    replay.runUntilStarted(100);
    replay.agents.forEach(agent -> agent.pauseFor(Duration.ofSeconds(3)));
    assertThat(replay.awaitExactVerdict().takeovers()).isZero();
  }

  @Test
  void aGatewayThatIsBusyForSecondsKeepsItsAttempt() {
    var replay = new SimulatedReplay(1, 6000, true);
    replay.start(1, false, ALL);
    replay.runUntilStarted(100);
    replay.gateways.getFirst().pauseFor(Duration.ofSeconds(6));
    assertThat(replay.awaitExactVerdict().attempts()).isOne();
  }

  @Test
  void aDeadGatewayIsGivenUpSoonerThanASilentOne() {
    assertThat(stallAfter(Machine::kill)).isLessThan(3000);
    assertThat(stallAfter(Machine::pause)).isLessThan(13_000);
  }

  private static long stallAfter(Consumer<Machine> faultOfAGateway) {
    var replay = new SimulatedReplay(1, 6000, true);
    replay.start(FLAT_OUT, false, ALL);
    replay.runUntilStarted(100);
    faultOfAGateway.accept(replay.gateways.getFirst());
    RunResult result = replay.awaitExactVerdict();
    assertThat(result.attempts()).isEqualTo(2);
    return result.longestStallMs();
  }

  @Test
  void slowRecordersMoveNoLanes() {
    var replay = new SimulatedReplay(1, 6000, false);
    replay.recorders.forEach(recorder -> recorder.disk().setDelay(Duration.ofMillis(900)));
    replay.start(FLAT_OUT, false, ALL);
    assertThat(replay.awaitExactVerdict().takeovers()).isZero();
  }

  @Test
  void aLaterAttemptSkipsNothingThatTheDatabaseHadNotMadeDurable() {
    var replay = new SimulatedReplay(1, 3000, true);
    var durable = new CompletableFuture<Done>();
    replay.database.durable = durable;
    replay.start(1, false, ALL);
    replay.runUntilStarted(1500);
    replay.gateways.forEach(Machine::restart);
    replay.database.durable = Futures.done();
    replay.database.starts.clear();
    durable.completeExceptionally(Failure.refused("the attempt is over"));
    assertThat(replay.awaitExactVerdict().attempts()).isGreaterThan(1);
    assertThat(replay.database.starts).hasSameSizeAs(replay.history);
  }

  @Test
  void keepsTheCapturedPace() {
    var replay = new SimulatedReplay(2, 1000, false);
    replay.start(0.01, false, ALL);
    replay.awaitExactVerdict();
    Duration first = replay.database.starts.get(1L);
    replay.database.starts.forEach(
        (id, start) ->
            assertThat(start.minus(first))
                .isCloseTo(Duration.ofMillis((id - 1) * 100), Duration.ofMillis(10)));
  }

  @Test
  void startsItsClockOnceSessionsHaveLoggedIn() {
    var replay = new SimulatedReplay(2, 300, false);
    replay.database.login = Duration.ofSeconds(5);
    replay.start(0.01, false, ALL);
    replay.awaitExactVerdict();
    Duration login = replay.database.starts.remove(1L);
    Duration first = replay.database.starts.get(2L);
    assertThat(first.minus(login)).isGreaterThan(replay.database.login);
    replay.database.starts.forEach(
        (id, start) ->
            assertThat(start.minus(first))
                .isCloseTo(Duration.ofMillis((id - 2) * 100), Duration.ofMillis(10)));
  }

  @Test
  void waitsForLoginsThatMakeTheDatabaseSeemOutOfReach() {
    var replay = new SimulatedReplay(2, 300, false);
    replay.database.login = Duration.ofSeconds(4);
    replay.database.busyWithLogin = true;
    replay.start(0.01, false, ALL);
    replay.awaitExactVerdict();
    Duration first = replay.database.starts.get(2L);
    assertThat(replay.database.starts.get(300L).minus(first))
        .isCloseTo(Duration.ofMillis(298 * 100), Duration.ofMillis(10));
  }

  @Test
  void skipsIdleTime() {
    var replay = new SimulatedReplay(3, 100, false);
    replay.start(0.0001, true, ALL);
    assertThat(replay.awaitExactVerdict().seconds()).isLessThan(replay.history.size());
  }

  @Test
  void stopsAtAGivenRequestAndResumes() {
    var replay = new SimulatedReplay(4, 3000, false);
    replay.start(FLAT_OUT, false, 1000);
    RunResult stopped = replay.await();
    assertThat(stopped.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(stopped.counts().requests()).isEqualTo(1000);
    assertThat(replay.database.starts).hasSize(1000);
    replay.resume();
    replay.awaitExactVerdict();
  }

  @Test
  void anInterruptedRunResumes() {
    var replay = new SimulatedReplay(5, 3000, false);
    replay.start(1, false, ALL);
    replay.runUntilStarted(500);
    replay.replays.interrupt();
    assertThat(replay.await().reason()).contains("was stopped");
    replay.resume();
    replay.awaitExactVerdict();
  }

  @Test
  void cancelClosesWhatAStoppedRunLeft() {
    var replay = new SimulatedReplay(9, 3000, false);
    replay.start(FLAT_OUT, false, 1000);
    replay.await();
    assertThat(replay.sim.await(replay.steering.cancel())).isEqualTo("run");
    assertThatThrownBy(() -> replay.sim.await(replay.steering.cancel()))
        .hasMessageContainingAll("no replay is running", "--resume");
  }

  @Test
  void resumingStartsOverOnADatabaseThatWasRestoredSince() {
    var replay = new SimulatedReplay(10, 3000, true);
    replay.start(FLAT_OUT, false, 1000);
    replay.await();
    replay.sim.await(replay.steering.cancel());
    replay.database.overwrite();
    replay.resume();
    replay.awaitExactVerdict();
  }

  @Test
  void startingOverForgetsNoMismatch() {
    var replay = new SimulatedReplay(10, 3000, true);
    replay.start(FLAT_OUT, false, 1000);
    long found = replay.await().counts().mismatches();
    replay.sim.await(replay.steering.cancel());
    replay.database.overwrite();
    replay.database.mended = true;
    replay.resume();

    RunResult result = replay.await();
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.reason()).startsWith(found + " mismatches were found only in a try");
    assertThat(result.counts().mismatches()).isPositive().isEqualTo(found);
    assertThat(result.counts().requests()).isEqualTo(replay.history.size());
  }

  @Test
  void aRunThatIsRefusedAsItStartsOverKeepsItsMismatches() {
    var replay = new SimulatedReplay(10, 3000, true);
    replay.start(FLAT_OUT, false, 1000);
    long found = replay.await().counts().mismatches();
    replay.sim.await(replay.steering.cancel());
    replay.database.overwrite();
    replay.database.unfit = true;
    replay.resume();

    RunResult result = replay.await();
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.reason()).contains("it is not the base");
    assertThat(result.counts().mismatches()).isPositive().isEqualTo(found);
  }

  @Test
  void resumingStartsOverAfterARestoreBetweenTheLastRequestAndTheFinalState() {
    var replay = new SimulatedReplay(11, 500, true);
    replay.database.overwriteAtFinish = true;
    replay.start(FLAT_OUT, false, ALL);
    assertThat(replay.await().verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    replay.resume();
    replay.awaitExactVerdict();
  }

  @Test
  void resumingStartsOverAfterARestoreUnderGatewaysThatHadNothingLeftToRun() {
    var replay = new SimulatedReplay(12, 500, true);
    replay.database.durable = new CompletableFuture<>();
    replay.start(FLAT_OUT, false, ALL);
    replay.runUntilStarted(500);
    replay.coordinator.kill();
    replay.sim.runFor(Duration.ofSeconds(1));
    replay.database.durable = Futures.done();
    replay.database.overwrite();
    replay.resume();
    assertThat(replay.await().verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    replay.resume();
    replay.awaitExactVerdict();
  }

  @Test
  void pausesAndGoesOn() {
    var replay = new SimulatedReplay(6, 3000, false);
    replay.start(1, false, ALL);
    replay.runUntilStarted(500);
    replay.sim.await(replay.steering.wish(Wish.PAUSE));
    replay.sim.runFor(Duration.ofMillis(500));
    int started = replay.database.starts.size();
    replay.sim.runFor(Duration.ofSeconds(30));
    assertThat(replay.database.starts).hasSize(started);
    assertThat(replay.sim.await(replay.steering.wish(Wish.RESUME)).paused()).isTrue();
    assertThat(replay.awaitExactVerdict().longestStallMs()).isLessThan(2000);
  }

  @Test
  void aLostGatewayIsInconclusiveWhereSessionsCannotBeRebuilt() {
    var replay = new SimulatedReplay(7, 3000, false);
    replay.start(1, false, ALL);
    replay.runUntilStarted(500);
    replay.gateways.getFirst().restart();
    RunResult result = replay.await();
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.reason()).contains("test-gateway-1");
  }

  @Test
  void aForeignWriteIsInconclusive() {
    var replay = new SimulatedReplay(8, 500, false);
    replay.database.foreignWrites = 1;
    replay.start(FLAT_OUT, false, ALL);
    assertThat(replay.await().verdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  /** Overlapping faults on the nodes and the coordinator, while the run lasts; then heals all. */
  private static void torment(SimulatedReplay replay, List<Machine> nodes) {
    Simulation sim = replay.sim;
    RandomGenerator random = sim.random();
    for (int fault = 0;
        fault < 12
            && !replay.outcome.isDone()
            && replay.database.starts.size() < replay.history.size();
        fault++) {
      Machine node = nodes.get(random.nextInt(nodes.size()));
      Duration length = Duration.ofMillis(random.nextInt(5000));
      switch (random.nextInt(7)) {
        case 0 -> replaceCoordinator(replay, length);
        case 1 -> node.losePowerFor(length);
        case 2 -> node.killFor(length);
        case 3 -> node.pauseFor(length);
        case 4 -> {
          sim.network().cutOneWay(node, sim.machines().get(random.nextInt(sim.machines().size())));
          sim.after(length, () -> sim.network().heal(node));
        }
        case 5 -> sim.network().resetLinks(node);
        default -> node.jumpClock(Duration.ofSeconds(random.nextInt(-5000, 5000)));
      }
      sim.runFor(Duration.ofMillis(random.nextInt(1200)));
    }
    sim.healAll();
  }

  /** The old one dies, or wakes later and finds a successor. */
  private static void replaceCoordinator(SimulatedReplay replay, Duration pause) {
    Machine old = replay.coordinator;
    if (replay.sim.random().nextBoolean()) {
      old.kill();
    } else {
      old.pauseFor(pause);
    }
    replay.resume();
  }
}
