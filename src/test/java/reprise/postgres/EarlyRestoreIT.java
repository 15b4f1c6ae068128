package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.PostgresServer;

/** A restore while the capture still records, and the replay that follows the stop. */
class EarlyRestoreIT {
  /** The index holds a restore up for as long as a session of the test server has that lock. */
  private static final String SCHEMA =
      """
      CREATE TABLE account (id int PRIMARY KEY, cents int NOT NULL);
      INSERT INTO account SELECT id, id % 7 FROM generate_series(1, 200) AS id;
      CREATE UNLOGGED TABLE cache (id int);
      CREATE SEQUENCE ticket;
      CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
      CREATE FUNCTION held(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
        WHILE EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 77) LOOP
          PERFORM pg_sleep(0.05);
        END LOOP;
        RETURN id;
      END $$;
      CREATE TABLE slow AS SELECT 1 AS id; CREATE INDEX ON slow (held(id));
      """;

  private static final String HELD_UP = "FROM pg_stat_activity WHERE wait_event = 'PgSleep'";

  private static Rig rig;
  private String name = "";

  @BeforeAll
  static void start() {
    rig =
        new Rig(
            Rig.olderBin(),
            Rig.olderBin(),
            PostgresServer::url,
            "wal_level = logical",
            "max_slot_wal_keep_size = 1GB");
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @BeforeEach
  void reset() throws SQLException {
    rig.reset(SCHEMA);
  }

  @AfterEach
  void abort() {
    rig.cluster.run("capture", "abort", name);
  }

  @Test
  void theReplayTakesItWhateverTheWindowDid() throws Exception {
    String early = startAndRestore();
    rig.clients(
        4,
        (client, number) -> {
          for (int i = 0; i < 50; i++) {
            Rig.run(client, "UPDATE account SET cents = cents + ? WHERE id = ?", number, i % 5 + 1);
            Rig.run(client, "SELECT sum(cents) FROM account");
          }
        });
    ScriptRig.execute(rig.production, "UPDATE account SET cents = 500 WHERE id = 100");
    client(
        "ALTER TABLE account ADD note text; CREATE TABLE later (id serial, at timestamptz DEFAULT"
            + " now())");
    client("INSERT INTO later DEFAULT VALUES RETURNING *");
    workAndStop();
    rig.expectConsistent(name);
    assertThat(testDatabase()).isEqualTo(early);
    rig.expectConsistent(name);
    assertThat(testDatabase()).isNotEqualTo(early);
  }

  @Test
  void aChangeToItIsTestedAndNeverPassedOver() {
    startAndRestore();
    onTest("CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'");
    workAndStop();
    assertRefused(rig.replay(name), "was changed after its restore");
    rig.replay(name, "--no-restore").expect(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void anEditedRowIsRefusedAsAfterAnyRestore(String counted) {
    startAndRestore();
    onTest("SET track_counts = %s; UPDATE account SET cents = -1 WHERE id = 3".formatted(counted));
    workAndStop();
    assertRefused(rig.replay(name), "was changed after its restore");
  }

  @Test
  void whatHasNoGuardIsStillRead() {
    startAndRestore();
    onTest("SET track_counts = off; SELECT lo_create(0)");
    workAndStop();
    assertRefused(rig.replay(name), "are not the capture's base");
    rig.expectConsistent(name);
  }

  /** The replay has taken the database by then, and waits for its plan. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE account SET cents = -1 WHERE id = 3",
        "ALTER TABLE account ALTER cents TYPE int USING cents + 1",
        "ALTER TABLE account DISABLE TRIGGER USER; DELETE FROM account; ALTER TABLE account ENABLE"
            + " ALWAYS TRIGGER reprise_guard"
      })
  void anUncountedEditJustBeforeTheRunIsFound(String edit) {
    startAndRestore();
    workAndStop();
    List<String> planners = List.of("planner-1", "planner-2");
    planners.forEach(rig.cluster::pause);
    try (Running replay = rig.cluster.start("replay", name, "--speed", "max", "--json")) {
      try {
        LocalCluster.awaitUntil(
            "it is taken", () -> replay.errSoFar().contains("which was restored while"));
        onTest("SET track_counts = off; " + edit);
      } finally {
        planners.forEach(rig.cluster::resume);
      }
      assertRefused(replay.await(), "are not the capture's base, in public.account");
    }
  }

  @Test
  void onlyTheLastRowsAreReadAfterTheStop() {
    startAndRestore();
    String scans = "SELECT pg_stat_get_numscans('cache'::regclass)";
    String others =
        "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND"
            + " application_name ^@ 'reprise'";
    LocalCluster.awaitUntil("its sessions have reported", () -> onTest(others).equals("0"));
    long before = Long.parseLong(onTest(scans));
    workAndStop();
    rig.expectConsistent(name);
    LocalCluster.awaitUntil("its sessions have reported", () -> onTest(others).equals("0"));
    assertThat(Long.parseLong(onTest(scans))).isEqualTo(before + 1);
  }

  @Test
  void aStretchTakesItToo() {
    String early = startAndRestore();
    for (int id = 1; id <= 6; id++) {
      client("UPDATE account SET cents = cents + 1 WHERE id <= " + id);
    }
    workAndStop();
    rig.expectConsistent(rig.replay(name, "--from", "5"));
    assertThat(testDatabase()).isEqualTo(early);
  }

  /** None of these shows in the rows or definitions, and a new restore has none of them. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE account SET cents = cents WHERE id = 1",
        "COMMENT ON TABLE account IS 'mine'",
        "SELECT setval('ticket', 900, false)",
        "CREATE ROLE newcomer",
        "SELECT pg_stat_reset()"
      })
  void oneThatMayHaveBeenTouchedIsReplaced(String touch) {
    String early = startAndRestore();
    onTest(touch);
    workAndStop();
    assertReplaced(early);
  }

  @Test
  void oneThatHasASessionIsLeftToIt() throws SQLException {
    String early = startAndRestore();
    try (Connection other = rig.test.connect(early)) {
      other.setAutoCommit(false);
      Rig.execute(other, "DELETE FROM account");
      workAndStop();
      assertReplaced(early);
    }
  }

  @Test
  void oneWhoseServerHasCrashedIsReplaced() {
    String early = startAndRestore();
    ScriptRig.execute(rig.test, "CHECKPOINT");
    rig.test.crash();
    rig.test.startAgain();
    workAndStop();
    assertReplaced(early);
  }

  @Test
  void theServersLoginsAtTheReplayAreItsBaseline() throws SQLException {
    everywhere("CREATE USER teller PASSWORD '%s'".formatted(rig.production.password()));
    String early = startAndRestore();
    String gateway = "jdbc:" + rig.cluster.url(Rig.GATEWAY).replace("postgres@", "");
    try (Connection teller =
        DriverManager.getConnection(gateway, "teller", rig.production.password())) {
      Rig.run(teller, "SELECT current_user");
    }
    workAndStop();
    ScriptRig.execute(rig.test, "ALTER USER teller PASSWORD 'rotated'");
    rig.expectConsistent(name);
    assertThat(testDatabase()).isEqualTo(early);
  }

  @Test
  void aRoleThatOnlyTheEndShowsToBeNeededIsNoChangeToTest() {
    ScriptRig.execute(rig.production, "CREATE ROLE auditor");
    name = rig.start();
    assertThat(rig.cluster.run("restore", name).expect(0).err()).contains("auditor");
    client("SET ROLE auditor");
    workAndStop();
    assertRefused(rig.replay(name, "--no-restore"), "lacks the roles auditor");
    assertRefused(rig.replay(name), "lacks the roles auditor");
    rig.cluster.run("roles").expect(0);
    rig.expectConsistent(name);
  }

  @Test
  void aRoleThatIsDroppedAfterTheRestoreIsAChangeToTest() {
    everywhere("CREATE ROLE viewer");
    startAndRestore();
    client("SET ROLE viewer");
    workAndStop();
    ScriptRig.execute(rig.test, "DROP ROLE viewer");
    rig.replay(name, "--no-restore").expect(1);
    ScriptRig.execute(rig.production, "DROP ROLE viewer");
  }

  @Test
  void aLaterCaptureOfTheSameNameGetsItsOwn() {
    String early = startAndRestore();
    rig.cluster.run("capture", "abort", name).expect(0);
    ScriptRig.execute(
        rig.production, "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 3'");
    rig.cluster.run("capture", "start", name).expect(0);
    workAndStop();
    assertReplaced(early);
  }

  @Test
  void aLaterGapRefusesTheReplay() {
    startAndRestore();
    client("TABLE cache");
    rig.production.crash();
    rig.production.startAgain();
    rig.cluster.run("capture", "stop", name).expect(3);
    assertRefused(rig.replay(name), "has a gap");
    assertRefused(rig.replay(name, "--no-restore"), "has a gap");
  }

  @Test
  void theStopDoesNotWaitForIt() throws Exception {
    whileRestoring(this::workAndStop).expect(0);
    String early = testDatabase();
    rig.expectConsistent(name);
    assertThat(testDatabase()).isEqualTo(early);
  }

  @Test
  void norDoesAnAbort() throws Exception {
    Ran restore = whileRestoring(() -> rig.cluster.run("capture", "abort", name).expect(0));
    assertThat(restore.expect(3).err()).contains("was aborted during its restore");
  }

  @Test
  void aKilledOneIsNotTaken() throws Exception {
    name = rig.start();
    try (Connection lock = rig.test.connect();
        Running restore = heldUpRestore(lock)) {
      String unfinished = Rig.run(lock, "SELECT datname::text " + HELD_UP).getFirst().toString();
      Running.signal(restore.pid(), "KILL");
      restore.await();
      Rig.execute(lock, "SELECT pg_advisory_unlock(77)");
      workAndStop();
      assertReplaced(unfinished);
    }
  }

  private Ran whileRestoring(Rig.Work work) throws Exception {
    name = rig.start();
    try (Connection lock = rig.test.connect();
        Running restore = heldUpRestore(lock)) {
      work.run();
      Rig.execute(lock, "SELECT pg_advisory_unlock(77)");
      return restore.await();
    }
  }

  private Running heldUpRestore(Connection lock) throws SQLException {
    Rig.execute(lock, "SELECT pg_advisory_lock(77)");
    Running restore = rig.cluster.start("restore", name);
    LocalCluster.awaitUntil(
        "the restore is held up",
        () -> {
          try {
            return !Rig.run(lock, "SELECT pid " + HELD_UP).isEmpty();
          } catch (SQLException error) {
            throw new AssertionError(error);
          }
        });
    return restore;
  }

  /** Returns the database's name. */
  private String startAndRestore() {
    name = rig.start();
    rig.cluster.run("restore", name).expect(0);
    return testDatabase();
  }

  private void workAndStop() {
    client("UPDATE account SET cents = cents + fee() WHERE id = 2 RETURNING cents");
    client("SELECT sum(cents), obj_description('account'::regclass, 'pg_class') FROM account");
    rig.cluster.run("capture", "stop", name).expect(0);
  }

  private void assertReplaced(String early) {
    rig.expectConsistent(name);
    assertThat(testDatabase()).isNotEqualTo(early);
  }

  private static void assertRefused(Ran replay, String words) {
    assertThat(replay.expect(3).json().get("reason").asString()).contains(words);
  }

  private static void everywhere(String sql) {
    List.of(rig.production, rig.test).forEach(server -> ScriptRig.execute(server, sql));
  }

  private static void client(String sql) {
    rig.cluster.psql(Rig.GATEWAY, sql).expect(0);
  }

  private static String testDatabase() {
    return onTest("SELECT current_database()");
  }

  private static String onTest(String sql) {
    return rig.cluster.psql(Rig.TEST_GATEWAY, sql).expect(0).out().strip();
  }
}
