package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.harness.LocalCluster.awaitUntil;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.PostgresServer;
import tools.jackson.databind.JsonNode;

/** Captures from a server that allows logical decoding. */
class RowChangesIT {
  private static final String SCHEMA =
      """
      CREATE TABLE rate (id int PRIMARY KEY, cents int, note text);
      INSERT INTO rate SELECT i, 100 FROM generate_series(1, 5) i;
      """;

  private static Rig rig;
  private static Connection direct;

  @BeforeAll
  static void start() throws SQLException {
    rig =
        new Rig(
            Rig.olderBin(),
            Rig.newerBin(),
            PostgresServer::url,
            "wal_level = logical",
            "max_slot_wal_keep_size = 1GB");
    direct = rig.production.connect();
  }

  @AfterAll
  static void stop() throws SQLException {
    direct.close();
    rig.close();
  }

  @BeforeEach
  void reset() throws SQLException {
    rig.reset(SCHEMA + price(2));
  }

  @Test
  void anAbortDropsTheSlotOfAPausedGateway() throws SQLException {
    String capture = rig.start();
    assertThat(slots()).as("the slot and its spares").isBetween(3L, 5L);
    rig.cluster.pause(Rig.GATEWAY);
    try {
      Rig.execute(
          direct,
          "INSERT INTO rate SELECT i, 0, repeat('x', 100000) FROM generate_series(6, 500) i");
      awaitActivity("wait_event = 'WalSenderWriteData'");
      // Each commit wakes the sender, which then fills what room the kernel has left.
      for (int i = 0; i < 20; i++) {
        Rig.execute(direct, "UPDATE rate SET note = pg_sleep(0.1)::text WHERE id = 1");
      }
      rig.cluster.run("capture", "abort", capture).expect(0);
      assertThat(slots()).isZero();
    } finally {
      rig.cluster.resume(Rig.GATEWAY);
    }
  }

  @Test
  void anAbortFailsWhileTheSlotIsThere() throws SQLException {
    String capture = rig.start();
    int sender = (int) Rig.run(direct, "SELECT pid FROM pg_stat_replication").getFirst();
    Running.halt(sender);
    try {
      assertThat(rig.cluster.run("capture", "abort", capture).expect(4).err())
          .contains("server process " + sender + " with the replication slot reprise_");
    } finally {
      Running.signal(sender, "CONT");
    }
    rig.cluster.run("capture", "abort", capture).expect(0);
    assertThat(slots()).isZero();
  }

  @Test
  void aKilledStartLeavesNoSlotAndNoGatewayRecording() throws SQLException {
    try (Connection report = rig.connect()) {
      // This keeps the start waiting, with its slot made and the gateways recording early.
      Rig.execute(report, "BEGIN; TABLE rate");
      try (Running _ = rig.cluster.start("capture", "start", "killed")) {
        awaitUntil("the gateway records", RowChangesIT::isRecording);
        assertThat(slots()).as("the slot and its spares").isBetween(3L, 5L);
      }
      awaitUntil("production is free", () -> slots() == 0 && !isRecording());
    }
    assertThat(rig.cluster.run("capture", "list").expect(0).out()).contains("killed");
    rig.cluster.run("capture", "delete", "killed").expect(0);
  }

  @Test
  void aCaptureCanDoWithoutLogicalDecoding() {
    rig.withOwnPrograms("capture", "start", "plain", "--no-row-changes").expect(0);
    assertThat(slots()).isZero();
    client("UPDATE rate SET cents = 2 WHERE id = 2; TABLE rate");
    rig.cluster.run("capture", "stop", "plain").expect(0);
    rig.expectConsistent("plain");
  }

  private static boolean isRecording() {
    return rig.cluster.metric(Rig.GATEWAY, "reprise_gateway_recording").orElseThrow() == 1;
  }

  private static void awaitActivity(String condition) {
    awaitUntil(condition, () -> count("pg_stat_activity WHERE " + condition) > 0);
  }

