package reprise.postgres;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static reprise.postgres.Rig.execute;
import static reprise.postgres.Rig.run;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;
import reprise.harness.LocalCluster;
import reprise.host.TestHosts;
import reprise.pgwire.Frontend;
import reprise.pgwire.Wire;
import reprise.pgwire.WireClient;
import reprise.runtime.Address;
import reprise.runtime.Env;
import tools.jackson.databind.JsonNode;

/** What a recording gateway must not do to production's sessions, data and log. */
class UnnoticedIT {
  private static final String ENDLESS = "SELECT pg_sleep(3600)";

  private static Rig rig;
  private static Connection direct;
  private static TestHosts hosts;
  private static Env env;

  @BeforeAll
  static void start(@TempDir Path folder) throws SQLException {
    rig = new Rig(Rig.newerBin(), Rig.newerBin());
    hosts = new TestHosts();
    env = hosts.loop(folder);
    direct = rig.production.connect();
  }

  @AfterAll
  static void stop() throws SQLException {
    direct.close();
    hosts.close();
    rig.close();
  }

  @Test
  void anIdleTransactionHoldsNoSnapshot() throws Exception {
    rig.reset("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    rig.capture(
        () -> {
          try (Connection client = simpleClient()) {
            execute(client, "BEGIN");
            for (String sql :
                List.of(
                    "TABLE t",
                    "SELECT id FROM t WHERE id = 1",
                    "UPDATE t SET id = 1 RETURNING id",
                    "SELECT 1; SELECT id FROM t FOR UPDATE",
                    "EXPLAIN TABLE t")) {
              execute(client, sql);
              assertThat(activity(client, "backend_xmin")).as(sql).isNull();
            }
          }
        });
  }

  @Test
  void theLogGetsNoValueOfAQueryThatSucceeds() throws Exception {
    rig.reset("CREATE TABLE cards (pan text)");
    Path log = rig.production.dataFolder().resolveSibling("server.log");
    rig.capture(
        () -> {
          try (Connection client = simpleClient()) {
            int before = Files.readString(log).length();
            execute(client, "CREATE ROLE bob PASSWORD 'Secret'; DROP ROLE bob");
            execute(client, "BEGIN; INSERT INTO cards VALUES ('Secret'); END");
            execute(client, "BEGIN");
            execute(client, "SELECT E'Secret\\x41'; SELECT U&'Secret!0041' UESCAPE '!'");
            assertThat(Files.readString(log).substring(before)).isEmpty();

            assertThatThrownBy(() -> execute(client, "SELECT 1 / 0")).hasMessageContaining("zero");
            execute(
                client,
                "ROLLBACK; SELECT 4111111111111111, $$Secret$$, E'Secret\\x41' /* Secret */");
            assertThat(Files.readString(log).substring(before)).doesNotContain("Secret", "41111");

            for (String bad : List.of("E'\\xff'", "U&'\\00'", "1::float(99)", "1 1")) {
              String sql = "INSERT INTO cards VALUES ('early'); COMMIT; SELECT " + bad;
              assertThatThrownBy(() -> execute(client, sql)).isInstanceOf(SQLException.class);
            }
            assertThat(run(direct, "TABLE cards")).containsExactly("Secret");
          }
        });
  }

  @Test
  void aCancelThroughAnyGatewayEndsWorkThatGoesInParts() throws Exception {
    rig.reset("CREATE TABLE t (n int)");
    String insert = "INSERT INTO t VALUES (1)";
    var batch = new ArrayList<Frontend>();
    Collections.nCopies(3000, WireClient.extended(insert)).forEach(batch::addAll);
    batch.addAll(WireClient.extended(ENDLESS));
    String capture =
        rig.capture(
            () -> {
              WireClient client = wireClient();
              for (int round = 0; round < 12; round++) {
                boolean simple = round % 4 < 2;
                var reply =
                    begin(
                        () ->
                            simple
                                ? client.query((insert + ";").repeat(3000) + ENDLESS)
                                : client.pipeline(batch));
                awaitSession(client, "backend_xid IS NOT NULL");
                Address gateway =
                    rig.cluster.node(round % 2 == 0 ? Rig.GATEWAY : Rig.OTHER_GATEWAY).data();
                TestHosts.on(env, () -> WireClient.cancel(env, gateway, client.cancelRequest()));
                assertThat(TestHosts.on(env, () -> reply).sqlState()).isEqualTo("57014");
                assertThat(TestHosts.on(env, () -> client.query("SELECT count(*) FROM t")).rows())
                    .containsExactly("0");
              }
              TestHosts.on(env, () -> client.send(Frontend.Signal.TERMINATE));
            });
    rig.expectConsistent(capture);
  }

