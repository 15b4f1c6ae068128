package reprise.replay.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import reprise.capture.Manifest;
import reprise.node.Roles;
import reprise.plan.build.Planning;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanFolders;
import reprise.replay.NextAttempt;
import reprise.replay.Slicer;
import reprise.replay.TestDatabase;
import reprise.replay.coordinator.TestGateways;
import reprise.replay.protocol.RunStatus;
import reprise.run.Finding;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.run.SliceLedger;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.runtime.Shape;
import reprise.sim.Machine;
import reprise.sim.SimCluster;
import reprise.sim.Simulation;
import reprise.vault.Vault;
import reprise.vault.Vaults;
import reprise.workload.Generator;
import reprise.workload.Mix;
import reprise.workload.Workload;

/** A generated capture, and the real nodes of three test stores to replay it on. */
final class SimulatedFleet {
  static final int DATABASES = 3;
  static final int SLICES = 9;
  static final int REQUESTS = 1800;

  /** At production's pace, each slice takes two seconds. */
  private static final double RATE = 100;

  final Simulation sim;
  final SimCluster nodes;
  final Runs runs;
  final TestGateways steering;

  /** The latest command, its run and its outcome. */
  Machine command;

  Fleet.Backend backend = Roles::testDatabase;
  String run = "";
  CompletableFuture<RunResult> outcome;

  private final Cluster cluster;
  private final Env user;
  private final Vault vault;
  private final Manifest capture;

  SimulatedFleet(long seed) {
    sim = new Simulation(seed);
    nodes = new SimCluster(sim, new Shape(1, 3, 1, 2, DATABASES));
    cluster = nodes.cluster();
    nodes.boot(node -> node.side() != Node.Side.PRODUCTION);
    user = sim.client("user");
    vault = Vaults.connect(user, cluster);
    runs = new Runs(user, vault);
    steering = TestGateways.ofAll(user, cluster);
    var workload = new Workload(Mix.named("hot-table"), 20, 3, 40, RATE, seed);
    capture = sim.await(Generator.generate(user, vault, "peak", workload, REQUESTS, Progress.NONE));
  }

  void start(double speed, String fault) {
    String name = "run-" + sim.machines().size();
    run = name;
    Fleet fleet = newCommand();
    Env env = command.env();
    outcome =
        fleet.start(
            capture,
            name,
            SLICES,
            () ->
                Planning.findOrBuild(
                        env, cluster, Vaults.connect(env, cluster), capture, Progress.NONE)
                    .thenApply(
                        plan ->
                            new RunInfo(
                                name,
                                "peak",
                                plan,
                                Instant.EPOCH,
                                true,
                                speed,
                                false,
                                false,
                                fault,
                                0)));
  }

  /** Gives the capture a plan of which all pages are lost. */
  void losePages() {
    Plan plan = sim.await(Planning.findOrBuild(user, cluster, vault, capture, Progress.NONE));
    var folders = new PlanFolders(vault, capture.folder());
    String bare = sim.await(folders.chooseForRepair(plan, false, sim.random())).folder();
    byte[] index = sim.await(vault.get(plan.folder(), PlanFolders.INDEX_KEY)).orElseThrow();
    sim.await(
        folders.publish(
            new Plan(
                bare,
                plan.capture(),
                plan.objects(),
                plan.chunks(),
                plan.digest(),
                plan.requests(),
                plan.edges(),
                plan.criticalPath(),
                plan.lanes()),
            index));
  }

  /** The folders of all plans and builds that there are until the run ends. */
  Set<String> watchPlans() {
    var seen = new TreeSet<String>();
    while (!outcome.isDone()) {
      seen.addAll(sim.await(vault.folders(capture.folder() + "/plan-")));
      sim.runFor(Duration.ofMillis(5));
    }
    return seen;
  }

  /** Gives one test database a bug that the run's options know nothing of. */
  void plantOnlyIn(int testDatabase, String fault) {
    backend =
        (env, one) ->
            one.testDatabase() == testDatabase
                ? planting(Roles.testDatabase(env, one), fault)
                : Roles.testDatabase(env, one);
  }

  private static TestDatabase planting(TestDatabase real, String fault) {
    return (TestDatabase)
        Proxy.newProxyInstance(
            SimulatedFleet.class.getClassLoader(),
            new Class<?>[] {TestDatabase.class, Slicer.Rewinding.class},
            (_, method, arguments) -> {
              if (method.getName().equals("beginAttempt")) {
                var next = (NextAttempt) arguments[1];
                arguments[1] =
                    new NextAttempt(
                        next.run(), fault, next.previous(), next.reached(), next.stillWanted());
              }
              Object answer = method.invoke(real, arguments);
              return answer instanceof TestDatabase atCut ? planting(atCut, fault) : answer;
            });
  }

  /** Returns those that the first try has saved, before any slice is finished. */
  List<Long> runUntilFirstSliceHasMismatches() {
    runUntil(status -> status.replayed() > 0);
    while (true) {
      assertThat(finished()).isEmpty();
      for (String key : sim.await(vault.keys("run/" + run, "try/"))) {
        String name = run + "/" + key.split("/", -1)[1];
        if (key.endsWith("/info") && sim.await(runs.info(name)).slice().from() == 1) {
          List<Long> found = mismatches(name);
          if (!found.isEmpty()) {
            return found;
          }
        }
      }
      sim.runFor(Duration.ofMillis(50));
    }
  }

  void resume() {
    outcome = newCommand().resume(capture, sim.await(runs.info(run)));
  }

  private Fleet newCommand() {
    String host = "command-" + sim.machines().size();
    Env env = sim.client(host);
    command = sim.machine(host);
    return new Fleet(env, cluster, Vaults.connect(env, cluster), backend, Progress.NONE);
  }

  List<Machine> machines(int testDatabase) {
    return cluster.nodes().stream()
        .filter(node -> node.testDatabase() == testDatabase)
        .map(nodes::machine)
        .toList();
  }

  RunStatus runUntil(Predicate<RunStatus> reached) {
    while (true) {
      assertThat(outcome).isNotDone();
      var status = sim.await(steering.running()).filter(reached);
      if (status.isPresent()) {
        return status.get();
      }
      sim.runFor(Duration.ofMillis(100));
    }
  }

  RunResult await() {
    return sim.await(outcome, Duration.ofMinutes(5));
  }

  List<SliceLedger.Finished> finished() {
    return sim.await(runs.slices(run)).finished();
  }

  List<Long> mismatches() {
    return mismatches(run);
  }

  private List<Long> mismatches(String run) {
    var found = new ArrayList<Finding>();
    sim.await(runs.findings(run, Long.MAX_VALUE, batch -> completedFuture(found.addAll(batch))));
    return found.stream().map(Finding::request).toList();
  }

  /** Checks that every request was counted and timed once. */
  RunResult await(RunResult.Verdict verdict) {
    RunResult result = await();
    assertThat(result.verdict()).as("%s: %s", sim, result.reason()).isEqualTo(verdict);
    assertThat(result.counts().requests()).isEqualTo(REQUESTS);
    assertThat(finished())
        .extracting(SliceLedger.Finished::from)
        .isEqualTo(LongStream.range(0, SLICES).mapToObj(i -> 1 + i * REQUESTS / SLICES).toList());
    assertThat(mismatches())
        .hasSize((int) result.counts().mismatches())
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(
            sim.await(runs.timings(run)).shapes().stream()
                .mapToLong(shape -> shape.replay().getTotalCount())
                .sum())
        .isEqualTo(REQUESTS);
    assertThat(sim.await(runs.result(run))).contains(result);
    return result;
  }
}
