package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.harness.LocalCluster;
import reprise.host.PostgresServer;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.postgres.connection.Database;
import reprise.postgres.order.model.TouchSet;

/** Which sessions' requests a capture orders against each other. */
class ObjectsIT {
  private static final String MARK = "SELECT true AS session_";

  @AutoClose
  private static final Rig RIG =
      new Rig(
          Rig.olderBin(),
          Rig.olderBin(),
          PostgresServer::url,
          "wal_level = logical",
          "max_slot_wal_keep_size = 1GB");

  private record Pair(String first, String second, boolean ordered) {}

  @ParameterizedTest
  @CsvSource({
    "--no-row-changes, text",
    "--no-copy, text|changes",
    "--no-copy=false, text|changes|copy"
  })
  void justThoseThatShareARowOrAValue(String option, String sources) throws Exception {
    var pairs = new ArrayList<Pair>();
    for (String line : lines("objects-apart.txt")) {
      String[] parts = line.split(" ", 2);
      if (parts[0].matches(sources)) {
        pairs.add(new Pair(parts[1].replace("@", "1"), parts[1].replace("@", "2"), false));
      }
    }
    for (String line : lines("objects-in-order.txt")) {
      String[] parts = line.split(" \\| ", 2);
      pairs.add(new Pair(parts[0], parts[1], true));
    }
    RIG.reset(Database.script(ObjectsIT.class, "objects-schema.sql"));
    String capture = RIG.newName();
    RIG.cluster.run("capture", "start", capture, option).expect(0);
    try {
      for (int i = 0; i < pairs.size(); i++) {
        run(2 * i, pairs.get(i).first);
        run(2 * i + 1, pairs.get(i).second);
      }
    } finally {
      RIG.cluster.run("capture", "stop", capture).expect(0);
    }

    Map<String, List<Touch>> touches = touchesByMark(capture);
    var wrong = new ArrayList<String>();
    for (int i = 0; i < pairs.size(); i++) {
      List<Touch> first = touches.get(MARK + 2 * i);
      List<Touch> conflicts =
          touches.get(MARK + (2 * i + 1)).stream()
              .filter(it -> first.stream().anyMatch(it::conflictsWith))
              .toList();
      if (conflicts.isEmpty() == pairs.get(i).ordered) {
        wrong.add(pairs.get(i) + " " + conflicts);
      }
    }
    assertThat(wrong).isEmpty();
  }

