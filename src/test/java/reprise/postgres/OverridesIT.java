package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.PostgresServer;
import tools.jackson.databind.JsonNode;

/** What a replay's sessions do otherwise than their clients' did must hide no change. */
class OverridesIT {
  private static Rig rig;

  @BeforeAll
  static void start() {
    rig = new Rig(true);
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void aLoginTriggerThatOnlyAClientWouldMeet() throws Exception {
    assumeUpgradeAcross17();
    String capture = rig.capture(() -> rig.cluster.psql(Rig.GATEWAY, "SELECT 1").expect(0));
    Ran replay =
        rig.replayAfter(
            capture,
            """
            CREATE FUNCTION gate() RETURNS event_trigger LANGUAGE plpgsql AS $$
              BEGIN IF session_user <> 'postgres' THEN RAISE 'closed'; END IF; END $$;
            CREATE EVENT TRIGGER gate ON login EXECUTE FUNCTION gate()
            """);
    assertThat(reasonOfInconclusive(replay)).contains("the login trigger gate has changed");
  }

  @Test
  void anInterruptedStatementThatTheNewVersionRefuses() throws Exception {
    assumeUpgradeAcross17();
    // Version 17 has moved this column to another view.
    String query = "SELECT checkpoints_timed, pg_sleep(30) FROM pg_stat_bgwriter";
    String capture =
        rig.capture(() -> rig.cluster.psql(Rig.GATEWAY, "SET statement_timeout = 500; " + query));
    Ran replay = rig.replay(capture);
    assertThat(reasonOfInconclusive(replay)).contains("1 request");
    assertThat(rig.cluster.json("report", replay.json().get("run").asString()).toString())
        .contains("42703");
  }

  private static void assumeUpgradeAcross17() throws Exception {
    try (Connection production = rig.production.connect();
        Connection test = rig.test.connect()) {
      assumeTrue(
          production.getMetaData().getDatabaseMajorVersion() < 17
              && test.getMetaData().getDatabaseMajorVersion() >= 17);
    }
  }

  @Test
  void defaultsAndLoginLimitsThatAReplayDoesNotApply() throws Exception {
    execute(rig.production, "CREATE ROLE app LOGIN PASSWORD '" + rig.production.password() + "'");
    execute(rig.test, "CREATE ROLE app LOGIN");
    // The same values in other words, and one that no session came near.
    execute(rig.production, "ALTER ROLE app SET statement_timeout = '1min'");
    execute(rig.test, "ALTER ROLE app SET statement_timeout = 60000");
    execute(rig.production, "ALTER ROLE app SET lock_timeout = '9s'");
    execute(rig.test, "ALTER ROLE app SET lock_timeout = '9s'");
    execute(rig.test, "ALTER ROLE app SET idle_in_transaction_session_timeout = '1h'");
    String capture =
        rig.capture(
            () -> {
              try (Connection client =
                  DriverManager.getConnection(
                      "jdbc:" + rig.cluster.url(Rig.GATEWAY).replaceFirst("//.*@", "//"),
                      "app",
                      rig.production.password())) {
                Rig.execute(client, "BEGIN");
                Running.sleep(Duration.ofMillis(300));
                Rig.execute(client, "SELECT 1; COMMIT");
              }
            });
    rig.expectConsistent(capture);

    String restored = rig.cluster.psql(Rig.TEST_GATEWAY, "SELECT current_catalog").out().strip();
    for (String change :
        List.of(
            "ALTER SYSTEM SET default_transaction_isolation = 'repeatable read'",
            "SELECT pg_reload_conf()",
            "ALTER DATABASE " + restored + " SET default_transaction_deferrable = true",
            "ALTER ROLE app SET statement_timeout = '30s'",
            "ALTER ROLE app RESET lock_timeout",
            "ALTER ROLE app SET idle_in_transaction_session_timeout = '100ms'",
            "ALTER ROLE app CONNECTION LIMIT 0 VALID UNTIL '2001-01-01'")) {
      execute(rig.test, change);
    }
    try {
      assertThat(reasonOfInconclusive(rig.replay(capture, "--no-restore")))
          .contains(
              "default_transaction_isolation is repeatable read and was read committed",
              "default_transaction_deferrable is on and was off",
              "statement_timeout of app is 30000 ms and was 60000 ms",
              "lock_timeout of app is 0 ms and was 9000 ms",
              "idle_in_transaction_session_timeout of app is 100 ms and was 0 ms",
              "app may have only 0 connections",
              "the password of app has expired");
    } finally {
      execute(rig.test, "ALTER SYSTEM RESET default_transaction_isolation");
      execute(rig.test, "SELECT pg_reload_conf()");
    }
  }

  @Test
  void authenticationThatOnlyAClientWouldMeet() throws Exception {
    execute(rig.production, "CREATE ROLE clerk LOGIN PASSWORD '" + rig.production.password() + "'");
    execute(rig.test, "CREATE ROLE clerk LOGIN");
    String url = "jdbc:" + rig.cluster.url(Rig.GATEWAY).replaceFirst("//.*@", "//");
    String capture =
        rig.capture(
            () -> {
              try (var client =
                  DriverManager.getConnection(url, "clerk", rig.production.password())) {
                Rig.execute(client, "SELECT 1");
              }
            });
    Path file;
    try (Connection direct = rig.test.connect()) {
      file = Path.of((String) Rig.run(direct, "SHOW hba_file").getFirst());
    }
    String rules = Files.readString(file);
    try {
      Files.writeString(file, "host all other all reject\nhost all clerk all trust\n" + rules);
      rig.expectConsistent(capture);
      Files.writeString(file, "host all clerk all reject\n" + rules);
      execute(rig.test, "ALTER ROLE clerk PASSWORD 'another'");
      assertThat(reasonOfInconclusive(rig.replay(capture, "--no-restore")))
          .contains(
              "changes: pg_hba.conf, the password of clerk, the methods that pg_hba.conf has for"
                  + " clerk");
    } finally {
      Files.writeString(file, rules);
    }
  }

  @Test
  void aChangedReadOnlyDefaultFailsTheWritesThatLeftTheModeOpen() throws Exception {
    rig.reset("CREATE TABLE t (id int PRIMARY KEY)");
    String script =
        "BEGIN READ WRITE; INSERT INTO t VALUES (1); COMMIT; BEGIN; INSERT INTO t VALUES (2);"
            + " ROLLBACK";
    String capture = rig.capture(() -> rig.cluster.psql(Rig.GATEWAY, script).expect(0));
    Ran replay =
        rig.replayAfter(
            capture,
            "DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET default_transaction_read_only = on',"
                + " current_catalog); END $$");
    assertThat(replay.expect(1).json().get("mismatches").asLong()).isOne();
    assertThat(rig.mismatches(replay)).contains("25006");
  }

  @Test
  void aCopyFromStdoutGetsItsData() throws Exception {
    rig.reset("CREATE TABLE note (id int)");
    rig.expectConsistent(
        rig.capture(
            () -> {
              try (Connection client = rig.connect()) {
                client
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY note FROM STDOUT", new StringReader("1\n"));
                Rig.execute(client, "TABLE note");
              }
            }));
  }

  @Test
  void aPooledSessionsUnnamedCursorsAreComparedUnderOtherNames() throws Exception {
    String open =
        """
        CREATE OR REPLACE FUNCTION items() RETURNS refcursor LANGUAGE plpgsql AS
          'DECLARE c refcursor; BEGIN OPEN c FOR SELECT id * %d FROM t ORDER BY id; RETURN c; END';
        """;
    rig.reset("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);" + open.formatted(1));
    try (Connection client = rig.connect()) {
      client.setAutoCommit(false);
      // The driver fetches from the cursor and closes it.
      Rig.Work read =
          () -> {
            Rig.run(client, "SELECT items()");
            Rig.run(client, "UPDATE t SET id = id + 1");
            client.commit();
          };
      read.run();
      String capture = rig.capture(read);
      rig.expectConsistent(capture);
      assertThat(reasonOfInconclusive(rig.replayAfter(capture, open.formatted(2))))
          .as("the FETCH alone differs")
          .startsWith("1 request");
    }
  }

  private static String reasonOfInconclusive(Ran replay) {
    JsonNode result = replay.expect(4).json();
    assertThat(result.get("mismatches").asLong()).isZero();
    return result.get("reason").asString();
  }

  private static void execute(PostgresServer server, String sql) throws SQLException {
    try (Connection direct = server.connect()) {
      Rig.execute(direct, sql);
    }
  }
}
