package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first seeds of {@code tools/random-workloads}, with stricter bounds than it has for all. */
class GeneratedWorkloadIT {
  @AutoClose private static final WorkloadRig RIG = new WorkloadRig();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void replaysExactlyAndShowsAPlantedChange(long seed) throws Exception {
    WorkloadRig.Result result = RIG.check(GeneratedWorkload.of(seed));
    System.out.println("seed " + seed + ": " + result);
    assertThat(result.tainted()).isFalse();
    assertThat(result.undecidable()).isLessThan(result.requests() / 20);
    assertThat(result.hostile().early()).isGreaterThan(result.hostile().steps() / 20);
    assertThat(result.planted()).isEqualTo("regressions");
  }
}
