package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.harness.LocalCluster.awaitUntil;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reprise.host.PostgresServer;
import tools.jackson.databind.JsonNode;

/** Captures from a server that allows logical decoding. */
class RowChangesIT {
  private static final String SCHEMA =
      """
      CREATE TABLE rate (id int PRIMARY KEY, cents int, note text);
      INSERT INTO rate SELECT i, 100 FROM generate_series(1, 5) i;
      """;

  private static Rig rig;
  private static Connection direct;

  @BeforeAll
  static void start() throws SQLException {
    rig =
        new Rig(
            Rig.olderBin(),
            Rig.newerBin(),
            PostgresServer::url,
            "wal_level = logical",
            "max_slot_wal_keep_size = 1GB");
    direct = rig.production.connect();
  }

  @AfterAll
  static void stop() throws SQLException {
    direct.close();
    rig.close();
  }

  @BeforeEach
  void reset() throws SQLException {
    rig.reset(SCHEMA + price(2));
  }

  @Test
  void anAbortDropsTheSlotOfAPausedGateway() {
    String capture = rig.start();
    assertThat(slots()).isOne();
    rig.cluster.pause(Rig.GATEWAY);
    try {
      rig.cluster.run("capture", "abort", capture).expect(0);
      awaitUntil("the slot is gone", () -> slots() == 0);
    } finally {
      rig.cluster.resume(Rig.GATEWAY);
    }
  }

  @Test
  void aCaptureThatLosesItsSlotDoesWithoutRowChanges() throws SQLException {
    String capture = rig.start();
    client("UPDATE rate SET cents = 1 WHERE id = 1");
    Rig.execute(direct, "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots");
    client("UPDATE rate SET cents = 2 WHERE id = 2; TABLE rate");
    assertThat(rig.cluster.run("capture", "stop", capture).expect(0).err())
        .contains("does without its row changes");
    rig.expectConsistent(capture);
  }

  @Test
  void writesPastTheGatewaysAreAppliedInTheirPlaces() throws Exception {
    rig.reset(
        """
        CREATE TABLE parent (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n int, big text,
          twice int GENERATED ALWAYS AS (2 * n) STORED, token uuid DEFAULT gen_random_uuid());
        ALTER TABLE parent ALTER big SET STORAGE EXTERNAL;
        CREATE TABLE child (id text PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE);
        CREATE TABLE audit (n int, at timestamptz, ok bool, bits bit(2), doc json, raw bytea);
        CREATE TABLE twins (a int, b text); ALTER TABLE twins REPLICA IDENTITY FULL;
        CREATE TABLE split (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF split FOR VALUES FROM (0) TO (10);
        CREATE TABLE high PARTITION OF split DEFAULT;
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO audit VALUES (NEW.n, now(), true, '01', '{"a":  "é''"}', '\\x00'); RETURN NULL;
        END $$;
        CREATE TRIGGER noted AFTER INSERT OR UPDATE ON parent FOR EACH ROW EXECUTE FUNCTION note();
        """);
    String read = "TABLE parent; TABLE child; TABLE audit; TABLE twins; TABLE split";
    String capture =
        rig.capture(
            () -> {
              client(
                  "INSERT INTO parent (n, big) VALUES (1, repeat('x', 9000)), (2, NULL);" + read);
              Rig.execute(
                  direct,
                  """
                  UPDATE parent SET n = n + 10, token = gen_random_uuid();
                  INSERT INTO parent (n) VALUES (3); INSERT INTO child VALUES ('a\\''', 1), ('b', 2);
                  INSERT INTO twins VALUES (1, NULL), (1, NULL), (2, 'x');
                  INSERT INTO split SELECT i, i FROM generate_series(0, 20000) i
                  """);
              client(
                  "INSERT INTO parent (n) VALUES (4); UPDATE split SET n = 0 WHERE id = 2;" + read);
              Rig.execute(
                  direct,
                  """
                  DELETE FROM parent WHERE id = 2; UPDATE child SET id = 'c';
                  UPDATE twins SET a = 3 WHERE ctid = '(0,1)'; DELETE FROM twins WHERE a = 2;
                  UPDATE split SET id = 30000 WHERE id = 1; UPDATE split SET n = -1 WHERE id = 2
                  """);
              client(read);
            });
    assertThat(rig.expectConsistent(capture).get("reason").asString())
        .contains("2 transactions that wrote to public.audit, public.child", "first transaction ");
  }

  @Test
  void clientsThatMeetADirectWriterAreReplayedExactly() throws Exception {
    String capture = rig.capture(() -> rig.clients(6, RowChangesIT::shareRates));
    assertThat(rig.expectConsistent(capture).get("reason").asString()).contains("400 transactions");
  }

  /** The first two go past the gateways. */
  private static void shareRates(Connection gateway, int number) throws SQLException {
    try (Connection own = rig.production.connect()) {
      Connection connection = number < 2 ? own : gateway;
      connection.setAutoCommit(number % 2 == 0);
      var random = new Random(number);
      for (int i = 0; i < 200; i++) {
        Rig.run(
            connection,
            "UPDATE rate SET cents = (cents * 3 + ?) % 1000 WHERE id = ? RETURNING cents",
            number,
            1 + random.nextInt(3));
        Rig.run(connection, "SELECT sum(cents) FROM rate");
        if (!connection.getAutoCommit()) {
          connection.commit();
        }
      }
    }
  }

  @Test
  void anAppliedRowErasesNoRegression() throws Exception {
    String capture =
        rig.capture(
            () -> {
              client("UPDATE rate SET cents = price(5) WHERE id = 1");
              Rig.execute(direct, "UPDATE rate SET note = 'seen' WHERE id = 1");
            });
    JsonNode run = rig.replayAfter(capture, price(3)).expect(1).json();
    assertThat(run.get("reason").asString())
        .contains("public.rate (id = 1) had cents = 15 for production's 10");
  }

  @Test
  void statusWarnsOfWritesThatCannotBeApplied() throws Exception {
    Rig.execute(direct, "CREATE TABLE keyless AS SELECT 1 AS n");
    String capture = rig.start();
    client("UPDATE keyless SET n = 2; CREATE TABLE own ()");
    Rig.execute(direct, "UPDATE rate SET cents = 1");
    Object update =
        Rig.run(direct, "UPDATE keyless SET n = 3 RETURNING pg_current_xact_id()::text").getFirst();
    Rig.execute(direct, "ALTER TABLE rate ADD more int");
    awaitUntil("two warnings", () -> rig.cluster.json("status").at("/recording/gaps").size() > 1);
    assertThat(rig.cluster.run("status").out().lines().filter(it -> it.startsWith("warning")))
        .satisfiesExactly(
            first -> assertThat(first).contains("gap at 20", "transaction " + update, "keyless"),
            second -> assertThat(second).contains("changed the catalog"));
    assertThat(rig.cluster.run("capture", "stop", capture).expect(3).out())
        .contains("transaction " + update, "has no replica identity");
  }

  private static String price(int factor) {
    return "CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * %d';"
        .formatted(factor);
  }

  private static void client(String sql) {
    rig.cluster.psql(Rig.GATEWAY, sql).expect(0);
  }

  private static long slots() {
    try {
      return Rig.run(direct, "TABLE pg_replication_slots").size();
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }
}