  @Test
  void theServerSeesTheEndOfAClient() throws Exception {
    rig.reset("CREATE TABLE t (n int)");
    Rig.Work leave =
        () -> {
          for (String sql : List.of(ENDLESS, ENDLESS + "; INSERT INTO t VALUES (1)")) {
            WireClient client = wireClient();
            TestHosts.on(env, () -> client.query("SET client_connection_check_interval = 20"));
            begin(() -> client.query(sql));
            awaitSession(client, "wait_event = 'PgSleep'");
            env.execute(client.wire::close);
            SetbacksIT.awaitRow(direct, "SELECT 1 WHERE NOT EXISTS (" + session(client) + ")");
          }
          assertThat(run(direct, "TABLE t")).isEmpty();

          WireClient listening = wireClient();
          var reply = begin(() -> listening.query("SELECT 1 FROM pg_sleep(0.2); SELECT 2"));
          env.execute(listening.wire::shutdownOutput);
          assertThat(TestHosts.on(env, () -> reply).rows()).containsExactly("1", "2");
        };
    leave.run();
    rig.capture(leave);
  }

  @Test
  void aMessageOfAnySizeReachesTheServer() throws Exception {
    rig.reset("CREATE TABLE t (v text)");
    byte[] large = "x".repeat(Wire.MAX_MESSAGE_BYTES + 1).getBytes(US_ASCII);
    try (Connection client = rig.connect()) {
      assertThat(run(client, "SELECT length(?)", large)).containsExactly(large.length);
      String capture = rig.start();
      CopyIn copy = client.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t FROM STDIN");
      copy.writeToCopy(large, 0, large.length);
      copy.endCopy();
      assertThat(run(client, "SELECT length(v) FROM t")).containsExactly(large.length);
      assertThat(run(client, "SELECT length(?)", large)).containsExactly(large.length);
      assertThat(run(client, "SELECT 1")).containsExactly(1);
      assertThat(rig.cluster.run("capture", "stop", capture).expect(3).out()).contains("64 MiB");
    }
  }

  @Test
  void aQuerysFirstResultsWaitForItsLast() throws Exception {
    rig.reset("");
    rig.capture(
        () -> {
          WireClient client = wireClient();
          run(direct, "SELECT pg_advisory_lock(7)");
          var reply = begin(() -> client.query("SELECT 1; SELECT 2 FROM pg_advisory_xact_lock(7)"));
          awaitSession(client, "wait_event = 'advisory' AND now() - query_start > '0.1 s'");
          WireClient.Reply early = TestHosts.on(env, () -> completedFuture(client.partialReply()));
          run(direct, "SELECT pg_advisory_unlock(7)");
          assertThat(early.types()).isEmpty();
          assertThat(TestHosts.on(env, () -> reply).rows()).containsExactly("1", "2");
          TestHosts.on(env, () -> client.send(Frontend.Signal.TERMINATE));
        });
  }

  @Test
  void aReadKeepsThePlanThatItMadeBeforeItWaited() throws Exception {
    rig.reset(
        """
        CREATE TABLE animal (n int); CREATE TABLE cat () INHERITS (animal); CREATE TABLE dog (n int);
        INSERT INTO animal VALUES (1); INSERT INTO cat VALUES (20); INSERT INTO dog VALUES (300);
        CREATE FUNCTION factor() RETURNS int IMMUTABLE RETURN 1
        """);
    String capture =
        rig.capture(
            () -> {
              WireClient reader = wireClient();
              try (Connection migration = rig.connect()) {
                execute(
                    migration,
                    "CREATE TABLE kid () INHERITS (animal); INSERT INTO kid VALUES (4000)");
                for (String change :
                    List.of(
                        "ALTER TABLE kid NO INHERIT animal",
                        "CREATE OR REPLACE FUNCTION factor() RETURNS int IMMUTABLE RETURN 2",
                        "ALTER TABLE cat NO INHERIT animal; ALTER TABLE dog INHERIT animal")) {
                  String sum = "SELECT sum(n * factor()) FROM animal";
                  String before = run(direct, sum).getFirst().toString();
                  execute(migration, "BEGIN; LOCK cat");
                  var reply = begin(() -> reader.query(sum));
                  awaitSession(reader, "wait_event = 'relation' AND now() - query_start > '2 ms'");
                  execute(migration, change + "; COMMIT");
                  assertThat(TestHosts.on(env, () -> reply).rows()).containsExactly(before);
                }
              }
              TestHosts.on(env, () -> reader.send(Frontend.Signal.TERMINATE));
            });
    rig.expectConsistent(capture);
  }

