package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.Host;
import reprise.host.PostgresServer;
import reprise.host.TestHosts;
import reprise.host.deploy.ClusterFolder;
import reprise.replay.Cut;
import reprise.replay.TestDatabase;
import reprise.replay.coordinator.Replays;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Progress;
import reprise.vault.Vault;
import reprise.vault.Vaults;
import tools.jackson.databind.JsonNode;

/** Sliced runs and stretches on PostgreSQL, against whole runs of the same captures. */
class SlicesIT {
  private static final long SEED = Long.getLong("seed", 1);

  private static final String SECOND_GATEWAY = "test2-gateway-1";

  private static Rig rig;

  /** The second test database is there, and the third shares the first's server. */
  private static PostgresServer second;

  private static String mixed;
  private static JsonNode whole;
  private static String accepting;

  @BeforeAll
  static void start() throws Exception {
    rig =
        new Rig(
            Rig.olderBin(),
            Rig.newerBin(),
            PostgresServer::url,
            "wal_level = logical",
            "max_slot_wal_keep_size = 1GB");
    second = PostgresServer.start(Rig.newerBin(), Rig.SETTINGS);
    rig.cluster
        .run("up", "--test", rig.test.url(), "--test", second.url(), "--test-databases", "3")
        .expect(0);
    rig.reset(MixedClient.SCHEMA);
    mixed =
        rig.capture(
            () ->
                rig.clients(
                    8,
                    (connection, number) -> {
                      try (Connection direct = rig.production.connect()) {
                        new MixedClient(connection, direct, SEED, number).run(120);
                      }
                    }));
    accepting = rig.acceptingBypassesTo("rate");
    whole = rig.expectConsistent(rig.replay(mixed, accepting));
  }

  @AfterAll
  static void stop() {
    rig.close();
    second.close();
  }

  @Test
  void slicesJudgeTheRequestsOfAWholeRunAlike() {
    Ran replay = rig.replay(mixed, "--slices", "7", "--async-commit", accepting);
    JsonNode sliced = rig.expectConsistent(replay);

    assertThat(sliced.get("slices").asInt()).isEqualTo(7);
    assertThat(replay.err()).doesNotContain("failed").contains(":" + second.port() + "/reprise_2_");
    assertThat(counts(sliced)).isEqualTo(counts(whole));
    JsonNode times =
        rig.cluster.json("report", sliced.get("run").asString()).at("/speed/time/slices");
    assertThat(times.get("slices").valueStream().mapToLong(it -> it.get("requests").asLong()).sum())
        .isEqualTo(sliced.get("requests").asLong());
    assertThat(times.at("/ended/last").asDouble())
        .isBetween(times.at("/loaded/last").asDouble(), sliced.get("seconds").asDouble());
    LocalCluster.awaitUntil("no slice has left a connection", SlicesIT::isTestServerIdle);
  }

  @Test
  void aLargeDatabaseGoesOnToLaterSlices() throws Exception {
    rig.reset(MixedClient.SCHEMA + "; CREATE TABLE ballast AS SELECT generate_series(1, 200000)");
    String large =
        rig.capture(
            () ->
                rig.clients(
                    4,
                    (connection, number) -> {
                      try (Connection direct = rig.production.connect()) {
                        new MixedClient(connection, direct, SEED, number).run(120);
                      }
                    }));
    Ran sliced = rig.replay(large, "--slices", "8", accepting);
    assertThat(rig.expectConsistent(sliced).get("slices").asInt()).isEqualTo(8);
    assertThat(sliced.err()).contains("going on to a later slice").doesNotContain("failed");
    assertThat(counts(sliced.json())).isEqualTo(counts(rig.replay(large, accepting).json()));
    RunResult disturbed =
        thirdSliceAfter("DELETE FROM ballast WHERE ctid = '(0,1)'", large, sliced.json());
    assertThat(disturbed.verdict()).isEqualTo(RunResult.Verdict.INCONCLUSIVE);
    assertThat(disturbed.reason()).contains("does not hold production's rows", "ballast");
  }

