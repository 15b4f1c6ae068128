package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.postgres.Rig.execute;
import static reprise.postgres.Rig.run;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.harness.LocalCluster;
import reprise.harness.Running;
import reprise.host.PostgresServer;
import reprise.host.TestHosts;
import reprise.pgwire.Frontend;
import reprise.pgwire.WireClient;
import reprise.runtime.Env;
import tools.jackson.databind.JsonNode;

/** Reads that go between two probes, and whose places a replay finds. */
class UnpinnedReadsIT {
  /** A lock on {@code gate} keeps a Bind from its snapshot, and the operator can plant an error. */
  private static final String SCHEMA =
      """
      CREATE TABLE counters (id int PRIMARY KEY, shelf int, n int);
      INSERT INTO counters SELECT i, i / 2, 0 FROM generate_series(0, 9) i;
      CREATE TABLE gate AS SELECT 0 AS open;
      CREATE FUNCTION shown(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n';
      CREATE OPERATOR @@@ (RIGHTARG = int, FUNCTION = shown);
      """;

  private static final String OFF_BY =
      "CREATE OR REPLACE FUNCTION shown(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n +"
          + " %d'";
  private static final String BY_KEY = "SELECT @@@ n FROM counters, gate WHERE id = $1";
  private static final String BY_SHELF = "SELECT id, @@@ n FROM counters, gate WHERE shelf = $1";

  private static final Frontend EXECUTE = new Frontend.Execute("", 0);
  private static final String WAITER = "SELECT pid FROM pg_locks WHERE NOT granted";
  private static final String WRITER =
      "SELECT pid FROM pg_locks WHERE relation = '%s'::regclass AND mode =" + " 'RowExclusiveLock'";

  /** A stalled server may get one round pinned. */
  private static final int ROUNDS = 3;

  @AutoClose
  private static Rig rig =
      new Rig(
          Rig.olderBin(),
          Rig.olderBin(),
          PostgresServer::url,
          "wal_level = logical",
          "max_slot_wal_keep_size = 1GB");

  @AutoClose private static TestHosts hosts = new TestHosts();
  private static Env env;

  @BeforeAll
  static void start(@TempDir Path folder) {
    env = hosts.loop(folder);
  }

  @BeforeEach
  void reset() throws SQLException {
    rig.reset(SCHEMA);
  }

  @Test
  void aReadIsFoundAmongItsPlacesAndAWrongOneFitsNone() throws Exception {
    String capture =
        rig.capture(
            () -> {
              try (Connection writer = rig.cluster.connect(Rig.OTHER_GATEWAY)) {
                for (int round = 0; round < ROUNDS; round++) {
                  String add = "UPDATE counters SET n = n + 10 WHERE id = " + round;
                  assertThat(
                          readAmid(
                              BY_KEY,
                              round,
                              () -> execute(writer, add),
                              () -> execute(writer, add)))
                      .containsExactly("10");
                }
              }
            });
    String run = rig.expectConsistent(capture).get("run").asString();
    assertThat(rig.cluster.json("report", run).get("placed_reads").asLong())
        .isPositive()
        .isEqualTo(placedReads(capture));
    JsonNode planted = rig.replayAfter(capture, OFF_BY.formatted(-1)).expect(1).json();
    assertThat(planted.get("undecidable").asLong()).isZero();
    assertThat(planted.get("mismatches").asLong()).isEqualTo(ROUNDS);
  }