  @Test
  void aCaptureThatLosesItsSlotDoesWithoutRowChanges() throws SQLException {
    String capture = rig.start();
    client("UPDATE rate SET cents = 1 WHERE id = 1");
    Rig.execute(direct, "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots");
    client("UPDATE rate SET cents = 2 WHERE id = 2; TABLE rate");
    assertThat(rig.cluster.run("capture", "stop", capture).expect(0).err())
        .contains("does without its row changes");
    rig.expectConsistent(capture);
  }

  @Test
  void writesPastTheGatewaysAreAppliedInTheirPlaces() throws Exception {
    rig.reset(
        """
        CREATE TABLE parent (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n int, big text,
          twice int GENERATED ALWAYS AS (2 * n) STORED, token uuid DEFAULT gen_random_uuid());
        ALTER TABLE parent ALTER big SET STORAGE EXTERNAL;
        CREATE TABLE child (id text PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE);
        CREATE TABLE audit (n int, at timestamptz, ok bool, bits bit(2), doc json, raw bytea);
        CREATE TABLE twins (a int, b text); ALTER TABLE twins REPLICA IDENTITY FULL;
        CREATE TABLE split (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF split FOR VALUES FROM (0) TO (10);
        CREATE TABLE high PARTITION OF split DEFAULT;
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO audit VALUES (NEW.n, now(), true, '01', '{"a":  "é''"}', '\\x00'); RETURN NULL;
        END $$;
        CREATE TRIGGER noted AFTER INSERT OR UPDATE ON parent FOR EACH ROW EXECUTE FUNCTION note();
        """);
    String read = "TABLE parent; TABLE child; TABLE audit; TABLE twins; TABLE split";
    String capture =
        rig.capture(
            () -> {
              client(
                  "INSERT INTO parent (n, big) VALUES (1, repeat('x', 9000)), (2, NULL);" + read);
              Rig.execute(
                  direct,
                  """
                  UPDATE parent SET n = n + 10, token = gen_random_uuid();
                  INSERT INTO parent (n) VALUES (3); INSERT INTO child VALUES ('a\\''', 1), ('b', 2);
                  INSERT INTO twins VALUES (1, NULL), (1, NULL), (2, 'x');
                  INSERT INTO split SELECT i, i FROM generate_series(0, 20000) i
                  """);
              client(
                  "INSERT INTO parent (n) VALUES (4); UPDATE split SET n = 0 WHERE id = 2;" + read);
              Rig.execute(
                  direct,
                  """
                  DELETE FROM parent WHERE id = 2; UPDATE child SET id = 'c';
                  UPDATE twins SET a = 3 WHERE ctid = '(0,1)'; DELETE FROM twins WHERE a = 2;
                  UPDATE split SET id = 30000 WHERE id = 1; UPDATE split SET n = -1 WHERE id = 2
                  """);
              client(read);
            });
    String accepting = rig.acceptingBypassesTo("audit", "child", "high", "low", "parent", "twins");
    assertThat(rig.expectConsistent(rig.replay(capture, accepting)).get("reason").asString())
        .contains("2 transactions that wrote to public.audit, public.child", "first transaction ");
  }

  @Test
  void clientsThatMeetADirectWriterAreReplayedExactly() throws Exception {
    String capture = rig.capture(() -> rig.clients(6, RowChangesIT::shareRates));
    Ran replay = rig.replay(capture, rig.acceptingBypassesTo("rate"));
    assertThat(rig.expectConsistent(replay).get("reason").asString()).contains("400 transactions");
  }

  /** The first two go past the gateways. */
  private static void shareRates(Connection gateway, int number) throws SQLException {
    try (Connection own = rig.production.connect()) {
      Connection connection = number < 2 ? own : gateway;
      connection.setAutoCommit(number % 2 == 0);
      var random = new Random(number);
      for (int i = 0; i < 200; i++) {
        Rig.run(
            connection,
            "UPDATE rate SET cents = (cents * 3 + ?) % 1000 WHERE id = ? RETURNING cents",
            number,
            1 + random.nextInt(3));
        Rig.run(connection, "SELECT sum(cents) FROM rate");
        if (!connection.getAutoCommit()) {
          connection.commit();
        }
      }
    }
  }

