package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.harness.Running;
import tools.jackson.databind.JsonNode;

/**
 * With {@code -Dfollow=true} and {@code -Dsegment}, follows a generated workload as it is recorded.
 * Odd seeds have the planted change. It must come to what the stored capture's replay must.
 */
final class WorkloadFollower implements AutoCloseable {
  private static final boolean WANTED = Boolean.getBoolean("follow");
  private static final String EARLY = "before the full scans: ";

  private final Rig rig;
  private @Nullable Running running;
  private @Nullable Ran ran;
  private boolean planted;

  WorkloadFollower(Rig rig) {
    this.rig = rig;
    if (WANTED) {
      ScriptRig.execute(rig.test, "ALTER SYSTEM SET wal_level = logical");
      rig.test.crash();
      rig.test.startAgain();
    }
  }

  /** Returns once it is under way. */
  void begin(String capture, GeneratedWorkload workload) {
    close();
    ran = null;
    if (!WANTED || !workload.rowChanges()) {
      return;
    }
    planted = workload.seed() % 2 == 1;
    if (planted) {
      rig.cluster.run("restore", capture).expect(0);
      rig.cluster.psql(Rig.TEST_GATEWAY, GeneratedWorkload.PLANTED_CHANGE).expect(0);
    }
    Running follower =
        rig.cluster.start("replay", capture, "--follow", "--no-restore=" + planted, "--json");
    running = follower;
    rig.cluster.psql(Rig.GATEWAY, "SELECT 1").expect(0);
    LocalCluster.awaitUntil(
        "the follower has begun",
        () -> !follower.isAlive() || follower.errSoFar().contains("behind production"));
  }

  /** Comes after the stop. */
  void await() {
    ran = running == null ? null : running.await();
  }

  /** Takes the stored capture's replays. Only an exact workload's must end alike. */
  void compare(Ran unchanged, Ran changed, boolean exact) {
    Ran own = ran;
    if (own == null || (planted && own.out().contains("cannot start over"))) {
      return;
    }
    String verdict = own.json().get("verdict").asString();
    System.out.printf("followed: %s, early: %s%n", verdict, own.err().contains(EARLY));
    if (own.err().contains(EARLY)) {
      assertThat(own.err()).as(own::toString).contains(EARLY + verdict);
    }
    assertThat(verdict)
        .as(own::toString)
        .isIn(planted ? "regressions" : "consistent", "inconclusive");
    JsonNode stored = (planted ? changed : unchanged).json();
    assertThat(own.json().get("requests")).as(own::toString).isEqualTo(stored.get("requests"));
    if (!planted) {
      assertThat(own.json().get("mismatches").asLong()).as(own::toString).isZero();
    }
    if (exact) {
      assertThat(verdict).as(own::toString).isEqualTo(stored.get("verdict").asString());
    }
  }

  @Override
  public void close() {
    if (running != null) {
      running.close();
      running = null;
    }
  }
}
