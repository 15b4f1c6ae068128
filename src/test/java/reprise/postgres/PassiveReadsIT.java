package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.postgres.Rig.execute;
import static reprise.postgres.Rig.run;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;
import reprise.harness.LocalCluster;
import reprise.host.PostgresServer;
import tools.jackson.databind.JsonNode;

/**
 * Reads with no probe. Each has an argument that never repeats, so no gateway learns that its rows
 * are hot, and many meet a commit.
 */
// Cores: 4
class PassiveReadsIT {
  private static final String SCHEMA =
      """
      CREATE TABLE counters (id int PRIMARY KEY, n int);
      CREATE TABLE mirrors (id int PRIMARY KEY, n int);
      CREATE TABLE visits (at serial);
      INSERT INTO counters SELECT i, 0 FROM generate_series(0, 2) i;
      INSERT INTO mirrors TABLE counters;
      CREATE FUNCTION shown(n int) RETURNS int STABLE LANGUAGE sql AS 'SELECT n';
      """;

  private static final String COUNTER = "SELECT shown(n), ?::bigint FROM counters WHERE id = ?";
  private static final String MIRROR = "SELECT n, ?::bigint FROM mirrors WHERE id = ?";
  private static final String SHOWN = "CREATE OR REPLACE FUNCTION shown(n int) RETURNS int ";
  private static final int READERS = 6;

  @AutoClose
  private static Rig rig =
      new Rig(
          Rig.olderBin(),
          Rig.olderBin(),
          PostgresServer::url,
          "wal_level = logical",
          "max_slot_wal_keep_size = 1GB");

  @BeforeEach
  void reset() throws SQLException {
    rig.reset(SCHEMA);
  }

  @Test
  void eachIsFoundAmongItsPlacesAndAWrongOneFitsNone() throws Exception {
    String capture = underLoad(() -> awaitUnprobedReads(3000));
    assertThat(rig.cluster.json("capture", "show", capture).get("placed_reads").asLong())
        .isPositive();
    assertThat(rig.expectConsistent(capture).get("undecidable").asLong()).isZero();
    rig.expectConsistent(rig.replay(capture, "--slices", "6"));

    // One that has not seen the last commit passes only where that raced with it.
    JsonNode stale =
        rig.replayAfter(capture, SHOWN + "STABLE LANGUAGE sql AS 'SELECT n - 1'").expect(1).json();
    assertThat(stale.get("mismatches").asLong()).isGreaterThan(stale.get("reads").asLong() / 5);
  }

  @Test
  void noneIsAMismatchBesideAMigration() throws Exception {
    String capture =
        underLoad(
            () -> {
              awaitUnprobedReads(500);
              try (Connection deploy = rig.connect()) {
                for (int i = 0; i < 10; i++) {
                  execute(deploy, "ALTER TABLE mirrors ADD extra" + i + " int");
                  awaitUnprobedReads(50);
                }
              }
            });
    rig.expectConsistent(capture);
  }

  @Test
  void noneIsAMismatchIfItsRoutineBeginsToWrite() throws Exception {
    String capture =
        underLoad(
            () -> {
              awaitUnprobedReads(500);
              try (Connection deploy = rig.connect()) {
                execute(
                    deploy,
                    SHOWN + "LANGUAGE sql AS 'INSERT INTO visits DEFAULT VALUES; SELECT n'");
                while (run(deploy, "SELECT at FROM visits LIMIT 1").isEmpty()) {
                  Thread.sleep(20);
                }
              }
            });
    rig.expectOnlyUndecidable(rig.replay(capture));
  }

  private static void awaitUnprobedReads(int more) {
    long due = unprobedReads() + more;
    LocalCluster.awaitUntil("reads go with no probe", () -> unprobedReads() >= due);
  }

  private static long unprobedReads() {
    return Stream.of(Rig.GATEWAY, Rig.OTHER_GATEWAY)
        .mapToLong(
            it -> rig.cluster.metric(it, "reprise_gateway_unprobed_reads_total").orElseThrow())
        .sum();
  }

  private static String underLoad(Rig.Work meanwhile) throws Exception {
    var over = new AtomicBoolean();
    return rig.capture(
        () -> {
          try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> load =
                threads.submit(
                    () -> {
                      rig.clients(
                          READERS + 2,
                          (client, number) -> {
                            while (!over.get()) {
                              serve(client, number);
                            }
                          });
                      return over;
                    });
            try {
              meanwhile.run();
            } finally {
              over.set(true);
            }
            load.get();
          }
        });
  }

  private static void serve(Connection client, int number) throws Exception {
    var random = ThreadLocalRandom.current();
    int id = random.nextInt(3);
    if (number >= READERS) {
      client.setAutoCommit(false);
      run(client, "UPDATE counters SET n = n + 1 WHERE id = ?", id);
      run(client, "UPDATE mirrors SET n = n + 1 WHERE id = ?", id);
      client.commit();
      Thread.sleep(5);
      return;
    }
    if (number / 2 == 2) {
      client
          .unwrap(BaseConnection.class)
          .getQueryExecutor()
          .setPreferQueryMode(PreferQueryMode.SIMPLE);
    }
    boolean block = number / 2 == 1;
    client.setAutoCommit(!block);
    for (int i = 0; i < 8; i++) {
      run(client, i % 2 == 0 ? COUNTER : MIRROR, random.nextLong(Long.MAX_VALUE), id);
    }
    if (block) {
      client.commit();
    } else if (id == 0) {
      execute(client, "SET work_mem = '4MB'");
    }
  }
}
