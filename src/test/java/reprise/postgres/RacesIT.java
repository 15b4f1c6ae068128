package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchException;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.harness.LocalCluster;
import tools.jackson.databind.JsonNode;

/** Writes during which, or since whose snapshot, another session commits. */
class RacesIT {
  private static final String SCHEMA =
      """
      CREATE TABLE posts (id int PRIMARY KEY, author int, n int); INSERT INTO posts VALUES (1, 1, 0);
      CREATE FUNCTION shown(n int) RETURNS int LANGUAGE sql AS 'SELECT n';
      CREATE FUNCTION slowly(n bigint) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT n FROM pg_sleep(0.5)';
      """;
  private static final String BY_AUTHOR = "UPDATE posts SET n = slowly(7) WHERE author = 1";
  private static final String COUNTING =
      "UPDATE posts SET n = slowly((SELECT count(*) FROM posts WHERE author = 1)) WHERE id < 2 OR"
          + " id > 9";

  private static final String OTHER_PLAN =
      "DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET enable_nestloop = off; ALTER DATABASE %1$I"
          + " SET enable_mergejoin = off', current_database()); END $$";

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
  void aRaceThatTheRowCountRulesOutHidesNoRegression() throws Exception {
    assertThat(replayChanged(capture(BY_AUTHOR, 2)).get("verdict").asString())
        .isEqualTo("regressions");
  }

  @Test
  void aRaceThatNoResultShowsIsSettledByARunInWhichAllMatches() throws Exception {
    String capture = capture(COUNTING, 2);
    JsonNode first = replayChanged(capture);
    assertThat(first.get("verdict").asString()).isEqualTo("inconclusive");
    assertThat(first.get("reason").asString()).contains("would settle that");
    rig.expectConsistent(capture);
    assertThat(replayChanged(capture).get("verdict").asString()).isEqualTo("regressions");
  }

  @Test
  void aRaceThatComesOutDifferentlyIsNeverARegression() throws Exception {
    for (String write : new String[] {BY_AUTHOR, COUNTING}) {
      String capture = capture(write, 1);
      for (int run = 0; run < 2; run++) {
        JsonNode result = rig.replay(capture).expect(4).json();
        assertThat(result.get("mismatches").asLong()).isZero();
        assertThat(result.get("undecidable").asLong()).isPositive();
        assertThat(result.get("final_state").asString()).isEqualTo("different");
      }
    }
  }

  @Test
  void aNameThatWasLookedUpBeforeAWaitMayBeGoneAfterIt() throws Exception {
    rig.reset(SCHEMA + "CREATE TABLE drafts ()");
    String lookUp = "SELECT pg_relation_size('drafts'::regclass) FROM posts FOR UPDATE";
    String capture =
        rig.capture(
            () -> {
              try (Connection waiter = rig.connect();
                  Connection holder = rig.connect();
                  Connection watcher = rig.production.connect();
                  var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                Rig.execute(holder, "BEGIN; DELETE FROM posts");
                var rows = threads.submit(() -> Rig.run(waiter, lookUp));
                LocalCluster.awaitUntil("it waits", () -> waiting(watcher, "Lock") > 0);
                Rig.execute(holder, "DROP TABLE drafts; COMMIT");
                assertThat(rows.get()).isEmpty();
              }
            });
    JsonNode result = rig.replay(capture).expect(4).json();
    assertThat(result.get("mismatches").asLong()).isZero();
    assertThat(result.get("undecidable").asLong()).isOne();
  }

