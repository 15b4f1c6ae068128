package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.PostgresServer;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import tools.jackson.databind.JsonNode;

/** A whole replay goes on from a cut after each kind of loss on the test side. */
// Cores: 3
class ResumingIT {
  private static final String OF_A_REPLAY =
      " FROM pg_stat_activity WHERE datname LIKE 'reprise%' AND ";

  private static Rig rig;
  private static String mixed;
  private static JsonNode undisturbed;

  /**
   * Its 50th read sleeps on a server that has {@code transform_null_equals} on, and no antidote.
   */
  private static String sleepy;

  @BeforeAll
  static void start() throws Exception {
    rig =
        new Rig(
            Rig.olderBin(),
            Rig.olderBin(),
            PostgresServer::url,
            "wal_level = logical",
            "max_slot_wal_keep_size = 1GB");
    rig.reset(MixedClient.SCHEMA);
    mixed =
        rig.capture(
            () ->
                rig.clients(
                    8,
                    (connection, number) -> {
                      try (Connection direct = rig.production.connect()) {
                        new MixedClient(connection, direct, 1, number).run(60);
                      }
                    }));
    undisturbed = rig.expectConsistent(mixed);
    rig.reset("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
    sleepy =
        rig.capture(
            () -> {
              try (Connection client = rig.connect();
                  Connection other = rig.connect()) {
                for (int i = 1; i <= 60; i++) {
                  Rig.execute(client, "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n");
                  Rig.execute(
                      client, i == 50 ? sleep("poison") : "SELECT n = NULL FROM t WHERE id = 1");
                  if (i == 50) {
                    Rig.execute(other, sleep("bystander"));
                  }
                }
              }
            });
  }

  private static String sleep(String name) {
    return ("SELECT pg_sleep(CASE WHEN NOT n = NULL AND NOT EXISTS ("
            + "SELECT FROM pg_stat_activity WHERE application_name = 'antidote')"
            + " THEN %d ELSE 0 END) AS %s FROM t WHERE id = 1")
        .formatted(name.equals("poison") ? 600 : 2, name);
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @AfterEach
  void undoTheChange() {
    setNullEquals("off");
  }

  @Test
  void aCrashedServerAndAKilledGatewayCostOnlyTime() {
    rig.replay(mixed, "--until", "900").expect(4);
    rig.test.crash();
    rig.test.startAgain();
    rig.cluster.run("replay", mixed, "--resume", "--until", "1500").expect(4);
    rig.cluster.kill(Rig.TEST_GATEWAY);
    rig.cluster.restartStopped();

    JsonNode result = rig.expectConsistent(rig.replay(mixed, "--resume"));

    assertThat(result.get("attempts").asInt()).isEqualTo(3);
    for (String count : List.of("requests", "reads_compared", "undecidable", "final_state")) {
      assertThat(result.get(count)).as(count).isEqualTo(undisturbed.get(count));
    }
  }

  /** All reads but the 50th mismatch. Each update returns how often the row has been written. */
  @Test
  void aLostConnectionForgetsNoMismatchAndDoublesNoWrite() {
    setNullEquals("on");
    try (var antidote = new Database(ServerUrl.parse(rig.test.url()));
        Running replay = rig.cluster.start("replay", sleepy, "--speed", "max", "--json")) {
      awaitPoison();
      antidote.execute("SET application_name = antidote");
      onTestServer("SELECT pg_terminate_backend(" + poisoned().getFirst() + ")");
      JsonNode result = replay.await().expect(1).json();

      assertThat(result.get("attempts").asInt()).isEqualTo(2);
      assertThat(result.get("mismatches").asInt()).isEqualTo(59);
      assertThat(result.get("final_state").asString()).isEqualTo("equal");
    }
  }

  @Test
  void aStretchGoesOnToItsOwnEnd() {
    setNullEquals("on");
    String[] command = {
      "replay", sleepy, "--from", "20", "--until", "170", "--speed", "max", "--json"
    };
    try (var antidote = new Database(ServerUrl.parse(rig.test.url()));
        Running replay = rig.cluster.start(command)) {
      LocalCluster.awaitUntil("the poison runs", () -> !poisoned().isEmpty());
      antidote.execute("SET application_name = antidote");
      onTestServer("SELECT pg_terminate_backend(" + poisoned().getFirst() + ")");
      JsonNode result = replay.await().expect(1).json();
      JsonNode calm = rig.cluster.run(command).expect(1).json();

      assertThat(result.get("attempts").asInt()).isEqualTo(2);
      assertThat(result.get("final_state").asString()).isEqualTo("equal");
      for (String field : List.of("stretch", "requests", "mismatches")) {
        assertThat(result.get(field)).as(field).isEqualTo(calm.get(field));
      }
    }
  }

  @Test
  void aStatementThatCrashesTheServerEachTimeIsARegression() {
    setNullEquals("on");
    try (Running replay = rig.cluster.start("replay", sleepy, "--speed", "max", "--json")) {
      awaitPoison();
      CompletableFuture<Ran> ended =
          CompletableFuture.supplyAsync(replay::await, Thread::startVirtualThread);
      while (!ended.isDone()) {
        LocalCluster.awaitUntil(
            "the poison runs, or the run ends", () -> ended.isDone() || crashUnderPoison());
      }
      JsonNode result = ended.join().expect(1).json();

      assertThat(result.get("reason").asString()).contains("crashed the test server");
      assertThat(result.get("mismatches").asInt()).isEqualTo(50);
      String request =
          result.get("reason").asString().replaceFirst("(?s).*?request (\\d+) .*", "$1");
      assertThat(rig.cluster.run("explain", result.get("run").asString(), request).out())
          .contains("poison");
    }
  }

  /** The holder is idle when it is lost, and the other session is yet to skip its row. */
  @Test
  void aLostSessionsLockCausesNoMismatch() throws Exception {
    rig.reset(
        "CREATE TABLE marker (); CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job VALUES (1),"
            + " (2)");
    String take = "SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    String capture =
        rig.capture(
            () -> {
              try (Connection holder = rig.connect();
                  Connection other = rig.connect()) {
                Rig.execute(holder, "BEGIN");
                Rig.execute(holder, take);
                Rig.execute(other, "TABLE marker");
                Rig.execute(other, take);
                Rig.execute(holder, "COMMIT");
              }
            });
    replayUpToMarker(capture);

    assertThat(
            onTestServer(
                "SELECT pg_terminate_backend(pid, 60000)"
                    + OF_A_REPLAY
                    + "backend_xid IS NOT NULL"))
        .hasSize(1);

    assertThat(rig.expectConsistent(rig.replay(capture, "--resume")).get("attempts").asInt())
        .isEqualTo(2);
  }

  /** Nobody reads the wrong row, and the lost attempt has gone on to write others after the cut. */
  @Test
  void aWrongWriteBeforeTheCutIsNotHidden() throws Exception {
    rig.reset(
        "CREATE TABLE marker (); CREATE TABLE log (n int); CREATE TABLE t (id int PRIMARY KEY, ok"
            + " bool)");
    String capture =
        rig.capture(
            () -> {
              try (Connection client = rig.connect();
                  Connection open = rig.connect()) {
                Rig.execute(client, "INSERT INTO t VALUES (1, 1 = NULL)");
                Rig.execute(open, "BEGIN");
                Rig.execute(open, "INSERT INTO log VALUES (1)");
                Rig.execute(client, "INSERT INTO log VALUES (2)");
                Rig.execute(client, "TABLE marker");
                Rig.execute(open, "COMMIT");
              }
            });
    setNullEquals("on");
    replayUpToMarker(capture);
    rig.test.crash();
    rig.test.startAgain();

    assertThat(rig.replay(capture, "--resume").expect(4).json().get("reason").asString())
        .contains("other rows than production's in public.t:");
  }

  /** The lost attempt has written the row before the cut, and again behind it. */
  @Test
  void rowsThatCannotBeComparedAreWrittenAgain() throws Exception {
    rig.reset(
        "CREATE TABLE marker (); CREATE TABLE log (n int); CREATE TABLE t (id int PRIMARY KEY, n"
            + " int)");
    String capture =
        rig.capture(
            () -> {
              try (Connection client = rig.connect();
                  Connection open = rig.connect()) {
                Rig.execute(client, "INSERT INTO t VALUES (1, 1)");
                Rig.execute(open, "BEGIN");
                Rig.execute(open, "INSERT INTO log VALUES (1)");
                Rig.execute(client, "UPDATE t SET n = n + 1");
                Rig.execute(client, "TABLE marker");
                Rig.execute(open, "COMMIT");
              }
            });
    replayUpToMarker(capture);
    rig.test.crash();
    rig.test.startAgain();

    JsonNode result = rig.expectConsistent(rig.replay(capture, "--resume"));

    assertThat(result.get("attempts").asInt()).isEqualTo(2);
    assertThat(result.get("reason").asString()).doesNotContain("went on from production's rows");
  }

  @Test
  void aRunThatWentOnFromACutSaysSo() throws Exception {
    rig.reset(
        "CREATE TABLE marker (); CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE later (id int"
            + " PRIMARY KEY)");
    String capture =
        rig.capture(
            () -> {
              try (Connection client = rig.connect()) {
                Rig.execute(client, "INSERT INTO t VALUES (1)");
                Rig.execute(client, "TABLE marker");
                Rig.execute(client, "INSERT INTO later VALUES (1)");
              }
            });
    replayUpToMarker(capture);
    rig.test.crash();
    rig.test.startAgain();

    JsonNode result = rig.expectConsistent(rig.replay(capture, "--resume"));

    assertThat(result.get("reason").asString())
        .contains("went on from production's rows at request");
  }

  private static void replayUpToMarker(String capture) {
    long marker =
        rig.cluster
            .run("capture", "export", capture)
            .out()
            .lines()
            .takeWhile(it -> !it.contains("marker"))
            .count();
    rig.replay(capture, "--until", "" + marker).expect(4);
  }

  private static void awaitPoison() {
    LocalCluster.awaitUntil("the poison runs", () -> !poisoned().isEmpty());
    LocalCluster.awaitUntil(
        "all before it are judged",
        () -> rig.cluster.run("status", "--json").json().at("/replay/mismatches").asInt(0) == 49);
  }

  private static boolean crashUnderPoison() {
    return poisoned().stream()
        .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
        .anyMatch(ProcessHandle::destroyForcibly);
  }

  /** None while the server recovers. */
  private static List<String> poisoned() {
    try {
      return onTestServer(
          "SELECT pid" + OF_A_REPLAY + "wait_event = 'PgSleep' AND query ~ 'poison'");
    } catch (Failure away) {
      return List.of();
    }
  }

  private static void setNullEquals(String value) {
    LocalCluster.awaitUntil(
        "the server has the setting",
        () -> {
          try (var server = new Database(ServerUrl.parse(rig.test.url()))) {
            String before = server.text("SHOW transform_null_equals");
            server.execute("ALTER SYSTEM SET transform_null_equals = " + value);
            server.execute("SELECT pg_reload_conf()");
            return before.equals(value);
          } catch (Failure away) {
            return false;
          }
        });
  }

  private static List<String> onTestServer(String query) {
    try (var server = new Database(ServerUrl.parse(rig.test.url()))) {
      return server.column(query);
    }
  }
}
