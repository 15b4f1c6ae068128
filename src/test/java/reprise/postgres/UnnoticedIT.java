package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reprise.postgres.Rig.execute;
import static reprise.postgres.Rig.run;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** What a recording gateway must not do to production's sessions, data and log. */
class UnnoticedIT {
  private static Rig rig;
  private static Connection direct;

  @BeforeAll
  static void start() throws SQLException {
    rig = new Rig(false);
    direct = rig.production.connect();
  }

  @AfterAll
  static void stop() throws SQLException {
    direct.close();
    rig.close();
  }

  @Test
  void anIdleTransactionHoldsNoSnapshot() throws Exception {
    rig.reset("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    rig.capture(
        () -> {
          try (Connection client = simpleClient()) {
            execute(client, "BEGIN");
            for (String sql :
                List.of(
                    "TABLE t",
                    "SELECT id FROM t WHERE id = 1",
                    "UPDATE t SET id = 1 RETURNING id",
                    "SELECT 1; SELECT id FROM t FOR UPDATE",
                    "EXPLAIN TABLE t")) {
              execute(client, sql);
              assertThat(activity(client, "backend_xmin")).as(sql).isNull();
            }
          }
        });
  }

  @Test
  void theLogGetsNoValueOfAQueryThatSucceeds() throws Exception {
    rig.reset("CREATE TABLE cards (pan text)");
    Path log = rig.production.dataFolder().resolveSibling("server.log");
    rig.capture(
        () -> {
          try (Connection client = simpleClient()) {
            int before = Files.readString(log).length();
            execute(client, "CREATE ROLE bob PASSWORD 'Secret'; DROP ROLE bob");
            execute(client, "BEGIN; INSERT INTO cards VALUES ('Secret'); END");
            execute(client, "BEGIN");
            execute(client, "SELECT E'Secret\\x41'; SELECT U&'Secret!0041' UESCAPE '!'");
            assertThat(Files.readString(log).substring(before)).isEmpty();

            assertThatThrownBy(() -> execute(client, "SELECT 1 / 0")).hasMessageContaining("zero");
            execute(
                client,
                "ROLLBACK; SELECT 4111111111111111, $$Secret$$, E'Secret\\x41' /* Secret */");
            assertThat(Files.readString(log).substring(before)).doesNotContain("Secret", "41111");

            for (String bad : List.of("E'\\xff'", "U&'\\00'", "1::float(99)", "1 1")) {
              String sql = "INSERT INTO cards VALUES ('early'); COMMIT; SELECT " + bad;
              assertThatThrownBy(() -> execute(client, sql)).isInstanceOf(SQLException.class);
            }
            assertThat(run(direct, "TABLE cards")).containsExactly("Secret");
          }
        });
  }

  /** One that sends each text whole, in one Query message. */
  private static Connection simpleClient() throws SQLException {
    Connection client = rig.connect();
    client
        .unwrap(BaseConnection.class)
        .getQueryExecutor()
        .setPreferQueryMode(PreferQueryMode.SIMPLE);
    return client;
  }

  private static Object activity(Connection client, String column) throws SQLException {
    int process = client.unwrap(PGConnection.class).getBackendPID();
    return run(direct, "SELECT " + column + " FROM pg_stat_activity WHERE pid = ?", process)
        .getFirst();
  }
}
