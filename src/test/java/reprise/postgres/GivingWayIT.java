package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.postgres.SetbacksIT.awaitRow;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.harness.LocalCluster;
import reprise.harness.Running;
import reprise.host.Host;
import reprise.host.deploy.ClusterFolder;
import reprise.host.deploy.Deployment;
import reprise.model.Done;
import reprise.postgres.connection.OffLoop;
import reprise.runtime.Env;
import reprise.runtime.Progress;
import reprise.vault.Vaults;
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
      assertThat(stop.await().expect(4).err()).contains("has aborted the capture");
    }
    LocalCluster.awaitUntil("the other learns of it", () -> !isRecording(Rig.OTHER_GATEWAY));
    cluster.run("capture", "show", name).expect(2);
  }

  @Test
  void anAbortedStartSaysSo() throws Exception {
    try (Running start = halted("start", "unwanted")) {
      cluster.run("capture", "abort", "unwanted").expect(0);
      assertThat(start.await().expect(4).err()).contains("has aborted the capture");
    }
  }

  @Test
  void aStartNamesTheLockThatOutlastsItsPatience() throws Exception {
    Rig.execute(locker, "BEGIN; LOCK late");
    Object process = Rig.run(locker, "SELECT pg_backend_pid()").getFirst();
    assertThat(cluster.run("capture", "start", "locked", "--wait", "1").expect(4).err())
        .contains("server process " + process + " has locked public.late for over 1 s");
    assertThat(isRecording(Rig.GATEWAY)).isFalse();
  }

  @Test
  void aStartThatWasPausedAmidACallBlamesNoGateway() throws Exception {
    Rig.execute(client, "BEGIN");
    try (Running start = cluster.start("capture", "start", "late")) {
      LocalCluster.awaitUntil("it polls the gateways", () -> start.errSoFar().contains("waiting"));
      cluster.pause(Rig.OTHER_GATEWAY);
      Running.sleep(Duration.ofMillis(100));
      start.pauseFor(Duration.ofSeconds(2));
      cluster.resume(Rig.OTHER_GATEWAY);
      Rig.execute(client, "COMMIT");
      start.await().expect(0);
    }
    cluster.run("capture", "abort", "late").expect(0);
  }

  /** The stop cannot go on while its loop is in the report of its progress. */
  @Test
  void aStopHasNoSessionOnProductionWhileItOrders() throws Exception {
    String name = rig.start();
    Rig.execute(client, "INSERT INTO other VALUES (1)");
    var ordering = new CompletableFuture<Done>();
    var checked = new CompletableFuture<Done>();
    Progress halting =
        (phase, _, _, _) -> {
          if (phase.equals("ordering blocks") && ordering.complete(Done.DONE)) {
            checked.join();
          }
        };
    Deployment deployment = new ClusterFolder(cluster.folder()).load();
    try (var host =
        new Host(cluster.folder().resolve("stop"), deployment.credentials(null), Duration.ZERO)) {
      Env env = host.startLoop("stop");
      CompletableFuture<Manifest> stop =
          new OffLoop(env)
              .start(
                  () ->
                      new Captures(env, Vaults.connect(env, cluster.cluster()))
                          .stop(
                              name,
                              PostgresBackend.captureSource(env, cluster.cluster()),
                              halting));
      try {
        ordering.get(1, TimeUnit.MINUTES);
        awaitRow(direct, NO_SESSION_IS_LEFT);
      } finally {
        checked.complete(Done.DONE);
      }
      assertThat(stop.get().state()).isEqualTo(Manifest.State.COMPLETE);
    }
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