  /** Runs a run's first and third slices again in one database, with someone's write between. */
  private static RunResult thirdSliceAfter(String write, String name, JsonNode sliced)
      throws SQLException {
    var credentials = new ClusterFolder(rig.cluster.folder()).load().credentials(null);
    try (var host = new Host(rig.cluster.folder().resolve("between"), credentials, Duration.ZERO)) {
      Env env = host.startLoop("between");
      Cluster cluster = rig.cluster.cluster();
      Vault vault = Vaults.connect(env, cluster);
      Manifest capture = TestHosts.on(env, () -> new Captures(env, vault).get(name));
      RunInfo whole =
          TestHosts.on(env, () -> new Runs(env, vault).info(sliced.get("run").asString()));
      TestDatabase database = PostgresBackend.testDatabase(env, cluster);
      List<Cut> cuts =
          TestHosts.on(env, () -> database.slicer().cuts(capture, whole.cuts(), Progress.NONE));
      var replays = new Replays(env, cluster, vault, database, Progress.NONE);
      TestHosts.on(
          env, () -> replays.startSlice(capture, whole.tryAt(0, whole.run() + "/first"), cuts));
      rig.cluster.psql(Rig.TEST_GATEWAY, "BEGIN READ WRITE; " + write + "; COMMIT").expect(0);
      return TestHosts.on(
          env, () -> replays.startSlice(capture, whole.tryAt(2, whole.run() + "/third"), cuts));
    }
  }

