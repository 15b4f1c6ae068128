package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Some seeds of {@code tools/random-workloads}, with stricter bounds than it has for all. */
class GeneratedWorkloadIT {
  @AutoClose private static final WorkloadRig RIG = new WorkloadRig();

  /** These have no SQL that taints, so the rig demands that all is exact. */
  @ParameterizedTest
  @ValueSource(longs = {4, 6, 8, 1008, 1016})
  void inTurnsAllIsComparedAndAPlantedChangeIsCaught(long seed) throws Exception {
    WorkloadRig.Result result = check(seed);
    assertThat(result.tainted()).isFalse();
    assertThat(result.hostile().early()).isGreaterThan(result.hostile().steps() / 4);
  }

  /** One lost race can leave rows different for the rest of the run. */
  @ParameterizedTest
  @ValueSource(longs = {1, 5, 7, 9})
  void sideBySideThereIsNoMismatch(long seed) throws Exception {
    WorkloadRig.Result result = check(seed);
    assertThat(result.undecidable()).isLessThan(result.requests() / 5);
  }

  private static WorkloadRig.Result check(long seed) throws Exception {
    WorkloadRig.Result result = RIG.check(GeneratedWorkload.of(seed));
    System.out.println("seed " + seed + ": " + result);
    return result;
  }
}
