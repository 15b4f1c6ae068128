package reprise.postgres;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.harness.LocalCluster;
import reprise.harness.Running;
import reprise.host.Host;
import reprise.host.deploy.ClusterFolder;
import reprise.host.deploy.Deployment;
import reprise.model.Done;
import reprise.postgres.connection.OffLoop;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.vault.Vaults;
import tools.jackson.databind.JsonNode;

/** Delays, damage, a killed command and a low limit, none of which may change a verdict. */
class SetbacksIT {
  /** Each commit of a change to t waits, for however long, while advisory lock 1 is held. */
  private static final String HOLD_COMMITS =
      """
      CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0
        AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN NULL; END';
      CREATE CONSTRAINT TRIGGER hold AFTER UPDATE ON t INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION hold();
      SELECT pg_advisory_lock(1);
      """;

  private static final String WAITERS = "SELECT 1 FROM pg_locks WHERE NOT granted";

  /** Of a start's two reading sessions, the later one takes the snapshot. */
  private static final String TAKES_THE_SNAPSHOT =
      "SELECT pid FROM pg_stat_activity WHERE application_name LIKE 'reprise % reads %'"
          + " ORDER BY backend_start DESC";

  private static Rig rig;
  private static LocalCluster cluster;

  /** Of {@link #oneWaitsForAnother}. */
  private static String capture;