  @Test
  void anAppliedRowErasesNoRegression() throws Exception {
    String capture =
        rig.capture(
            () -> {
              client("UPDATE rate SET cents = price(5) WHERE id = 1");
              Rig.execute(direct, "UPDATE rate SET note = 'seen' WHERE id = 1");
            });
    JsonNode run = rig.replayAfter(capture, price(3)).expect(1).json();
    assertThat(reportedReason(run))
        .contains("public.rate (id = 1) had cents = 15 for production's 10");
  }

  @Test
  void statusWarnsOfWritesThatCannotBeApplied() throws Exception {
    Rig.execute(direct, "CREATE TABLE keyless AS SELECT 1 AS n");
    String capture = rig.start();
    client("UPDATE keyless SET n = 2; CREATE TABLE own ()");
    Rig.execute(direct, "UPDATE rate SET cents = 1");
    Rig.execute(direct, "ALTER TABLE rate ADD more int");
    Object update =
        Rig.run(direct, "UPDATE keyless SET n = 3 RETURNING pg_current_xact_id()::text").getFirst();
    awaitUntil("a warning", () -> !rig.cluster.json("status").at("/recording/gaps").isEmpty());
    assertThat(rig.cluster.run("status").out().lines().filter(it -> it.startsWith("warning")))
        .satisfiesExactly(
            first -> assertThat(first).contains("gap at 20", "transaction " + update, "keyless"));
    assertThat(rig.cluster.run("capture", "stop", capture).expect(3).out())
        .contains("transaction " + update, "has no replica identity");
  }

  @Test
  void withoutRowChangesStatusWarnsOfAChangedCatalog() throws Exception {
    String capture = rig.newName();
    rig.cluster.run("capture", "start", capture, "--no-row-changes").expect(0);
    Rig.execute(direct, "ALTER TABLE rate ADD more int");
    awaitUntil("a warning", () -> !rig.cluster.json("status").at("/recording/gaps").isEmpty());
    assertThat(rig.cluster.run("status").out()).contains("changed the catalog");
    rig.cluster.run("capture", "stop", capture).expect(3);
  }

  @Test
  void aJobQueueTaintsNothingAndAChangedPriceIsARegression() throws Exception {
    Rig.execute(
        direct,
        """
        CREATE TABLE jobs (id int PRIMARY KEY, kg int, taken timestamptz, done bool);
        INSERT INTO jobs SELECT i, i FROM generate_series(1, 500) i;
        CREATE TABLE bills (job int PRIMARY KEY, cents int)
        """);
    String capture = rig.capture(() -> rig.clients(6, RowChangesIT::work));
    JsonNode run = expectMended(capture);
    // Each job has one claim, and half of them a clock besides. One that is given up has all four.
    assertThat(run.get("undecidable").asLong()).isBetween(240L, 6L * 50 * 2);
    assertThat(
            rig.cluster
                .json("report", run.get("run").asString())
                .get("undecidable_statements")
                .toString())
        .doesNotContain("JOIN");
    assertThat(rig.replayAfter(capture, price(3)).expect(1).json().get("mismatches").asLong())
        .isEqualTo(6 * 45);
  }

  private static void work(Connection connection, int number) throws SQLException {
    String next =
        "SELECT id FROM jobs WHERE taken IS NULL ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    connection.setAutoCommit(false);
    for (int i = 0; i < 50; i++) {

      Object job =
          Rig.run(
                  connection,
                  "UPDATE jobs SET taken = coalesce(clock_timestamp()) WHERE id = (%s) RETURNING id"
                      .formatted(number % 2 == 0 ? next : Rig.run(connection, next).getFirst()))
              .getFirst();
      Rig.run(connection, "INSERT INTO bills SELECT id, price(kg) FROM jobs WHERE id = ?", job);
      Rig.run(connection, "UPDATE jobs SET done = true WHERE id = ?", job);
      if (i % 10 == 0) {
        connection.rollback();
        continue;
      }
      connection.commit();
      Rig.run(
          connection, "SELECT cents, taken FROM bills JOIN jobs ON id = job WHERE job = ?", job);
      connection.commit();
    }
  }

