package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.harness.LocalCluster;
import reprise.harness.Running;
import reprise.host.PostgresServer;
import tools.jackson.databind.JsonNode;

/**
 * A write that bypasses the gateways is a gap or a named doubt, and a server's ordinary work is
 * neither.
 */
class BypassIT {
  private static final String SCHEMA =
      """
      CREATE TABLE t (id int PRIMARY KEY, v int);
      INSERT INTO t SELECT i, 0 FROM generate_series(1, 20) i;
      CREATE VIEW shown AS TABLE t;
      CREATE TABLE filled (id int);
      CREATE FUNCTION answer() RETURNS int LANGUAGE sql AS 'SELECT 1';
      GRANT USAGE ON SCHEMA public TO PUBLIC;
      GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC;
      """;
  private static final String SAVEPOINTS =
      "BEGIN; UPDATE t SET v = 5 WHERE id = 5; SAVEPOINT s; UPDATE t SET v = 6 WHERE id = 6";
  private static final String READ_LOG =
      "EXECUTE ON FUNCTION pg_read_binary_file(text, bigint, bigint)";

  private static Rig rig;
  private static Connection direct;
  private static Connection client;

  /** Reprise logs in as a user with no more rights than it needs. */
  @BeforeAll
  static void start() throws SQLException {
    rig =
        new Rig(
            PostgresServer.installedBin(),
            PostgresServer.installedBin(),
            server -> {
              try (Connection admin = server.connect()) {
                Rig.execute(admin, "CREATE ROLE reader LOGIN PASSWORD '" + server.password() + "'");
                Rig.execute(admin, "CREATE DATABASE neighbour");
                Rig.execute(admin, "ALTER SYSTEM SET autovacuum_naptime = 1");
                Rig.execute(admin, "SELECT pg_reload_conf()");
              } catch (SQLException error) {
                throw new AssertionError(error);
              }
              return server.url().replace("//postgres:", "//reader:");
            });
    direct = rig.production.connect();
    client = rig.production.connect();
  }

  @AfterAll
  static void stop() throws SQLException {
    direct.close();
    client.close();
    rig.close();
  }

  @BeforeEach
  void reset() throws SQLException {
    client.close();
    rig.reset(SCHEMA + "GRANT " + READ_LOG + " TO reader");
    client = connectAsOwner();
  }

