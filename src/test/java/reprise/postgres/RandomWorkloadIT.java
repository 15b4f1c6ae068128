package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.postgres.GeneratedSession.attempt;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reprise.harness.Ran;
import reprise.postgres.connection.Database;
import tools.jackson.databind.JsonNode;

/**
 * Random transactions on a few rows, so that most statements wait, fail or lose a race. Statements
 * that choose their rows by changing values run only under one snapshot, where that is exact.
 */
// Cores: 3, sees 16
class RandomWorkloadIT {
  private static final String SCHEMA =
      """
      CREATE TABLE a (id int PRIMARY KEY, v int NOT NULL CHECK (v < 900), tag int UNIQUE);
      CREATE TABLE b (x int REFERENCES a ON DELETE CASCADE, y text, v int, PRIMARY KEY (x, y));
      CREATE TABLE c (id int PRIMARY KEY, v int);
      INSERT INTO a SELECT i, i, i FROM generate_series(1, 8) i;
      INSERT INTO c SELECT i, i FROM generate_series(1, 12) i;
      CREATE FUNCTION move(one int, other int) RETURNS int LANGUAGE plpgsql AS $$
      DECLARE had int;
      BEGIN
        SELECT v INTO had FROM c WHERE id = one FOR UPDATE;
        UPDATE c SET v = (v * 3 + had) % 1000 WHERE id = other;
        RETURN had;
      END $$;
      """;
  private static final List<String> ANYWHERE =
      List.of(
          "SELECT * FROM a WHERE id = #",
          "SELECT * FROM a LEFT JOIN b ON x = id JOIN c USING (id) ORDER BY id",
          "SELECT * FROM b WHERE x = #",
          "SELECT v FROM a WHERE id = # FOR UPDATE",
          "SELECT v FROM a WHERE id = # FOR SHARE",
          "SELECT v FROM c WHERE id = # FOR UPDATE NOWAIT",
          "SELECT v FROM c WHERE id IN (#, #) ORDER BY id FOR UPDATE",
          "UPDATE a SET v = (v * 7 + #) % 1000 WHERE id = # RETURNING v",
          "UPDATE a SET v = v + 1 WHERE id = # AND v % 2 = 0",
          "UPDATE a SET tag = # + # WHERE id = #",
          "UPDATE c SET v = (v * 5 + 1) % 1000 WHERE id BETWEEN # AND 6",
          "UPDATE b SET v = v * 2 % 1000 + 1 WHERE x = # AND y = 'k#'",
          "INSERT INTO a VALUES (#, #, # + #)",
          "INSERT INTO a VALUES (#, #, NULL) ON CONFLICT DO NOTHING",
          "INSERT INTO a VALUES (#, #, NULL) ON CONFLICT (id) DO UPDATE SET v = a.v / 2",
          "INSERT INTO b VALUES (#, 'k#', #)",
          "DELETE FROM a WHERE id = # AND v % 3 = 0",
          "DELETE FROM b WHERE x = # AND y = 'k#'",
          "SELECT move(#, #)");
  private static final List<String> UNDER_ONE_SNAPSHOT =
      List.of(
          "UPDATE c SET v = (SELECT count(*) FROM b) + v % 7 WHERE v % 12 = #",
          "UPDATE a SET id = # WHERE id = #", "DELETE FROM b WHERE v % 12 = #");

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
  void neverGivesAFalseMismatch() throws Exception {
    for (int seed = 0; seed < Integer.getInteger("rounds", 1); seed++) {
      int round = seed;
      rig.reset(SCHEMA);
      String capture =
          rig.capture(
              () ->
                  rig.clients(
                      12,
                      (connection, n) ->
                          work(
                              connection,
                              ANYWHERE,
                              UNDER_ONE_SNAPSHOT,
                              new SplittableRandom(round * 100 + n))));
      Ran replay = rig.replay(capture, "--allow-undecidable", "0.1");
      rig.expectConsistent(replay);
      assertThat(replay.err()).doesNotContain("undecidable write");
    }
  }

