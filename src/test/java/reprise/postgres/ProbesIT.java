package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.postgres.Rig.execute;
import static reprise.postgres.Rig.run;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** A recording gateway's probes neither fail a client nor add to what its transaction holds. */
class ProbesIT {
  private static final String DROPS =
      """
      CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN EXECUTE 'DEALLOCATE ALL'; RETURN NULL; END $$;
      CREATE TRIGGER tidy AFTER INSERT ON t EXECUTE FUNCTION tidy();
      """;

  @AutoClose private static Rig rig = new Rig(false);

  @Test
  void codeThatDeallocatesFailsNoClient() throws Exception {
    String table = "CREATE TABLE t (id serial);";
    rig.reset(table + DROPS);
    rig.capture(
        () -> {
          try (Connection client = rig.connect()) {
            insertAndCount(client, 1);
          }
        });
    for (String gateway : List.of(Rig.GATEWAY, Rig.OTHER_GATEWAY)) {
      rig.reset(table);
      rig.capture(
          () -> {
            try (Connection client = rig.connect()) {
              insertAndCount(client, 1);
              rig.cluster.psql(gateway, DROPS).expect(0);
              insertAndCount(client, 2);
            }
          });
    }
  }

  @Test
  void aSerializableTransactionHoldsWhatItWouldHoldDirectly() throws Exception {
    rig.reset("CREATE TABLE t (id serial PRIMARY KEY, n int); INSERT INTO t (n) VALUES (0)");
    rig.capture(
        () -> {
          try (Connection recorded = rig.connect();
              Connection direct = rig.production.connect()) {
            List<Object> expected = heldAfterEachStep(direct);
            assertThat(expected.toString()).contains("SIReadLock", "transactionid");
            assertThat(heldAfterEachStep(recorded)).isEqualTo(expected);
          }
        });
  }

  private static void insertAndCount(Connection client, long rows) throws SQLException {
    execute(client, "INSERT INTO t DEFAULT VALUES");
    assertThat(run(client, "SELECT count(*) FROM t")).containsExactly(rows);
  }

  /** Its snapshot, its transaction ID and its locks, those on predicates included. */
  private static List<Object> heldAfterEachStep(Connection client) throws SQLException {
    int process = client.unwrap(PGConnection.class).getBackendPID();
    var held = new ArrayList<Object>();
    try (Connection observer = rig.production.connect()) {
      for (String sql :
          List.of(
              "BEGIN ISOLATION LEVEL SERIALIZABLE",
              "LOCK t IN ACCESS SHARE MODE",
              "SET LOCAL enable_seqscan = off",
              "SELECT 1",
              "SELECT n FROM t WHERE id = 1",
              "UPDATE t SET n = 1 WHERE id = 1",
              "ROLLBACK",
              "BEGIN ISOLATION LEVEL SERIALIZABLE",
              "SET TRANSACTION READ ONLY",
              "SELECT n FROM t",
              "COMMIT")) {
        execute(client, sql);
        held.addAll(
            run(
                observer,
                """
                SELECT concat_ws(' ', ?, backend_xmin IS NULL, ARRAY(
                  SELECT concat_ws(' ', locktype, relation::regclass, mode) FROM pg_locks
                  WHERE pid = a.pid ORDER BY 1)) FROM pg_stat_activity a WHERE pid = ?
                """,
                sql,
                process));
      }
    }
    return held;
  }
}
