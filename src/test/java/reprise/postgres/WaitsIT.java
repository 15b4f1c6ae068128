package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.harness.LocalCluster;
import tools.jackson.databind.JsonNode;

/** Statements whose wait for a lock leaves them with another state than that at their end. */
class WaitsIT {
  private static final String SCHEMA =
      """
      CREATE TABLE account (id int PRIMARY KEY, n int); INSERT INTO account VALUES (1, 0), (2, 0);
      CREATE TABLE day1 (n int); CREATE TABLE day2 (n int);
      CREATE FUNCTION shown(n int) RETURNS int LANGUAGE sql AS 'SELECT n';
      """;
  private static final String UPDATE = "UPDATE account SET n = n + 1 WHERE id = 1";

  private static Rig rig;

  @BeforeAll
  static void start() {
    rig = new Rig(true);
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  /** The waiters' gateway has no probe for 2.5 s, so its clock is behind the winner's. */
  @Test
  void failuresFollowTheCommitThatTheyWaitedFor() throws Exception {
    rig.reset(SCHEMA);
    int crowd = 12;
    String capture =
        rig.capture(
            () -> {
              try (Connection winner = rig.connect();
                  Connection holder = rig.cluster.connect(Rig.OTHER_GATEWAY);
                  var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                Rig.execute(holder, "BEGIN; " + UPDATE);
                Rig.execute(winner, "BEGIN");
                var queued = threads.submit(() -> Rig.run(winner, UPDATE));
                awaitWaiters(1);
                rig.cluster.pause(Rig.GATEWAY);
                Rig.execute(holder, "COMMIT");
                awaitWaiters(0);
                var losers = new ArrayList<Future<?>>();
                for (int i = 0; i < crowd; i++) {
                  losers.add(threads.submit(WaitsIT::loseConflict));
                }
                awaitWaiters(crowd);
                Thread.sleep(2500);
                rig.cluster.resume(Rig.GATEWAY);
                queued.get();
                for (int i = 0; i < 50; i++) {
                  Rig.run(winner, "SELECT 1");
                }
                Rig.execute(winner, "COMMIT");
                for (Future<?> loser : losers) {
                  assertThatThrownBy(loser::get).hasMessageContaining("could not serialize");
                }
              }
            });
    rig.expectConsistent(capture);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " FOR KEY SHARE"})
  void aQueryThatWaitedForAnAdvisoryLockKeepsItsSnapshot(String clause) throws Exception {
    String capture =
        captureWait(
            "SELECT pg_advisory_lock(42)",
            "SELECT n FROM account WHERE id = 1 AND pg_advisory_xact_lock(42) IS NOT NULL" + clause,
            UPDATE,
            "SELECT pg_advisory_unlock(42)");
    expectOneUndecidable(capture);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"VACUUM ANALYZE day1, day2", "BEGIN; ANALYZE day1, day2; TABLE day1; END"})
  void maintenanceSkipsATableThatWasDroppedWhileItWaited(String maintenance) throws Exception {
    String capture =
        captureWait("BEGIN; LOCK day1 IN SHARE MODE", maintenance, "DROP TABLE day2", "COMMIT");
    expectOneUndecidable(capture);
  }

  @Test
  void aCommitDoesNotWaitForAReportThatItOvertook() throws Exception {
    rig.reset(SCHEMA);
    String capture =
        rig.capture(
            () -> {
              try (Connection reader = rig.connect();
                  Connection writer = rig.connect();
                  Connection watcher = rig.production.connect();
                  var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                var report = threads.submit(() -> Rig.run(reader, report(3)));
                LocalCluster.awaitUntil("it sleeps", () -> RacesIT.waiting(watcher, "PgSleep") > 0);
                Rig.execute(writer, UPDATE);
                assertThat(report.get()).containsExactly(0L);
              }
            });
    rig.withOwnPrograms("restore", capture).expect(0);
    try (Connection watcher = rig.cluster.connect(Rig.TEST_GATEWAY);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var replay = threads.submit(() -> rig.replay(capture, "--no-restore"));
      String both =
          "SELECT n FROM pg_stat_activity, account WHERE wait_event = 'PgSleep' AND n = 1";
      while (Rig.run(watcher, both).isEmpty()) {
        assertThat(replay.isDone()).as("the update never overtook the report").isFalse();
        Thread.sleep(20);
      }
      rig.expectConsistent(replay.get());
    }
  }

  /** Flat out, each change would otherwise meet its read halfway. */
  @Test
  void changesWaitForAllOfAReadThatNoSnapshotShields() throws Exception {
    rig.reset(
        SCHEMA
            + """
            CREATE FUNCTION later() RETURNS int LANGUAGE plpgsql AS
              'BEGIN PERFORM pg_sleep(0.2); RETURN (SELECT sum(n) FROM account); END';
            CREATE FUNCTION steadily() RETURNS int STABLE LANGUAGE plpgsql AS
              'BEGIN PERFORM pg_sleep(0.2); RETURN (SELECT count(*) FROM day1); END';
            INSERT INTO day1 VALUES (1);
            """);
    String capture =
        rig.capture(
            () -> {
              try (Connection reader = rig.connect();
                  Connection writer = rig.connect()) {
                Rig.execute(reader, "PREPARE report AS " + report(0.2));
                for (String read : List.of("SELECT later()", "EXECUTE report")) {
                  Rig.execute(reader, read);
                  Rig.execute(writer, UPDATE);
                }
                Rig.execute(reader, "SELECT steadily()");
                Rig.execute(writer, "TRUNCATE day1");
              }
            });
    rig.expectConsistent(capture);
  }

  private static String report(double seconds) {
    return "SELECT sum(n) FROM account, (SELECT pg_sleep(" + seconds + ") OFFSET 0) AS pause";
  }

  /** In production the second transaction began after the first had ended. */
  @Test
  void anUnorderedReplayGoesOnPastADeadlock() throws Exception {
    rig.reset(SCHEMA);
    String capture =
        rig.capture(
            () -> {
              try (Connection first = rig.connect();
                  Connection second = rig.connect()) {
                updateSlowly(first, 1, 2);
                updateSlowly(second, 2, 1);
              }
            });
    JsonNode result = rig.replay(capture, "--unordered").expect(4).json();
    assertThat(result.get("requests").asLong())
        .isEqualTo(rig.expectConsistent(capture).get("requests").asLong());
    assertThat(result.get("mismatches").asLong()).isPositive();
  }

  private static void updateSlowly(Connection connection, int... ids) throws SQLException {
    Rig.execute(connection, "BEGIN");
    for (int id : ids) {
      Rig.execute(connection, "UPDATE account SET n = n + 1 WHERE id = " + id);
      Rig.execute(connection, "SELECT count(*) FROM generate_series(1, 5000000)");
    }
    Rig.execute(connection, "COMMIT");
  }

  @Test
  void maintenanceThatMetAMigrationHidesNoRegression() throws Exception {
    String capture =
        captureWait("BEGIN; LOCK day1", "ANALYZE day1", "CREATE INDEX ON day1 (n)", "COMMIT");
    String change =
        "CREATE OR REPLACE FUNCTION shown(n int) RETURNS int LANGUAGE sql AS 'SELECT -1'";
    JsonNode result = rig.replayAfter(capture, change).json();
    assertThat(result.get("verdict").asString()).isEqualTo("regressions");
    assertThat(result.get("mismatches").asLong()).isEqualTo(1);
  }

  private static void expectOneUndecidable(String capture) {
    JsonNode result = rig.replay(capture).json();
    assertThat(result.get("verdict").asString()).isEqualTo("inconclusive");
    assertThat(result.get("reason").asString()).contains("undecidable");
    assertThat(result.get("undecidable").asLong()).isEqualTo(1);
    assertThat(result.get("mismatches").asLong()).isZero();
    assertThat(result.get("final_state").asString()).isEqualTo("equal");
  }

  /** One session takes a lock, and goes on while the other waits for it. */
  private static String captureWait(String lock, String waiting, String... meanwhile)
      throws Exception {
    rig.reset(SCHEMA);
    return rig.capture(
        () -> {
          try (Connection holder = rig.connect();
              Connection waiter = rig.connect();
              var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Rig.execute(holder, lock);
            var waited =
                threads.submit(
                    () -> {
                      Rig.execute(waiter, waiting);
                      return Rig.run(waiter, "SELECT shown(n) FROM account WHERE id = 2");
                    });
            awaitWaiters(1);
            for (String statement : meanwhile) {
              Rig.execute(holder, statement);
            }
            waited.get();
          }
        });
  }

  private static Object loseConflict() throws SQLException {
    try (Connection loser = rig.cluster.connect(Rig.OTHER_GATEWAY)) {
      Rig.execute(loser, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      return Rig.run(loser, UPDATE);
    }
  }

  private static void awaitWaiters(int count) throws SQLException {
    try (Connection watcher = rig.production.connect()) {
      LocalCluster.awaitUntil(count + " wait", () -> RacesIT.waiting(watcher, "Lock") == count);
    }
  }
}
