package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import tools.jackson.databind.JsonNode;

/** Writes under READ COMMITTED during which another session commits. */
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
            LocalCluster.awaitUntil("the write runs", () -> written.isDone() || sleeps(watcher));
            Rig.run(inserter, "INSERT INTO posts VALUES (2, ?, 0)", author);
            written.get();
          }
          rig.clients(6, (reader, _) -> Rig.run(reader, "SELECT shown(n) FROM posts"));
        });
  }

  private static boolean sleeps(Connection watcher) {
    try {
      return !Rig.run(watcher, "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
          .isEmpty();
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }

  private static JsonNode replayChanged(String capture) {
    rig.withOwnPrograms("restore", capture).expect(0);
    String change =
        "CREATE OR REPLACE FUNCTION shown(n int) RETURNS int LANGUAGE sql AS 'SELECT -1'";
    rig.cluster.psql(Rig.TEST_GATEWAY, change).expect(0);
    return rig.replay(capture, "--no-restore").json();
  }
}