  @Test
  void eachKindOfChanceIsMendedWhereItHappens() throws Exception {
    Rig.execute(
        direct,
        """
        CREATE TABLE log (at timestamptz DEFAULT clock_timestamp(), n float);
        CREATE TABLE child (id uuid PRIMARY KEY, rate int REFERENCES rate ON DELETE CASCADE);
        CREATE FUNCTION churn() RETURNS void LANGUAGE sql AS $$
          INSERT INTO child VALUES (gen_random_uuid(), 1);
          UPDATE child SET id = gen_random_uuid(), rate = 2;
          UPDATE rate SET note = random() WHERE id = 1; UPDATE rate SET cents = 7 WHERE id = 1
        $$
        """);
    List<String> chances =
        List.of(
            "UPDATE rate SET cents = random() * 1e9",
            "INSERT INTO log (n) SELECT random() FROM generate_series(1, 3)",
            "SELECT churn()",
            "PREPARE add (float) AS INSERT INTO log VALUES (NULL, $1); EXECUTE add (random())",
            "INSERT INTO rate SELECT i, random() * 1e9 FROM generate_series(6, 999) i WHERE"
                + " random() < 0.5",
            "DELETE FROM rate WHERE random() < 0.5",
            "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE rate SET note = random(); SAVEPOINT s;"
                + " DELETE FROM rate; ROLLBACK TO s; UPDATE rate SET note = note || '!'; COMMIT");
    String capture =
        rig.capture(
            () -> chances.forEach(it -> client(it + "; TABLE rate; TABLE log; TABLE child")));
    JsonNode run = expectMended(capture);
    assertThat(run.get("undecidable").asLong()).isEqualTo(chances.size());
    assertThat(run.get("reason").asString()).contains("production's rows: " + chances.size());
    assertThat(
            rig.mismatches(
                rig.replayAfter(capture, "ALTER TABLE log ALTER at SET NOT NULL").expect(1)))
        .contains("23502");
  }

  @Test
  void mendingCoversNothingThatCanBeJudged() throws Exception {
    Rig.execute(
        direct,
        """
        CREATE TABLE audit (at timestamptz);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO audit VALUES (coalesce(clock_timestamp())); RETURN NULL; END';
        CREATE TRIGGER noted AFTER UPDATE OF cents ON rate FOR EACH ROW EXECUTE FUNCTION note();
        CREATE TABLE quote (id int PRIMARY KEY, cents int, at timestamptz);
        CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1'
        """);
    String capture =
        rig.capture(
            () ->
                client(
                    """
                    UPDATE rate SET cents = price(5) WHERE id = 1;
                    INSERT INTO quote SELECT 1, 0 WHERE random() < 2;
                    UPDATE quote SET cents = fee(), at = coalesce(clock_timestamp())
                    """));
    JsonNode run = expectMended(capture);
    assertThat(run.get("undecidable").asLong()).as("the insert came out the same").isEqualTo(2);

    String[] accepting = {"--accept", undecidableList(run)};
    rig.expectConsistent(rig.replay(capture, accepting));
    assertThat(rig.mismatches(rig.replayAfter(capture, price(3)).expect(1)))
        .contains("it wrote cents = 15 for production's 10");
    String fee = "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'";
    assertThat(rig.mismatches(rig.replayAfter(capture, fee, accepting).expect(1)))
        .contains("it wrote cents = 2 for production's 1");
    String same = "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2 - 1'";
    assertThat(rig.replayAfter(capture, same, accepting).expect(4).json().get("reason").asString())
        .contains("what the change would make of 1 of the mended statements");
  }

