package reprise.replay.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reprise.replay.fleet.SimulatedFleet.REQUESTS;
import static reprise.run.RunResult.Verdict.CONSISTENT;
import static reprise.run.RunResult.Verdict.INCONCLUSIVE;
import static reprise.run.RunResult.Verdict.REGRESSIONS;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.model.Failure;
import reprise.replay.Slicer;
import reprise.replay.TestDatabase;
import reprise.replay.protocol.GateControl.Wish;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.SliceLedger.Finished;
import reprise.sim.Machine;

class FleetTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("fleet.seeds", 4));
  }

  @Test
  void eachDatabaseTakesConsecutiveSlicesOfOneRun() {
    var fleet = new SimulatedFleet(1);
    fleet.start(1, "");
    assertThat(fleet.await(CONSISTENT).attempts()).isOne();
    assertThat(fleet.finished())
        .extracting(Finished::testDatabase)
        .containsExactly(1, 1, 1, 2, 2, 2, 3, 3, 3);
    assertThat(fleet.sim.await(fleet.runs.list()))
        .extracting(RunInfo::run)
        .containsExactly(fleet.run);
    assertThat(fleet.sim.await(fleet.steering.running())).isEmpty();
  }

  @Test
  void databasesThatAFaultHasDamagedServeTheNextRun() {
    var fleet = new SimulatedFleet(2);
    fleet.start(0, "lost-write");
    assertThat(fleet.await(REGRESSIONS).counts().mismatches()).isPositive();
    fleet.start(0, "");
    fleet.await(CONSISTENT);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPlanThatEverySliceMissesIsBuiltOnce(long seed) {
    var fleet = new SimulatedFleet(seed);
    fleet.losePages();
    fleet.start(0, "");
    assertThat(fleet.watchPlans()).as("the lost plan and its repair").hasSize(2);
    fleet.await(CONSISTENT);
  }

  @Test
  void cutsThatFailTheirCheckMakeTheRunInconclusive() {
    var fleet = new SimulatedFleet(8);
    fleet.backend =
        (_, _) ->
            (TestDatabase)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {TestDatabase.class, Slicer.class},
                    (proxy, method, arguments) -> {
                      if (method.getName().equals("slicer")) {
                        return proxy;
                      } else if (method.getName().equals("allowedCuts")) {
                        return CompletableFuture.completedFuture(arguments[1]);
                      }
                      assertThat(method.getName()).isEqualTo("cuts");
                      return CompletableFuture.failedFuture(Failure.failed("a commit is missing"));
                    });
    fleet.start(0, "");
    RunResult result = fleet.await();
    assertThat(result.verdict()).isEqualTo(INCONCLUSIVE);
    assertThat(result.reason()).endsWith("a commit is missing");
    assertThat(result.counts().requests()).isZero();
  }

  @Test
  void aLostDatabaseCostsOnlyItsSlice() {
    var fleet = new SimulatedFleet(3);
    fleet.start(1, "");
    fleet.runUntil(status -> status.replayed() > REQUESTS / 2);
    fleet.machines(1).forEach(Machine::losePower);

    RunResult result = fleet.await(CONSISTENT);
    assertThat(result.attempts()).isEqualTo(2);
    assertThat(result.seconds()).isLessThan(15);
    assertThat(fleet.finished()).filteredOn(slice -> slice.testDatabase() == 1).hasSize(1);
  }

  /** Only the first database has the bug, so the slice's next try finds nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostTrysMismatchesAreReportedOnce(boolean commandKilled) {
    var fleet = new SimulatedFleet(9);
    fleet.plantOnlyIn(1, "stale-read");
    fleet.start(1, "");
    List<Long> found = fleet.runUntilFirstSliceHasMismatches();
    fleet.machines(1).forEach(Machine::losePower);
    if (commandKilled) {
      fleet.command.kill();
      fleet.resume();
    }

    RunResult result = fleet.await(INCONCLUSIVE);
    assertThat(fleet.finished()).noneMatch(slice -> slice.testDatabase() == 1);
    assertThat(fleet.mismatches()).containsAll(found);
    assertThat(result.reason()).contains("found only in a try that was given up");
  }

  @Test
  void mismatchesThatTwoTriesFindAreRegressions() {
    var fleet = new SimulatedFleet(9);
    fleet.start(1, "stale-read");
    List<Long> found = fleet.runUntilFirstSliceHasMismatches();
    fleet.machines(1).forEach(Machine::losePower);

    assertThat(fleet.await(REGRESSIONS).attempts()).isGreaterThan(1);
    assertThat(fleet.mismatches()).containsAll(found);
  }

  /** The try that was held up is overtaken, so no try that counts has seen the stall. */
  @Test
  void theLongestStallCoversTheTimeBetweenTries() {
    var fleet = new SimulatedFleet(10);
    fleet.start(1, "");
    fleet.runUntil(status -> status.replayed() > REQUESTS / 6);
    List.of(1, 2, 3).forEach(database -> fleet.machines(database).forEach(Machine::losePower));
    fleet.sim.runFor(Duration.ofSeconds(100));
    fleet.machines(2).forEach(machine -> machine.disk().wipe());
    fleet.machines(2).forEach(Machine::start);

    assertThat(fleet.await(CONSISTENT).longestStallMs()).isBetween(100_000L, 150_000L);
  }

  @Test
  void aDatabaseThatAnswersButHardlyMovesIsOvertaken() {
    var fleet = new SimulatedFleet(4);
    fleet.start(1, "");
    fleet.runUntil(status -> status.replayed() > REQUESTS / 2);
    fleet.machines(2).stream()
        .filter(it -> it.host().matches(".*store-[23]"))
        .forEach(Machine::pause);

    assertThat(fleet.await(CONSISTENT).seconds()).isLessThan(15);
    assertThat(fleet.finished()).filteredOn(slice -> slice.testDatabase() == 2).hasSize(1);
  }

  @Test
  void aKilledCommandResumesWithItsFinishedSlices() {
    var fleet = new SimulatedFleet(5);
    fleet.start(1, "stale-read");
    fleet.runUntil(status -> status.replayed() > REQUESTS / 2);
    fleet.command.kill();
    List<Finished> before = fleet.finished();
    assertThat(before).hasSizeBetween(1, SimulatedFleet.SLICES - 1);

    fleet.resume();
    fleet.await(REGRESSIONS);
    assertThat(fleet.finished()).containsAll(before);
  }

  @Test
  void usersSteerTheWholeRun() {
    var fleet = new SimulatedFleet(6);
    fleet.start(1, "");
    assertThat(fleet.runUntil(status -> status.replayed() > REQUESTS / 4).run())
        .isEqualTo(fleet.run);
    fleet.sim.await(fleet.steering.wish(Wish.PAUSE));
    fleet.sim.runFor(Duration.ofSeconds(2));
    long held = fleet.runUntil(status -> status.paused()).replayed();
    fleet.sim.runFor(Duration.ofSeconds(20));
    assertThat(fleet.runUntil(status -> status.paused()).replayed()).isEqualTo(held);

    String first = fleet.run;
    CompletableFuture<RunResult> paused = fleet.outcome;
    fleet.start(0, "");
    assertThatThrownBy(fleet::await).hasMessageContaining(first + " is using the test database");
    fleet.run = first;
    fleet.outcome = paused;

    fleet.sim.await(fleet.steering.wish(Wish.RESUME));
    fleet.runUntil(status -> status.replayed() > REQUESTS / 2);
    assertThat(fleet.sim.await(fleet.steering.cancel())).isEqualTo(first);
    RunResult cancelled = fleet.await();
    assertThat(cancelled.verdict()).isEqualTo(INCONCLUSIVE);
    assertThat(cancelled.reason()).endsWith("cancelled");

    fleet.resume();
    assertThat(fleet.await(CONSISTENT).attempts()).isOne();
  }

  @Test
  void aRunWithNoDatabaseLeftStopsAndCanGoOn() {
    var fleet = new SimulatedFleet(7);
    fleet.start(1, "");
    fleet.runUntil(status -> status.replayed() > REQUESTS / 2);
    List.of(1, 2, 3).forEach(database -> fleet.machines(database).forEach(Machine::kill));
    assertThat(fleet.await().resumable()).isTrue();

    fleet.machines(2).forEach(Machine::start);
    fleet.resume();
    fleet.await(CONSISTENT);
  }

  /** A command that was only paused wakes beside its successor, and must spoil nothing. */
  @ParameterizedTest
  @MethodSource("seeds")
  void faultsAtAnyMomentChangeNoCount(long seed) {
    var fleet = new SimulatedFleet(100 + seed);
    var random = fleet.sim.random();
    fleet.start(1, "");
    fleet.runUntil(status -> status.replayed() > 0);
    List<Machine> targets =
        fleet.sim.machines().stream().filter(it -> it.host().matches("(test|agent).*")).toList();
    for (int fault = 0; fault < 8 && !fleet.outcome.isDone(); fault++) {
      Duration time = Duration.ofMillis(random.nextInt(100, 6000));
      Machine target = targets.get(random.nextInt(targets.size()));
      switch (random.nextInt(4)) {
        case 0 -> target.killFor(time);
        case 1 -> target.pauseFor(time);
        case 2 -> fleet.machines(random.nextInt(1, 4)).forEach(it -> it.losePowerFor(time));
        default -> {
          fleet.command.pauseFor(time);
          fleet.resume();
        }
      }
      fleet.sim.runFor(Duration.ofMillis(random.nextInt(1500)));
    }
    fleet.await(CONSISTENT);
  }
}
