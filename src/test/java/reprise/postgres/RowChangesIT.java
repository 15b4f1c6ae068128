package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.harness.LocalCluster.awaitUntil;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reprise.host.PostgresServer;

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
    rig.reset(SCHEMA);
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
