package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reprise.harness.Ran;
import reprise.harness.Running;

/** A statement that never ends neither holds a run nor outlives it. */
class EndlessStatementIT {
  /** It survives a cancel. */
  private static final String ENDLESS =
      """
      CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$ BEGIN LOOP
        BEGIN PERFORM pg_sleep(0.05); EXCEPTION WHEN query_canceled THEN NULL; END;
      END LOOP; END $$
      """;

  private static final String RUNNING =
      "SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND query = 'SELECT f()'";

  private static Rig rig;
  private static String capture;

  @BeforeAll
  static void start() throws Exception {
    rig = new Rig(false);
    rig.reset("CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'");
    capture = rig.capture(() -> rig.cluster.psql(Rig.GATEWAY, "SELECT f()").expect(0));
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void itEndsTheRunThoughItsClientHadNoTimeout() throws Exception {
    Ran replay = rig.replayAfter(capture, ENDLESS);
    assertThat(replay.expect(4).json().get("reason").asString()).contains("had not ended after");
    awaitNothingRunning();
  }

  @Test
  void itEndsWithACancelledRun() throws Exception {
    try (Running replay = startEndlessRun()) {
      rig.cluster.run("cancel").expect(0);
      assertThat(replay.await().expect(4).json().get("reason").asString()).contains("cancelled");
      awaitNothingRunning();
    }
  }

  private static Running startEndlessRun() throws SQLException {
    rig.withOwnPrograms("restore", capture).expect(0);
    rig.cluster.psql(Rig.TEST_GATEWAY, ENDLESS).expect(0);
    Running replay = rig.cluster.start("replay", capture, "--no-restore", "--json");
    try (Connection watcher = rig.test.connect()) {
      SetbacksIT.awaitRow(watcher, RUNNING);
    }
    return replay;
  }

  private static void awaitNothingRunning() throws SQLException {
    try (Connection watcher = rig.test.connect()) {
      SetbacksIT.awaitRow(watcher, "SELECT 1 WHERE NOT EXISTS (" + RUNNING + ")");
    }
  }
}
