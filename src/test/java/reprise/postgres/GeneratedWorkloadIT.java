package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.postgres.analysis.effects.Doubt;

/** Some seeds of {@code tools/random-workloads}, with stricter bounds than it has for all. */
class GeneratedWorkloadIT {
  @AutoClose private static final WorkloadRig RIG = new WorkloadRig();

  /** These have no SQL that taints, so the rig demands that all is exact. */
  @ParameterizedTest
  @ValueSource(
      longs = {
        4, 6, 8, 1008, 1016, 80_006, 90_006, 200_000, 210_000, 220_000, 230_002, 260_008, 270_000,
        280_000
      })
  void inTurnsAllIsComparedAndAPlantedChangeIsCaught(long seed) throws Exception {
    WorkloadRig.Result result = check(seed);
    assertThat(result.taints()).isEmpty();
    assertThat(result.hostile().early()).isGreaterThan(result.hostile().steps() / 4);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 5, 7, 9, 240_001})
  void sideBySideNearlyAllIsComparedAndAPlantedChangeIsCaught(long seed) throws Exception {
    WorkloadRig.Result result = check(seed);
    assertThat(result.taints()).isEmpty();
    assertThat(result.undecidable()).isLessThan(result.requests() / 20);
  }

  /** Its taint is the open bug that the case {@code trigger-adds-modulo} shows. */
  @Test
  void onlyATriggerThatAddsModuloTaints() throws Exception {
    WorkloadRig.Result result = check(2);
    assertTaintsOnlyFor(Doubt.ARBITRARY, result);
    assertThat(result.undecidable()).isLessThan(result.requests() / 20);
  }

  /**
   * Its taint is the open bug that the case {@code interleaved-keys-of-deleted-rows} shows. Each
   * key that is lost makes its row's readers undecidable, and chance decides how many are.
   */
  @Test
  void onlyLostSerialKeysTaint() throws Exception {
    WorkloadRig.Result result = check(3);
    assertTaintsOnlyFor(Doubt.GENERATED, result);
    assertThat(result.undecidable()).isLessThan(result.requests() / 5);
  }

  /** An audited write that is rolled back to a savepoint has no row changes, and so taints. */
  @Test
  void auditedWritesAreComparedAndAPlantedChangeIsCaught() throws Exception {
    WorkloadRig.Result result = check(250_002);
    assertThat(result.undecidable()).isLessThan(result.requests() / 20);
  }

  private static void assertTaintsOnlyFor(Doubt cause, WorkloadRig.Result result) {
    assertThat(result.taints())
        .allMatch(it -> it.endsWith(cause.reason) || it.endsWith(Doubt.INHERITED.reason));
  }

  private static WorkloadRig.Result check(long seed) throws Exception {
    WorkloadRig.Result result = RIG.check(GeneratedWorkload.of(seed));
    System.out.println("seed " + seed + ": " + result);
    assertThat(result.hostile().early()).isGreaterThan(result.hostile().steps() / 20);
    assertThat(result.planted()).isEqualTo("regressions");
    return result;
  }
}