  /**
   * Each round takes a few statements. Side by side, their races may leave under 5% of the requests
   * undecidable. In turns, none is.
   */
  @Test
  void neverGivesAFalseMismatchOnWiderSql() throws Exception {
    List<String> wider = Database.script(getClass(), "wide-statements.txt").lines().toList();
    String schema = SCHEMA + Database.script(getClass(), "wide-schema.sql");
    for (int round = 0; round < Integer.getInteger("rounds", 2); round++) {
      var random = new SplittableRandom(round);
      var mix = new ArrayList<>(ANYWHERE.stream().filter(_ -> random.nextInt(3) == 0).toList());
      int first = random.nextInt(wider.size());
      IntStream.range(first, first + 8).forEach(i -> mix.add(wider.get(i % wider.size())));
      long seed = random.nextLong();
      rig.reset(schema);
      Ran replay =
          rig.replay(
              rig.capture(
                  () ->
                      rig.clients(
                          12,
                          (connection, n) ->
                              work(
                                  connection,
                                  mix,
                                  UNDER_ONE_SNAPSHOT,
                                  new SplittableRandom(seed + n)))));
      JsonNode result = rig.expectOnlyUndecidable(replay);
      assertThat(result.get("undecidable").asLong())
          .as(replay.out())
          .isLessThan(result.get("requests").asLong() / 20);

      rig.reset(schema);
      rig.expectConsistent(rig.capture(() -> takeTurns(mix, random)));
    }
  }

  /**
   * The first round takes turns, so that nothing races and all is compared. Later ones take half of
   * the statements, which leaves the order more room, and every other one runs side by side.
   */
  @Test
  void everyOrderThatTheStampsAllowGivesProductionsResults() throws Exception {
    List<String> all = Database.script(getClass(), "narrow-statements.txt").lines().toList();
    for (int round = 0; round < Integer.getInteger("rounds", 1); round++) {
      var random = new SplittableRandom(round);
      boolean whole = round == 0;
      List<String> mix = all.stream().filter(_ -> whole || random.nextBoolean()).toList();
      long seed = random.nextLong();
      boolean inTurns = round % 2 == 0;
      rig.reset(Database.script(getClass(), "narrow-schema.sql"));
      String capture =
          rig.capture(
              inTurns
                  ? () -> takeTurns(mix, random)
                  : () ->
                      rig.clients(
                          8, (it, n) -> work(it, mix, mix, new SplittableRandom(seed + n))));
      Ran replay = rig.replay(capture);
      assertThat(replay.json().get("mismatches").asLong())
          .as(() -> rig.mismatches(replay))
          .isZero();
      HostileReplay.Result hostile =
          HostileReplay.check(rig, capture, replay.json().get("run").asString(), random);
      assertThat(hostile.early()).as("requests out of order").isGreaterThan(hostile.steps() / 4);
      int undecided = hostile.undecidable();
      System.out.println("round " + round + ": " + undecided + " undecidable in a hostile order");
      if (inTurns) {
        assertThat(undecided).isZero();
      }
    }
  }

  /** One thread runs all sessions, and a statement gives up if it meets a lock. */
  private static void takeTurns(List<String> statements, SplittableRandom random)
      throws SQLException {
    var sessions = new ArrayList<Connection>();
    for (int i = 0; i < 8; i++) {
      sessions.add(rig.connect());
      Rig.execute(sessions.getLast(), "SET lock_timeout = '5ms'");
    }
    for (int i = 0; i < 2500; i++) {
      Connection session = sessions.get(random.nextInt(sessions.size()));
      if (!attempt(session, pick(statements, random)) || random.nextBoolean()) {
        attempt(session, random.nextInt(8) == 0 ? "ROLLBACK" : "COMMIT");
        attempt(
            session, random.nextInt(4) == 0 ? "BEGIN ISOLATION LEVEL REPEATABLE READ" : "BEGIN");
      }
    }
    for (Connection session : sessions) {
      session.close();
    }
  }

  private static void work(
      Connection connection,
      List<String> anywhere,
      List<String> underOneSnapshot,
      SplittableRandom random)
      throws SQLException {
    for (int i = 0; i < 250; i++) {
      int kind = random.nextInt(3);
      if (kind == 0) {
        attempt(connection, pick(anywhere, random));
        continue;
      }
      attempt(
          connection,
          "BEGIN ISOLATION LEVEL " + (kind == 1 ? "READ COMMITTED" : "REPEATABLE READ"));
      boolean alive = true;
      for (int left = random.nextInt(1, 4); left > 0 && alive; left--) {
        boolean guarded = random.nextInt(4) == 0 && attempt(connection, "SAVEPOINT s");
        alive =
            attempt(
                connection,
                pick(kind == 2 && random.nextInt(6) == 0 ? underOneSnapshot : anywhere, random));
        if (guarded && (!alive || random.nextBoolean())) {
          alive = attempt(connection, "ROLLBACK TO s");
        }
      }
      attempt(connection, random.nextInt(8) == 0 ? "ROLLBACK" : "COMMIT");
    }
  }

  /** A # becomes a number up to 12, and a ~ one up to 5. */
  private static String pick(List<String> statements, SplittableRandom random) {
    return Pattern.compile("[#~]")
        .matcher(statements.get(random.nextInt(statements.size())))
        .replaceAll(it -> Integer.toString(random.nextInt(1, it.group().equals("#") ? 13 : 6)));
  }
}
