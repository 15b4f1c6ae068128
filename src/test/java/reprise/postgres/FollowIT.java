package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.PostgresServer;
import tools.jackson.databind.JsonNode;

/** A replay that follows a capture while it records, from the start to the verdict. */
class FollowIT {
  private static final String EARLY = "before the full scans";
  private static final String SCHEMA =
      """
      CREATE TYPE mood AS ENUM ('calm');
      CREATE TABLE account (id int PRIMARY KEY, cents int NOT NULL, note text DEFAULT 'none');
      INSERT INTO account SELECT id, id % 7 FROM generate_series(1, 200) AS id;
      CREATE TABLE entry (id serial, at timestamptz DEFAULT now()) PARTITION BY HASH (id);
      CREATE TABLE entry_0 PARTITION OF entry FOR VALUES WITH (MODULUS 2, REMAINDER 0);
      CREATE TABLE entry_1 PARTITION OF entry FOR VALUES WITH (MODULUS 2, REMAINDER 1);
      CREATE TABLE archive (id int PRIMARY KEY, how mood, body text);
      ALTER TABLE archive ALTER body SET STORAGE external;
      INSERT INTO archive VALUES (1, 'calm', repeat('x', 9000));
      CREATE TABLE mark (id int PRIMARY KEY);
      CREATE TABLE keyless AS SELECT 1 AS n;
      CREATE TABLE unparted (id int) PARTITION BY LIST (id);
      CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
      GRANT USAGE ON SCHEMA public TO PUBLIC; GRANT SELECT ON account TO PUBLIC;
      """;

  private static Rig rig;
  private String name = "";
  private int marks;

