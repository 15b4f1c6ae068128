package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.harness.Running;
import tools.jackson.databind.JsonNode;

/** A JDBC application replays with no mismatch, and real changes are found, with agents failing. */
class ApplicationIT {
  private static Rig rig;
  private static String capture;

  @BeforeAll
  static void record() throws Exception {
    rig = new Rig(true);
    rig.reset(
        Shop.SCHEMA
            + "CREATE TABLE archive AS SELECT i AS id, i AS code FROM generate_series(1, 100000) i;"
            + "CREATE INDEX archive_by_code ON archive (code)");
    capture =
        rig.capture(
            () -> {
              rig.clients(
                  24,
                  (connection, number) ->
                      new Shop(connection, number)
                          .work(
                              60,
                              number % 3 == 0
                                  ? Connection.TRANSACTION_REPEATABLE_READ
                                  : Connection.TRANSACTION_READ_COMMITTED));
              try (Connection connection = rig.connect()) {
                Rig.run(connection, "SELECT interval '26 hours 3 minutes'::text");
                for (int code = 0; code < 300; code++) {
                  Rig.run(connection, "SELECT id FROM archive WHERE code = ?", code);
                }
              }
            });
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void replaysExactlyAndADroppedIndexIsOnlySlower() {
    JsonNode before = rig.expectConsistent(capture);
    assertThat(before.get("undecidable").asLong()).isZero();
    JsonNode after = rig.expectConsistent(rig.replayAfter(capture, "DROP INDEX archive_by_code"));
    JsonNode slower =
        rig.cluster
            .run("compare", before.get("run").asString(), after.get("run").asString(), "--json")
            .json()
            .get("slower");
    assertThat(slower.get(0).get("statement").asString()).contains("FROM archive");
  }

  @Test
  void batchesKeepEachStatementsLatencyApart() throws Exception {
    String batched =
        rig.capture(
            () -> {
              try (Connection connection = rig.connect()) {
                for (int i = 0; i < 1500; i++) {
                  Rig.run(connection, "SELECT ?::int", i);
                  Rig.run(connection, "SELECT 1 FROM archive WHERE code = ? AND id > ?", i, 0);
                }
              }
            });
    String run =
        rig.expectConsistent(rig.replayAfter(batched, "DROP INDEX archive_by_code"))
            .get("run")
            .asString();
    var medians = new HashMap<String, Long>();
    for (JsonNode shape : rig.cluster.json("report", run).at("/speed/statements")) {
      medians.put(shape.get("statement").asString(), shape.at("/replay/p50_micros").asLong());
    }
    assertThat(medians.get("SELECT $1::int"))
        .isGreaterThan(5)
        .isLessThan(medians.get("SELECT 1 FROM archive WHERE code = $1 AND id > $2") / 3);
  }

  @Test
  void aChangedFunctionIsARegressionInTheStatementsThatCallIt() {
    assertThat(
            mismatchedStatements(
                "CREATE OR REPLACE FUNCTION with_tax(net numeric) RETURNS numeric"
                    + " LANGUAGE sql IMMUTABLE AS 'SELECT round(net * 1.21, 2)'"))
        .isNotEmpty()
        .allMatch(statement -> statement.contains("with_tax"));
  }

  @Test
  void aChangedSettingIsARegressionInTheResultsThatItAlters() {
    assertThat(
            mismatchedStatements(
                "DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET IntervalStyle = iso_8601',"
                    + " current_database()); END $$"))
        .anyMatch(statement -> statement.contains("interval"))
        .allMatch(statement -> statement.contains("interval") || statement.contains("recent"));
  }

  @Test
  void killedAndPausedAgentsChangeNothing() {
    Running replay = startSlowReplay();
    rig.cluster.kill("agent-1");
    rig.cluster.restartStopped();
    rig.cluster.pause("agent-2");
    Ran ran = replay.await();
    rig.cluster.resume("agent-2");
    assertThat(rig.expectConsistent(ran).get("takeovers").asInt()).isPositive();
  }

  @Test
  void aLostTestServerEndsTheRunAsInconclusive() {
    Running replay = startSlowReplay();
    rig.test.crash();
    rig.test.startAgain();
    JsonNode result = replay.await().expect(4).json();
    assertThat(result.get("verdict").asString()).isEqualTo("inconclusive");
    assertThat(result.get("reason").asString()).contains("test server");
    assertThat(result.get("mismatches").asLong()).isZero();
  }

  @Test
  void aLostTestGatewayEndsTheRunAsInconclusive() {
    Running replay = startSlowReplay();
    rig.cluster.kill(Rig.TEST_GATEWAY);
    rig.cluster.restartStopped();
    JsonNode result = replay.await().expect(4).json();
    assertThat(result.get("reason").asString()).contains("gateway");
    assertThat(result.get("mismatches").asLong()).isZero();
  }

  @Test
  void someoneElsesWriteMakesTheRunInconclusive() {
    Running replay = startSlowReplay();
    rig.cluster.psql(Rig.TEST_GATEWAY, "UPDATE archive SET id = 0 WHERE code = 7").expect(0);
    assertThat(replay.await().expect(4).json().get("verdict").asString()).isEqualTo("inconclusive");
  }

  @Test
  void aTestDatabaseWithOtherRowsIsRefused() {
    Ran refused = rig.replayAfter(capture, "DELETE FROM archive WHERE code = 7").expect(3);
    assertThat(refused.out() + refused.err()).contains("public.archive");
  }

  /** Returns once the replay has written something, with most of it still to do. */
  private static Running startSlowReplay() {
    rig.cluster.run("restore", capture).expect(0);
    Running replay =
        rig.cluster.start("replay", capture, "--no-restore", "--speed", "0.7", "--json");
    LocalCluster.awaitUntil(
        "the replay writes",
        () ->
            rig.cluster
                .psql(Rig.TEST_GATEWAY, "SELECT count(*) > 0 FROM orders")
                .out()
                .contains("t"));
    return replay;
  }

  private static List<String> mismatchedStatements(String change) {
    String run = rig.replayAfter(capture, change).expect(1).json().get("run").asString();
    return rig.cluster.run("mismatches", run).jsonLines().stream()
        .map(line -> line.get("statement").asString())
        .distinct()
        .toList();
  }
}