  @Test
  void aTakeFollowsEveryCommitOfItsTable() throws Exception {
    RIG.reset(QueueWorkers.SCHEMA);
    String take = "SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    String capture =
        RIG.capture(
            () -> {
              run(0, "BEGIN; " + take + "; DELETE FROM job WHERE id = 1; COMMIT");
              run(1, "BEGIN; INSERT INTO job VALUES (99, 0); COMMIT");
              run(2, "BEGIN; DELETE FROM job WHERE id = 2; COMMIT");
              run(3, "BEGIN; " + take + "; COMMIT");
              run(4, take);
            });

    List<Request> requests = requests(capture);
    List<Touch> last = having(requests, "ORDER BY").getLast().touches();
    assertThat(having(requests, "COMMIT").subList(0, 4))
        .map(
            it -> it.touches().stream().anyMatch(one -> last.stream().anyMatch(one::conflictsWith)))
        .containsExactly(true, true, true, true);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM job WHERE kind = 1 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
        "WITH s AS (SELECT id FROM job WHERE kind = 1 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)"
            + " UPDATE job j SET tries = 1 FROM s WHERE j.id = s.id"
      })
  void aTakeFollowsWhatMayHaveHeldRowsOfItsQueue(String take) throws Exception {
    RIG.reset(QueueWorkers.SCHEMA + "ALTER TABLE job ADD tries int");
    List<Pair> others =
        List.of(
            new Pair("INSERT INTO job VALUES (20, 0)", "COMMIT", false),
            new Pair("UPDATE job SET tries = 2 WHERE id = 2", "COMMIT", false),
            new Pair(
                take.replace("kind = 1", "kind = 0") + "; DELETE FROM job WHERE id = 2",
                "COMMIT",
                false),
            new Pair("INSERT INTO job VALUES (21, 1)", "COMMIT", true),
            new Pair("UPDATE job SET tries = 2 WHERE id = 3", "COMMIT", true),
            new Pair("UPDATE job SET kind = 0 WHERE id = 5", "COMMIT", true),
            new Pair("UPDATE job SET kind = 1 WHERE id = 4", "COMMIT", true),
            new Pair("UPDATE job SET tries = 2 WHERE id = 7", "ROLLBACK", true),
            new Pair("SELECT FROM job WHERE id = 7 FOR UPDATE", "COMMIT", true),
            new Pair(
                "TABLE job FOR UPDATE; UPDATE job SET tries = 2 WHERE id = 6", "COMMIT", true));
    String capture =
        RIG.capture(
            () -> {
              for (int i = 0; i < others.size(); i++) {
                run(i, "BEGIN; " + others.get(i).first + "; " + others.get(i).second);
              }
              run(others.size(), take);
            });

    Map<String, List<Touch>> touches = touchesByMark(capture);
    List<Touch> ofTake = having(requests(capture), "ORDER BY").getLast().touches();
    for (int i = 0; i < others.size(); i++) {
      assertThat(TouchSet.conflict(touches.get(MARK + i), ofTake))
          .as("%s", others.get(i))
          .isEqualTo(others.get(i).ordered);
    }
    RIG.expectConsistent(capture);
  }

  @Test
  void aTakeThatDoesNotFillItsLimitPassesNoInsert() throws Exception {
    RIG.reset(QueueWorkers.SCHEMA);
    String take = "SELECT id FROM job ORDER BY id LIMIT 20 FOR UPDATE SKIP LOCKED";
    String capture =
        RIG.capture(
            () -> {
              run(0, take + "; " + take + "; " + take);
              run(1, "BEGIN; INSERT INTO job VALUES (99, 0); COMMIT");
            });

    List<Request> requests = requests(capture);
    List<Touch> last = having(requests, "ORDER BY").getLast().touches();
    assertThat(having(requests, "COMMIT").getLast().touches())
        .anyMatch(one -> last.stream().anyMatch(one::conflictsWith));
  }

  /** A replay that matches settles the take's race, so no later one may have another order. */
  @Test
  void aTakeKeepsItsOrderWithLocksThatAreTakenWhileItRunsOrLater() throws Exception {
    RIG.reset(QueueWorkers.SCHEMA + "CREATE TABLE held (id int)");
    String take =
        """
        UPDATE job SET kind = 7 WHERE id = (
          SELECT id FROM job WHERE id <> ALL (SELECT id FROM held) ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)
        RETURNING id
        """;
    String capture =
        RIG.capture(
            () -> {
              try (var threads = Executors.newVirtualThreadPerTaskExecutor();
                  Connection taker = RIG.connect();
                  Connection locker = RIG.connect();
                  Connection watcher = RIG.production.connect();
                  Connection brake = RIG.production.connect()) {
                Rig.execute(brake, "BEGIN; LOCK held");
                var taken = threads.submit(() -> Rig.run(taker, take));
                LocalCluster.awaitUntil("it waits", () -> RacesIT.waiting(watcher, "Lock") > 0);
                Rig.execute(locker, "BEGIN; UPDATE job SET kind = kind + 1 WHERE id = 1");
                Rig.execute(brake, "ROLLBACK");
                taken.get();
                Rig.execute(locker, "COMMIT");
              }
              run(0, "BEGIN; UPDATE job SET kind = kind + 1 WHERE id = 3; COMMIT");
            });
    List<Request> requests = requests(capture);
    List<Touch> ofTake = having(requests, "ORDER BY").getLast().touches();
    assertThat(having(requests, "kind +"))
        .map(
            it ->
                it.touches().stream().anyMatch(one -> ofTake.stream().anyMatch(one::conflictsWith)))
        .containsExactly(true, true);
    String run = RIG.replay(capture).expect(0).json().get("run").asString();
    assertThat(HostileReplay.check(RIG, capture, run, new SplittableRandom(1)).undecided())
        .isEmpty();
  }

  @Test
  void workersOfAQueueAreExactInAHostileOrder() throws Exception {
    for (int seed = 1; seed <= Integer.getInteger("queueSeeds", 1); seed++) {
      RIG.reset(QueueWorkers.SCHEMA);
      var random = new SplittableRandom(seed);
      String capture = RIG.capture(() -> QueueWorkers.takeTurns(RIG, random));
      String run = RIG.replay(capture).expect(0).json().get("run").asString();
      assertThat(HostileReplay.check(RIG, capture, run, random).undecided()).isEmpty();
    }
  }

  private static List<Request> having(List<Request> requests, String words) {
    return requests.stream().filter(it -> it.call().statement().text().contains(words)).toList();
  }

  private static List<String> lines(String file) {
    return Database.script(ObjectsIT.class, file)
        .lines()
        .filter(it -> !it.startsWith("#"))
        .toList();
  }

  private static void run(int session, String statements) throws Exception {
    try (Connection connection = RIG.connect()) {
      Rig.execute(connection, MARK + session);
      for (String sql : statements.split("; ", -1)) {
        try {
          Rig.execute(connection, sql);
        } catch (SQLException e) {
          // Some pairs break a constraint on purpose.
          assertThat(e.getSQLState()).as(sql).isIn("23503", "23505");
        }
      }
    }
  }

  /** Leaves out the sessions' ends, which hand their connections on. */
  private static Map<String, List<Touch>> touchesByMark(String capture) {
    var bySession = new HashMap<Long, List<Touch>>();
    var byMark = new HashMap<String, List<Touch>>();
    for (Request request : requests(capture)) {
      List<Touch> own = bySession.computeIfAbsent(request.session(), _ -> new ArrayList<>());
      byMark.put(request.call().statement().text(), own);
      if (request.touches().stream().noneMatch(it -> it.table().equals("#connections"))) {
        own.addAll(request.touches());
      }
    }
    return byMark;
  }

  private static List<Request> requests(String name) {
    return CapturedRequests.of(RIG, name);
  }
}
