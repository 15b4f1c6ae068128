package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reprise.harness.Ran;
import reprise.host.PostgresServer;
import tools.jackson.databind.JsonNode;

/**
 * Production's indexes were built under a setting that their function reads, and that is gone. No
 * restore can copy their entries, and no doubt or omission names them.
 */
class ControlIT {
  private static final String SCHEMA =
      """
      CREATE TABLE t (id int PRIMARY KEY, v int);
      INSERT INTO t SELECT i, 0 FROM generate_series(1, 20) i;
      CREATE TABLE marks (id int, v int);
      INSERT INTO marks SELECT * FROM t;
      CREATE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
      CREATE FUNCTION slot(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS $$ BEGIN RETURN $1 + coalesce(nullif(current_setting('shop.step', true), ''), '1')::int; END $$;
      CREATE FUNCTION ask(q text, OUT n int) LANGUAGE plpgsql
        AS $$ BEGIN EXECUTE 'SELECT ' || q INTO n; END $$;
      CREATE FUNCTION run(q text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE q; END';
      CREATE VIEW dice AS SELECT floor(random())::int AS roll;
      CREATE MATERIALIZED VIEW fresh AS SELECT 1 AS n;
      CREATE MATERIALIZED VIEW rolled AS SELECT roll FROM dice;
      CREATE TABLE stock AS SELECT 1 AS n;
      CREATE MATERIALIZED VIEW stale AS TABLE stock;
      UPDATE stock SET n = 2;
      SET shop.step = 0;
      CREATE INDEX ON t (slot(id));
      CREATE INDEX ON marks (slot(id));
      """;

  private static final String OTHER_PRICE =
      "CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT 9'";

  private static Rig rig;
  private static PostgresServer control;
  private static String reads;
  private static String write;

  private static String slotPlus(int step) {
    return "CREATE OR REPLACE FUNCTION slot(int) RETURNS int IMMUTABLE LANGUAGE plpgsql"
        + (" AS 'BEGIN RETURN $1 + " + step + "; END'");
  }

  @BeforeAll
  static void start() throws Exception {
    rig = new Rig(true);
    control = PostgresServer.start(Rig.olderBin(), "fsync = off");
    rig.cluster.run("up", "--control", control.url()).expect(0);
    rig.reset(SCHEMA);
    reads = capture("SELECT id FROM t WHERE slot(id) = 5", "SELECT price(4)", "SELECT random()");
    write = capture("UPDATE marks SET v = 1 WHERE slot(id) = 5");
  }

  private static String capture(String... statements) throws Exception {
    return rig.capture(
        () -> {
          try (Connection connection = rig.connect()) {
            Rig.execute(connection, "SET enable_seqscan = off");
            for (String statement : statements) {
              Rig.run(connection, statement);
            }
          }
        });
  }

  @AfterAll
  static void stop() {
    rig.close();
    control.close();
  }

  private static void expect(Ran replay, int code, int mismatches, int undecidable, String reason) {
    JsonNode result = replay.expect(code).json();
    assertThat(result.get("reason").asString()).contains(reason);
    assertThat(result.get("mismatches").asInt()).isEqualTo(mismatches);
    assertThat(result.get("undecidable").asInt()).isEqualTo(undecidable);
  }

  @Test
  void aResultThatTheControlGivesTooIsUndecidable() throws Exception {
    Ran replay = rig.replay(reads, "--allow-undecidable", "100");
    expect(replay, 4, 0, 2, "The control server gave the test server's result for 1 of");
    assertThat(rig.mismatches(replay)).doesNotContain("slot");
    assertThat(Files.readString(Path.of(replay.json().get("report").asString())))
        .contains("The control server gave", "slot(id)");
  }

  @Test
  void aResultThatOnlyTheTestServerGivesIsARegressionUnlessItIsByChance() {
    Ran replay = rig.replayAfter(reads, OTHER_PRICE);
    expect(replay, 1, 1, 2, "result for 1 of");
    assertThat(rig.mismatches(replay)).contains("price(4)").doesNotContain("slot", "random");
  }

  @Test
  void cleanLeavesNoDatabaseOnTheControl() throws SQLException {
    String restores = "SELECT datname FROM pg_database WHERE datname ~ '^reprise_'";
    rig.replay(write).expect(4);
    try (Connection server = control.connect()) {
      assertThat(Rig.run(server, restores)).hasSizeBetween(1, 2);
      rig.cluster.run("clean").expect(0);
      assertThat(Rig.run(server, restores)).isEmpty();
    }
  }

