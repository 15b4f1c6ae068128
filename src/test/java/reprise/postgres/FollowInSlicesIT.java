package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.PostgresServer;
import reprise.model.Json;
import tools.jackson.databind.JsonNode;

/** Three test databases follow a capture in turns, against whole runs of the stored capture. */
class FollowInSlicesIT {
  private static final Pattern PROGRESS =
      Pattern.compile("replay: ([\\d,]+).* (\\d+) of \\d+ slices finished");
  private static final String SECOND_GATEWAY = "test2-gateway-1";

  private static Rig rig;
  private static PostgresServer second;

  private String name = "";
  private int rounds;

  @BeforeAll
  static void start() {
    rig = new Rig(Rig.olderBin(), Rig.olderBin(), PostgresServer::url, "wal_level = logical");
    second = PostgresServer.start(Rig.olderBin(), Rig.SETTINGS);
    rig.cluster
        .run("up", "--test", rig.test.url(), "--test", second.url(), "--test-databases", "3")
        .expect(0);
  }

  @AfterAll
  static void stop() {
    rig.close();
    second.close();
  }

  @BeforeEach
  void record() throws SQLException {
    rig.reset(MixedClient.SCHEMA);
    name = rig.newName();
    rig.cluster.run("capture", "start", name, "--segment", "0.5").expect(0);
  }

  @AfterEach
  void abort() {
    rig.cluster.run("capture", "abort", name);
  }

  @Test
  void aLostMachineAndALostCommandChangeNoCount() throws Exception {
    String accepting = rig.acceptingBypassesTo("rate");
    try (Running first = follow(accepting)) {
      workUntil(first, () -> first.errSoFar().contains("going on to a later slice"));
      long before = replayedOnSecond();
      workUntil(first, () -> replayedOnSecond() > before);
      rig.cluster.kill(SECOND_GATEWAY);
      second.crash();
      long finished = progress(first, 2);
      workUntil(first, () -> progress(first, 2) > finished + 2);
    }
    try (Running resumed = rig.cluster.start("replay", name, "--resume", "--json")) {
      work();
      JsonNode sliced = rig.expectConsistent(stopAndAwait(resumed));
      assertThat(sliced.get("slices").asInt()).isGreaterThan(4);
      assertThat(counts(sliced)).isEqualTo(counts(rig.replay(name, accepting).json()));
    } finally {
      second.startAgain();
      rig.cluster.restartStopped();
    }
  }

  /** The setting changes some reads. */
  @Test
  void aPlantedChangeIsFoundBeforeTheStopWithAWholeRunsRequests() throws Exception {
    setOnTestServers("SET transform_null_equals = on");
    try (Running follower = follow(rig.acceptingBypassesTo("rate"))) {
      workUntil(
          follower,
          () -> follower.errSoFar().contains("provisional mismatch") && progress(follower, 2) > 1);
      JsonNode sliced = stopAndAwait(follower).expect(1).json();
      assertThat(mismatches(sliced))
          .isNotEmpty()
          .isEqualTo(mismatches(rig.replay(name).expect(1).json()));
    } finally {
      setOnTestServers("RESET transform_null_equals");
    }
  }

  /** A slice that began between the draw and its use would fail on that. */
  @Test
  void aCutThatALaterRequestForbidsIsGivenUp() throws Exception {
    try (Running follower = follow("--speed=max");
        Connection client = rig.connect()) {
      Rig.execute(client, "LISTEN news");
      Rig.execute(client, "NOTIFY news, 'early'");
      selectUntilReplayed(follower, client);
      Rig.execute(client, "INSERT INTO entry (account) VALUES (1)");
      selectUntilReplayed(follower, client);
      selectUntilReplayed(follower, client);
      Rig.execute(client, "SELECT currval('entry_id_seq')");
      Rig.execute(client, "NOTIFY news, 'late'");
      Ran ran = stopAndAwait(follower);
      assertThat(ran.err()).contains("forbids one of the run's cuts");
      assertThat(rig.expectConsistent(ran).get("reason").asString())
          .doesNotContain("notifications");
    }
  }

  private Running follow(String option) {
    return rig.cluster.start("replay", name, "--follow", "--slices", "auto", "--json", option);
  }

  private Ran stopAndAwait(Running follower) {
    rig.cluster.run("capture", "stop", name).expect(0);
    return follower.await();
  }

  private void work() throws Exception {
    long seed = ++rounds;
    rig.clients(
        3,
        (connection, number) -> {
          try (Connection direct = rig.production.connect()) {
            new MixedClient(connection, direct, seed, number).run(12);
          }
        });
  }

  /** Each round gives at least one slice. */
  private void workUntil(Running follower, BooleanSupplier reached) throws Exception {
    for (int round = 0; !reached.getAsBoolean(); round++) {
      assertThat(round).as(follower::errSoFar).isLessThan(30);
      long finished = progress(follower, 2);
      work();
      work();
      await(follower, () -> reached.getAsBoolean() || progress(follower, 2) > finished);
    }
  }

  /** Waits until a slice has judged requests that came after all so far. */
  private void selectUntilReplayed(Running follower, Connection client) throws SQLException {
    long target = 20L * ++rounds - 10;
    for (int i = 0; i < 20; i++) {
      Rig.execute(client, "SELECT count(*) FROM entry");
    }
    await(follower, () -> progress(follower, 1) >= target && progress(follower, 2) >= rounds);
  }

  /** The requests that it last showed as replayed, or with 2 the finished slices. */
  private static long progress(Running follower, int group) {
    return PROGRESS
        .matcher(follower.errSoFar())
        .results()
        .mapToLong(it -> Long.parseLong(it.group(group).replace(",", "")))
        .max()
        .orElse(0);
  }

  private static void await(Running follower, BooleanSupplier condition) {
    try {
      LocalCluster.awaitUntil(
          "the follower is there", () -> !follower.isAlive() || condition.getAsBoolean());
    } catch (AssertionError late) {
      throw new AssertionError(follower.errSoFar(), late);
    }
    assertThat(follower.isAlive()).as(() -> follower.await().out() + follower.errSoFar()).isTrue();
  }

  private static long replayedOnSecond() {
    return rig.cluster.metric(SECOND_GATEWAY, "reprise_replayed_requests_total").orElse(0);
  }

  private static List<Long> mismatches(JsonNode result) {
    return rig.cluster
        .run("mismatches", result.get("run").asString())
        .out()
        .lines()
        .map(it -> Json.MAPPER.readTree(it).required("request").asLong())
        .toList();
  }

  private static void setOnTestServers(String how) throws SQLException {
    for (PostgresServer server : List.of(rig.test, second)) {
      ScriptRig.execute(server, "ALTER SYSTEM " + how);
      ScriptRig.execute(server, "SELECT pg_reload_conf()");
    }
  }

  private static List<JsonNode> counts(JsonNode result) {
    return Stream.of("requests", "reads", "reads_compared", "mismatches", "undecidable")
        .map(result::required)
        .toList();
  }
}