  @Test
  void aFailureIsRepeatedHoweverManyCommitsPassedWhileItWaited() throws Exception {
    rig.reset(
        """
        CREATE TABLE stock (id int PRIMARY KEY, n int CHECK (n >= 0)); INSERT INTO stock VALUES (1, 1), (2, 1);
        CREATE TABLE sales (item int REFERENCES stock);
        """);
    String take = "UPDATE stock SET n = n - 1 WHERE id = 1";
    String capture =
        rig.capture(
            () -> {
              try (Connection waiter = rig.connect();
                  Connection holder = rig.cluster.connect(Rig.OTHER_GATEWAY);
                  Connection other = rig.cluster.connect(Rig.OTHER_GATEWAY);
                  Connection watcher = rig.production.connect();
                  var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                learnClock(waiter);
                Rig.execute(holder, "BEGIN; " + take);
                var failed = threads.submit(() -> Rig.run(waiter, take));
                LocalCluster.awaitUntil("it waits", () -> waiting(watcher, "Lock") > 0);
                for (int i = 0; i < 40; i++) {
                  Rig.run(other, "INSERT INTO sales VALUES (2)");
                }
                // Its gateway hears of the failure only once the row is good again.
                rig.cluster.pause(Rig.GATEWAY);
                Rig.execute(holder, "COMMIT");
                LocalCluster.awaitUntil("it fails", () -> waiting(watcher, "Lock") == 0);
                Thread.sleep(200);
                Rig.run(other, "UPDATE stock SET n = 5 WHERE id = 1");
                rig.cluster.resume(Rig.GATEWAY);
                assertThatThrownBy(failed::get).hasMessageContaining("stock_n_check");
              }
            });
    rig.expectConsistent(capture);
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "ROLLBACK"})
  void aCrowdOfWaitersAllRepeatTheirLostConflict(String holdersEnd) throws Exception {
    rig.reset(SCHEMA);
    String upsert =
        "INSERT INTO posts VALUES (1, 1, 0) ON CONFLICT (id) DO UPDATE SET n = posts.n + 1";
    int crowd = 20;
    String capture =
        rig.capture(
            () -> {
              try (Connection holder = rig.cluster.connect(Rig.OTHER_GATEWAY);
                  Connection watcher = rig.production.connect();
                  var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                learnClock(holder);
                var waiters = new ArrayList<Connection>();
                for (int i = 0; i < crowd; i++) {
                  waiters.add(rig.connect());
                  Rig.execute(waiters.getLast(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT");
                }
                Rig.run(holder, upsert);
                Rig.execute(holder, "BEGIN; " + upsert);
                for (Connection waiter : waiters) {
                  threads.submit(
                      () -> {
                        try (waiter) {
                          return Rig.run(waiter, upsert);
                        }
                      });
                }
                LocalCluster.awaitUntil("all wait", () -> waiting(watcher, "Lock") == crowd);
                // Their gateway hears of the failures only once the row is locked again.
                rig.cluster.pause(Rig.GATEWAY);
                Rig.execute(holder, holdersEnd);
                LocalCluster.awaitUntil("all fail", () -> waiting(watcher, "Lock") == 0);
                Rig.execute(holder, "BEGIN; " + upsert);
                Thread.sleep(200);
                rig.cluster.resume(Rig.GATEWAY);
                Thread.sleep(1000);
                Rig.execute(holder, "ROLLBACK");
              }
            });
    rig.expectConsistent(capture);
  }

  /** An idle gateway's estimate of the server's clock lags, and no probe can follow a failure. */
  @Test
  void aFailureThatIsDatedBeforeItsCauseIsNoMismatch() throws Exception {
    rig.reset(
        SCHEMA
            + """
            CREATE FUNCTION once_taken(k int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
              FOR i IN 1..2000 LOOP
                EXIT WHEN EXISTS (SELECT FROM posts WHERE id = k);
                PERFORM pg_sleep(0.001);
              END LOOP;
              RETURN 0;
            END $$
            """);
    String capture =
        rig.capture(
            () -> {
              try (Connection loser = rig.connect();
                  Connection winner = rig.cluster.connect(Rig.OTHER_GATEWAY);
                  Connection watcher = rig.production.connect();
                  var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                learnClock(winner);
                var failed =
                    threads.submit(
                        () -> Rig.run(loser, "INSERT INTO posts VALUES (2, 1, once_taken(2))"));
                LocalCluster.awaitUntil("it runs", () -> waiting(watcher, "PgSleep") > 0);
                Rig.run(winner, "INSERT INTO posts VALUES (2, 2, 0)");
                assertThatThrownBy(failed::get).hasMessageContaining("posts_pkey");
              }
            });
    assertThat(rig.replay(capture).json().get("mismatches").asLong()).isZero();
  }

  /** A rollback has no place among the snapshots, so only the clock puts its waiter behind it. */
  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK", "ROLLBACK TO s", "SELECT 1 / 0"})
  void aReadThatWaitedForAMigrationFollowsItsRollback(String end) throws Exception {
    rig.reset(SCHEMA);
    String capture =
        rig.capture(
            () -> {
              try (Connection migration = rig.connect();
                  Connection watcher = rig.production.connect();
                  var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                Rig.execute(migration, "BEGIN; SAVEPOINT s; ALTER TABLE posts ADD title text");
                for (String read :
                    new String[] {"TABLE posts", "SELECT n FROM posts WHERE id = 1"}) {
                  threads.submit(
                      () -> {
                        try (Connection reader = rig.cluster.connect(Rig.OTHER_GATEWAY)) {
                          return Rig.run(reader, read);
                        }
                      });
                }
                LocalCluster.awaitUntil("both wait", () -> waiting(watcher, "Lock") == 2);
                assertThat(catchException(() -> Rig.execute(migration, end)) != null)
                    .isEqualTo(end.contains("/ 0"));
              }
            });
    rig.expectConsistent(capture);
  }

  /**
   * Outside a block no probe can follow it, so it is dated before the commit that it waited for.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {"ANALYZE posts", "VACUUM FULL posts", "BEGIN; ANALYZE posts; TABLE posts; COMMIT"})
  void maintenanceThatWaitedForALockIsNoMismatch(String maintenance) throws Exception {
    rig.reset(SCHEMA);
    String capture =
        rig.capture(
            () -> {
              try (Connection waiter = rig.connect();
                  Connection holder = rig.cluster.connect(Rig.OTHER_GATEWAY);
                  Connection watcher = rig.production.connect();
                  var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                Rig.execute(holder, "BEGIN; ALTER TABLE posts ALTER n SET NOT NULL");
                threads.submit(() -> catchException(() -> Rig.execute(waiter, maintenance)));
                LocalCluster.awaitUntil("it waits", () -> waiting(watcher, "Lock") == 1);
                // Its gateway's estimate of the clock falls behind by 0.5 ms a second.
                Thread.sleep(4000);
                learnClock(holder);
                Rig.execute(holder, "COMMIT");
              }
            });
    JsonNode result = rig.replay(capture).json();
    assertThat(result.get("mismatches").asLong()).isZero();
    assertThat(result.get("final_state").asString()).isEqualTo("equal");
    assertThat(result.get("undecidable").asLong())
        .isLessThan(maintenance.startsWith("BEGIN") ? 1 : 2);
  }

  /** The join stops at the first match on its inner side, and a setting swaps the sides. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE FROM a WHERE id = 3         | INSERT INTO a VALUES (3, 0)       | id  | SELECT
          UPDATE a SET id = 0 WHERE id = 3   | UPDATE a SET id = 3 WHERE id = 4  | id  | SELECT
          UPDATE a SET tag = 0 WHERE id = 3  | UPDATE a SET tag = 3 WHERE id = 4 | tag | SELECT
          DELETE FROM a WHERE id = 3         | INSERT INTO a VALUES (0, 3)       | tag | SELECT
          DELETE FROM a WHERE id = 3         | INSERT INTO a VALUES (3, 0)       | id  | INSERT INTO counts SELECT
          """)
  void aKeyThatASnapshotSeesTwiceIsNoMismatch(String free, String take, String key, String use)
      throws Exception {
    String capture =
        captureTaking(free, take, use + " count(*) FROM wanted JOIN a ON n = a." + key);
    if (!use.equals("SELECT")) {
      rig.expectConsistent(capture);
    }
    JsonNode result = rig.replayAfter(capture, OTHER_PLAN).expect(4).json();
    assertThat(result.get("mismatches").asLong()).isZero();
    assertThat(result.get("undecidable").asLong()).isPositive();
  }

  @Test
  void aKeyThatNobodyFreedHidesNoRegression() throws Exception {
    String capture =
        captureTaking(
            "DELETE FROM b WHERE id = 3",
            "INSERT INTO b VALUES (0)",
            "SELECT shown(sum(id)::int) FROM b");
    assertThat(replayChanged(capture).get("verdict").asString()).isEqualTo("regressions");
  }

  @Test
  void aKeyFromASequenceHidesNoRegression() throws Exception {
    String capture =
        captureTaking(
            "DELETE FROM drawn WHERE id + 0 = 1",
            "INSERT INTO drawn DEFAULT VALUES",
            "INSERT INTO counts SELECT shown(sum(id)::int) FROM drawn");
    assertThat(replayChanged(capture).get("verdict").asString()).isEqualTo("regressions");
  }

  /** One session frees a key after another's snapshot, and that one takes a key and goes on. */
  private static String captureTaking(String free, String take, String then) throws Exception {
    rig.reset(
        SCHEMA
            + """
            CREATE TABLE a (id int PRIMARY KEY, tag int UNIQUE);
            INSERT INTO a SELECT i, i FROM generate_series(1, 2000) i;
            CREATE TABLE b (id int PRIMARY KEY); INSERT INTO b VALUES (3);
            CREATE TABLE drawn (id serial PRIMARY KEY); INSERT INTO drawn DEFAULT VALUES;
            CREATE TABLE wanted AS SELECT 3 AS n; CREATE TABLE counts (n bigint); ANALYZE;
            """);
    return rig.capture(
        () -> {
          try (Connection taker = rig.connect();
              Connection other = rig.cluster.connect(Rig.OTHER_GATEWAY)) {
            Rig.execute(taker, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            Rig.execute(other, free);
            Rig.execute(taker, take);
            Rig.execute(taker, then);
            Rig.execute(taker, "COMMIT");
            Rig.execute(other, "SELECT * FROM counts");
          }
        });
  }

  private static void learnClock(Connection throughGateway) throws SQLException {
    for (int i = 0; i < 20; i++) {
      Rig.run(throughGateway, "SELECT 1");
    }
  }

  /** A post is inserted while the write runs, and sessions on both gateways then read them all. */
  private static String capture(String write, int author) throws Exception {
    rig.reset(SCHEMA);
    return rig.capture(
        () -> {
          try (Connection writer = rig.connect();
              Connection inserter = rig.connect();
              Connection watcher = rig.production.connect();
              var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var written = threads.submit(() -> Rig.run(writer, write));
            LocalCluster.awaitUntil(
                "the write runs", () -> written.isDone() || waiting(watcher, "PgSleep") > 0);
            Rig.run(inserter, "INSERT INTO posts VALUES (2, ?, 0)", author);
            written.get();
          }
          rig.clients(6, (reader, _) -> Rig.run(reader, "SELECT shown(n) FROM posts"));
        });
  }

  /** How many sessions wait for an event, or for one of a type. */
  static int waiting(Connection watcher, String event) {
    try {
      return Rig.run(
              watcher,
              "SELECT 1 FROM pg_stat_activity WHERE ? IN (wait_event, wait_event_type)",
              event)
          .size();
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }

  private static JsonNode replayChanged(String capture) {
    String change =
        "CREATE OR REPLACE FUNCTION shown(n int) RETURNS int LANGUAGE sql AS 'SELECT -1'";
    return rig.replayAfter(capture, change).json();
  }
}
