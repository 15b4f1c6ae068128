package reprise.faults.processes;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.faults.processes.Rig.awaitCommits;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import reprise.harness.LocalCluster;
import reprise.harness.Running;
import tools.jackson.databind.JsonNode;

/** Fault tests that hold for both back ends. */
final class Scenarios {
  private static final Duration STALL_LIMIT = Duration.ofSeconds(2);

  private Scenarios() {}

  /** A capture without faults, long enough for several to strike its replay at speed 1. */
  static void captureAndPlan(Rig rig, String name) {
    rig.capture(
        name,
        load -> {
          Running.sleep(Duration.ofSeconds(8));
          awaitCommits(load, 100);
        });
    rig.driver.plan(name, 4, 7).expect(0);
  }

  static void recordersFail(Rig rig) {
    LocalCluster cluster = rig.cluster;
    JsonNode capture =
        rig.capture(
            "recorders",
            load -> {
              cluster.backUp("recorder-2");
              cluster.pause("recorder-1");
              awaitBlocks(load);
              // What was confirmed meanwhile is now on the third recorder alone.
              cluster.revertDisk("recorder-2");
              cluster.resume("recorder-1");
              rig.bringBack("recorder-2");
              cluster.kill("recorder-3");
              awaitBlocks(load);
            });
    assertThat(capture.get("state").asString()).as("%s", capture).isEqualTo("complete");

    // The third missed the end. If it did not catch up, the next two losses would lose that.
    rig.bringBack("recorder-3");
    cluster.wipe("recorder-1");
    rig.driver.look("recorders");
    rig.bringBack("recorder-1");
    cluster.wipe("recorder-2");
    rig.driver.look("recorders");
    rig.driver.plan("recorders", 4, 7).expect(0);
    rig.driver.new Replay("recorders", List.of("--speed", "max")).finish().expect(0);
    rig.assertOnlyTimeWasLost();
  }

  static void productionGatewayIsLost(Rig rig) {
    String gateway = "production-gateway-2";
    var killed = new AtomicReference<Instant>();
    Instant began = Instant.now();
    JsonNode capture =
        rig.capture(
            "gap",
            load -> {
              awaitBlocks(load);
              killed.set(rig.cluster.kill(gateway));
              awaitCommits(load, 200);
              rig.bringBack(gateway);
              awaitBlocks(load);
            });
    assertThat(capture.get("state").asString()).isEqualTo("gap");
    assertThat(capture.get("gaps"))
        .anySatisfy(
            gap -> {
              assertThat(gap.get("cause").asString()).contains(gateway);
              assertThat(Instant.parse(gap.get("from").asString())).isBetween(began, killed.get());
              assertThat(Instant.parse(gap.get("to").asString()))
                  .isBetween(killed.get(), Instant.now());
            });
    assertThat(rig.driver.plan("gap", 4, 7).expect(3).out()).contains(gateway);
    JsonNode replay = rig.driver.new Replay("gap", List.of()).finish().expect(3).json();
    assertThat(replay.get("verdict").asString()).isEqualTo("refused");
    assertThat(replay.get("reason").asString()).contains(gateway);

    rig.cluster.wipe("recorder-1");
    rig.bringBack("recorder-1");
    assertThat(rig.driver.commands.persist("capture", "stop", "gap").expect(3).json())
        .isEqualTo(capture);
    rig.driver.look("gap");
    rig.assertOnlyTimeWasLost();
  }

  /** The pause outlasts one try at connecting, and not the time that a stop waits. */
  static void productionGatewayIsPausedAcrossTheStop(Rig rig) {
    String gateway = "production-gateway-1";
    JsonNode capture =
        rig.capture(
            "paused",
            load -> {
              awaitCommits(load, 100);
              rig.cluster.pause(gateway);
              CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS)
                  .execute(() -> rig.cluster.resume(gateway));
            });
    assertThat(capture.get("state").asString()).as("%s", capture).isEqualTo("complete");
    rig.driver.plan("paused", 4, 7).expect(0);
    rig.driver.new Replay("paused", List.of("--speed", "max")).finish().expect(0);
    rig.assertOnlyTimeWasLost();
  }

  /** Needs three planners. One stays paused to the end, so the plan cannot have waited for it. */
  static void planningFails(Rig rig, PlanBuild.Calm calm, int workers) {
    var build = new PlanBuild(rig, calm, workers);
    build.at(5, () -> rig.cluster.kill("planner-2"));
    build.at(25, build::killCommand);
    build.at(45, () -> rig.driver.commands.latest().pauseFor(Duration.ofMillis(2500)));
    build.at(65, () -> rig.cluster.pause("planner-1"));
    build.finish();
    rig.assertOnlyTimeWasLost();
  }

  /** Needs three agents. */
  static void agentsFail(Rig rig, String capture) {
    var replay = new PacedReplay(rig, capture);
    replay.at(10, () -> rig.cluster.pause("agent-1"));
    replay.at(40, () -> rig.cluster.resume("agent-1"));
    replay.at(55, () -> rig.cluster.kill("agent-2"));
    replay.at(70, () -> rig.cluster.pause("agent-3"));
    JsonNode result = replay.finish().expect(0).json();
    rig.assertOnlyTimeWasLost();
    assertThat(result.get("takeovers").asInt()).as("%s", result).isPositive();

    Duration stall = Duration.ofMillis(result.get("longest_stall_ms").asLong());
    rig.note("the longest stall was " + stall);
    assertThat(stall).isLessThan(STALL_LIMIT);
  }

  static void coordinatorFails(Rig rig, String capture) {
    var replay = new PacedReplay(rig, capture);
    replay.at(15, replay::killAndResume);
    replay.at(
        40,
        () -> {
          rig.cluster.kill("agent-1");
          rig.driver.commands.latest().pauseFor(Duration.ofSeconds(4));
        });
    replay.at(
        70,
        () -> {
          rig.cluster.kill("recorder-1");
          replay.killAndResume();
        });
    replay.finish().expect(0);
    rig.assertOnlyTimeWasLost();
  }

  /** Both commands must give the one verdict. */
  static void coordinatorWakesBesideItsSuccessor(Rig rig, String capture) {
    var replay = new PacedReplay(rig, capture);
    long first = rig.driver.commands.latest().pid();
    replay.at(15, () -> Running.signal(first, "STOP"));
    Running successor = rig.cluster.start("replay", capture, "--resume", "--json");
    LocalCluster.awaitUntil(
        "the successor is at work",
        () -> successor.errSoFar().contains("replay: ") || !successor.isAlive());
    Running.signal(first, "CONT");
    assertThat(replay.finish().expect(0).json()).isEqualTo(successor.await().expect(0).json());
    rig.assertOnlyTimeWasLost();
  }

  /** A gateway cuts a block at least every second. */
  private static void awaitBlocks(Driver.Load load) {
    awaitCommits(load, 100);
    Running.sleep(Duration.ofMillis(1500));
    awaitCommits(load, 100);
  }
}
