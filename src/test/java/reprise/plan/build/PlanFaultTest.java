package reprise.plan.build;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.capture.Manifest;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.model.Request;
import reprise.plan.build.Histories.Style;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanFolders;
import reprise.plan.read.Plans;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.sim.Machine;
import reprise.sim.SimDisk;
import reprise.sim.Simulation;
import reprise.vault.MemoryVault;

class PlanFaultTest {
  private static final int SEEDS = Integer.getInteger("seeds", 12);
  private static final int CHUNKS = 12;

  /** Three stages of chunks, and two of four parts. */
  private static final int TASKS = 3 * CHUNKS + 2 * 4;

  /** The faults of {@link #planUnderFaults} that lose no written byte. */
  private static final List<Integer> KEEPING_DATA = List.of(0, 2, 3, 7, 8);

  @Test
  void sameBytesForAnyWorkersAndFaults() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var rig = new PlanRig(seed, 1 + seed % 4);
      Manifest capture = rig.capture("c", Histories.of(seed, Style.EVERY_MODE, 600));
      Plan clean = rig.plan(capture, CHUNKS);
      List<Object> bytes = contents(rig, clean);
      for (int workers : List.of(1, 3, 8, 32)) {
        Plan plan = planUnderFaults(rig, capture, options(workers));
        assertThat(plan)
            .as("seed %d, %d workers", seed, workers)
            .usingRecursiveComparison()
            .ignoringFields("folder")
            .isEqualTo(clean);
        assertThat(contents(rig, plan)).as("seed %d", seed).isEqualTo(bytes);
        assertThat(rig.sim.await(rig.vault.folders(capture.folder() + "/")))
            .as("seed %d", seed)
            .containsExactly(plan.folder());
      }
    }
  }

  /**
   * Strikes ten times, at moments spread over the tasks, and starts the command again if need be.
   */
  private static Plan planUnderFaults(PlanRig rig, Manifest capture, Planning.Options options) {
    Simulation sim = rig.sim;
    RandomGenerator random = sim.random();
    List<Machine> recorders =
        rig.cluster.nodes(Node.Role.RECORDER).stream().map(n -> sim.machine(n.host())).toList();
    Machine victim = recorders.get(0);
    CompletableFuture<Plan> build = rig.start(capture, options);
    for (int strikes = 0; strikes < 10; strikes++) {
      long target = rig.progress + random.nextInt(TASKS / 5);
      CompletableFuture<Plan> running = build;
      sim.runUntil(
          () -> rig.progress >= target || rig.laidOut || running.isDone(), Duration.ofMinutes(10));
      sim.runFor(Duration.ofNanos(random.nextInt(2_000_000)));
      if (build.isDone()) {
        break;
      }
      Machine planner = rig.planners.get(random.nextInt(rig.planners.size()));
      Machine any = random.nextBoolean() ? planner : recorders.get(random.nextInt(3));
      Duration length = ofMillis(random.nextInt(random.nextBoolean() ? 50 : 8000));
      // A finished plan is not synced: PlansTest covers the loss of its parts.
      switch (rig.laidOut
          ? KEEPING_DATA.get(random.nextInt(KEEPING_DATA.size()))
          : random.nextInt(9)) {
        case 0 -> any.killFor(length);
        case 1 -> any.losePowerFor(length);
        case 2 -> any.pauseFor(length);
        case 3 ->
            during(sim, length, () -> sim.network().isolate(any), () -> sim.network().heal(any));
        case 4 -> during(sim, length, victim.disk()::wipe, victim::start);
        case 5 -> victim.disk().flipByte(_ -> true);
        case 6 ->
            during(
                sim,
                length,
                () -> recorders.forEach(Machine::losePower),
                () -> recorders.forEach(Machine::start));
        case 7 -> sim.machine("coordinator").pauseFor(length);
        default -> {
          rig.restartCoordinator();
          build = rig.start(capture, options);
        }
      }
    }
    sim.runFor(ofSeconds(8));
    return sim.await(build, Duration.ofMinutes(10));
  }

  @Test
  void finishedTasksAreNotDoneAgainAfterTheCommandIsKilled() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var rig = new PlanRig(seed, 1);
      Manifest capture = rig.capture("c", Histories.of(seed, Style.EVERY_MODE, 300));
      for (int tasks : List.of(1 + seed % 12, 15 + seed % 12, 30 + seed % 12)) {
        rig.start(capture, options(3));
        rig.sim.runUntil(() -> rig.tasksRun() >= tasks, ofSeconds(60));
        rig.restartCoordinator();
      }
      rig.sim.await(rig.start(capture, options(3)));
      assertThat(rig.tasksRun()).as("seed %d", seed).isEqualTo(TASKS);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aPausedPlannerDoesNotHoldThePlanUp(int workers) {
    for (int seed = 0; seed < SEEDS; seed++) {
      var rig = new PlanRig(seed, 2);
      Manifest capture = rig.capture("c", Histories.of(seed, Style.PLAIN, 300));
      CompletableFuture<Plan> build = rig.start(capture, options(workers));
      int tasks = 1 + 3 * (seed % 12);
      rig.sim.runUntil(() -> rig.tasksRun() >= tasks, ofSeconds(60));
      rig.planners.get(seed % 2).pause();
      assertThat(rig.sim.await(build, ofSeconds(4)).requests()).isEqualTo(300);
    }
  }

  @Test
  void aTaskThatHangsGetsASecondCopy() {
    var vault = new FlakyVault();
    var rig = new PlanRig(1, vault);
    Manifest capture = rig.capture("c", Histories.of(1, Style.PLAIN, 300));
    var writes = new AtomicInteger();
    vault.hangs = key -> key.equals(PlanFolders.graphKey(5)) && writes.getAndIncrement() == 0;
    rig.sim.await(rig.start(capture, options(4)), ofSeconds(4));
    assertThat(writes).hasValue(2);
  }

  @Test
  void lostBlobsAreComputedAgain() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var vault = new FlakyVault();
      var rig = new PlanRig(seed, vault);
      Manifest capture = rig.capture("c", Histories.of(seed, Style.EVERY_MODE, 300));
      List<Object> bytes = contents(rig, rig.plan(capture, CHUNKS));
      var written = new HashSet<String>();
      vault.loses = key -> written.add(key) && rig.sim.random().nextInt(5) == 0;
      assertThat(contents(rig, rig.plan(capture, CHUNKS))).isEqualTo(bytes);
      assertThat(rig.tasksRun()).isGreaterThan(2 * TASKS);
    }
  }

  @Test
  void plannersThatCannotReachEachOtherFinishThePlan() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var rig = new PlanRig(seed, 2);
      Manifest capture = rig.capture("c", Histories.of(seed, Style.EVERY_MODE, 300));
      String digest = rig.plan(capture, CHUNKS).digest();
      rig.sim.network().partition(rig.planners.subList(0, 1), rig.planners.subList(1, 2));
      assertThat(rig.plan(capture, CHUNKS).digest()).isEqualTo(digest);
    }
  }

  @Test
  void aPlannerWithABadDiskDoesNotChangeThePlan() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var rig = new PlanRig(seed, 2);
      Manifest capture = rig.capture("c", Histories.of(seed, Style.EVERY_MODE, 300));
      String digest = rig.plan(capture, CHUNKS).digest();
      CompletableFuture<Plan> build = rig.start(capture, options(4));
      int tasks = TASKS + 2 + 2 * (seed % 12);
      rig.sim.runUntil(() -> rig.tasksRun() >= tasks, ofSeconds(60));
      SimDisk disk = rig.planners.getFirst().disk();
      disk.setFull(seed % 2 == 0);
      IntStream.range(0, 50).forEach(_ -> disk.flipByte(_ -> true));
      assertThat(rig.sim.await(build).digest()).isEqualTo(digest);
    }
  }

  @Test
  void intermediatesAreDeletedOnceTheBuildIsFinishedOrReplaced() {
    var rig = new PlanRig(1, 2);
    Manifest capture = rig.capture("c", Histories.of(1, Style.PLAIN, 300));
    rig.start(capture, options(4));
    rig.sim.runUntil(() -> rig.tasksRun() >= CHUNKS, ofSeconds(60));
    rig.restartCoordinator();
    rig.sim.runFor(ofSeconds(5));
    assertThat(rig.planners).allMatch(planner -> !planner.disk().files().isEmpty());
    rig.plan(capture, CHUNKS + 1);
    rig.sim.runFor(ofSeconds(2));
    assertThat(rig.planners).allMatch(planner -> planner.disk().files().isEmpty());
  }

  @Test
  void manyPlannersKeepNoBackupsAndRunALostOnesShareAgain() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var rig = new PlanRig(seed, 6);
      Manifest capture = rig.capture("c", Histories.of(seed, Style.EVERY_MODE, 300));
      Plan clean = rig.plan(capture, CHUNKS);
      List<Object> bytes = contents(rig, clean);
      assertThat(contents(rig, planUnderFaults(rig, capture, options(8 * (seed % 2)))))
          .isEqualTo(bytes);
    }
  }

  @Test
  void aDraftIsReadAndStoredWhicheverNodeFails() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var rig = new PlanRig(seed, seed % 2 == 0 ? 2 : 6);
      List<Request> history = Histories.of(seed, Style.EVERY_MODE, 300);
      Plan clean = rig.plan(rig.capture("clean", history), CHUNKS);
      Manifest capture = rig.capture("c", history);
      Planning.Draft draft =
          rig.sim.await(
              Planning.findOrDraft(
                  rig.env, rig.cluster, rig.vault, capture, options(0), Progress.NONE));
      RandomGenerator random = rig.sim.random();
      rig.sim.runFor(Duration.ofNanos(random.nextInt(3_000_000)));
      List<Node> nodes = rig.cluster.nodes(seed % 3 == 0 ? Node.Role.RECORDER : Node.Role.PLANNER);
      Machine victim = rig.sim.machine(nodes.get(random.nextInt(nodes.size())).host());
      Duration length = ofMillis(random.nextInt(random.nextBoolean() ? 50 : 20_000));
      if (random.nextBoolean()) {
        victim.losePowerFor(length);
      } else {
        victim.pauseFor(length);
      }
      assertThat(rig.lanes(new Plans(rig.env, rig.cluster, rig.vault), draft.plan()))
          .as("seed %d", seed)
          .usingRecursiveComparison()
          .isEqualTo(rig.lanes(clean));
      assertThat(rig.sim.await(draft.stored()).digest()).isEqualTo(clean.digest());
    }
  }

  @Test
  void givesUpWithoutPlannersAndCarriesOnLater() {
    var rig = new PlanRig(1, new MemoryVault());
    Manifest capture = rig.capture("c", Histories.of(1, Style.PLAIN, 300));
    rig.planners.forEach(Machine::kill);
    assertThatThrownBy(() -> rig.plan(capture, CHUNKS))
        .matches(error -> Failure.is(Failure.Kind.UNREACHABLE, error))
        .hasMessageContaining("no planner answers");
    rig.planners.forEach(Machine::start);
    assertThat(rig.plan(capture, CHUNKS).requests()).isEqualTo(300);
  }

  private static Planning.Options options(int workers) {
    return new Planning.Options(workers, CHUNKS, Plan.Granularity.ROW);
  }

  private static void during(Simulation sim, Duration length, Runnable fault, Runnable end) {
    fault.run();
    sim.after(length, end);
  }

  /** Every stored blob but the description, which names the folder. */
  private static List<Object> contents(PlanRig rig, Plan plan) {
    var contents = new ArrayList<Object>();
    for (String key : rig.sim.await(rig.vault.keys(plan.folder(), ""))) {
      byte[] blob = rig.sim.await(rig.vault.get(plan.folder(), key)).orElseThrow();
      contents.add(key.equals("plan") ? key : key + Hashes.of(blob));
    }
    return contents;
  }
}