  private static Connection connectAsOwner() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + rig.cluster.node(Rig.GATEWAY).data() + "/postgres",
        PostgresServer.USER,
        rig.production.password());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "VACUUM t | INSERT INTO t VALUES (30, 0) | TABLE t | wrote to public.t",
        "ANALYZE t | TRUNCATE t | TABLE t | changed the catalog",
        "CHECKPOINT | DROP VIEW shown | TABLE t | dropped a view",
        "TABLE t | DROP FUNCTION answer | TABLE t | a routine",
        "ALTER TABLE filled SET UNLOGGED | INSERT INTO filled VALUES (1); ANALYZE t | TABLE t |"
            + " wrote to public.filled",
        SAVEPOINTS + " | DELETE FROM t WHERE id = 1 | COMMIT | wrote to public.t",
      })
  void aWriteBesideUnseenTransactionsIsAGap(String before, String write, String after, String cause)
      throws Exception {
    String capture = rig.start();
    Rig.execute(client, before);
    Rig.execute(direct, write);
    Rig.execute(client, "UPDATE t SET v = 7 WHERE id = 7");
    Rig.execute(client, after);
    expectGap(capture, cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER TABLE t FORCE ROW LEVEL SECURITY | changed the catalog",
        "ALTER TABLE filled RENAME id TO other | changed the catalog",
        "ALTER FUNCTION answer STRICT | changed the catalog",
        "ALTER DOMAIN small DROP CONSTRAINT below | dropped a view, a routine or a type",
      })
  void aChangeBesideTheDropOfATemporaryTableIsAGap(String change, String cause) throws Exception {
    Rig.execute(direct, "CREATE DOMAIN small AS int CONSTRAINT below CHECK (VALUE < 9)");
    Rig.execute(direct, "CREATE TEMP TABLE scratch (v int)");
    String capture = rig.start();
    Rig.execute(direct, "DROP TABLE scratch; " + change);
    expectGap(capture, cause);
  }

  /** Its first transaction has committed, and it waits for a writer until after the stop. */
  @Test
  void anIndexBuildThatOutlastsTheCaptureIsNoGap() throws Exception {
    String capture = rig.start();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection writer = connectAsOwner()) {
      Rig.execute(writer, "SELECT answer()");
      Rig.execute(writer, "BEGIN; INSERT INTO filled VALUES (1)");
      var build = threads.submit(() -> Rig.run(client, "CREATE INDEX CONCURRENTLY ON filled (id)"));
      LocalCluster.awaitUntil("it has begun", () -> has("pg_index WHERE NOT indisvalid"));
      rig.cluster.run("capture", "stop", capture).expect(0);
      Rig.execute(writer, "COMMIT");
      build.get();
    }
    rig.expectConsistent(capture);
    assertThat(replayChanged(capture).get("mismatches").asLong()).isEqualTo(1);
  }

  @Test
  void aWriteThatLeavesNoRowIsAGapThoughAutovacuumRan() throws Exception {
    String capture = rig.start();
    Rig.execute(direct, "UPDATE t SET v = 1 WHERE id = 1");
    Rig.execute(client, "UPDATE t SET v = 2 WHERE id = 1");
    fillUntilVacuumed();
    expectGap(capture, "wrote to public.t");
    rig.replay(capture).expect(3);
  }

  @Test
  void ordinaryWorkAndAnotherDatabaseLeaveARegressionCertain() throws Exception {
    String capture = rig.start();
    try (Connection neighbour = rig.production.connect("neighbour")) {
      Rig.execute(neighbour, "CREATE TABLE t AS SELECT 1 AS id");
      Rig.execute(neighbour, "TRUNCATE t");
    }
    Rig.execute(direct, "SELECT * FROM t FOR SHARE");
    Rig.execute(direct, "BEGIN; DELETE FROM t; ROLLBACK");
    Rig.execute(direct, "VACUUM ANALYZE");
    for (String statement :
        new String[] {
          SAVEPOINTS,
          "COMMIT",
          "VACUUM ANALYZE t",
          "NOTIFY jobs",
          "CREATE TEMP TABLE scratch (v int PRIMARY KEY DEFAULT 1 CHECK (v > 0))",
          "DISCARD ALL",
          "SELECT answer()"
        }) {
      Rig.execute(client, statement);
    }
    fillUntilVacuumed();
    assertThat(rig.cluster.json("capture", "stop", capture).path("doubt").isString()).isFalse();
    assertThat(replayChanged(capture).get("verdict").asString()).isEqualTo("regressions");
  }

  @Test
  void withoutTheLogARowIsAGapAndAnyOtherStrayCommitIsADoubt() throws Exception {
    Rig.execute(direct, "REVOKE " + READ_LOG + " FROM reader");
    String capture = rig.start();
    Rig.execute(client, "VACUUM t");
    Rig.execute(direct, "UPDATE t SET v = 1 WHERE id = 1");
    expectGap(capture, "wrote to public.t");

    expectDoubt(
        () -> {
          Rig.execute(client, "ANALYZE t");
          Rig.execute(direct, "UPDATE t SET v = v + 5 WHERE id = 1");
          Rig.execute(client, "UPDATE t SET v = v + 1 WHERE id = 1");
        },
        "reader may not execute pg_read_binary_file");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "TABLE t | DELETE FROM t WHERE id = 1",
        "TABLE t | TRUNCATE t",
        "INSERT INTO t VALUES (30, 0), (31, 0); UPDATE t SET v = 1; DELETE FROM t WHERE id = 2"
            + " | DELETE FROM t WHERE id = 1",
      })
  void withoutTheLogAMissingRowIsAGap(String recorded, String write) throws Exception {
    Rig.execute(direct, "REVOKE " + READ_LOG + " FROM reader");
    String capture = rig.start();
    Rig.execute(client, recorded);
    Rig.execute(direct, write);
    expectGap(capture, "wrote to public.t");
  }

  @Test
  void withoutTheLogClientsOwnDeletesAreNoGap() throws Exception {
    Rig.execute(direct, "REVOKE " + READ_LOG + " FROM reader");
    Rig.execute(
        direct,
        """
        CREATE TABLE child (id int REFERENCES t ON DELETE CASCADE); INSERT INTO child VALUES (3), (3);
        GRANT SELECT ON child TO PUBLIC
        """);
    rig.expectConsistent(
        rig.capture(
            () -> {
              Rig.execute(direct, "SELECT pg_current_xact_id()");
              Rig.execute(
                  client, "INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET v = 1");
              Rig.execute(client, "INSERT INTO t VALUES (2, 0), (30, 0) ON CONFLICT DO NOTHING");
              Rig.execute(client, "BEGIN; SAVEPOINT s; INSERT INTO t VALUES (31, 0)");
              Rig.execute(client, "ROLLBACK TO s; DELETE FROM t WHERE id = 3; COMMIT");
              Rig.execute(client, "INSERT INTO filled VALUES (1), (2), (3)");
              Rig.execute(
                  client,
                  "WITH gone AS (DELETE FROM filled RETURNING id) SELECT count(*) FROM gone");
              Rig.execute(client, "INSERT INTO filled VALUES (4)");
            }));
  }

  @Test
  void anUnloggedTableThatCameAndWentIsADoubt() throws Exception {
    String capture =
        rig.capture(
            () -> {
              Rig.execute(client, "CREATE UNLOGGED TABLE staging (id int)");
              Rig.execute(direct, "INSERT INTO staging VALUES (1)");
              Rig.execute(client, "TABLE staging; DROP TABLE staging");
            });
    assertThat(doubtOf(capture)).contains("are not logged");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER ROLE clerk BYPASSRLS | ALTER ROLE clerk NOBYPASSRLS | changed and changed back",
        "ALTER ROLE clerk RENAME TO other | ALTER ROLE other RENAME TO clerk | changed back",
        "ALTER ROLE clerk NOINHERIT | TABLE t | the role clerk changed",
        "CREATE ROLE other | TABLE t | the role other was made",
        "GRANT TEMP ON DATABASE postgres TO clerk | TABLE t | the rights on it changed",
        "ALTER ROLE clerk PASSWORD 'new' | TABLE t | ''",
      })
  void aChangeOfRolesIsADoubtUnlessNobodyCanHaveSeenIt(String first, String second, String cause)
      throws Exception {
    Rig.execute(direct, "CREATE ROLE clerk");
    try {
      String capture =
          rig.capture(
              () -> {
                Rig.execute(direct, first);
                Rig.execute(client, "SELECT 1 AS other");
                Rig.execute(direct, second);
              });
      assertThat(doubtOf(capture)).contains(cause).matches(it -> it.isEmpty() == cause.isEmpty());
    } finally {
      Rig.execute(direct, "DROP OWNED BY clerk; DROP ROLE clerk; DROP ROLE IF EXISTS other");
    }
  }

  @Test
  void aConsistentReplayClearsADoubt() throws Exception {
    Rig.execute(direct, "REVOKE " + READ_LOG + " FROM reader");
    String capture =
        rig.capture(() -> Rig.execute(client, SAVEPOINTS + "; COMMIT; SELECT answer()"));
    assertThat(rig.cluster.json("capture", "show", capture).get("doubt").isString()).isTrue();
    rig.expectConsistent(capture);
    assertThat(replayChanged(capture).get("verdict").asString()).isEqualTo("regressions");
  }

  @Test
  void aConsistentReplayAfterAChangeClearsNoDoubt() throws Exception {
    Rig.execute(direct, "REVOKE " + READ_LOG + " FROM reader");
    String change = "CREATE OR REPLACE FUNCTION answer() RETURNS int LANGUAGE sql AS 'SELECT 2'";
    String capture =
        rig.capture(
            () -> {
              Rig.execute(direct, change);
              Rig.execute(client, SAVEPOINTS + "; COMMIT; SELECT answer()");
            });
    rig.expectConsistent(rig.replayAfter(capture, change));
    assertThat(rig.replay(capture).expect(4).json().get("reason").asString())
        .contains("without --no-restore would settle that");
  }

  @Test
  void writesThatTheLogCannotTellApartAreDoubts() throws Exception {
    Rig.execute(direct, "ALTER TABLE t SET UNLOGGED");
    expectDoubt(
        () -> {
          Rig.execute(client, "ANALYZE t");
          Rig.execute(direct, "UPDATE t SET v = v + 5 WHERE id = 1");
          Rig.execute(client, "UPDATE t SET v = v + 1 WHERE id = 1");
        },
        "writes to public.t are not logged");
  }

  @Test
  void aLockThatOutlastsTheCaptureIsADoubt() throws Exception {
    // No later ID may end, so that the locker's lies beyond every snapshot.
    Rig.execute(direct, "VACUUM ANALYZE");
    String capture =
        rig.capture(
            () -> {
              Rig.execute(direct, "BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE");
              Rig.execute(client, "SELECT v FROM t WHERE id = 1 FOR UPDATE SKIP LOCKED");
            });
    Rig.execute(direct, "ROLLBACK");
    var run = rig.replay(capture).expect(4).json();
    assertThat(run.get("mismatches").asInt()).isZero();
    assertThat(run.get("undecidable").asInt()).isOne();
  }

  @Test
  void theEndOfATemporaryFunctionIsNoGap() throws Exception {
    String capture =
        rig.capture(
            () -> {
              Rig.execute(
                  client, "CREATE FUNCTION pg_temp.brief() RETURNS int LANGUAGE sql AS 'SELECT 1'");
              Rig.execute(client, "DISCARD TEMP");
            });
    assertThat(rig.cluster.json("capture", "show", capture).path("doubt").isString()).isFalse();
  }

  @Test
  void theDropOfAViewThatAClientMadeIsADoubt() throws Exception {
    String capture =
        rig.capture(
            () -> {
              Rig.execute(client, "CREATE VIEW late AS TABLE t");
              Rig.execute(direct, "DROP VIEW late");
            });
    assertThat(rig.cluster.json("capture", "show", capture).get("doubt").asString())
        .contains("dropping a view");
  }

  @Test
  void aStopThatIsKilledBeforeItSavesItsSnapshotHasEndedNothing() throws Exception {
    String capture = rig.start();
    Rig.execute(direct, "BEGIN; LOCK filled");
    try (Running stop = rig.cluster.start("capture", "stop", capture)) {
      LocalCluster.awaitUntil("the digests wait", () -> has("pg_locks WHERE NOT granted"));
      assertThat(stop.isAlive()).isTrue();
    }
    Rig.execute(direct, "ROLLBACK");
    Rig.execute(client, "ANALYZE t");
    Rig.execute(client, "DELETE FROM t WHERE id = 1");
    rig.cluster.run("capture", "stop", capture).expect(0);
    rig.expectConsistent(capture);
  }

  @Test
  void aGatewayFollowsTheLogAfterTheFirstIsDrainedAndBeforeItIsRecycled() throws Exception {
    String capture = rig.start();
    client.close();
    rig.cluster.run("drain", Rig.GATEWAY).expect(0);
    Rig.execute(direct, "DELETE FROM t WHERE id = 1");
    Rig.execute(direct, "SELECT pg_switch_wal()");
    String following = "pg_stat_activity WHERE usename = 'reader' AND query LIKE '%wal_lsn%'";
    LocalCluster.awaitUntil("the other gateway follows", () -> has(following));
    Running.sleep(Duration.ofSeconds(1));
    Rig.execute(direct, "CHECKPOINT");
    expectGap(capture, "wrote to public.t");
    rig.cluster.restartStopped();
  }

  private static void expectDoubt(Rig.Work work, String cause) throws Exception {
    String capture =
        rig.capture(
            () -> {
              work.run();
              Rig.execute(client, "TABLE t");
            });
    JsonNode result = rig.replay(capture).expect(4).json();
    assertThat(result.get("mismatches").asLong()).isPositive();
    assertThat(result.toString()).contains("cannot be ruled out", cause);
  }

  private static String doubtOf(String capture) {
    JsonNode doubt = rig.cluster.json("capture", "show", capture).path("doubt");
    return doubt.isString() ? doubt.asString() : "";
  }

  private static JsonNode replayChanged(String capture) {
    String change = "CREATE OR REPLACE FUNCTION answer() RETURNS int LANGUAGE sql AS 'SELECT 2'";
    return rig.replayAfter(capture, change).json();
  }

  private static void fillUntilVacuumed() throws SQLException {
    Rig.execute(client, "INSERT INTO filled SELECT generate_series(1, 5000)");
    Rig.execute(client, "UPDATE filled SET id = id + 1");
    client.close();
    while (!has(
        "pg_stat_user_tables WHERE relname = 'filled'"
            + " AND least(autovacuum_count, autoanalyze_count) > 0")) {
      Running.sleep(Duration.ofMillis(100));
    }
  }

  private static boolean has(String rows) {
    try {
      return !Rig.run(direct, "SELECT 1 FROM " + rows).isEmpty();
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }

  private static void expectGap(String capture, String cause) {
    JsonNode stopped = rig.cluster.run("capture", "stop", capture, "--json").expect(3).json();
    assertThat(stopped.get("gaps").toString()).contains(cause, "without passing a gateway");
  }
}