  /** The gateway's checksum misses an old heir that came and left, as it does a very short wait. */
  @Test
  void aStalePlanThatTheGatewayMissesIsUndecidable() throws Exception {
    rig.reset(
        """
        CREATE TABLE animal (n int); CREATE TABLE cat () INHERITS (animal);
        CREATE TABLE kid (n int); CREATE TABLE newest ();
        INSERT INTO animal VALUES (1); INSERT INTO cat VALUES (20); INSERT INTO kid VALUES (300)
        """);
    String sum = "SELECT sum(n) FROM animal";
    String capture =
        rig.capture(
            () -> {
              WireClient reader = wireClient();
              Frontend[] execution = {
                new Frontend.Bind("", "sum", List.of(), List.of(), List.of()),
                new Frontend.Execute("", 0),
                Frontend.Signal.SYNC
              };
              try (Connection migration = rig.connect()) {
                execute(migration, "ALTER TABLE kid INHERIT animal");
                execute(migration, "BEGIN; LOCK cat");
                TestHosts.on(
                    env,
                    () ->
                        reader.send(
                            new Frontend.Parse("sum", sum, List.of()), Frontend.Signal.SYNC));
                var reply = begin(() -> reader.send(execution));
                awaitSession(reader, "wait_event = 'relation'");
                execute(migration, "ALTER TABLE kid NO INHERIT animal; COMMIT");
                assertThat(TestHosts.on(env, () -> reply).rows()).containsExactly("321");
                assertThat(TestHosts.on(env, () -> reader.send(execution)).rows())
                    .containsExactly("321");
              }
              TestHosts.on(env, () -> reader.send(Frontend.Signal.TERMINATE));
            });
    JsonNode result = rig.replay(capture).json();
    assertThat(result.get("verdict").asString()).isEqualTo("inconclusive");
    assertThat(result.get("mismatches").asLong()).isZero();
    assertThat(result.get("undecidable").asLong()).isEqualTo(2);
  }

  @Test
  void sessionsAreAskedForTheirStateBeforeThePause() throws Exception {
    rig.reset(
        """
        CREATE TABLE trips (n int);
        CREATE FUNCTION travel() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN SET timezone = 'Asia/Tokyo'; RETURN NULL; END $$;
        CREATE TRIGGER travel AFTER INSERT ON trips EXECUTE FUNCTION travel()
        """);
    String askedBefore =
        "SELECT prepare_time < ? FROM pg_prepared_statements"
            + " WHERE statement LIKE '%json_build_' || 'object%'";
    String zoned = "SELECT timestamptz '2020-01-01 00:00Z'::text";
    try (Connection steady = rig.connect();
        Connection changing = rig.connect();
        Connection blocker = rig.connect();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      execute(steady, "SET timezone = 'Europe/Oslo'");
      execute(blocker, "BEGIN");
      Future<String> start = threads.submit(rig::start);
      for (Connection client : List.of(steady, changing)) {
        LocalCluster.awaitUntil(
            "it has been asked",
            () ->
                assertDoesNotThrow(() -> activity(client, "query LIKE '%pg_catalog.%'"))
                    .equals(true));
      }
      run(steady, "TABLE pg_am");
      execute(changing, "INSERT INTO trips VALUES (1)");
      Object pause = run(direct, "SELECT now()").getFirst();
      execute(blocker, "COMMIT");
      String capture = start.get();
      assertThat(run(steady, zoned)).containsExactly("2020-01-01 01:00:00+01");
      assertThat(run(changing, zoned)).containsExactly("2020-01-01 09:00:00+09");
      rig.cluster.run("capture", "stop", capture).expect(0);
      assertThat(run(steady, askedBefore, pause)).containsExactly(true);
      assertThat(run(changing, askedBefore, pause)).containsExactly(false);
      rig.expectConsistent(capture);
    }
  }

