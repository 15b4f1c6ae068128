package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reprise.harness.Ran;
import reprise.harness.Running;
import tools.jackson.databind.JsonNode;

/** The test server's wall clock jumps during a replay. libfaketime gives it one of its own. */
class TestServerClockIT {
  private static final String SLEEPING =
      "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND datname = current_catalog";
  private static final String NAP =
      "CREATE OR REPLACE FUNCTION nap() RETURNS void LANGUAGE sql AS 'SELECT pg_sleep(%d)'";

  @TempDir static Path bin;
  private static Rig rig;

  @BeforeAll
  static void start() throws IOException {
    Path real = Rig.olderBin();
    Files.createSymbolicLink(bin.resolve("initdb"), real.resolve("initdb"));
    Files.writeString(
        bin.resolve("pg_ctl"),
        """
        #!/bin/sh
        export LD_PRELOAD='/usr/$LIB/faketime/libfaketime.so.1' FAKETIME_TIMESTAMP_FILE=%s/offset
        export FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1
        exec %s/pg_ctl "$@"
        """
            .formatted(bin, real));
    for (Path path : new Path[] {bin, bin.resolve("pg_ctl")}) {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
    setOffset("+0");
    rig = new Rig(real, bin);
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void aSleepThatASetBackStretchesEndsTheRun() throws Exception {
    assertThat(replayAcross("-1d", "0").expect(4).out())
        .contains("clock was set back")
        .doesNotContain("--resume");
  }

  /** Times that a signal handler reads are real ones, so the clock is set back from the future. */
  @Test
  void aLockWaitThatASetBackStretchesStillTimesOut() throws Exception {
    setOffset("+1d");
    rig.reset("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
    String capture =
        rig.capture(() -> rig.cluster.psql(Rig.GATEWAY, "UPDATE t SET n = 1").expect(0));
    rig.withOwnPrograms("restore", capture).expect(0);
    try (Connection holder = rig.cluster.connect(Rig.TEST_GATEWAY);
        Connection watcher = rig.test.connect()) {
      Rig.execute(
          holder,
          "CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM"
              + " pg_advisory_xact_lock(1); RETURN NULL; END'; CREATE TRIGGER hold AFTER UPDATE ON"
              + " t EXECUTE FUNCTION hold(); SELECT pg_advisory_lock(1)");
      try (Running replay = rig.cluster.start("replay", capture, "--no-restore", "--json")) {
        SetbacksIT.awaitRow(watcher, "SELECT 1 FROM pg_locks WHERE NOT granted");
        setOffset("+0");
        JsonNode result = replay.await().expect(4).json();
        assertThat(result.get("mismatches").asLong()).isZero();
        assertThat(result.get("reason").asString())
            .contains("waited for a lock", "the advisory lock 0/1", "no session of the replay");
      }
    }
  }

  @Test
  void aClientsTimeoutStrikesNeitherASlowStatementNorAfterAJump() throws Exception {
    replayAcross("+0", "'2s'").expect(0);
    replayAcross("+1d", "'2s'").expect(0);
  }

  /** The clock is changed during a call that takes 3 s on the test server alone. */
  private static Ran replayAcross(String offset, String timeout) throws Exception {
    setOffset("+0");
    rig.reset(NAP.formatted(0));
    String capture =
        rig.capture(
            () -> {
              try (Connection client = rig.connect()) {
                Rig.execute(client, "SET statement_timeout = " + timeout);
                Rig.execute(client, "SELECT nap()");
              }
            });
    rig.withOwnPrograms("restore", capture).expect(0);
    try (Connection onTest = rig.cluster.connect(Rig.TEST_GATEWAY)) {
      Rig.execute(onTest, NAP.formatted(3));
      try (Running replay = rig.cluster.start("replay", capture, "--no-restore")) {
        SetbacksIT.awaitRow(onTest, SLEEPING);
        setOffset(offset);
        return replay.await();
      }
    }
  }

  private static void setOffset(String offset) throws IOException {
    Path next = Files.writeString(bin.resolve("next"), offset);
    Files.move(next, bin.resolve("offset"), StandardCopyOption.ATOMIC_MOVE);
  }
}