  @BeforeAll
  static void start() throws Exception {
    rig = new Rig(true);
    cluster = rig.cluster;
    rig.reset(
        """
        CREATE TABLE t (id int PRIMARY KEY, v bigint NOT NULL);
        INSERT INTO t VALUES (1, 0);
        CREATE TABLE pair (LIKE t INCLUDING ALL); INSERT INTO pair VALUES (1, 0), (2, 0);
        CREATE TABLE tokens (id int PRIMARY KEY, token uuid DEFAULT gen_random_uuid());
        """);
    capture = rig.capture(SetbacksIT::oneWaitsForAnother);
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void aWaiterStaysBehindADelayedCommitAndStatusNamesIt() throws Exception {
    rig.withOwnPrograms("restore", capture).expect(0);
    try (Connection holder = cluster.connect(Rig.TEST_GATEWAY)) {
      Rig.execute(holder, HOLD_COMMITS);
      Running replay = cluster.start("replay", capture, "--no-restore", "--json");
      awaitRow(holder, WAITERS);
      var lockTimeout = new CompletableFuture<>().completeOnTimeout(null, 3500, MILLISECONDS);
      long commit =
          cluster.run("capture", "export", capture).expect(0).jsonLines().stream()
              .filter(it -> it.get("type").asString().equals("commit") && !it.has("kind"))
              .findFirst()
              .orElseThrow()
              .get("ts")
              .asLong();
      lockTimeout.join();
      assertThat(cluster.run("status").expect(0).out())
          .containsPattern("replaying " + capture + " .* \\d+ of \\d+ requests.*\\d s left")
          .contains("request " + commit + " waits for the test database");
      assertThat(Rig.run(holder, WAITERS)).as("only the commit has been sent").hasSize(1);

      List<Node> agents = cluster.cluster().nodes(Node.Role.AGENT);
      agents.forEach(agent -> cluster.pause(agent.name()));
      Rig.execute(holder, "SELECT pg_advisory_unlock(1)");
      Running.sleep(Duration.ofSeconds(1));
      agents.forEach(agent -> cluster.resume(agent.name()));
      rig.expectConsistent(replay.await());
      assertThat(Rig.run(holder, "SELECT v FROM t")).containsExactly(12L);
    }
  }

  @Test
  void someoneElsesLockIsNoRegression() throws Exception {
    rig.withOwnPrograms("restore", capture).expect(0);
    try (Connection holder = cluster.connect(Rig.TEST_GATEWAY)) {
      Rig.execute(holder, "BEGIN; SELECT FROM t FOR UPDATE");
      assertThat(rig.replay(capture, "--no-restore").expect(4).out()).contains("waited for a lock");
    }
  }

  @Test
  void someoneElsesCancelIsNoRegression() throws Exception {
    rig.withOwnPrograms("restore", capture).expect(0);
    try (Connection holder = cluster.connect(Rig.TEST_GATEWAY)) {
      Rig.execute(holder, HOLD_COMMITS);
      try (Running replay = cluster.start("replay", capture, "--no-restore")) {
        awaitRow(holder, "SELECT pg_cancel_backend(pid) FROM pg_locks WHERE NOT granted");
        assertThat(replay.await().expect(4).out()).contains("was cancelled on the test server");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneCopyWithAFlippedByteOrCutShortIsRepaired(boolean cutShort) throws Exception {
    LocalCluster.awaitUntil("all three have it", () -> verify("fewest_copies") == 3);
    long damagedBefore = damagedCopies();
    try (var files = Files.walk(cluster.dir("recorder-1").resolve("data/blobs"))) {
      for (Path path :
          files
              .filter(it -> it.toString().matches(".*%2F" + capture + "%2F[^/]*/.*durable\\.data"))
              .toList()) {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
          file.seek(file.length() - 10);
          int value = file.read();
          file.seek(file.length() - 10);
          file.write(~value);
          file.setLength(file.length() - (cutShort ? 10 : 0));
        }
      }
    }
    // The command's own read of the manifest may find the damage, before it counts repairs.
    assertThat(verify("fewest_copies")).isEqualTo(3);
    assertThat(damagedCopies()).isGreaterThan(damagedBefore);
    assertThat(verify("repaired")).isZero();
    rig.expectConsistent(capture);
  }

  @Test
  void aStopThatIsKilledWhileItOrdersCanBeRepeated() throws Exception {
    String name = rig.start();
    rig.clients(
        8,
        (connection, number) -> {
          Rig.run(connection, "INSERT INTO tokens (id) VALUES (?)", number);
          for (int i = 0; i < 2000; i++) {
            Rig.run(connection, "SELECT token FROM tokens WHERE id = ?", number);
          }
        });
    try (Running stop = cluster.start("capture", "stop", name)) {
      // The gateways record until the stop has saved what it read under its snapshot.
      LocalCluster.awaitUntil(
          "the stop has its last snapshot",
          () -> cluster.metric(Rig.GATEWAY, "reprise_gateway_recording").orElseThrow() == 0);
      assertThat(stop.isAlive()).isTrue();
    }
    assertThat(cluster.json("capture", "show", name).get("state").asString())
        .as("the kill came before the verdict")
        .isEqualTo("recording");
    try (Connection later = rig.connect()) {
      Rig.execute(later, "UPDATE t SET v = 7; UPDATE tokens SET token = DEFAULT");
      Rig.execute(later, "INSERT INTO tokens (id) VALUES (100)");
    }
    assertThat(cluster.json("capture", "stop", name).get("requests").asLong())
        .isGreaterThanOrEqualTo(8 * 2001);
    assertThat(rig.expectConsistent(name).get("reads_compared").asLong()).isEqualTo(8 * 2001);
  }

  /** A stop gets no further while its loop is in the report of its progress. */
  @Test
  void aStopTakesOverTheOrderThatAnotherHasFinished() throws Exception {
    String name = rig.start();
    try (Connection client = rig.connect()) {
      Rig.execute(client, "UPDATE t SET v = v + 1");
      Rig.run(client, "SELECT v FROM t");
    }
    var ordered = new CompletableFuture<Done>();
    var overtaken = new CompletableFuture<Done>();
    Set<String> ofFirst = ConcurrentHashMap.newKeySet();
    Set<String> ofSecond = ConcurrentHashMap.newKeySet();
    Deployment deployment = new ClusterFolder(cluster.folder()).load();
    try (var host =
        new Host(cluster.folder().resolve("stop"), deployment.credentials(null), Duration.ZERO)) {
      CompletableFuture<Manifest> first =
          stopOn(
              host.startLoop("first"),
              name,
              (phase, _, _, _) -> {
                ofFirst.add(phase);
                if (phase.startsWith("looking for writes") && ordered.complete(Done.DONE)) {
                  overtaken.join();
                }
              });
      Manifest second;
      try {
        ordered.get(2, TimeUnit.MINUTES);
        second =
            stopOn(host.startLoop("second"), name, (phase, _, _, _) -> ofSecond.add(phase)).get();
      } finally {
        overtaken.complete(Done.DONE);
      }
      assertThat(second.state()).isEqualTo(Manifest.State.COMPLETE);
      assertThat(first.get().closing()).isEqualTo(second.closing());
    }
    assertThat(ofFirst).contains("reading the statements", "ordering blocks");
    assertThat(ofSecond).doesNotContain("reading the statements", "ordering blocks");
    assertThat(rig.expectConsistent(name).get("reads_compared").asLong()).isPositive();
  }

  private static CompletableFuture<Manifest> stopOn(Env env, String name, Progress progress) {
    return new OffLoop(env)
        .start(
            () ->
                new Captures(env, Vaults.connect(env, cluster.cluster()))
                    .stop(name, PostgresBackend.captureSource(env, cluster.cluster()), progress));
  }

  @Test
  void aStartWaitsForALongTransactionAndTriesAgainAfterASlowSnapshot() throws Exception {
    try (Connection slow = rig.connect();
        Connection other = cluster.connect(Rig.OTHER_GATEWAY);
        Connection direct = rig.production.connect()) {
      Object blocker = Rig.run(slow, "SELECT pg_backend_pid()").getFirst();
      Rig.execute(slow, "BEGIN; INSERT INTO t VALUES (4, 0)");
      String increment = "UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v";
      long lapsed =
          cluster.metric(Rig.OTHER_GATEWAY, "reprise_gateway_holds_run_out_total").orElseThrow();
      try (Running start = cluster.start("capture", "start", "late")) {
        LocalCluster.awaitUntil(
            "it says what it waits for",
            () -> start.errSoFar().matches("(?s).*waiting.*server process " + blocker + " .*"));
        assertThat(start.errSoFar()).as("nobody was held back").doesNotContain("trying again");
        // The start's own server process stands still, and so does not give it a snapshot.
        var own = (Integer) Rig.run(direct, TAKES_THE_SNAPSHOT).getFirst();
        Running.halt(own);
        try {
          Rig.execute(slow, "COMMIT");
          LocalCluster.awaitUntil(
              "the hold has run out",
              () ->
                  cluster
                          .metric(Rig.OTHER_GATEWAY, "reprise_gateway_holds_run_out_total")
                          .orElseThrow()
                      > lapsed);
        } finally {
          Running.signal(own, "CONT");
        }
        while (start.isAlive()) {
          Rig.run(other, increment);
          Running.sleep(Duration.ofMillis(10));
        }
        assertThat(start.await().expect(0).err()).contains("trying again", "snapshot took longer");
      }
      Rig.run(slow, "DELETE FROM t WHERE id = 4");
    }
    cluster.run("capture", "stop", "late").expect(0);
    rig.expectConsistent("late");
  }

  /** Each long transaction begins before the last one ends, so there is no quiet moment. */
  @Test
  void aCaptureStartsAlthoughLongTransactionsAreAlwaysOpen() throws Exception {
    try (Connection oldest = rig.connect();
        Connection report = cluster.connect(Rig.OTHER_GATEWAY);
        Connection batch = rig.connect();
        Connection herald = rig.connect();
        Connection other = rig.connect()) {
      Rig.execute(oldest, "BEGIN; UPDATE pair SET v = v + 1 WHERE id = 1");
      try (Running start = cluster.start("capture", "start", "amid", "--wait", "20")) {
        LocalCluster.awaitUntil("it records early", () -> start.errSoFar().contains("waiting"));
        Rig.execute(report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(v) FROM pair");
        Rig.execute(report, "SET extra_float_digits = -5");
        Rig.execute(herald, "BEGIN; NOTIFY news, 'late'");
        Rig.execute(batch, "SET TimeZone = 'Asia/Tokyo'");
        Rig.execute(batch, "BEGIN; UPDATE pair SET v = v + 10 WHERE id = 2");
        Rig.execute(
            other, "LISTEN news; NOTIFY news, 'early'; PREPARE total AS SELECT sum(v) FROM pair");
        Rig.execute(oldest, "COMMIT");
        Rig.execute(other, "UPDATE pair SET v = v + 100 WHERE id = 1");
        start.await().expect(0);
      }
      Rig.execute(herald, "COMMIT");
      // A notification from the capture's last second is not demanded.
      Rig.execute(herald, "DO 'BEGIN PERFORM pg_sleep(1.5); END'");
      Rig.execute(other, "UPDATE pair SET v = v + 1000 WHERE id = 1; EXECUTE total");
      Rig.execute(report, "SELECT sum(v) FROM pair; COMMIT");
      Rig.execute(batch, "SELECT sum(v), timestamptz '2020-01-01 00:00Z'::text FROM pair; COMMIT");
      Rig.execute(report, "SELECT sum(v), (1 / 3::float)::text FROM pair");
      Rig.execute(batch, "SELECT v FROM pair WHERE id = 2");
    }
    JsonNode stopped = cluster.json("capture", "stop", "amid");
    assertThat(stopped.toString()).doesNotContain("open at the start", "cannot be ruled out");
    assertThat(rig.expectConsistent("amid").get("reads_compared").asLong()).isEqualTo(6);
  }

  @Test
  void whatAWriterReadBeforeTheBaseIsInDoubt() throws Exception {
    try (Connection oldest = rig.connect();
        Connection batch = rig.connect()) {
      Rig.execute(oldest, "BEGIN; UPDATE pair SET v = v + 1 WHERE id = 1");
      try (Running start = cluster.start("capture", "start", "stale", "--wait", "8")) {
        LocalCluster.awaitUntil("it records early", () -> start.errSoFar().contains("waiting"));
        Rig.execute(batch, "BEGIN; UPDATE pair SET v = (SELECT sum(v) FROM pair) WHERE id = 2");
        Rig.execute(oldest, "COMMIT");
        start.await().expect(0);
      }
      Rig.execute(batch, "COMMIT; SELECT v FROM pair WHERE id = 2");
    }
    assertThat(cluster.json("capture", "stop", "stale").toString()).contains("open at the start");
    JsonNode run = rig.replay("stale").expect(4).json();
    assertThat(run.get("mismatches").asLong()).isZero();
    assertThat(run.get("undecidable").asLong()).isEqualTo(1);
  }

  @Test
  void aLongTransactionAndOneThatOutlastsTheStopKeepTheirPlaces() throws Exception {
    try (Connection slow = rig.connect();
        Connection endless = rig.connect();
        Connection direct = rig.production.connect();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Rig.execute(direct, "SELECT pg_advisory_lock(2)");
      String name = rig.start();
      Rig.execute(endless, "BEGIN; INSERT INTO t VALUES (2, 0)");
      Future<?> waiter = threads.submit(() -> Rig.run(endless, "SELECT pg_advisory_lock(2)"));
      try {
        Rig.execute(slow, "BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO t VALUES (3, 0)");
        rig.clients(
            2,
            (connection, _) -> {
              for (int i = 0; i < 60; i++) {
                Rig.run(connection, "UPDATE t SET v = v + 1 WHERE id = 1 RETURNING v");
                Running.sleep(Duration.ofMillis(100));
              }
            });
        Rig.execute(slow, "SELECT sum(v) FROM t; COMMIT; DELETE FROM t WHERE id = 3");
        cluster.run("capture", "stop", name).expect(0);
      } finally {
        Rig.execute(direct, "SELECT pg_advisory_unlock(2)");
      }
      waiter.get();
      rig.expectConsistent(name);
    }
  }

  @Test
  void aReplayFitsTheGatewaysOpenFilesOrIsRefused() throws Exception {
    cluster
        .cluster()
        .nodes(Node.Role.GATEWAY, Node.Side.TEST)
        .forEach(gateway -> cluster.kill(gateway.name()));
    var up = new ArrayList<>(List.of("sh", "-c", "ulimit -n 191 && exec \"$@\"", "sh"));
    up.addAll(Running.reprise("up"));
    cluster.startProgram(up).await().expect(0);

    assertThat(rig.replay(sessionsAtOnce(80)).expect(3).toString())
        .contains("80 sessions at once", "open-file limit of test-gateway-1 leaves room for 40");
    rig.expectConsistent(sessionsAtOnce(40));
  }

  @Test
  void aPausedGatewayCausesNoTimeout() throws Exception {
    String query =
        "SELECT repeat('x', 1000000) FROM generate_series(1, 60), (SELECT pg_sleep(1) OFFSET 0) s";
    String name =
        rig.capture(
            () -> {
              try (Connection client = rig.connect()) {
                Rig.execute(client, "SET statement_timeout = '5s'");
                Rig.execute(client, query);
              }
            });
    List<Node> gateways = cluster.cluster().nodes(Node.Role.GATEWAY, Node.Side.TEST);
    try (Connection direct = rig.test.connect();
        Running replay = cluster.start("replay", name, "--json")) {
      awaitRow(direct, "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
      gateways.forEach(gateway -> cluster.pause(gateway.name()));
      Running.sleep(Duration.ofMillis(5200));
      gateways.forEach(gateway -> cluster.resume(gateway.name()));
      rig.expectConsistent(replay.await());
    }
  }

  private static String sessionsAtOnce(int count) throws Exception {
    var begun = new CountDownLatch(count);
    return rig.capture(
        () ->
            rig.clients(
                count,
                (connection, _) -> {
                  try {
                    Rig.run(connection, "SELECT v FROM t");
                  } finally {
                    begun.countDown();
                  }
                  begun.await();
                  Rig.run(connection, "UPDATE t SET v = v + 1 WHERE id = 1");
                }));
  }

  private static void oneWaitsForAnother() throws Exception {
    try (Connection first = rig.connect();
        Connection second = cluster.connect(Rig.OTHER_GATEWAY);
        Connection direct = rig.production.connect();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      String update = "UPDATE t SET v = v * 10 + ? WHERE id = 1 RETURNING v";
      first.setAutoCommit(false);
      second.setAutoCommit(false);
      Rig.run(first, update, 1);
      Future<List<Object>> waiter = threads.submit(() -> Rig.run(second, update, 2));
      awaitRow(direct, WAITERS);
      first.commit();
      assertThat(waiter.get()).containsExactly(12L);
      second.commit();
    }
  }

  private static long damagedCopies() {
    return cluster.metric("recorder-1", "reprise_recorder_damaged_copies_total").orElseThrow();
  }

  private static long verify(String field) {
    return cluster.json("capture", "verify", capture).get(field).asLong();
  }

  static void awaitRow(Connection connection, String query) {
    LocalCluster.awaitUntil(
        "there is a row in " + query,
        () -> {
          try {
            return !Rig.run(connection, query).isEmpty();
          } catch (SQLException error) {
            throw new AssertionError(error);
          }
        });
  }
}