  @Test
  void aLatencyLeavesOutTheMending() throws Exception {
    // Only the functions that mend turn row security off.
    Rig.execute(
        direct,
        """
        CREATE FUNCTION slow_when_mended() RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
          SELECT pg_sleep(CASE current_setting('row_security') WHEN 'off' THEN 5 ELSE 0 END) IS NOT NULL
        $$;
        CREATE TABLE stamp (id int PRIMARY KEY, at timestamptz CHECK (at IS NULL OR slow_when_mended()))
        """);
    String capture =
        rig.capture(
            () ->
                client(
                    "INSERT INTO stamp VALUES (1, coalesce(clock_timestamp())); DELETE FROM"
                        + " stamp"));
    JsonNode run = expectMended(capture);
    assertThat(run.get("seconds").asDouble()).isGreaterThanOrEqualTo(5);
    assertThat(rig.cluster.json("report", run.get("run").asString()).at("/speed/statements"))
        .filteredOn(it -> it.get("statement").asString().startsWith("INSERT"))
        .singleElement()
        .satisfies(it -> assertThat(it.at("/replay/max_micros").asLong()).isLessThan(4_900_000));
  }

  @Test
  void aFinalStateThatDiffersNamesItsRowsAndTheirRequests() throws Exception {
    Rig.execute(direct, "CREATE TABLE ledger (cents int)");
    String capture =
        rig.capture(
            () -> {
              rig.clients(
                  4,
                  (connection, _) -> {
                    for (int i = 0; i < 50; i++) {
                      Rig.execute(
                          connection, "BEGIN; UPDATE rate SET cents = 0 WHERE id = 5; COMMIT");
                    }
                  });
              client(
                  """
                  BEGIN; UPDATE rate SET cents = price(1) WHERE id = 1;
                  UPDATE rate SET cents = price(5) WHERE id = 1;
                  DELETE FROM rate WHERE id = price(1);
                  INSERT INTO ledger VALUES (price(10)), (7); COMMIT
                  """);
            });
    JsonNode run = rig.replayAfter(capture, price(3)).expect(1).json();
    assertThat(run.get("mismatches").asLong()).isZero();
    assertThat(statementBehind(run, "rate (id = 1) has cents = 15 for production's 10"))
        .contains("price(5)");
    assertThat(statementBehind(run, "rate (id = 2) is still there")).contains("DELETE");
    assertThat(statementBehind(run, "ledger (cents = 20) is missing")).contains("INSERT");
    assertThat(reportedReason(run))
        .contains("ledger (cents = 30) was written only in the replay")
        .doesNotContain("id = 5", "cents = 7");
  }

  /** Only the report has the values. */
  private static String reportedReason(JsonNode run) {
    assertThat(run.get("reason").asString()).doesNotContainPattern("cents = \\d");
    return rig.cluster.json("report", run.get("run").asString()).get("reason").asString();
  }

  private static String statementBehind(JsonNode run, String difference) {
    String reason = reportedReason(run);
    Matcher named =
        Pattern.compile(Pattern.quote(difference) + ", last written by request (\\d+)")
            .matcher(reason);
    assertThat(named.find()).as(reason).isTrue();
    return rig.cluster
        .json("explain", run.get("run").asString(), named.group(1))
        .get("statement")
        .asString();
  }

  private static String undecidableList(JsonNode run) {
    return rig.cluster
        .folder()
        .resolve("reports/" + run.get("run").asString() + "/undecidable.txt")
        .toString();
  }

  private static JsonNode expectMended(String capture) {
    Ran replay = rig.replay(capture);
    JsonNode run = replay.json();
    assertThat(run.get("mismatches").asLong()).as(() -> rig.mismatches(replay)).isZero();
    assertThat(run.get("final_state").asString()).as(replay.out()).isEqualTo("equal");
    assertThat(run.get("reason").asString())
        .contains("mended")
        .doesNotContain("could not be applied");
    return run;
  }

  private static String price(int factor) {
    return "CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * %d';"
        .formatted(factor);
  }

  private static void client(String sql) {
    rig.cluster.psql(Rig.GATEWAY, sql).expect(0);
  }

  private static long slots() {
    return count("pg_replication_slots");
  }

  private static long count(String rows) {
    try {
      return Rig.run(direct, "SELECT 1 FROM " + rows).size();
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }
}
