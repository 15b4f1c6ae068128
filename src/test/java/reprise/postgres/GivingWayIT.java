package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.postgres.SetbacksIT.awaitRow;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.harness.Running;
import tools.jackson.databind.JsonNode;

/**
 * A start and a stop keep no client waiting, and finish by themselves. A lock on one partition
 * halts each in the middle of its reading, with its locks on the other.
 */
class GivingWayIT {
  private static final String SCHEMA =
      """
      CREATE TABLE parted (id int) PARTITION BY LIST (id);
      CREATE TABLE early PARTITION OF parted FOR VALUES IN (1);
      CREATE TABLE late PARTITION OF parted FOR VALUES IN (2);
      INSERT INTO parted VALUES (1), (2);
      CREATE TABLE other (id int);
      """;

  private static final String HALTED =
      """
      SELECT 1 FROM pg_locks held JOIN pg_locks wanted USING (pid)
      WHERE held.relation = 'early'::regclass AND held.granted AND NOT wanted.granted
      """;

  private static final String NO_SESSION_IS_LEFT =
      "SELECT 1 WHERE NOT EXISTS"
          + " (SELECT FROM pg_stat_activity WHERE application_name LIKE 'reprise %')";

  private static Rig rig;
  private static LocalCluster cluster;
  private Connection client;
  private Connection direct;
  private Connection locker;

  @BeforeAll
  static void start() {
    rig = new Rig(true);
    cluster = rig.cluster;
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  /** A client that is never let through fails the test, and does not hang it. */
  @BeforeEach
  void connect() throws SQLException {
    rig.reset(SCHEMA);
    client = rig.connect();
    direct = rig.production.connect();
    locker = rig.production.connect();
    Rig.execute(client, "SET lock_timeout = '20s'");
    Rig.execute(locker, "SET lock_timeout = '20s'; SET deadlock_timeout = '1s'");
  }

  @AfterEach
  void disconnect() throws SQLException {
    client.close();
    direct.close();
    locker.close();
  }

  @Test
  void aPausedStartAndAPausedStopGiveWayAndThenFinish() throws Exception {
    whilePaused("start", "TRUNCATE early");
    Rig.execute(client, "INSERT INTO parted VALUES (2)");
    Rig.execute(client, "TABLE parted");
    whilePaused("stop", "TRUNCATE early");
    expectWholeAndConsistent("paused");
  }

  @Test
  void aMigrationThatLocksInTheOtherOrderIsNotDeadlocked() throws Exception {
    for (String verb : new String[] {"start", "stop"}) {
      try (Running command = halted(verb, "migrated")) {
        Rig.execute(locker, "LOCK early; ROLLBACK");
        command.await().expect(0);
      }
      Rig.execute(client, "INSERT INTO other VALUES (1)");
    }
    expectWholeAndConsistent("migrated");
  }

  @Test
  void aKilledCommandLeavesNothingOnTheServer() throws Exception {
    halted("start", "killed").close();
    awaitRow(direct, NO_SESSION_IS_LEFT);
    assertThat(cluster.json("capture", "abort", "killed").get("aborted").asBoolean()).isTrue();
  }

  @Test
  void anIndexBuildDoesNotWaitForTheSnapshotAndAnAbortEndsEverything() throws Exception {
    String name = rig.start();
    try (Running stop = halted("stop", name)) {
      Running.signal(stop.pid(), "STOP");
      Rig.execute(client, "CREATE INDEX CONCURRENTLY ON other (id)");
      cluster.pause(Rig.OTHER_GATEWAY);
      try {
        cluster.run("capture", "abort", name).expect(0);
        awaitRow(direct, NO_SESSION_IS_LEFT);
        assertThat(isRecording(Rig.GATEWAY)).isFalse();
      } finally {
        cluster.resume(Rig.OTHER_GATEWAY);
      }
      Running.signal(stop.pid(), "CONT");
      stop.await().expect(4);
    }
    LocalCluster.awaitUntil("the other learns of it", () -> !isRecording(Rig.OTHER_GATEWAY));
    cluster.run("capture", "show", name).expect(2);
  }

  @Test
  void aCaptureStartsAndStopsBesideSteadyTruncation() throws Exception {
    Rig.execute(
        direct,
        """
        CREATE TABLE "Staging" (id serial PRIMARY KEY, token uuid DEFAULT gen_random_uuid());
        CREATE VIEW recent AS TABLE "Staging";
        CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM parted;
        SELECT lo_from_bytea(0, 'kept');
        """);
    var over = new AtomicBoolean();
    String name;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> truncating =
          threads.submit(
              () -> {
                while (!over.get()) {
                  Rig.execute(client, "TABLE recent");
                  Rig.execute(client, "TRUNCATE \"Staging\"");
                  Rig.execute(client, "INSERT INTO \"Staging\" DEFAULT VALUES RETURNING *");
                  Running.sleep(Duration.ofMillis(20));
                }
                return true;
              });
      try {
        name = rig.capture(() -> {});
      } finally {
        over.set(true);
      }
      truncating.get();
    }
    expectWholeAndConsistent(name);
  }

  private void whilePaused(String verb, String change) throws Exception {
    try (Running command = halted(verb, "paused")) {
      Running.signal(command.pid(), "STOP");
      Rig.execute(client, change);
      Rig.execute(locker, "ROLLBACK");
      Running.signal(command.pid(), "CONT");
      assertThat(command.await().expect(0).err()).contains("trying again with a later snapshot");
    }
  }

  /** Returns once the command holds a lock on one partition, and waits for the other. */
  private Running halted(String verb, String capture) throws SQLException {
    Rig.execute(locker, "BEGIN; LOCK late");
    Running command = cluster.start("capture", verb, capture);
    awaitRow(direct, HALTED);
    return command;
  }

  private static void expectWholeAndConsistent(String capture) {
    JsonNode result = rig.expectConsistent(capture);
    assertThat(result.toString()).doesNotContain("Staging", "parted");
  }

  private static boolean isRecording(String gateway) {
    return cluster.metric(gateway, "reprise_gateway_recording").orElseThrow() == 1;
  }
}
