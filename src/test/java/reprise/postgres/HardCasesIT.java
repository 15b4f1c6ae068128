package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.harness.Running;

/** Workloads that other replay tools get wrong. */
// Cores: 3, sees 16
class HardCasesIT {
  private static final String SCHEMA =
      """
      CREATE TABLE t (id int PRIMARY KEY, v bigint NOT NULL);
      INSERT INTO t SELECT i, 0 FROM generate_series(1, 20) i;
      CREATE TABLE parent (id serial PRIMARY KEY, by int);
      CREATE TABLE child (id bigserial PRIMARY KEY, parent int REFERENCES parent,
        token uuid DEFAULT gen_random_uuid());
      CREATE TABLE things (name text PRIMARY KEY, n int, luck float8 DEFAULT random());
      CREATE TABLE events (what text, at timestamptz DEFAULT clock_timestamp());
      CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO events (what) VALUES (NEW.name); RETURN NULL; END';
      CREATE TRIGGER note AFTER INSERT OR UPDATE ON things FOR EACH ROW EXECUTE FUNCTION note();
      """;
  private static final int SHORT_SESSIONS = Integer.getInteger("shortSessions", 400);
  private static Rig rig;

  @BeforeAll
  static void start() {
    rig = new Rig(true);
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @BeforeEach
  void reset() throws SQLException {
    rig.reset(SCHEMA);
  }

  @Test
  void lockWaitsCancelsEarlierStateAndOpenTransactions() throws Exception {
    try (Connection first = rig.connect();
        Connection second = rig.cluster.connect(Rig.OTHER_GATEWAY);
        Connection direct = rig.production.connect();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Rig.execute(
          first,
          "SET datestyle = 'ISO, DMY'; SET app.tenant = 7; PREPARE q AS SELECT v FROM t WHERE id ="
              + " 1");
      for (int i = 0; i < 6; i++) {
        Rig.run(first, "UPDATE t SET v = v * 10 + ? WHERE id = 1", 0);
      }
      String capture =
          rig.capture(
              () -> {
                Rig.run(first, "SELECT '01/02/2020'::date::text || current_setting('app.tenant')");
                first.setAutoCommit(false);
                Rig.run(first, "UPDATE t SET v = v * 10 + ? WHERE id = 1", 1);
                Future<?> cancelled =
                    threads.submit(() -> Rig.run(second, "UPDATE t SET v = 99 WHERE id = 1"));
                awaitLockWait(direct);
                second.unwrap(PGConnection.class).cancelQuery();
                assertThatThrownBy(cancelled::get).hasMessageContaining("canceling statement");
                Future<?> waiter =
                    threads.submit(
                        () -> Rig.run(second, "UPDATE t SET v = v * 10 + 2 WHERE id = 1"));
                awaitLockWait(direct);
                first.commit();
                waiter.get();
                assertThat(Rig.run(first, "EXECUTE q")).containsExactly(12L);
                Rig.run(first, "UPDATE t SET v = 5 WHERE id = 2");
                threads.submit(() -> Rig.run(second, "UPDATE t SET v = 6 WHERE id = 2"));
                awaitLockWait(direct);
              });
      first.commit();
      assertThat(rig.expectConsistent(capture).get("interrupted").asLong()).isEqualTo(1);
    }
  }

  @Test
  void serialKeysThatOtherSessionsUse() throws Exception {
    String capture =
        rig.capture(
            () ->
                rig.clients(
                    20,
                    (connection, number) -> {
                      for (int i = 0; i < 40; i++) {
                        Rig.run(
                            connection,
                            "INSERT INTO parent (by) VALUES (?), (?) RETURNING id",
                            number,
                            i);
                        Object latest =
                            Rig.run(connection, "SELECT max(id) FROM parent").getFirst();
                        Rig.run(
                            connection,
                            "INSERT INTO child (parent) VALUES (?), (?), (?)",
                            latest,
                            latest,
                            1);
                        Rig.run(connection, "SELECT id, token FROM child WHERE parent = ?", latest);
                      }
                    }));
    rig.expectConsistent(capture);
  }

  @Test
  void generatedDefaultsThatNoClientAskedFor() throws Exception {
    String capture =
        rig.capture(
            () ->
                rig.clients(
                    8,
                    (connection, number) -> {
                      connection.setAutoCommit(false);
                      for (int i = 0; i < 20; i++) {
                        String name = number + "/" + i;
                        Rig.run(connection, "INSERT INTO things (name, n) VALUES (?, 0)", name);
                        Rig.run(connection, "UPDATE things SET n = n + 1 WHERE name = ?", name);
                        connection.commit();
                        Rig.run(
                            connection, "SELECT * FROM things, events WHERE name = what AND n = 1");
                      }
                    }));
    Ran replay = rig.replay(capture);
    rig.expectConsistent(replay);
    assertThat(replay.err()).doesNotContain("undecidable");
  }

  @Test
  void advisoryLocksThatOutliveTheirTransactions() throws Exception {
    rig.expectConsistent(
        rig.capture(
            () ->
                rig.clients(
                    8,
                    (connection, number) -> {
                      for (int i = 0; i < 30; i++) {
                        Rig.run(connection, "SELECT pg_advisory_lock(1)");
                        Rig.run(
                            connection,
                            "UPDATE t SET v = v * 3 % 1009 + ? WHERE id = 1 RETURNING v",
                            number);
                        Rig.run(connection, "SELECT pg_advisory_unlock(1)");
                      }
                    })));
  }

  @Test
  void everySessionPreparesItsOwnStatementUnderOneNameAndNeedsASocket() throws Exception {
    var allPrepared = new CountDownLatch(Rig.SESSIONS);
    String capture =
        rig.capture(
            () ->
                rig.clients(
                    Rig.SESSIONS,
                    (connection, number) -> {
                      connection.unwrap(PGConnection.class).setPrepareThreshold(1);
                      Rig.run(connection, "SELECT ? + " + number, 1);
                      allPrepared.countDown();
                      allPrepared.await();
                      Rig.run(connection, "SELECT ? + " + number, 2);
                    }));
    rig.expectConsistent(capture);

    rig.cluster.kill(Rig.TEST_GATEWAY);
    var limited = new ArrayList<>(List.of("prlimit", "--nofile=210"));
    limited.addAll(Running.reprise("up"));
    rig.cluster.startProgram(limited).await().expect(0);
    Ran refused = rig.replay(capture);
    rig.cluster.kill(Rig.TEST_GATEWAY);
    rig.cluster.restartStopped();
    assertThat(refused.expect(3).out() + refused.err())
        .contains("open-file limit of " + Rig.TEST_GATEWAY);
  }

  @Test
  void manyMoreShortSessionsThanTheServerAllowsAtOnce() throws Exception {
    String capture =
        rig.capture(
            () ->
                rig.clients(
                    10,
                    (_, number) -> {
                      for (int i = 0; i < SHORT_SESSIONS / 10; i++) {
                        Connection brief = rig.connect();
                        brief.setAutoCommit(i % 4 != 0);
                        Rig.run(brief, "UPDATE t SET v = v + " + i + " WHERE id = ?", 1 + number);
                        if (i % 2 == 0) {
                          brief.abort(Runnable::run);
                        } else {
                          brief.close();
                        }
                      }
                    }));
    rig.expectConsistent(capture);
  }

  @Test
  void anEmptyCaptureReplaysAndShowsNothing() throws Exception {
    assertThat(rig.cluster.run("replay", rig.capture(() -> {})).expect(4).out())
        .contains("INCONCLUSIVE", "no request to compare", "Final state: equal");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hot-row", "hot-table", "hot-write"})
  void referenceWorkloads(String workload) throws Exception {
    var load =
        new ArrayList<>(
            List.of(
                "load",
                "--workload",
                workload,
                "--sessions",
                "64",
                "--tables",
                "10",
                "--rows",
                "500"));
    load.addAll(
        List.of(
            "--rate",
            "4000",
            "--url",
            rig.cluster.url(Rig.GATEWAY),
            "--url",
            rig.cluster.url(Rig.OTHER_GATEWAY)));
    rig.cluster.run(with(load, "--init", "--seconds", "0")).expect(0);
    String capture = rig.capture(() -> rig.cluster.run(with(load, "--seconds", "2")).expect(0));
    assertThat(rig.expectConsistent(capture).get("reads").asLong()).isPositive();
  }

  private static String[] with(List<String> arguments, String... more) {
    return Stream.concat(arguments.stream(), Stream.of(more)).toArray(String[]::new);
  }

  private static void awaitLockWait(Connection direct) {
    LocalCluster.awaitUntil(
        "a statement waits for a lock",
        () -> {
          try {
            return !Rig.run(direct, "SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty();
          } catch (SQLException error) {
            throw new AssertionError(error);
          }
        });
  }
}
