package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import reprise.harness.Ran;
import reprise.host.PostgresServer;
import tools.jackson.databind.JsonNode;

/** Neither URL names a superuser, and clients have roles of their own. */
class ManagedServiceIT {
  /** The table of stock has an owner who may not create anything in its schema. */
  private static final String SCHEMA =
      """
      ALTER DATABASE postgres OWNER TO shop; ALTER SCHEMA public OWNER TO shop; SET ROLE shop;
      CREATE EXTENSION citext;
      CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, item citext,
        at timestamptz DEFAULT now(), who name DEFAULT session_user);
      INSERT INTO orders (item) VALUES ('hidden');
      ALTER TABLE orders ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON orders USING (who = session_user);
      CREATE TABLE secret (v int); CREATE TABLE stock (id serial, n int);
      CREATE FUNCTION caller() RETURNS text LANGUAGE plpgsql SECURITY DEFINER
        AS 'BEGIN RETURN session_user || '' as '' || current_user; END';
      GRANT USAGE ON SCHEMA public TO clerk, auditor; GRANT SELECT, INSERT ON orders, stock TO clerk;
      GRANT USAGE ON stock_id_seq TO clerk; GRANT SELECT ON secret TO auditor;
      RESET ROLE; ALTER TABLE stock OWNER TO stock;
      """;

  private static final String[] STATEMENTS = {
    "INSERT INTO orders (item) VALUES ('Crate') RETURNING *",
    "INSERT INTO stock (n) VALUES (1) RETURNING id",
    "SELECT *, at::text FROM orders",
    "SELECT session_user, current_user, caller()",
    "SET ROLE auditor",
    "SELECT session_user, current_user, count(*) FROM secret",
    "SET ROLE NONE",
    "SELECT current_user",
    "SELECT set_config('role', 'auditor', false)",
    "SELECT set_config('role', 'none', false)",
    "SELECT current_user, count(*) FROM orders",
    "DISCARD ALL",
    "SELECT current_user, count(*) FROM orders"
  };

  @Test
  void sessionsAreReplayedWithTheirOwnUsersRightsAndNames() throws Exception {
    try (var rig = new Rig(Rig.olderBin(), Rig.newerBin(), ManagedServiceIT::asAdmin)) {
      rig.cluster.run("up", "--test", asAdmin(rig.test)).expect(0);
      rig.reset(SCHEMA);
      String url = "jdbc:" + rig.cluster.url(Rig.GATEWAY).replaceFirst("//.*@", "//");
      String capture;
      try (Connection client = DriverManager.getConnection(url, "clerk", "clerk")) {
        Rig.execute(client, "SET extra_float_digits = 1");
        capture =
            rig.capture(
                () -> {
                  for (String statement : STATEMENTS) {
                    Rig.execute(client, statement);
                  }
                });
      }
      assertThat(rig.replay(capture).expect(3).json().get("reason").asString())
          .contains("GRANT \"clerk\" TO \"admin\"");

      execute(rig.test, "GRANT clerk TO admin");
      Ran replay = rig.replay(capture);
      assertThat(rig.expectConsistent(replay).get("reads_compared").asLong()).isGreaterThan(4);
      assertThat(replay.err()).doesNotContain("may not restore");
      assertThat(
              rig.replayAfter(capture, "REVOKE INSERT ON stock FROM clerk")
                  .json()
                  .get("mismatches")
                  .asLong())
          .isEqualTo(1);

      expectNeedsSuperuser(
          rig,
          url,
          "SET ROLE shop",
          client ->
              assertThatThrownBy(() -> Rig.execute(client, "SET ROLE shop"))
                  .hasMessageContaining("permission denied"));
      expectNeedsSuperuser(
          rig,
          url,
          "SET SESSION AUTHORIZATION clerk",
          client ->
              assertThatNoException()
                  .isThrownBy(() -> Rig.execute(client, "SET SESSION AUTHORIZATION clerk")));
    }
  }

  private static void expectNeedsSuperuser(
      Rig rig, String url, String statement, Consumer<Connection> change) throws Exception {
    String capture =
        rig.capture(
            () -> {
              try (Connection client = DriverManager.getConnection(url, "clerk", "clerk")) {
                change.accept(client);
                Rig.execute(client, "SELECT current_user");
              }
            });
    JsonNode run = rig.replay(capture).expect(4).json();
    JsonNode report = rig.cluster.json("report", run.get("run").asString());
    assertThat(report.get("undecidable_statements"))
        .extracting(it -> it.get("statement").asString())
        .containsExactly(statement);
    assertThat(run.get("final_state").asString()).isEqualTo("equal");
    assertThat(run.get("mismatches").asLong()).isZero();
  }

  private static String asAdmin(PostgresServer server) {
    execute(
        server,
        """
        CREATE ROLE shop; CREATE ROLE stock; CREATE ROLE auditor;
        CREATE USER clerk PASSWORD 'clerk' IN ROLE auditor;
        ALTER ROLE clerk SET log_statement = 'none'; ALTER ROLE clerk SET TimeZone = 'Asia/Tokyo';
        CREATE USER admin PASSWORD '%s' CREATEDB CREATEROLE IN ROLE shop, stock;
        """
            .formatted(server.password()));
    return server.url().replace("//postgres:", "//admin:");
  }

  private static void execute(PostgresServer server, String sql) {
    try (Connection direct = server.connect()) {
      Rig.execute(direct, sql);
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }
}
