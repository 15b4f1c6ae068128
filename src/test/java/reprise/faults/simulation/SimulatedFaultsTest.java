package reprise.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code tools/simulate} runs more seeds, or narrates one. */
class SimulatedFaultsTest {
  private static final int SEEDS = 50;

  @Test
  void everyPromiseHolds() {
    var sweep = new Sweep(1, SEEDS, 4, SEEDS);
    assertThat(sweep.failures).isEmpty();
    for (String branch :
        List.of(
            "captures with a gap",
            "agents taken over",
            "further attempts",
            "further attempts with async commits",
            "resumes",
            "slices with further attempts",
            "seeds with a checkpoint",
            "statements with too old a snapshot",
            "mismatches")) {
      assertThat(sweep.reached.get(branch)).as(branch).isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {621, 1455, 8061})
  void aSeedThatOnceFailedPasses(long seed) {
    new Trial(seed).run();
  }

  @Test
  void aSeedAlwaysRunsAlike() {
    for (long seed = 1; seed <= 3; seed++) {
      assertThat(traceOf(seed)).as("seed %s", seed).isEqualTo(traceOf(seed));
    }
  }

  private static long traceOf(long seed) {
    var trial = new Trial(seed);
    trial.run();
    return trial.world.sim.traceHash();
  }
}