  @Test
  void aThirdResultIsARegression() {
    expect(rig.replayAfter(reads, slotPlus(2) + "; REINDEX TABLE t"), 1, 1, 1, "explains none");
  }

  @Test
  void aFinalStateThatTheControlReachesTooIsInconclusive() {
    expect(rig.replay(write), 4, 0, 0, "final state of public.marks");
  }

  @Test
  void anotherFinalStateIsARegression() {
    expect(rig.replayAfter(write, slotPlus(2) + "; REINDEX TABLE marks"), 1, 0, 0, "explains none");
  }

  @Test
  void productionsResultConvictsARequestInDoubtUnlessChanceReachesIt() throws Exception {
    String capture =
        capture(
            "SELECT price(n) AS viewed FROM fresh",
            "SELECT price(n) AS dated, clock_timestamp() FROM fresh",
            "SELECT ask('price(3)') AS asked",
            "SELECT price(floor(random())::int)",
            "SELECT ask('price(roll) FROM dice')",
            "SELECT price(roll) FROM rolled",
            "SELECT n, clock_timestamp() FROM fresh");
    Ran replay = rig.replayAfter(capture, OTHER_PRICE);
    expect(replay, 1, 2, 5, "result for 2 of the requests in doubt");
    assertThat(rig.mismatches(replay)).contains("viewed", "dated").doesNotContain("asked");
  }

  @Test
  void aThirdResultConvictsARequestInDoubtUnlessChanceMayHideInIt() throws Exception {
    String capture =
        capture(
            "SELECT price(n) AS viewed FROM stale",
            "SELECT n FROM stale",
            "SELECT ask('price(n) FROM stale')");
    expect(rig.replay(capture), 4, 0, 3, "shows no regression");
    Ran replay = rig.replayAfter(capture, OTHER_PRICE);
    expect(replay, 1, 1, 2, "result for 1 of the requests in doubt");
    assertThat(rig.mismatches(replay)).contains("viewed");
  }

  @Test
  void aColumnThatChanceReachesIsLeftOutOfAnExcuse() throws Exception {
    String capture = capture("SELECT id, clock_timestamp() FROM t WHERE slot(id) = 5");
    expect(rig.replay(capture), 4, 0, 1, "gave the test server's result for 1 of");
  }

  @Test
  void productionsFinalStateConvictsATableInDoubtUnlessChanceReachesIt() throws Exception {
    Ran replay =
        rig.replayAfter(capture("UPDATE t SET v = (SELECT price(n) FROM fresh)"), OTHER_PRICE);
    expect(replay, 1, 0, 0, "did not give the test server's final state of public.t");
    for (String lucky :
        List.of(
            "UPDATE t SET v = price(floor(random())::int)",
            "SELECT run('UPDATE t SET v = price(1)')")) {
      JsonNode result = rig.replayAfter(capture(lucky), OTHER_PRICE).expect(4).json();
      assertThat(result.get("reason").asString()).contains("public.t").doesNotContain("control");
    }
  }

  @Test
  void aControlWithALimitThatProductionLacksExcusesNothing() throws Exception {
    String sort = capture("SELECT count(DISTINCT md5(g::text)) FROM generate_series(1, 300000) g");
    alterTestAndControl("SET temp_file_limit = '1MB'");
    try {
      expect(rig.replay(sort), 1, 1, 0, "it differs from production in temp_file_limit");
    } finally {
      alterTestAndControl("RESET temp_file_limit");
    }
  }

  private static void alterTestAndControl(String setting) throws SQLException {
    for (PostgresServer server : List.of(rig.test, control)) {
      try (Connection direct = server.connect()) {
        Rig.execute(direct, "ALTER SYSTEM " + setting);
      }
      server.crash();
      server.startAgain();
    }
  }

  @Test
  void aControlThatIsDownExcusesNothing() {
    control.crash();
    try {
      expect(rig.replay(reads), 1, 1, 1, "The control server could not check");
    } finally {
      control.startAgain();
    }
  }

  @Test
  void onlyAThirdServerOfProductionsVersionIsTaken() {
    for (PostgresServer server : List.of(rig.test, rig.production)) {
      assertThat(rig.cluster.run("up", "--control", server.url()).expect(3).err())
          .contains("a server of its own");
    }
    assumeFalse(Rig.newerBin().equals(Rig.olderBin()));
    try (var newer = PostgresServer.start(Rig.newerBin())) {
      assertThat(rig.cluster.run("up", "--control", newer.url()).expect(3).err())
          .contains("and production runs");
    }
  }
}