  @BeforeAll
  static void start() throws SQLException {
    rig = new Rig(Rig.olderBin(), Rig.olderBin(), PostgresServer::url, "wal_level = logical");
    ScriptRig.execute(rig.test, "ALTER SYSTEM SET wal_level = logical");
    ScriptRig.execute(rig.test, "ALTER SYSTEM SET max_slot_wal_keep_size = '1GB'");
    rig.test.crash();
    rig.test.startAgain();
    for (PostgresServer server : List.of(rig.production, rig.test)) {
      ScriptRig.execute(server, "CREATE ROLE clerk LOGIN PASSWORD 'clerk'");
    }
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @BeforeEach
  void record() throws SQLException {
    rig.reset(SCHEMA);
    name = rig.newName();
    rig.cluster.run("capture", "start", name, "--segment", "0.3").expect(0);
  }

  @AfterEach
  void abort() {
    rig.cluster.run("capture", "abort", name);
  }

  @Test
  void anUnchangedServerIsConsistentWhateverLaterSegmentsBring() throws Exception {
    try (Running follower = follow()) {
      work();
      awaitReplayOfAll(follower);
      try (Connection listener = rig.connect()) {
        Rig.execute(listener, "LISTEN news");
        client("NOTIFY news, 'first'");
        Rig.execute(listener, "SELECT 1");
      }
      asClerk("SELECT sum(cents), current_user FROM account");
      ScriptRig.execute(rig.production, "UPDATE account SET note = 'direct' WHERE id = 9");
      client("SELECT note FROM account WHERE id = 9");
      awaitReplayOfAll(follower);
      client("DELETE FROM account WHERE id = 3");
      Ran ran = stopAndAwait(follower);
      rig.expectConsistent(ran);
      assertThat(ran.err()).contains(EARLY + ": consistent").doesNotContain("starting over");
      assertThat(ran.json().get("reason").asString()).doesNotContain("Not compared", "not sent");
    }
  }

  @Test
  void aPlantedChangeIsReportedBeforeTheStop() {
    try (Running follower =
        followAfter("CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'")) {
      work();
      awaitWords(follower, "provisional mismatch");
      String run = newestRun();
      JsonNode report = rig.cluster.json("report", run);
      assertThat(report.get("verdict").asString()).isEqualTo("inconclusive");
      assertThat(report.get("mismatches").asLong()).isEqualTo(1);
      assertThat(rig.cluster.run("mismatches", run).expect(0).out())
          .contains("fee()")
          .hasLineCount(1);
      assertThat(stopAndAwait(follower).expect(1).json().get("mismatches").asLong()).isEqualTo(1);
    }
  }

  /** No answer shows any of these. */
  @Test
  void extraWritesAreRegressions() {
    try (Running follower =
        followAfter(
            """
            CREATE FUNCTION extra() RETURNS trigger LANGUAGE plpgsql AS
              'BEGIN INSERT INTO archive VALUES (2) ON CONFLICT DO NOTHING; RETURN NULL; END';
            CREATE TRIGGER extra AFTER INSERT ON mark EXECUTE FUNCTION extra();
            ALTER TABLE account ALTER note SET DEFAULT 'other'
            """)) {
      work();
      awaitReplayOfAll(follower);
      Ran ran = stopAndAwait(follower).expect(1);
      assertThat(ran.json().get("mismatches").asLong()).isZero();
      assertThat(differingTables(ran)).isEqualTo("[\"public.account\",\"public.archive\"]");
      assertThat(ran.err())
          .contains(EARLY + ": regressions", "Rows differ in public.account, public.archive.");
    }
  }

  @Test
  void aWriteThatChangesNothingIsLeftToTheScans() {
    try (Running follower =
        followAfter(afterEachMark("UPDATE account SET id = id WHERE id = 99"))) {
      awaitReplayOfAll(follower);
      Ran ran = stopAndAwait(follower);
      rig.expectConsistent(ran);
      assertThat(ran.err())
          .contains("do not prove these equal: public.account")
          .doesNotContain(EARLY);
    }
  }

  @Test
  void aResumedFollowerKnowsTheRowsThatWereWrittenBefore() {
    try (Running first =
        followAfter(afterEachMark("INSERT INTO archive SELECT 2 FROM mark WHERE id = 0"))) {
      work();
      client("INSERT INTO mark VALUES (0); DELETE FROM mark");
      awaitReplayOfAll(first);
      String saved =
          "SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn > '%s'"
              .formatted(onFollowed("SELECT pg_current_wal_insert_lsn()::text").getFirst());
      await(first, () -> !onFollowed(saved).isEmpty());
      client("INSERT INTO entry DEFAULT VALUES");
      awaitReplayOfAll(first);
    }
    try (Running second = rig.cluster.start("replay", name, "--resume", "--json")) {
      client("UPDATE account SET cents = 8 WHERE id = 2");
      assertThat(stopAndAwait(second).expect(1).err())
          .contains(EARLY + ": regressions. Every answer", "Rows differ in public.archive.");
    }
    assertThat(onFollowed("SELECT 'a slot is left'")).isEmpty();
  }

  private static String afterEachMark(String write) {
    return """
    CREATE FUNCTION extra() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NULL; END';
    CREATE TRIGGER extra AFTER INSERT ON mark EXECUTE FUNCTION extra()
    """
        .formatted(write);
  }

  private static String newestRun() {
    return rig.cluster.json("runs").findValuesAsString("run").stream()
        .max(String::compareTo)
        .orElseThrow();
  }

  @Test
  void overwrittenRowsAreCheckedBeforeTheStopAndADifferenceLasts() throws Exception {
    try (Running follower =
        followAfter("CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'")) {
      client("UPDATE account SET cents = cents + fee() WHERE id IN (5, 6)");
      for (String cents : List.of("9", "id")) {
        ScriptRig.execute(rig.production, "UPDATE account SET cents = " + cents);
        client("SELECT sum(cents) FROM account");
        awaitReplayOfAll(follower);
        await(follower, () -> onFollowed("TABLE reprise.overwritten").size() == 1);
      }
      Ran ran = stopAndAwait(follower).expect(1);
      assertThat(ran.err()).contains(EARLY + ": regressions");
      assertThat(ran.json().get("mismatches").asLong()).isZero();
      assertThat(differingTables(ran)).isEqualTo("[\"public.account before it was overwritten\"]");
    }
  }

  @Test
  void theFullScansFindWhatNoWriteHasChanged() {
    try (Running follower = follow()) {
      work();
      client("UPDATE account SET cents = (random() * 1e6)::int WHERE id = 7");
      awaitReplayOfAll(follower);
      onFollowed("UPDATE pg_enum SET enumlabel = 'tense' WHERE enumlabel = 'calm'");
      Ran ran = stopAndAwait(follower);
      assertThat(ran.expect(1).err()).contains(EARLY);
      assertThat(differingTables(ran)).isEqualTo("[\"public.archive\"]");
    }
  }

  @Test
  void theVerdictNeedsNoScanAndARestoreMakesUpForAKilledOne() throws Exception {
    try (Running follower = follow();
        Connection blocker = rig.production.connect()) {
      work();
      client("UPDATE keyless SET n = 2");
      String updates = "SELECT pg_stat_get_tuples_updated('keyless'::regclass)::int";
      await(follower, () -> isPositive(blocker, updates));
      awaitReplayOfAll(follower);
      String large =
          "SELECT reltoastrelid::regclass::text FROM pg_class WHERE oid = 'archive'::regclass";
      Rig.execute(blocker, "BEGIN; REINDEX TABLE " + Rig.run(blocker, large).getFirst());
      // The scan cannot end, and closing the stop kills it.
      try (Running _ = rig.cluster.start("capture", "stop", name)) {
        awaitWords(follower, EARLY + ": consistent");
      }
      assertThat(rig.expectConsistent(follower.await()).get("reason").asString())
          .contains("only the written rows were compared");
    }
    assertThat(rig.expectConsistent(name).get("reason").asString()).doesNotContain("compared");
  }

  @Test
  void aUserWhoseSettingsDifferStartsItOver() throws Exception {
    ScriptRig.execute(rig.test, "ALTER ROLE clerk SET extra_float_digits = -10");
    try (Running follower = follow()) {
      work();
      awaitReplayOfAll(follower);
      asClerk("SELECT 1 / 3::float8");
      awaitWords(follower, "starting over");
      JsonNode result = stopAndAwait(follower).json();
      assertThat(result.get("reason").asString()).contains("extra_float_digits of clerk is -10");
    } finally {
      ScriptRig.execute(rig.test, "ALTER ROLE clerk RESET ALL");
    }
  }

  private static boolean isPositive(Connection connection, String query) {
    try {
      return (Integer) Rig.run(connection, query).getFirst() > 0;
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }

  private Running follow() {
    return rig.cluster.start("replay", name, "--follow", "--json");
  }

  private Running followAfter(String change) {
    rig.cluster.run("restore", name).expect(0);
    rig.cluster.psql(Rig.TEST_GATEWAY, change).expect(0);
    return rig.cluster.start("replay", name, "--follow", "--no-restore", "--json");
  }

  private Ran stopAndAwait(Running follower) {
    rig.cluster.run("capture", "stop", name).expect(0);
    return follower.await();
  }

  private static String differingTables(Ran ran) {
    String run = ran.json().get("run").asString();
    return rig.cluster.json("report", run).get("differing_tables").toString();
  }

  private static void work() {
    client(
        """
        UPDATE account SET cents = cents + fee() WHERE id = 2 RETURNING cents;
        INSERT INTO account VALUES (201, 5);
        INSERT INTO entry DEFAULT VALUES;
        UPDATE archive SET id = id
        """);
  }

  private void awaitReplayOfAll(Running follower) {
    client("INSERT INTO mark VALUES (%d)".formatted(++marks));
    await(follower, () -> !onFollowed("SELECT id FROM mark WHERE id = " + marks).isEmpty());
  }

  private static void awaitWords(Running follower, String words) {
    await(follower, () -> follower.errSoFar().contains(words));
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

  /** Empty until a follower has begun. */
  private static List<Object> onFollowed(String sql) {
    try (Connection server = rig.test.connect()) {
      List<Object> followed = Rig.run(server, "SELECT database::text FROM pg_replication_slots");
      if (followed.isEmpty()) {
        return List.of();
      }
      try (Connection database = rig.test.connect(followed.getFirst().toString())) {
        database.setAutoCommit(false);
        Rig.execute(database, "SET TRANSACTION READ WRITE");
        List<Object> column = Rig.run(database, sql);
        database.commit();
        return column;
      }
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }

  private static void client(String sql) {
    rig.cluster.psql(Rig.GATEWAY, sql).expect(0);
  }

  private static void asClerk(String sql) throws SQLException {
    URI gateway = URI.create(rig.cluster.url(Rig.GATEWAY));
    String url =
        "jdbc:postgresql://%s:%d%s"
            .formatted(gateway.getHost(), gateway.getPort(), gateway.getPath());
    try (Connection clerk = DriverManager.getConnection(url, "clerk", "clerk")) {
      Rig.execute(clerk, sql);
    }
  }
}
