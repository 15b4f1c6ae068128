package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.postgres.SetbacksIT.awaitRow;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.harness.Running;
import reprise.host.PostgresServer;
import tools.jackson.databind.JsonNode;

/** What a server does by itself, in or before a capture's window. */
class ServerEventsIT {
  private static final String LOST_ITS_HEIR =
      "CREATE TABLE t (id int); CREATE TABLE heir () INHERITS (t); DROP TABLE heir;";

  private static Rig rig;

  @BeforeAll
  static void start() {
    rig = new Rig(false);
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void crashRecoveryIsAGap() throws Exception {
    rig.reset("CREATE UNLOGGED TABLE cache AS SELECT 1 AS id");
    String capture = rig.start();
    try (Connection victim = rig.production.connect()) {
      Running.signal((Integer) Rig.run(victim, "SELECT pg_backend_pid()").getFirst(), "KILL");
    }
    LocalCluster.awaitUntil(
        "the server has emptied the table",
        () -> rig.cluster.psql(Rig.GATEWAY, "SELECT count(*) FROM cache").out().equals("0\n"));
    assertThat(stop(capture, 3).get("gaps").toString()).contains("recovered from a crash");
  }

  @Test
  void anAnalysisThatClearsTheFlagForHeirsIsNoGapAndAGrantIsOne() throws Exception {
    rig.reset(LOST_ITS_HEIR);
    try (Connection direct = rig.production.connect()) {
      String capture = rig.start();
      Rig.execute(direct, "ANALYZE t");
      awaitRow(direct, "SELECT 1 FROM pg_class WHERE relname = 't' AND NOT relhassubclass");
      assertThat(stop(capture, 0).path("doubt").isString()).isFalse();

      capture = rig.start();
      Rig.execute(direct, "GRANT SELECT ON t TO PUBLIC");
      assertThat(stop(capture, 3).get("gaps").toString()).contains("changed the catalog");
    }
  }

  @Test
  void anAnalysisOfATableWhoseHeirAClientMadeIsADoubt() throws Exception {
    rig.reset("");
    String capture = rig.start();
    rig.cluster.psql(Rig.GATEWAY, LOST_ITS_HEIR).expect(0);
    try (Connection direct = rig.production.connect()) {
      Rig.execute(direct, "ANALYZE t");
    }
    assertThat(stop(capture, 0).get("doubt").asString()).contains("lost its heirs");
  }

  @Test
  void anAnalysisThatEmptiesATemporaryTableAsItCommitsIsNoGap() throws Exception {
    rig.reset("");
    String capture = rig.start();
    try (Connection client = rig.connect()) {
      Rig.execute(
          client,
          "CREATE TEMP TABLE t (id int PRIMARY KEY, body text) ON COMMIT DELETE ROWS;"
              + " CREATE TEMP TABLE heir () INHERITS (t); DROP TABLE heir");
      Rig.execute(client, "ANALYZE t");
    }
    assertThat(stop(capture, 0).get("doubt").asString()).contains("lost its heirs");
  }

  @Test
  void aTablespaceOrASubscriptionThatTheTestServerLacksIsNoRegression() throws Exception {
    rig.reset(
        """
        CREATE TABLE misses (id int PRIMARY KEY);
        CREATE FUNCTION has_fast() RETURNS boolean LANGUAGE plpgsql AS $$
        BEGIN SET LOCAL default_tablespace = fast; RETURN true;
        EXCEPTION WHEN OTHERS THEN RETURN false; END $$;
        """);
    try (Connection direct = rig.production.connect()) {
      Rig.execute(direct, "SET allow_in_place_tablespaces = on");
      Rig.execute(direct, "CREATE TABLESPACE fast LOCATION ''");
      Rig.execute(
          direct,
          "CREATE SUBSCRIPTION feed CONNECTION '' PUBLICATION news"
              + " WITH (connect = false, slot_name = NONE)");
      JsonNode reads =
          replayWithoutRestore(
              "SELECT objsubid FROM pg_get_object_address('subscription', '{feed}', '{}')",
              "SELECT has_tablespace_privilege('fast', 'CREATE')",
              "SET default_tablespace = fast",
              "SET temp_tablespaces = fast");
      assertThat(reads.get("undecidable").asLong()).isEqualTo(4);
      JsonNode caught =
          replayWithoutRestore(
              "SELECT has_fast()",
              "DO $$ BEGIN PERFORM pg_get_object_address('subscription', '{feed}', '{}');"
                  + " EXCEPTION WHEN OTHERS THEN INSERT INTO misses VALUES (1); END $$",
              "TABLE misses",
              "DO $$ BEGIN CREATE TABLE u (id int) TABLESPACE fast;"
                  + " EXCEPTION WHEN OTHERS THEN NULL; END $$",
              "TABLE u",
              "DROP TABLE u");
      assertThat(caught.get("undecidable").asLong()).isEqualTo(5);
      JsonNode writes =
          replayWithoutRestore(
              "CREATE TABLE t (id int) TABLESPACE fast", "INSERT INTO t VALUES (1)", "TABLE t");
      assertThat(writes.get("reason").asString()).contains("the test server lacks", "\"fast\"");
      Rig.execute(direct, "DROP TABLE t; DROP SUBSCRIPTION feed");
      Rig.execute(direct, "DROP TABLESPACE fast");
    }
  }

  /** Expects no mismatch, and no proof that there is none. */
  private JsonNode replayWithoutRestore(String... statements) throws Exception {
    String capture =
        rig.capture(
            () -> {
              try (Connection client = rig.connect()) {
                for (String statement : statements) {
                  Rig.execute(client, statement);
                }
              }
            });
    JsonNode result = rig.replayAfter(capture, "SELECT").json();
    assertThat(result.get("verdict").asString()).as("" + result).isEqualTo("inconclusive");
    assertThat(result.get("mismatches").asLong()).isZero();
    return result;
  }

  @Test
  void rowsFromBeforeAWraparoundAreNotTakenForTheCaptures() throws Exception {
    rig.reset("CREATE TABLE events (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), n int)");
    try (Connection direct = rig.production.connect()) {
      Rig.execute(direct, "ALTER DATABASE template0 ALLOW_CONNECTIONS true");
    }
    jumpTo(0, 100_000);
    try (Connection direct = rig.production.connect()) {
      Rig.execute(
          direct,
          "DO 'BEGIN FOR i IN 1..500 LOOP INSERT INTO events (n) VALUES (-i); COMMIT; END LOOP;"
              + " END'");
    }
    jumpTo(0, 1_500_000_000L);
    jumpTo(0, 3_000_000_000L);
    jumpTo(1, 100_000);
    rig.expectConsistent(
        rig.capture(
            () -> {
              try (Connection client = rig.connect()) {
                for (int i = 0; i < 20; i++) {
                  Rig.run(client, "INSERT INTO events (n) VALUES (?)", i);
                  Rig.run(client, "SELECT id FROM events WHERE n = ?", i);
                }
              }
            }));
  }

  /** Freezes every row, and sets the next transaction ID. */
  private static void jumpTo(int epoch, long xid) throws Exception {
    PostgresServer server = rig.production;
    for (String database : new String[] {"template0", "template1", PostgresServer.DATABASE}) {
      freeze(server, database);
    }
    server.run("pg_ctl", "stop", "--pgdata=data");
    server.run("pg_resetwal", "-e" + epoch, "-x" + xid, "-u" + (xid - 10), "data");
    Path states = server.dataFolder().resolve("pg_xact/%04X".formatted(xid >> 20));
    Files.setOwner(Files.write(states, new byte[256 << 10]), Files.getOwner(server.dataFolder()));
    server.startAgain();
  }

  private static void freeze(PostgresServer server, String database) throws SQLException {
    try (Connection direct = server.connect(database)) {
      Rig.execute(direct, "VACUUM FREEZE");
    }
  }

  private static JsonNode stop(String capture, int exitCode) {
    return rig.cluster.run("capture", "stop", capture, "--json").expect(exitCode).json();
  }
}
