package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Generated workloads in which every third session is on a replica that lags now and then. */
class ReplicaWorkloadIT {
  @AutoClose private static final WorkloadRig RIG = new WorkloadRig();

  @ParameterizedTest
  @ValueSource(longs = {400_001, 410_002})
  void nearlyAllIsComparedAndAPlantedChangeIsCaught(long seed) throws Exception {
    WorkloadRig.Result result = RIG.check(GeneratedWorkload.of(seed));
    System.out.println("seed " + seed + ": " + result);
    assertThat(result.taints()).isEmpty();
    assertThat(result.undecidable()).isLessThan(result.requests() / 20);
    assertThat(result.planted()).isEqualTo("regressions");
  }
}