  private static boolean isTestServerIdle() {
    try (Connection server = rig.test.connect()) {
      String sessions = "SELECT pid FROM pg_stat_activity WHERE datname LIKE 'reprise%'";
      return Rig.run(server, sessions).isEmpty();
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }

  @Test
  void anUnchangedServersGatewayIsNotRestarted() {
    long before = rig.cluster.pid(SECOND_GATEWAY);

    rig.cluster.run("up", "--test", rig.test.url(), "--test", second.url()).expect(0);

    assertThat(rig.cluster.pid(SECOND_GATEWAY)).isEqualTo(before);
    assertThat(rig.cluster.folder().resolve("cluster.toml"))
        .content()
        .contains("test2 = ")
        .doesNotContain(second.password());
  }

  @Test
  void aLostServerCostsOneSlice() {
    try {
      expectWholeVerdictDespite(second::crash);
    } finally {
      second.startAgain();
    }
  }

  @Test
  void aLostGatewayCostsOneSlice() {
    try {
      expectWholeVerdictDespite(() -> rig.cluster.kill(SECOND_GATEWAY));
    } finally {
      rig.cluster.restartStopped();
    }
  }

  private static void expectWholeVerdictDespite(Runnable loss) {
    long before = replayedOnSecond();
    try (Running replay =
        rig.cluster.start(
            "replay", mixed, "--slices", "3", "--speed", "0.2", "--json", accepting)) {
      LocalCluster.awaitUntil("a slice is under way", () -> replayedOnSecond() > before + 50);
      loss.run();
      JsonNode sliced = rig.expectConsistent(replay.await());

      assertThat(sliced.get("attempts").asInt()).isGreaterThan(1);
      assertThat(counts(sliced)).isEqualTo(counts(whole));
    }
  }

  private static long replayedOnSecond() {
    return rig.cluster.metric(SECOND_GATEWAY, "reprise_replayed_requests_total").orElse(0);
  }

  @Test
  void aStretchStartsOnProductionsRows() {
    JsonNode stretch =
        rig.expectConsistent(rig.replay(mixed, "--from", "1500", "--until", "2000", accepting));

    assertThat(stretch.at("/stretch/from").asLong()).isBetween(1000L, 1500L);
    assertThat(stretch.get("requests").asLong()).isBetween(300L, 1000L);
  }

  /** The direct writes are steps of one session, and none of them opens a client's transaction. */
  @Test
  void aStretchStartsAtAWritePastTheGateways() throws Exception {
    rig.reset("CREATE TABLE t (id int PRIMARY KEY)");
    String capture =
        rig.capture(
            () -> {
              try (Connection direct = rig.production.connect()) {
                for (int i = 0; i < 40; i++) {
                  Rig.run(direct, "INSERT INTO t VALUES (?)", i);
                }
              }
              rig.cluster.psql(Rig.GATEWAY, "SELECT count(*) FROM t").expect(0);
            });

    for (long from : new long[] {30, 31}) {
      JsonNode stretch =
          rig.expectConsistent(
              rig.replay(capture, "--from", "" + from, rig.acceptingBypassesTo("t")));

      assertThat(stretch.at("/stretch/from").asLong()).isEqualTo(from);
      assertThat(stretch.get("reads_compared").asLong()).isEqualTo(1);
    }
  }

  /** The first changes some reads. The second changes only rows, in a column that nobody reads. */
  @ParameterizedTest
  @CsvSource({"transform_null_equals, on, equal", "array_nulls, off, different"})
  void aPlantedChangeIsARegressionInBoth(String setting, String value, String rows)
      throws SQLException {
    setOnTestServer("SET " + setting + " = " + value);
    try {
      JsonNode inWhole = rig.replay(mixed).expect(1).json();
      JsonNode inSlices = rig.replay(mixed, "--slices", "3").expect(1).json();

      assertThat(inSlices.get("final_state").asString()).isEqualTo(rows);
      assertThat(counts(inSlices)).isEqualTo(counts(inWhole));
    } finally {
      setOnTestServer("RESET " + setting);
    }
  }

  @Test
  void aWrongCutIsInconclusive() {
    var credentials = new ClusterFolder(rig.cluster.folder()).load().credentials(null);
    try (var host = new Host(rig.cluster.folder().resolve("wrong"), credentials, Duration.ZERO)) {
      Env env = host.startLoop("wrong");
      Cluster cluster = rig.cluster.cluster();
      Vault vault = Vaults.connect(env, cluster);
      Manifest capture = TestHosts.on(env, () -> new Captures(env, vault).get(mixed));
      var runs = new Runs(env, vault);
      List<Long> positions = List.of(1500L, 2000L);
      RunInfo info =
          TestHosts.on(env, () -> runs.info(whole.get("run").asString()))
              .withCuts(positions)
              .tryAt(0, "wrong-cut");
      TestDatabase database = PostgresBackend.testDatabase(env, cluster);
      var cuts =
          new ArrayList<>(
              TestHosts.on(env, () -> database.slicer().cuts(capture, positions, Progress.NONE)));
      Cut right = cuts.getFirst();
      cuts.set(0, new Cut(right.position(), 1300, right.digests(), right.emptied()));
      var replays = new Replays(env, cluster, vault, database, Progress.NONE);

      RunResult result = TestHosts.on(env, () -> replays.startSlice(capture, info, cuts));

      assertThat(result.verdict()).isEqualTo(RunResult.Verdict.INCONCLUSIVE);
      assertThat(result.reason()).contains("does not hold production's rows before request 1500");
      assertThat(result.counts().mismatches()).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE TEMP TABLE mine AS SELECT 1 n | SELECT n FROM mine | DROP TABLE mine | the temporary table mine
          SELECT pg_advisory_lock(1) | SELECT 1 | SELECT pg_advisory_unlock(1) | an advisory lock
          DECLARE c CURSOR WITH HOLD FOR SELECT 1 | SELECT 1 | CLOSE c | a cursor WITH HOLD
          INSERT INTO t DEFAULT VALUES | SELECT currval('t_id_seq') | SELECT lastval() | drawn a value
          """)
  void aCutMovesAwayFromWhatCannotBeCopied(String first, String use, String last, String why)
      throws Exception {
    rig.reset("CREATE TABLE t (id serial PRIMARY KEY)");
    String capture =
        rig.capture(
            () -> {
              try (Connection client = rig.connect()) {
                Rig.execute(client, "SELECT 0");
                Rig.execute(client, first);
                for (int i = 0; i < 20; i++) {
                  Rig.execute(client, use);
                }
                Rig.execute(client, last);
              }
            });

    Ran sliced = rig.replay(capture, "--slices", "2");

    assertThat(sliced.err()).contains("moves back to 4", why);
    assertThat(rig.expectConsistent(sliced).get("slices").asInt()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE bare SET UNLOGGED | changes the schema
          INSERT INTO scratch VALUES (1); DELETE FROM scratch | writes to scratch, which is unlogged
          UPDATE bare SET n = 2 | public.bare, which has no replica identity
          SELECT lo_unlink(lo_create(0)) | a large object in a way that cannot be repeated
          """)
  void whatRowChangesDoNotShowIsRefused(String sql, String why) throws Exception {
    rig.reset("CREATE UNLOGGED TABLE scratch (n int); CREATE TABLE bare AS SELECT 1 n");
    String capture = rig.capture(() -> rig.cluster.psql(Rig.GATEWAY, sql).expect(0));

    assertThat(rig.replay(capture, "--slices", "2").expect(3).out())
        .contains("can only be replayed whole", why);
  }

  @Test
  void aCaptureWithoutRowChangesIsRefused() {
    String capture = rig.newName();
    rig.cluster.run("capture", "start", capture, "--no-row-changes").expect(0);
    rig.cluster.psql(Rig.GATEWAY, "SELECT 1").expect(0);
    rig.cluster.run("capture", "stop", capture).expect(0);

    assertThat(rig.replay(capture, "--slices", "2").expect(3).out()).contains("no row changes");
    assertThat(rig.replay(capture, "--from", "2").expect(3).out()).contains("no row changes");
  }

  private static void setOnTestServer(String how) throws SQLException {
    for (PostgresServer each : List.of(rig.test, second)) {
      try (Connection server = each.connect()) {
        Rig.execute(server, "ALTER SYSTEM " + how);
        Rig.execute(server, "SELECT pg_reload_conf()");
      }
    }
  }

  private static List<JsonNode> counts(JsonNode result) {
    return Stream.of(
            "requests", "reads", "reads_compared", "mismatches", "undecidable", "interrupted")
        .map(result::required)
        .toList();
  }
}
