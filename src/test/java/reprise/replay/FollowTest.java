package reprise.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.model.Failure;
import reprise.replay.protocol.RunStatus;
import reprise.run.RunResult;
import reprise.sim.Machine;

/** Replays of a capture that still records. */
class FollowTest {
  private static final long ALL = Long.MAX_VALUE;
  private static final double FLAT_OUT = 0;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void keepsOrderAndReportsEachMismatchOnceWhateverFails(long seed) {
    boolean canRepeat = seed % 4 < 2;
    var replay = new SimulatedReplay(seed, 3000, canRepeat, 200);
    replay.start(seed % 2 == 0 ? FLAT_OUT : 1, false, ALL);
    replay.runUntilStarted(1);
    RandomGenerator random = replay.sim.random();
    List<Machine> nodes =
        Stream.of(
                replay.agents,
                replay.planners,
                replay.recorders,
                canRepeat ? replay.gateways : List.<Machine>of())
            .flatMap(List::stream)
            .toList();
    while (replay.staged.published() < 2700) {
      replay.staged.publishThrough(replay.staged.published() + random.nextInt(300));
      Machine node = nodes.get(random.nextInt(nodes.size()));
      switch (random.nextInt(4)) {
        case 0 -> node.restart();
        case 1 -> node.pauseFor(Duration.ofMillis(random.nextInt(3000)));
        case 2 -> {
          replay.coordinator.kill();
          replay.resume();
        }
        default -> {}
      }
      replay.sim.runFor(Duration.ofMillis(random.nextInt(1500)));
    }
    replay.staged.stop();
    RunResult result = replay.awaitExactVerdict();
    assertThat(canRepeat || result.attempts() == 1).isTrue();
    assertThat(replay.traced(97, 2910)).containsExactly(97L, 2910L);
  }

  @ParameterizedTest
  @ValueSource(doubles = {FLAT_OUT, 1})
  void savesMismatchesBeforeTheStopAndTakesNoWaitForAStall(double speed) {
    var replay = new SimulatedReplay(1, 2000, false, 1000);
    replay.start(speed, false, ALL);
    replay.runUntilStarted(1000);
    replay.sim.runFor(Duration.ofSeconds(20));
    RunStatus status = replay.sim.await(replay.steering.running()).orElseThrow();
    assertThat(status.mismatches()).isEqualTo(1000 / 97);
    assertThat(status.waitingFor()).contains("behind production", "the next segment");
    assertThat(replay.traced(97, 970)).containsExactly(97L, 970L);
    replay.staged.publishThrough(replay.history.size());
    replay.runUntilStarted(replay.history.size());
    Duration stopped = replay.sim.elapsed();
    replay.staged.stop();
    assertThat(replay.awaitExactVerdict().longestStallMs()).isLessThan(1000);
    assertThat(replay.sim.elapsed().minus(stopped)).isLessThan(Duration.ofSeconds(5));
    assertThat(replay.sim.await(replay.runs.timings("run")).behindSchedule().getMaxValue())
        .isLessThan(10_000_000);
  }

  @Test
  void goesOnAfterTheStopFromWhereItWasInterruptedBefore() {
    var replay = new SimulatedReplay(2, 2000, false, 500);
    replay.start(FLAT_OUT, false, ALL);
    replay.runUntilStarted(300);
    replay.replays.interrupt();
    assertThat(replay.await().resumable()).isTrue();
    replay.staged.publishThrough(1200);
    replay.staged.stop();
    replay.resume();
    replay.awaitExactVerdict();
  }

  @Test
  void waitsForPlannersThatAreAllAway() {
    var replay = following();
    replay.planners.forEach(Machine::kill);
    replay.staged.stop();
    replay.sim.runFor(Duration.ofSeconds(65));
    replay.planners.getFirst().restart();
    replay.awaitExactVerdict();
  }

  @Test
  void plansLostPagesAgainWhileTheCaptureRecords() {
    var replay = new SimulatedReplay(1, 1000, false, 500);
    int pages = replay.pagesOfFirstChunk();
    replay.recorders.forEach(recorder -> recorder.losePowerFor(Duration.ofMillis(10)));
    replay.sim.runFor(Duration.ofSeconds(3));
    assertThat(replay.pagesOfFirstChunk()).isLessThan(pages);
    replay.start(FLAT_OUT, false, ALL);
    replay.runUntilStarted(500);
    replay.staged.stop();
    replay.awaitExactVerdict();
  }

  @Test
  void aLaterGapRefusesTheRun() {
    var replay = following();
    replay.staged.stopWithAGap();
    assertThat(endOf(replay).kind).isEqualTo(Failure.Kind.REFUSED);
    assertThat(replay.database.starts).hasSize(500);
  }

  @Test
  void aWithdrawnOrderVoidsTheRun() {
    var replay = following();
    replay.staged.withdraw("the slot was lost");
    Failure end = endOf(replay);
    assertThat(end.code).isEqualTo(Failure.Code.START_OVER);
    assertThat(end).hasMessageContaining("the slot was lost");
  }

  @Test
  void theTestDatabaseCanAskForANewRestore() {
    var replay = following();
    replay.database.startOver = Optional.of("a role is new");
    replay.staged.publishThrough(700);
    assertThat(endOf(replay).code).isEqualTo(Failure.Code.START_OVER);
    assertThat(replay.database.starts).hasSize(500);
  }

  @Test
  void aRunThatLosesItsSessionsStartsOverUnlessItHasFoundAMismatch() {
    var clean = new SimulatedReplay(1, 1000, false, 90);
    clean.start(FLAT_OUT, false, ALL);
    clean.runUntilStarted(90);
    clean.gateways.forEach(Machine::restart);
    assertThat(endOf(clean).code).isEqualTo(Failure.Code.START_OVER);

    var differing = following();
    differing.sim.runFor(Duration.ofSeconds(2));
    differing.gateways.forEach(Machine::restart);
    RunResult result = differing.await();
    assertThat(result.verdict()).isEqualTo(RunResult.Verdict.INCONCLUSIVE);
    assertThat(result.counts().mismatches()).isEqualTo(500 / 97);
  }

  private static SimulatedReplay following() {
    var replay = new SimulatedReplay(1, 1000, false, 500);
    replay.start(FLAT_OUT, false, ALL);
    replay.runUntilStarted(500);
    return replay;
  }

  /** The failure of a run that leaves nothing behind. */
  private static Failure endOf(SimulatedReplay replay) {
    Throwable error =
        replay.sim.await(replay.outcome.handle((_, thrown) -> thrown), Duration.ofMinutes(1));
    assertThat(replay.sim.await(replay.runs.list())).isEmpty();
    return Failure.expect(error);
  }
}
