package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.harness.LocalCluster;
import reprise.harness.Running;
import reprise.host.PostgresServer;
import reprise.model.Request;
import reprise.model.Touch;
import tools.jackson.databind.JsonNode;

/** Statements that came away empty-handed, or read slowly, while others committed. */
class TriesIT {
  /** A statement that reads a gate waits while another session has locked it. */
  private static final String GATES =
      """
      CREATE TABLE first_gate (); CREATE TABLE second_gate ();
      CREATE TABLE item (id int PRIMARY KEY, version int); INSERT INTO item VALUES (1, 0), (2, 0);
      """;

  private static final String PAUSED =
      """
      CREATE FUNCTION paused() RETURNS boolean STABLE LANGUAGE plpgsql AS $$ BEGIN
        PERFORM FROM first_gate;
        RETURN true;
      END $$;
      """;

  /** The planner calls it, between a statement's first probe and its snapshot. */
  private static final String PLANNED =
      """
      CREATE FUNCTION planned() RETURNS boolean IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN PERFORM FROM second_gate; RETURN true; END';
      """;

  private static final String PRICE =
      "CREATE OR REPLACE FUNCTION price(int) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT $1 *"
          + " %s'";

  @AutoClose
  private static final Rig RIG =
      new Rig(
          Rig.olderBin(),
          Rig.olderBin(),
          PostgresServer::url,
          "wal_level = logical",
          "max_slot_wal_keep_size = 1GB");

  @AutoClose
  private static final ExecutorService THREADS = Executors.newVirtualThreadPerTaskExecutor();

  @Test
  void aLostUpdateRunsOnceAndHoldsNobodyUp() throws Exception {
    RIG.reset(GATES);
    String capture =
        RIG.capture(
            () -> {
              try (Connection winner = RIG.connect();
                  Connection loser = RIG.connect()) {
                Rig.execute(winner, "BEGIN; UPDATE item SET version = 1 WHERE id = 1");
                Rig.execute(loser, "BEGIN");
                Future<?> lost =
                    waiting(loser, "UPDATE item SET version = 7 WHERE id = 1 AND version = 0");
                Rig.execute(winner, "COMMIT");
                lost.get();
                Rig.execute(loser, "ROLLBACK");
              }
            });

    List<Request> requests = CapturedRequests.of(RIG, capture);
    long loser = having(requests, "version = 7").getFirst().session();
    assertThat(having(requests, "version = 7")).hasSize(1);
    assertThat(
            requests.stream()
                .filter(it -> it.session() == loser)
                .flatMap(it -> it.touches().stream()))
        .filteredOn(it -> it.table().startsWith("item"))
        .isNotEmpty()
        .allMatch(it -> it.mode() == Touch.Mode.READ);
    expectExact(capture);
  }

  /** The commits leave it meeting its conditions, and another row failing them. */
  @Test
  void anUpdateThatFoundNothingAtFirstKeepsThatPlace() throws Exception {
    RIG.reset(GATES + PAUSED);
    String update =
        "UPDATE item SET version = 7 WHERE id = 1 AND version = 1 AND (SELECT paused())";
    String capture =
        RIG.capture(
            () -> {
              try (Connection other = RIG.connect();
                  Connection late = RIG.connect();
                  Connection brake = RIG.production.connect()) {
                Rig.execute(brake, "BEGIN; LOCK first_gate");
                Future<?> missed = waiting(late, update);
                Rig.execute(
                    other,
                    "BEGIN; UPDATE item SET version = 5 WHERE id = 1;"
                        + " UPDATE item SET version = 1 WHERE id = 1;"
                        + " UPDATE item SET version = 5 WHERE id = 2; COMMIT");
                Rig.execute(brake, "ROLLBACK");
                missed.get();
                assertThat(Rig.run(other, "SELECT version FROM item WHERE id = 1"))
                    .containsExactly(1);
              }
            });
    RIG.expectConsistent(capture);
  }

  @Test
  void aCallThatWroteNothingIsPlacedAheadOfTheRowThatItMissed() throws Exception {
    RIG.reset(
        GATES
            + """
            CREATE PROCEDURE bump(wanted int) LANGUAGE plpgsql AS $$ BEGIN
              UPDATE item SET version = version + 1 WHERE id + 0 = wanted;
              PERFORM FROM first_gate;
            END $$;
            """);
    String capture =
        RIG.capture(
            () -> {
              try (Connection caller = RIG.connect();
                  Connection other = RIG.connect();
                  Connection brake = RIG.production.connect()) {
                Rig.execute(brake, "BEGIN; LOCK first_gate");
                Rig.execute(caller, "BEGIN");
                Future<?> call = waiting(caller, "CALL bump(3)");
                Rig.execute(other, "INSERT INTO item VALUES (3, 0)");
                Rig.execute(brake, "ROLLBACK");
                call.get();
                Rig.execute(caller, "COMMIT; CALL bump(3)");
              }
            });
    expectExact(capture);
    String change =
        "CREATE OR REPLACE PROCEDURE bump(wanted int) LANGUAGE sql AS"
            + " 'UPDATE item SET version = version + 2 WHERE id = wanted'";
    assertThat(verdictAfter(capture, change)).isEqualTo("regressions");
  }

