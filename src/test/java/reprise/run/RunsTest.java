package reprise.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reprise.plan.format.Plan;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.sim.Simulation;
import reprise.vault.MemoryVault;
import reprise.vault.SimVault;
import reprise.vault.Vaults;

class RunsTest {
  @Test
  void theLatestRunIsListedLastAfterTheClockWasSetBack() {
    var sim = new Simulation(1);
    var runs = new Runs(sim.client("user"), new MemoryVault());
    sim.await(runs.create(info("first", Instant.ofEpochSecond(5000))));
    sim.await(runs.create(info("earlier-by-the-clock", Instant.ofEpochSecond(10))));
    assertThat(sim.await(runs.list()))
        .extracting(RunInfo::run)
        .containsExactly("first", "earlier-by-the-clock");
  }

  @Test
  void aLateClaimHidesOnlyAnUnfinishedRunsResult() {
    var sim = new Simulation(1);
    var runs = new Runs(sim.client("user"), new MemoryVault());
    for (RunResult.FinalState state : RunResult.FinalState.values()) {
      var result =
          new RunResult(
              RunResult.Verdict.INCONCLUSIVE, "", 0, Counts.ZERO, state, List.of(), 0, 0, 0, 1);
      sim.await(runs.claim(state.name()).thenCompose(log -> log.save(result)));
      assertThat(sim.await(runs.result(state.name()))).contains(result);
      sim.await(runs.claim(state.name()));
      assertThat(sim.await(runs.result(state.name())).isPresent()).isEqualTo(result.finished());
    }
  }

  @Test
  void runsOfOneSecondGetDifferentNames() {
    var runs = new Runs(new Simulation(1).client("user"), new MemoryVault());
    assertThat(Stream.generate(() -> runs.newName(Instant.EPOCH)).limit(10_000).distinct().count())
        .isEqualTo(10_000);
  }

  /** Among 1,000 draws of 16 bits, some are equal. */
  @Test
  void coordinatorsThatClaimARunAtOnceGetDifferentTerms() {
    var vault = new SimVault(1);
    Env env = vault.sim.client("user");
    var runs = new Runs(env, Vaults.connect(env, vault.cluster));
    var claims = Stream.generate(() -> runs.claim("run")).limit(1000).toList();
    assertThat(vault.sim.await(Futures.all(claims)))
        .extracting(RunLog::term)
        .doesNotHaveDuplicates();
  }

  private static RunInfo info(String run, Instant started) {
    var plan = new Plan("plan", "capture", Plan.Granularity.ROW, 1, "", 0, 0, 0, List.of());
    return new RunInfo(run, "capture", plan, started, true, 1, false, false, "", 0);
  }
}