  @Test
  void onlyAProcedureThatDoesCommitMakesAGap() throws Exception {
    rig.reset(
        """
        CREATE TABLE t (n int); CREATE PROCEDURE add(commits boolean) LANGUAGE plpgsql
          AS $$ BEGIN INSERT INTO t VALUES (1); IF commits THEN COMMIT; END IF; END $$
        """);
    rig.expectConsistent(
        rig.capture(() -> rig.cluster.psql(Rig.GATEWAY, "CALL add(false)").expect(0)));
    rig.capture(
        () -> {
          rig.cluster.psql(Rig.GATEWAY, "CREATE PROCEDURE noop() LANGUAGE sql AS ''").expect(0);
          rig.cluster.psql(Rig.GATEWAY, "CALL noop()").expect(0);
        });
    String capture = rig.start();
    WireClient client = wireClient();
    var behindABind = new ArrayList<Frontend>(WireClient.extended("TABLE t").subList(0, 2));
    behindABind.addAll(WireClient.extended("CALL add(true)"));
    assertThat(TestHosts.on(env, () -> client.pipeline(behindABind)).tags())
        .containsExactly("CALL");
    TestHosts.on(env, () -> client.send(Frontend.Signal.TERMINATE));
    assertThat(rig.cluster.run("capture", "stop", capture).expect(3).out())
        .contains("committed inside");
  }

  /** With the gateway paused, the second write can run only if the server already has it. */
  @Test
  void theWritesOfAPipelineDoNotWaitForEachOthersReplies() throws Exception {
    rig.reset("CREATE TABLE t (id int PRIMARY KEY, n serial); INSERT INTO t VALUES (1)");
    String capture =
        rig.capture(
            () -> {
              WireClient client = wireClient();
              var batch = new ArrayList<>(WireClient.extended("UPDATE t SET n = 0 WHERE id = 1"));
              batch.addAll(WireClient.extended("INSERT INTO t VALUES (2) RETURNING n"));
              try (Connection blocker = rig.cluster.connect(Rig.OTHER_GATEWAY)) {
                execute(blocker, "BEGIN; UPDATE t SET n = 7");
                var reply = begin(() -> client.pipeline(batch));
                awaitSession(client, "wait_event_type = 'Lock'");
                rig.cluster.pause(Rig.GATEWAY);
                try {
                  execute(blocker, "COMMIT");
                  SetbacksIT.awaitRow(direct, "SELECT 1 FROM t WHERE id = 2");
                } finally {
                  rig.cluster.resume(Rig.GATEWAY);
                }
                assertThat(TestHosts.on(env, () -> reply).rows()).containsExactly("2");
              }
              batch.addAll(WireClient.extended("DELETE FROM t"));
              WireClient.Reply failed = TestHosts.on(env, () -> client.pipeline(batch));
              assertThat(failed.tags()).containsExactly("UPDATE 1");
              assertThat(failed.sqlState()).isEqualTo("23505");
              TestHosts.on(env, () -> client.send(Frontend.Signal.TERMINATE));
            });
    rig.expectConsistent(capture);
  }

  private static WireClient wireClient() {
    return FixedConversations.logIn(env, rig, rig.cluster.node(Rig.GATEWAY).data());
  }

  /** Sends a request, and does not wait for its reply. */
  private static <T> CompletableFuture<T> begin(Supplier<CompletableFuture<T>> request) {
    return TestHosts.on(env, () -> CompletableFuture.completedFuture(request.get()));
  }

  private static String session(WireClient client) {
    return "SELECT 1 FROM pg_stat_activity WHERE pid = " + client.cancelRequest().process();
  }

  private static void awaitSession(WireClient client, String condition) {
    SetbacksIT.awaitRow(direct, session(client) + " AND " + condition);
  }

  /** One that sends each text whole, in one Query message. */
  private static Connection simpleClient() throws SQLException {
    Connection client = rig.connect();
    client
        .unwrap(BaseConnection.class)
        .getQueryExecutor()
        .setPreferQueryMode(PreferQueryMode.SIMPLE);
    return client;
  }

  private static Object activity(Connection client, String column) throws SQLException {
    int process = client.unwrap(PGConnection.class).getBackendPID();
    return run(direct, "SELECT " + column + " FROM pg_stat_activity WHERE pid = ?", process)
        .getFirst();
  }
}