  @Test
  void aSlowVolatileQueryFindsItsSnapshotAndNoCommitWaitsForIt() throws Exception {
    RIG.reset(
        GATES
            + """
            CREATE FUNCTION report() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE total bigint; BEGIN
              PERFORM pg_sleep(0.06);
              PERFORM FROM first_gate;
              SELECT sum(version) INTO total FROM item;
              PERFORM FROM second_gate;
              RETURN total;
            END $$;
            """);
    String count = "UPDATE item SET version = version + 1 WHERE id = 1";
    String capture =
        RIG.capture(
            () -> {
              try (Connection reader = RIG.connect();
                  Connection other = RIG.connect();
                  Connection first = RIG.production.connect();
                  Connection second = RIG.production.connect()) {
                Rig.execute(first, "BEGIN; LOCK first_gate");
                Rig.execute(second, "BEGIN; LOCK second_gate");
                Future<List<Object>> total = waiting(reader, "SELECT report()");
                for (int i = 0; i < 20; i++) {
                  Rig.execute(other, count);
                }
                Rig.execute(first, "ROLLBACK");
                awaitWaiterAt("second_gate");
                Rig.execute(other, count);
                Rig.execute(second, "ROLLBACK");
                assertThat(total.get()).containsExactly(20L);
              }
            });

    assertThat(having(CapturedRequests.of(RIG, capture), "report()"))
        .singleElement()
        .matches(it -> it.touches().stream().noneMatch(touch -> touch.table().startsWith("item")));
    RIG.expectConsistent(capture);
    String change =
        "CREATE OR REPLACE FUNCTION report() RETURNS bigint LANGUAGE sql AS 'SELECT -1'";
    assertThat(verdictAfter(capture, change)).isEqualTo("regressions");
    String refactoring =
        "CREATE OR REPLACE FUNCTION report() RETURNS bigint LANGUAGE sql AS"
            + " 'SELECT sum(version) FROM item'";
    assertThat(verdictAfter(capture, refactoring)).isEqualTo("consistent");
  }

