package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.PostgresServer;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import tools.jackson.databind.JsonNode;

/** What lies around a database's tables: settings, sequences, materialized views, large objects. */
class SurroundingsIT {
  private static final String PRINT =
      "SELECT '2020-03-04 05:06+00'::timestamptz, '1 day'::interval, 'ab'::bytea, 1 / 3::float8";

  private static Rig rig;

  @BeforeAll
  static void start() throws SQLException {
    rig = new Rig(true);
    onBoth("CREATE ROLE clerk LOGIN PASSWORD '%s'".formatted(rig.production.password()));
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @AfterEach
  void forgetDefaults() throws SQLException {
    onBoth(
        "ALTER ROLE clerk RESET ALL; ALTER ROLE postgres RESET ALL; ALTER ROLE ALL RESET ALL;"
            + " ALTER DATABASE postgres RESET ALL");
  }

  @Test
  void sequencesEndWhereProductionsDidAndTheRestIsComparedOrNamed() throws Exception {
    rig.reset(
        """
        CREATE TABLE t (id serial PRIMARY KEY, other int GENERATED ALWAYS AS IDENTITY UNIQUE);
        CREATE FUNCTION rate() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
        CREATE MATERIALIZED VIEW stale AS SELECT count(*) FROM t;
        CREATE MATERIALIZED VIEW total AS SELECT rate() * count(*) FROM t;
        CREATE MATERIALIZED VIEW unfilled AS TABLE t WITH NO DATA;
        INSERT INTO t DEFAULT VALUES;
        SELECT lo_from_bytea(7000, 'contents');
        """);
    String capture =
        rig.capture(
            () -> {
              try (Connection client = rig.connect()) {
                Rig.run(client, "INSERT INTO t DEFAULT VALUES");
                Rig.run(client, "REFRESH MATERIALIZED VIEW total");
              }
              // Sequences are not transactional: a draw from anywhere moves them.
              rig.cluster.psql(Rig.GATEWAY, "INSERT INTO t (id) VALUES (5)").expect(0);
              try (Connection direct = rig.production.connect()) {
                Rig.execute(direct, "BEGIN; SELECT setval('t_id_seq', 5); ROLLBACK");
              }
            });
    assertThat(rig.expectConsistent(capture).get("reason").asString())
        .contains("view public.stale", "sequences")
        .doesNotContain("total");
    assertThat(onTest("INSERT INTO t DEFAULT VALUES RETURNING *")).isEqualTo("6|4");

    rig.withOwnPrograms("restore", capture).expect(0);
    onTest("CREATE OR REPLACE FUNCTION rate() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2'");
    assertThat(rig.replay(capture, "--no-restore").expect(4).json().get("reason").asString())
        .contains("materialized view public.total");

    onTest("DELETE FROM t WHERE id > 1; ALTER SEQUENCE t_id_seq INCREMENT 10");
    assertThat(rig.cluster.run("replay", capture, "--no-restore", "--speed", "max").expect(1).out())
        .contains("sequence public.t_id_seq");

    onTest("SELECT lo_put(7000, 0, 'C')");
    assertThat(rig.replay(capture, "--no-restore").expect(3).toString()).contains("large objects");
  }

  @Test
  void defaultsOfEveryLevelComeBackAndAChangedOneIsNamed() throws Exception {
    rig.reset(
        "CREATE TABLE t (id serial, \"ü\" text DEFAULT 'ö' || random()); GRANT ALL ON SCHEMA"
            + " public TO clerk");
    onBoth("ALTER ROLE postgres SET bytea_output = escape");
    onBoth("ALTER ROLE clerk SET TimeZone = 'Asia/Tokyo'");
    execute(
        rig.production,
        """
        ALTER ROLE ALL SET IntervalStyle = iso_8601;
        ALTER DATABASE postgres SET DateStyle = SQL, DMY;
        ALTER DATABASE postgres SET search_path = 'a b', public;
        ALTER ROLE clerk IN DATABASE postgres SET extra_float_digits = -3
        """);
    String capture =
        rig.capture(
            () -> {
              psql("postgres", PRINT);
              psql("clerk", PRINT);
              psql("clerk", PRINT, "PGOPTIONS=-c timezone=America/Lima --extra-float-digits=-5");
              psql("postgres", "INSERT INTO t DEFAULT VALUES", "PGCLIENTENCODING=LATIN1");
            });
    rig.expectConsistent(capture);

    execute(rig.test, "ALTER ROLE clerk SET TimeZone = 'Europe/Oslo'");
    JsonNode changed = rig.replay(capture).expect(1).json();
    assertThat(changed.get("mismatches").asLong()).isEqualTo(1);
    assertThat(changed.get("reason").asString()).contains("TimeZone of clerk", "Europe/Oslo");
  }

  @Test
  void aValueDrawnBeforeTheStartIsUndecidable() throws Exception {
    rig.reset("CREATE TABLE t (id serial)");
    try (Connection client = rig.connect()) {
      Rig.run(client, "INSERT INTO t DEFAULT VALUES");
      JsonNode result =
          rig.replay(rig.capture(() -> Rig.run(client, "SELECT lastval()"))).expect(4).json();
      assertThat(result.get("mismatches").asLong()).isZero();
      assertThat(result.get("undecidable").asLong()).isEqualTo(1);
    }
  }

  @Test
  void anotherClustersRestoreIsNotTheTestDatabase() throws Exception {
    rig.reset("CREATE TABLE t (id int)");
    String capture = rig.capture(() -> psql("postgres", "TABLE t"));
    rig.withOwnPrograms("restore", capture).expect(0);
    String ours = onTest("SELECT current_database()");
    try (var other =
        LocalCluster.up(
            "--gateways", "1", "--production", rig.production.url(), "--test", rig.test.url())) {
      other.run("capture", "start", "other").expect(0);
      other.run("capture", "stop", "other").expect(0);
      other.run("restore", "other").expect(0);
    }
    assertThat(onTest("SELECT current_database()")).isEqualTo(ours);
  }

  @Test
  void replaysDropTheirOldDatabasesAndCleanDropsTheUsersToo() throws Exception {
    rig.reset("");
    String capture = rig.capture(() -> psql("postgres", "SELECT"));
    execute(rig.test, "CREATE DATABASE reprise_%s_20000101_000000_000".formatted(capture));
    List<String> foreign = restores(capture);
    rig.withOwnPrograms("restore", capture).expect(0);
    String byHand = onTest("SELECT current_database()");
    var replayed = new ArrayList<String>();
    try (Connection _ = rig.test.connect(byHand)) {
      for (int i = 0; i < 3; i++) {
        rig.expectConsistent(capture);
        replayed.add(onTest("SELECT current_database()"));
      }
      assertThat(restores(capture))
          .containsExactly(foreign.getFirst(), byHand, replayed.get(1), replayed.get(2));
      assertThat(rig.cluster.run("clean").expect(4).out())
          .contains(replayed.get(1), byHand + " is in use");
    }
    assertThat(rig.cluster.json("clean").get("dropped").toString()).contains(byHand);
    assertThat(restores(capture)).containsExactly(foreign.getFirst(), replayed.get(2));
  }

  @Test
  void aRestoresDatabaseIsDroppedOnceItsCommandIsKilled() throws Exception {
    rig.reset(
        "CREATE MATERIALIZED VIEW endless AS"
            + " SELECT pg_sleep(600 * (current_database() ~ '^reprise_')::int)::text");
    String capture = rig.capture(() -> psql("postgres", "SELECT"));
    rig.reset("");
    String sessions = "FROM pg_stat_activity WHERE datname ~ '^reprise_%s_'".formatted(capture);
    try (Running _ = rig.cluster.start("restore", capture)) {
      LocalCluster.awaitUntil(
          "it refreshes",
          () -> !onServer("SELECT 1 " + sessions + " AND query ~ 'REFRESH'").isEmpty());
      assertThat(rig.cluster.run("clean").expect(0).out())
          .doesNotContain("reprise_" + capture + "_");
    }
    LocalCluster.awaitUntil(
        "its sessions are gone",
        () -> onServer("SELECT pg_terminate_backend(pid) " + sessions).isEmpty());
    assertThat(restores(capture)).hasSize(1);
    rig.cluster.run("clean").expect(0);
    assertThat(restores(capture)).isEmpty();
  }

  private static List<String> restores(String capture) {
    return onServer(
        "SELECT datname FROM pg_database WHERE datname ~ '^reprise_%s_' ORDER BY 1"
            .formatted(capture));
  }

  private static List<String> onServer(String query) {
    try (var server = new Database(ServerUrl.parse(rig.test.url()))) {
      return server.column(query);
    }
  }

  @Test
  void aRestoreIsTheTestDatabaseThoughTheClockWasSetBack() throws Exception {
    rig.reset("");
    String capture = rig.capture(() -> psql("postgres", "SELECT"));
    rig.withOwnPrograms("restore", capture).expect(0);
    String ahead = "reprise_ahead_29990101_000000_000";
    String first = onTest("SELECT current_database()");
    execute(rig.test, "ALTER DATABASE %s RENAME TO %s".formatted(first, ahead));
    // As a restore leaves it when it is killed.
    execute(rig.test, "CREATE DATABASE reprise_%s_29990101_000000_001".formatted(capture));
    rig.withOwnPrograms("restore", capture).expect(0);
    assertThat(onTest("SELECT current_database()")).isNotEqualTo(ahead);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClockSetBackAfterTheLastRequestMakesAGap(boolean drained) throws Exception {
    try (var own = new Rig(false)) {
      own.reset(
          """
          CREATE SEQUENCE hours_back MINVALUE 0;
          ALTER FUNCTION pg_catalog.clock_timestamp RENAME TO true_clock;
          CREATE FUNCTION pg_catalog.clock_timestamp() RETURNS timestamptz LANGUAGE sql
            AS $$ SELECT true_clock() - last_value * interval '1 hour' FROM public.hours_back $$
          """);
      String capture = own.start();
      own.cluster.psql(Rig.GATEWAY, "SELECT 1").expect(0);
      if (drained) {
        own.cluster.run("drain", Rig.GATEWAY).expect(0);
        own.cluster.run("drain", Rig.OTHER_GATEWAY).expect(0);
      }
      execute(own.production, "SELECT setval('hours_back', 1)");
      assertThat(own.cluster.run("capture", "stop", capture, "--json").expect(3).out())
          .contains("set back");
    }
  }

  @Test
  void aServersOwnChangedSettingIsNamed() throws Exception {
    String capture = rig.capture(() -> psql("postgres", PRINT));
    execute(rig.test, "ALTER SYSTEM SET DateStyle = German");
    execute(rig.test, "SELECT pg_reload_conf()");
    Ran replay = rig.replay(capture);
    execute(rig.test, "ALTER SYSTEM RESET DateStyle");
    execute(rig.test, "SELECT pg_reload_conf()");
    assertThat(replay.expect(1).json().get("reason").asString()).contains("DateStyle is german");
  }

  @Test
  void anApplicationsOwnChangedSettingIsNamedWithoutItsValue() throws Exception {
    String capture = rig.capture(() -> psql("postgres", PRINT));
    execute(rig.test, "ALTER ROLE postgres SET app.key = 'hunter2'");
    assertThat(rig.expectConsistent(capture).get("reason").asString())
        .contains("app.key")
        .doesNotContain("hunter2");
  }

  @Test
  void aWriteLeftOverFromAnEarlierRunIsNoticed() throws Exception {
    rig.reset("CREATE TABLE t (v int)");
    String capture = rig.capture(() -> psql("postgres", "SELECT count(*) FROM t"));
    rig.expectConsistent(capture);
    try (Connection leftover = rig.cluster.connect(Rig.TEST_GATEWAY);
        Connection watcher = rig.test.connect()) {
      // The guards still admit the earlier run's token, and end a session that has any other.
      String takeToken =
          "SELECT set_config('reprise.run', split_part(pg_get_triggerdef(oid), '''', 4), false)"
              + " FROM pg_trigger WHERE tgname = 'reprise_guard' AND tgrelid = 't'::regclass";
      assertThat(Rig.run(leftover, takeToken)).singleElement().asString().isNotEmpty();
      Rig.execute(leftover, "BEGIN; INSERT INTO t VALUES (1)");
      Running replay = rig.cluster.start("replay", capture, "--no-restore");
      LocalCluster.awaitUntil("the replay waits", () -> !replay.isAlive() || isBlocked(watcher));
      Rig.execute(leftover, "COMMIT");
      assertThat(replay.await().expect(3).toString()).contains("not the capture's base");
    }
  }

  @Test
  void aSessionsOwnIdleTimeoutDoesNotEndAReplayThatWaits() throws Exception {
    String capture =
        rig.capture(
            () -> {
              try (Connection client = rig.connect()) {
                Rig.run(client, "SELECT set_config(?, '400', false)", "idle_session_timeout");
                Rig.run(client, "SELECT pg_sleep(0.1)");
                Rig.run(client, "SELECT 1");
              }
            });
    rig.expectConsistent(rig.withOwnPrograms("replay", capture, "--speed", "0.1", "--json"));
  }

  private static boolean isBlocked(Connection watcher) {
    try {
      return !Rig.run(watcher, "SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty();
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }

  private static void psql(String user, String sql, String... environment) {
    var command = new ArrayList<>(List.of("env", "PGPASSWORD=" + rig.production.password()));
    command.addAll(List.of(environment));
    String url = rig.cluster.url(Rig.GATEWAY).replaceFirst("//.*@", "//" + user + "@");
    command.addAll(List.of("psql", "-Xw", "-c", sql, url));
    rig.cluster.startProgram(command).await().expect(0);
  }

  private static String onTest(String sql) {
    return rig.cluster.psql(Rig.TEST_GATEWAY, sql).expect(0).out().strip();
  }

  private static void onBoth(String sql) throws SQLException {
    execute(rig.production, sql);
    execute(rig.test, sql);
  }

  private static void execute(PostgresServer server, String sql) throws SQLException {
    try (Connection direct = server.connect()) {
      Rig.execute(direct, sql);
    }
  }
}
