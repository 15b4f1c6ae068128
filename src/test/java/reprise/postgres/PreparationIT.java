package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.host.PostgresServer;

/** What a test database must be like for a replay, and what is said if it is not. */
class PreparationIT {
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
  void aChangedDefaultWhoseValuesAreGivenBackIsNamed() throws Exception {
    rig.reset(
        """
        CREATE FUNCTION token() RETURNS text LANGUAGE sql AS 'SELECT md5(random()::text)';
        CREATE TABLE t (id serial, a text DEFAULT md5(random()::text), b text DEFAULT token(),
          c timestamp DEFAULT (clock_timestamp() AT TIME ZONE 'UTC'))
        """);
    String capture =
        rig.capture(
            () ->
                rig.cluster
                    .psql(Rig.GATEWAY, "BEGIN; INSERT INTO t DEFAULT VALUES RETURNING *; ROLLBACK")
                    .expect(0));
    rig.expectConsistent(capture);
    rig.expectConsistent(rig.replay(capture, "--no-restore"));

    onTest(
        """
        ALTER TABLE t ALTER a SET DEFAULT left(md5(random()::text), 3);
        CREATE OR REPLACE FUNCTION token() RETURNS text LANGUAGE sql AS 'SELECT random()::text'
        """);
    for (int run = 0; run < 2; run++) {
      assertThat(rig.replay(capture, "--no-restore").expect(4).json().get("reason").asString())
          .contains("defaults of public.t.a, public.t.b ran");
    }
  }

  @Test
  void rowsThatAMigrationChangedOrDroppedAreRefused() throws Exception {
    rig.reset(
        """
        CREATE TABLE a AS SELECT 1 AS v; CREATE TABLE b AS SELECT 1 AS v, 2 AS w;
        CREATE TABLE c AS SELECT 1 AS v; CREATE TABLE d AS SELECT 1 AS v
        """);
    String capture = rig.capture(() -> rig.cluster.psql(Rig.GATEWAY, "TABLE d").expect(0));
    rig.withOwnPrograms("restore", capture).expect(0);
    onTest("ALTER TABLE a ADD w int; UPDATE a SET v = 2; ALTER TABLE b DROP w; DROP TABLE c");
    assertThat(rig.replay(capture, "--no-restore").expect(3).toString())
        .contains("in public.a, public.b, public.c:", "may add tables and columns");

    onTest("DROP TABLE reprise.restored_definitions");
    assertThat(rig.replay(capture, "--no-restore").expect(3).toString())
        .contains("restored by an earlier release");
  }

  @Test
  void aUserNeedsItsRolesAndItsRightToConnect() throws Exception {
    String roles = "CREATE ROLE staff; CREATE ROLE clerk LOGIN PASSWORD 'clerk';";
    rig.reset(
        roles
            + "GRANT staff TO clerk; REVOKE CONNECT ON DATABASE postgres FROM PUBLIC;"
            + " GRANT CONNECT ON DATABASE postgres TO clerk");
    execute(rig.test, roles + "ALTER ROLE clerk NOLOGIN");
    String url = "jdbc:" + rig.cluster.url(Rig.GATEWAY).replaceFirst("//.*@", "//");
    String capture;
    try (Connection client = DriverManager.getConnection(url, "clerk", "clerk")) {
      Rig.execute(client, "SET ROLE staff");
      capture = rig.capture(() -> Rig.run(client, "SELECT current_user"));
    }
    assertThat(rig.replay(capture).expect(3).toString()).contains("GRANT staff TO clerk;");

    execute(rig.test, "GRANT staff TO clerk");
    assertThat(rig.replay(capture).expect(4).json().get("reason").asString())
        .contains("clerk may no longer log in to the database");

    execute(rig.test, "ALTER ROLE clerk LOGIN BYPASSRLS");
    assertThat(rig.expectConsistent(rig.replay(capture, "--no-restore")).get("reason").asString())
        .contains("clerk has BYPASSRLS");

    rig.withOwnPrograms("restore", capture).expect(0);
    execute(rig.test, "ALTER ROLE clerk NOLOGIN");
    assertThat(rig.replay(capture, "--no-restore").expect(3).toString()).contains("clerk lost");

    execute(rig.test, "ALTER ROLE clerk LOGIN; REVOKE staff FROM clerk");
    assertThat(rig.cluster.run("replay", capture, "--no-restore").expect(4).toString())
        .contains("permission denied to set role");

    onTest("REVOKE CONNECT ON DATABASE %s FROM clerk".formatted(onTest("SELECT current_catalog")));
    assertThat(rig.replay(capture, "--no-restore").expect(3).toString()).contains("clerk lost");
  }

  @Test
  void theUserOfProductionsUrlMustSeeEveryRowAndBeOnTheTestServer() throws Exception {
    try (var own = new Rig(Rig.olderBin(), Rig.olderBin(), PreparationIT::asReader)) {
      own.reset(
          "CREATE TABLE t (id int); ALTER TABLE t ENABLE ROW LEVEL SECURITY;"
              + " GRANT USAGE ON SCHEMA public TO reader; GRANT SELECT ON t TO reader");
      assertThat(own.withOwnPrograms("capture", "start", "hidden").expect(2).err())
          .contains("hides rows of public.t", "BYPASSRLS");

      execute(own.production, "ALTER ROLE reader BYPASSRLS; CREATE USER guest PASSWORD 'guest'");
      execute(own.test, "CREATE USER guest");
      String url = "jdbc:" + own.cluster.url(Rig.GATEWAY).replaceFirst("//.*@", "//");
      try (Connection client = DriverManager.getConnection(url, "guest", "guest")) {
        String capture = own.capture(() -> Rig.run(client, "SELECT 1"));
        assertThat(own.replay(capture).expect(3).toString()).contains("lacks the roles reader");
      }
    }
  }

  @Test
  void aRestoreByAPlainUserKeepsOutThoseWhomProductionDid() throws Exception {
    try (var production = PostgresServer.start();
        var test = PostgresServer.start()) {
      String productionUrl = asReader(production);
      String testUrl = asReader(test);
      execute(
          production,
          "REVOKE CONNECT ON DATABASE postgres FROM PUBLIC; GRANT CONNECT ON DATABASE postgres TO"
              + " reader");
      execute(test, "ALTER ROLE reader CREATEDB");
      try (var cluster = LocalCluster.up("--production", productionUrl, "--test", testUrl)) {
        cluster.run("capture", "start", "closed").expect(0);
        cluster.run("capture", "stop", "closed").expect(0);
        cluster.run("restore", "closed").expect(0);
      }
      try (Connection direct = test.connect()) {
        assertThat(
                Rig.run(
                    direct,
                    "SELECT has_database_privilege('public', oid, 'CONNECT') FROM pg_database WHERE"
                        + " datname LIKE 'reprise%'"))
            .containsExactly(false);
      }
    }
  }

  private static String asReader(PostgresServer server) {
    try {
      execute(server, "CREATE USER reader PASSWORD '" + server.password() + "'");
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
    return server.url().replace("//postgres:", "//reader:");
  }

  private static String onTest(String sql) {
    return rig.cluster.psql(Rig.TEST_GATEWAY, sql).expect(0).out().strip();
  }

  private static void execute(PostgresServer server, String sql) throws SQLException {
    try (Connection direct = server.connect()) {
      Rig.execute(direct, sql);
    }
  }
}
