package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.harness.Running;
import tools.jackson.databind.JsonNode;

/** What cannot be recorded is a gap, and what cannot be repeated is never a regression. */
class HonestyIT {
  private static final String SCHEMA =
      """
      CREATE TABLE t (id int PRIMARY KEY, v float8);
      INSERT INTO t SELECT i, 0 FROM generate_series(1, 20) i;
      CREATE TABLE copied (id int, v float8);
      CREATE TABLE stamped (id int PRIMARY KEY, at timestamptz DEFAULT clock_timestamp());
      """;
  private static Rig rig;

  @BeforeAll
  static void start() {
    rig = new Rig(false);
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @BeforeEach
  void reset() throws SQLException {
    rig.reset(SCHEMA);
  }

  @Test
  void randomValuesAndAllThatDependsOnThemAreUndecidable() throws Exception {
    String capture =
        rig.capture(
            () -> {
              try (Connection connection = rig.connect()) {
                Rig.run(connection, "SELECT random()");
                Rig.run(connection, "UPDATE t SET v = random() WHERE id = 1");
                Rig.run(connection, "INSERT INTO copied SELECT id, v FROM t WHERE id = 1");
                Rig.run(connection, "SELECT v FROM copied");
                Rig.run(connection, "INSERT INTO stamped (id) VALUES (1)");
                Rig.run(connection, "SELECT id FROM stamped");
                Rig.run(connection, "SELECT at FROM stamped");
                Rig.run(connection, "DELETE FROM stamped WHERE id = 1");
                Rig.run(connection, "CREATE ROLE guest PASSWORD 'hunter2'");
              }
            });
    Ran replay = rig.replay(capture).expect(4);
    assertThat(replay.err()).contains("random()", "generated value");
    assertThat(replay.json().get("mismatches").asLong()).isZero();
    assertThat(replay.json().get("undecidable").asLong()).isEqualTo(4);

    Path report = Path.of(replay.json().get("report").asString());
    assertThat(Files.readString(report)).contains("create role").doesNotContain("hunter2");
  }

  /** The maximum of floats is in doubt by itself, and that of integers only by the race. */
  @ParameterizedTest
  @CsvSource({"v::int, had read and not locked", "v, order of rows"})
  void writesThatRaceWithCommitsAreNeverRegressions(String value, String cause) throws Exception {
    String insert = "INSERT INTO copied SELECT ?, max(%s) + min(%<s) FROM t".formatted(value);
    String capture =
        rig.capture(
            () ->
                rig.clients(
                    8,
                    (connection, number) -> {
                      for (int i = 0; i < 100; i++) {
                        Rig.run(
                            connection,
                            "UPDATE t SET v = v + 1 WHERE id = ?",
                            1 + (number + i) % 20);
                        Rig.run(connection, insert, i);
                        Rig.run(connection, "SELECT v FROM copied WHERE id = ?", i);
                      }
                    }));
    Ran replay = rig.replay(capture);
    JsonNode result = rig.expectOnlyUndecidable(replay);
    assertThat(replay.err()).contains(cause);
    assertThat(
            rig.cluster.json("report", result.get("run").asString()).at("/undecidable_statements"))
        .allSatisfy(it -> assertThat(it.toString()).contains("copied"));
  }

  @Test
  void aStopWaitsForAGatewayThatIsPausedForSomeSeconds() {
    String capture = rig.start();
    rig.cluster.psql(Rig.OTHER_GATEWAY, "UPDATE t SET v = 1").expect(0);
    rig.cluster.pause(Rig.OTHER_GATEWAY);
    Running stop = rig.cluster.start("capture", "stop", capture);
    Running.sleep(Duration.ofSeconds(14));
    rig.cluster.resume(Rig.OTHER_GATEWAY);
    stop.await().expect(0);
  }

  @Test
  void aGatewayThatMissedTheStopEndsItsRecording() throws Exception {
    String capture = rig.start();
    rig.cluster.pause(Rig.OTHER_GATEWAY);
    expectGap(capture, Rig.OTHER_GATEWAY);
    rig.cluster.resume(Rig.OTHER_GATEWAY);
    LocalCluster.awaitUntil(
        "the gateway has stopped recording",
        () -> rig.cluster.metric(Rig.OTHER_GATEWAY, "reprise_gateway_recording").orElse(1) == 0);
    rig.capture(() -> rig.cluster.psql(Rig.OTHER_GATEWAY, "UPDATE t SET v = 1").expect(0));
  }

  @Test
  void aRestartedGatewayIsAGapAndADrainedOneIsNot() throws Exception {
    String capture = rig.start();
    rig.cluster.kill(Rig.OTHER_GATEWAY);
    rig.cluster.restartStopped();
    expectGap(capture, Rig.OTHER_GATEWAY);
    rig.capture(
        () -> {
          rig.cluster.psql(Rig.OTHER_GATEWAY, "UPDATE t SET v = 1").expect(0);
          rig.cluster.run("drain", Rig.OTHER_GATEWAY).expect(0);
        });
    rig.cluster.restartStopped();
  }

  @Test
  void aStartFailsAndNamesTheSessionThatStaysInItsTransaction() throws Exception {
    try (Connection blocker = rig.connect()) {
      blocker.setAutoCommit(false);
      Object process = Rig.run(blocker, "SELECT pg_backend_pid()").getFirst();
      assertThat(rig.cluster.run("capture", "start", "blocked", "--wait", "2").expect(4).err())
          .contains("server process " + process);
      rig.cluster.psql(Rig.GATEWAY, "SELECT 1").expect(0);
    }
  }

  @Test
  void productionsOwnServerIsRefusedUnderAnotherNameAndDatabase() throws Exception {
    String alias = rig.production.url("template1").replace("127.0.0.1", "localhost");
    try (var cluster =
        LocalCluster.up("--production", rig.production.url(), "--test", alias, "--gateways", "1")) {
      cluster.run("capture", "start", "own").expect(0);
      cluster.run("capture", "stop", "own").expect(0);
      assertThat(cluster.run("restore", "own").expect(3).err()).contains("production's own server");
    }
  }

  private static void expectGap(String capture, String cause) {
    JsonNode stopped = rig.cluster.run("capture", "stop", capture, "--json").expect(3).json();
    assertThat(stopped.get("gaps").toString()).contains(cause);
  }
}
