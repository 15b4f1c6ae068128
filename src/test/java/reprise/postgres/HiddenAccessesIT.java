package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Statements whose tables only a parse tree shows keep their order, and long ones are read. */
final class HiddenAccessesIT {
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
  void readsBehindNamesThatLookLikeSyntax() throws Exception {
    rig.reset(
        """
        CREATE TABLE c1 (id int PRIMARY KEY, n int); INSERT INTO c1 VALUES (1, 0);
        CREATE TABLE c2 AS TABLE c1; CREATE TABLE c3 AS TABLE c1; CREATE TABLE c4 AS TABLE c1;
        CREATE TABLE stdin AS TABLE c1;
        CREATE TABLE place (id int, "where" text); INSERT INTO place VALUES (1, 'x');
        CREATE FUNCTION n(place) RETURNS int LANGUAGE sql STABLE AS 'SELECT n FROM c1';
        CREATE FUNCTION peek3(int, text) RETURNS int LANGUAGE sql STABLE AS 'SELECT n FROM c3';
        CREATE FUNCTION peek4(int, text) RETURNS int LANGUAGE sql STABLE AS 'SELECT n FROM c4';
        CREATE OPERATOR <> (leftarg = int, rightarg = text, function = peek3);
        CREATE OPERATOR ~~ (leftarg = int, rightarg = text, function = peek4);
        """);
    Map<String, String> reads =
        Map.of(
            "c1", "SELECT p.n FROM place p",
            "c2", "SELECT c2.n FROM place p JOIN place q ON p.where = q.where, c2",
            "c3", "SELECT 1 != 'a'::text",
            "c4", "SELECT 1 LIKE 'a'::text",
            "stdin", "SELECT n FROM stdin");
    rig.expectConsistent(
        rig.capture(
            () -> {
              try (Connection writer = rig.connect();
                  Connection reader = rig.connect()) {
                for (Map.Entry<String, String> read : reads.entrySet()) {
                  for (int i = 0; i < 30; i++) {
                    Rig.execute(writer, "UPDATE " + read.getKey() + " SET n = n + 1");
                    Rig.execute(reader, read.getValue());
                  }
                }
              }
            }));
  }

  @Test
  void aForeignKeyBetweenTablesThatNeitherCatalogShows() throws Exception {
    rig.reset("SELECT");
    rig.expectConsistent(
        rig.capture(
            () -> {
              try (Connection a = rig.connect();
                  Connection b = rig.connect()) {
                Rig.execute(a, "CREATE TABLE team (id int PRIMARY KEY)");
                Rig.execute(a, "CREATE TABLE member (team int REFERENCES team ON DELETE SET NULL)");
                Rig.execute(a, "INSERT INTO team VALUES (7)");
                Rig.execute(a, "BEGIN; INSERT INTO member VALUES (7)");
                Rig.execute(b, "BEGIN ISOLATION LEVEL REPEATABLE READ");
                var delete = CompletableFuture.supplyAsync(() -> errorOf(b, "DELETE FROM team"));
                awaitLockWait();
                Rig.execute(a, "COMMIT");
                assertThat(delete.join()).isEqualTo("40001");
                Rig.execute(b, "ROLLBACK");
                Rig.execute(a, "DROP TABLE member, team");
              }
            }));
  }

  @Test
  void aDeepConditionAndALongInsert() throws Exception {
    rig.reset("CREATE TABLE t (id int PRIMARY KEY, v int)");
    String condition = "(".repeat(2000) + "v = 0" + " OR v = 1)".repeat(2000);
    String rows =
        IntStream.range(0, 60_000).mapToObj(i -> "(" + i + ", 0)").collect(Collectors.joining(","));
    String capture =
        rig.capture(
            () -> {
              try (Connection client = rig.connect()) {
                Rig.execute(client, "INSERT INTO t VALUES " + rows + " ON CONFLICT DO NOTHING");
                Rig.execute(client, "SELECT id FROM t WHERE " + condition);
              }
            });
    rig.expectConsistent(capture);
  }

  private static void awaitLockWait() throws Exception {
    try (Connection watch = rig.production.connect()) {
      while (Rig.run(watch, "SELECT 1 FROM pg_locks WHERE NOT granted").equals(List.of())) {
        Thread.sleep(10);
      }
    }
  }

  private static String errorOf(Connection client, String sql) {
    try {
      Rig.execute(client, sql);
      return "";
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }
}