  /** One of two commits is sent first and shows last. No probe but the read's tells them apart. */
  @ParameterizedTest
  @ValueSource(strings = {"", " ORDER BY id"})
  void aReadThatSawOnlyTheLaterOfTwoCommitsMatches(String order) throws Exception {
    String capture =
        rig.capture(
            () -> {
              try (Connection slow = rig.cluster.connect(Rig.OTHER_GATEWAY);
                  Connection quick = rig.cluster.connect(Rig.OTHER_GATEWAY);
                  Connection watcher = rig.production.connect();
                  var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int shelf = 0; shelf < ROUNDS; shelf++) {
                  int first = 2 * shelf;
                  execute(slow, "BEGIN; UPDATE counters SET n = 1 WHERE id = " + first);
                  int process = (int) run(watcher, WRITER.formatted("counters")).getFirst();
                  Running.halt(process);
                  Future<?> sent = threads.submit(() -> run(slow, "COMMIT"));
                  List<String> rows =
                      readAmid(
                          BY_SHELF + order,
                          shelf,
                          () -> run(quick, "UPDATE counters SET n = 2 WHERE id = ?", first + 1),
                          () -> {
                            Running.signal(process, "CONT");
                            sent.get();
                          });
                  assertThat(rows).containsExactly(first + "|0", first + 1 + "|2");
                }
              }
            });
    assertThat(placedReads(capture)).isPositive();
    rig.expectConsistent(capture);
    JsonNode planted = rig.replayAfter(capture, OFF_BY.formatted(-1)).json();
    assertThat(planted.get("undecidable").asLong() + planted.get("mismatches").asLong())
        .isEqualTo(ROUNDS);
  }

  @Test
  void aReadThatWaitsForAMigrationRunsBehindIt() throws Exception {
    String capture =
        rig.capture(
            () -> {
              try (Connection deploy = rig.cluster.connect(Rig.OTHER_GATEWAY);
                  Connection watcher = rig.production.connect()) {
                for (String change :
                    List.of("ALTER TABLE counters ADD note text", "UPDATE counters SET n = 5")) {
                  WireClient reader = readerOf(BY_KEY);
                  execute(deploy, "BEGIN; ALTER TABLE counters ALTER n SET DEFAULT 1;" + change);
                  var reply = say(reader, WireClient.bind("", "read", 1), EXECUTE);
                  LocalCluster.awaitUntil("the Bind waits", () -> finds(watcher, WAITER));
                  execute(deploy, "COMMIT");
                  assertThat(reply.join().rows())
                      .containsExactly(change.startsWith("ALTER") ? "0" : "5");
                  TestHosts.on(env, () -> reader.send(Frontend.Signal.TERMINATE));
                }
              }
            });
    rig.expectConsistent(capture);
  }

  /** The server comes to the pipeline's end while the gateway is paused. */
  @Test
  void aPipelineOfReadsAndWritesTakesOneRoundTrip() throws Exception {
    String capture =
        rig.capture(
            () -> {
              WireClient client = readerOf(BY_KEY);
              var messages = new ArrayList<>(WireClient.extended("BEGIN"));
              for (int id = 1; id < 4; id++) {
                messages.addAll(List.of(WireClient.bind("", "read", id), EXECUTE));
                messages.addAll(WireClient.extended("UPDATE counters SET n = n + 1"));
              }
              messages.addAll(WireClient.extended("DELETE FROM gate"));
              try (Connection locker = rig.production.connect();
                  Connection watcher = rig.production.connect()) {
                execute(locker, "BEGIN; LOCK gate");
                var reply = say(client, messages.toArray(Frontend[]::new));
                LocalCluster.awaitUntil("the Bind waits", () -> finds(watcher, WAITER));
                rig.cluster.pause(Rig.GATEWAY);
                try {
                  execute(locker, "ROLLBACK");
                  LocalCluster.awaitUntil(
                      "the last has run", () -> finds(watcher, WRITER.formatted("gate")));
                } finally {
                  rig.cluster.resume(Rig.GATEWAY);
                }
                assertThat(reply.join().rows()).containsExactly("0", "1", "2");
              }
              TestHosts.on(env, () -> client.query("COMMIT"));
              TestHosts.on(env, () -> client.send(Frontend.Signal.TERMINATE));
            });
    rig.expectConsistent(capture);
  }

  /** Among a hot row's places, one too low would often fit. */
  @Test
  void aHotCounterIsPinnedSoThatAnOffByOneIsCaught() throws Exception {
    int reads = 3000;
    String capture =
        rig.capture(
            () ->
                rig.clients(
                    8,
                    (client, number) -> {
                      for (int i = 0; i < reads / 4; i++) {
                        run(
                            client,
                            number < 4
                                ? BY_KEY.replace("$1", "?")
                                : "UPDATE counters SET n = n + 1 WHERE id = ?",
                            0);
                      }
                    }));
    assertThat(placedReads(capture)).isLessThan(reads / 10);
    rig.expectConsistent(capture);
    JsonNode planted = rig.replayAfter(capture, OFF_BY.formatted(1)).expect(1).json();
    assertThat(planted.get("mismatches").asLong()).isGreaterThan(reads * 9 / 10);
  }

  private static long placedReads(String capture) {
    return rig.cluster.json("capture", "show", capture).get("placed_reads").asLong();
  }

  /** A session with the statement {@code read}, which its gateway knows to be brief. */
  private static WireClient readerOf(String sql) {
    WireClient reader = FixedConversations.logIn(env, rig, rig.cluster.node(Rig.GATEWAY).data());
    say(reader, new Frontend.Parse("read", sql, List.of())).join();
    for (int i = 0; i < 100; i++) {
      say(reader, WireClient.bind("", "read", -1), EXECUTE).join();
    }
    return reader;
  }

  /** Both works run between the query's probes, one on each side of its snapshot. */
  private static List<String> readAmid(String sql, int argument, Rig.Work seen, Rig.Work unseen)
      throws Exception {
    WireClient reader = readerOf(sql);
    TestHosts.on(env, () -> reader.query("BEGIN"));
    try (Connection locker = rig.production.connect();
        Connection watcher = rig.production.connect()) {
      execute(locker, "BEGIN; LOCK gate");
      var bound = say(reader, WireClient.bind("rows", "read", argument));
      LocalCluster.awaitUntil("the Bind waits", () -> finds(watcher, WAITER));
      seen.run();
      execute(locker, "ROLLBACK");
      bound.join();
    }
    unseen.run();
    List<String> rows = say(reader, new Frontend.Execute("rows", 0)).join().rows();
    TestHosts.on(env, () -> reader.query("COMMIT"));
    TestHosts.on(env, () -> reader.send(Frontend.Signal.TERMINATE));
    return rows;
  }

  private static CompletableFuture<WireClient.Reply> say(WireClient client, Frontend... messages) {
    return CompletableFuture.supplyAsync(() -> client.pipeline(List.of(messages)), env)
        .thenCompose(reply -> reply);
  }

  private static boolean finds(Connection watcher, String query) {
    try {
      return !run(watcher, query).isEmpty();
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }
}