  @Test
  void aRefusedLockFollowsItsHoldersGrantAndFreesNothing() throws Exception {
    RIG.reset(GATES);
    String test = "SELECT pg_try_advisory_xact_lock(1)::int";
    String capture =
        RIG.capture(
            () -> {
              try (Connection holder = RIG.connect();
                  Connection other = RIG.connect()) {
                Rig.execute(holder, "BEGIN");
                assertThat(Rig.run(holder, test)).containsExactly(1);
                Rig.execute(other, "BEGIN");
                assertThat(Rig.run(other, test)).containsExactly(0);
                Rig.execute(other, "ROLLBACK");
                Rig.execute(holder, "COMMIT");
                assertThat(Rig.run(other, test)).containsExactly(1);
              }
            });
    assertThat(having(CapturedRequests.of(RIG, capture), "ROLLBACK").getFirst().touches())
        .noneMatch(it -> it.table().contains("advisory"));
    expectExact(capture);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM item WHERE id > 2 AND %s ORDER BY id LIMIT 5 FOR UPDATE SKIP LOCKED",
        "DELETE FROM item WHERE id = (SELECT id FROM item WHERE id > 2 AND %s ORDER BY id LIMIT 1"
            + " FOR UPDATE SKIP LOCKED) RETURNING id"
      })
  void aTakeThatSawOnlyTheLaterOfTwoNewJobsMatches(String take) throws Exception {
    RIG.reset(GATES + PAUSED + PLANNED);
    RIG.expectConsistent(captureAmidTwoInserts(take, List.of(4)));
  }

  @Test
  void aRollupThatSawOnlyTheLaterOfTwoCommitsMatches() throws Exception {
    String total = "CREATE TABLE total (id int PRIMARY KEY, items int, amount numeric(9, 2));";
    RIG.reset(GATES + PAUSED + PLANNED + total + PRICE.formatted("1.25"));
    String capture =
        captureAmidTwoInserts(
            "INSERT INTO total SELECT 1, count(*), sum(price(id)) FROM item WHERE %s"
                + " ON CONFLICT (id) DO UPDATE SET amount = excluded.amount RETURNING items * 0",
            List.of(0));
    assertThat(RIG.expectConsistent(capture).get("undecidable").asLong()).isZero();
    // That run has settled the race.
    assertThat(verdictAfter(capture, PRICE.formatted("1.26"))).isEqualTo("regressions");
  }

  /** One of two commits is sent first and shows last. No probe tells them apart. */
  private static String captureAmidTwoInserts(String statement, List<Object> result)
      throws Exception {
    String gates = "planned() AND (SELECT paused())";
    return RIG.capture(
        () -> {
          try (Connection slow = RIG.connect();
              Connection quick = RIG.connect();
              Connection worker = RIG.connect();
              Connection beforeSnapshot = RIG.production.connect();
              Connection afterSnapshot = RIG.production.connect()) {
            Rig.execute(slow, "BEGIN; INSERT INTO item VALUES (3, 0)");
            String writer =
                "SELECT pid FROM pg_locks WHERE relation = 'item'::regclass AND mode ="
                    + " 'RowExclusiveLock'";
            int process = (int) Rig.run(beforeSnapshot, writer).getFirst();
            Rig.execute(quick, "BEGIN; INSERT INTO item VALUES (4, 0)");
            Rig.execute(beforeSnapshot, "BEGIN; LOCK second_gate");
            Rig.execute(afterSnapshot, "BEGIN; LOCK first_gate");
            Future<List<Object>> taken = waiting(worker, statement.formatted(gates));
            Running.halt(process);
            Future<?> sent = THREADS.submit(() -> Rig.run(slow, "COMMIT"));
            String client = "SELECT client_port FROM pg_stat_activity WHERE pid = " + process;
            int port = (int) Rig.run(afterSnapshot, client).getFirst();
            LocalCluster.awaitUntil("its COMMIT is sent", () -> hasUnreadInput(port));
            Rig.execute(quick, "COMMIT");
            Rig.execute(beforeSnapshot, "ROLLBACK");
            awaitWaiterAt("first_gate");
            Running.signal(process, "CONT");
            sent.get();
            Rig.execute(afterSnapshot, "ROLLBACK");
            assertThat(taken.get()).isEqualTo(result);
          }
        });
  }

  /** A row that one ID has locked and another has deleted gets a multixact. */
  @Test
  void aTakenRowIsDeletedUnderTheIdThatLockedIt() throws Exception {
    RIG.reset(GATES);
    String capture =
        RIG.capture(
            () -> {
              try (Connection worker = RIG.connect()) {
                Rig.execute(worker, "BEGIN");
                Rig.run(worker, "SELECT id FROM item ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED");
                Rig.execute(worker, "DELETE FROM item WHERE id = 1; COMMIT");
              }
            });
    try (Connection server = RIG.test.connect()) {
      String made = "SELECT mxid_age('1')";
      List<Object> before = Rig.run(server, made);
      RIG.expectConsistent(capture);
      assertThat(Rig.run(server, made)).isEqualTo(before);
    }
  }

  private static List<Request> having(List<Request> requests, String words) {
    return requests.stream().filter(it -> it.call().statement().text().contains(words)).toList();
  }

  /** Sends a statement, and returns once it waits for a lock. */
  private static Future<List<Object>> waiting(Connection session, String sql) throws Exception {
    Future<List<Object>> answer = THREADS.submit(() -> Rig.run(session, sql));
    await("SELECT 1 FROM pg_locks WHERE NOT granted");
    return answer;
  }

  private static void awaitWaiterAt(String gate) throws Exception {
    await("SELECT 1 FROM pg_locks WHERE NOT granted AND relation = '%s'::regclass".formatted(gate));
  }

  private static void await(String query) throws Exception {
    try (Connection watcher = RIG.production.connect()) {
      LocalCluster.awaitUntil(query, () -> hasRows(watcher, query));
    }
  }

  /** Whether a process has yet to read what has come from that port. */
  private static boolean hasUnreadInput(int peer) {
    String socket = ".*:%04X 01 \\w{8}:(?!0{8}).*".formatted(peer);
    try (Stream<String> sockets = Files.lines(Path.of("/proc/net/tcp"))) {
      return sockets.anyMatch(it -> it.matches(socket));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static boolean hasRows(Connection watcher, String query) {
    try {
      return !Rig.run(watcher, query).isEmpty();
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }

  private static void expectExact(String capture) throws Exception {
    String run = RIG.expectConsistent(capture).get("run").asString();
    assertThat(HostileReplay.check(RIG, capture, run, new SplittableRandom(1)).undecided())
        .isEmpty();
  }

  private static String verdictAfter(String capture, String change) {
    JsonNode result = RIG.replayAfter(capture, change).json();
    return result.get("verdict").asString();
  }
}
