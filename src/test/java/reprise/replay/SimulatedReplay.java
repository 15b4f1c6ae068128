package reprise.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.StagedCapture;
import reprise.capture.StreamWriter;
import reprise.model.Request;
import reprise.model.TableDigests;
import reprise.plan.build.GrowingPlan;
import reprise.plan.build.Planning;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanFolders;
import reprise.plan.read.Plans;
import reprise.replay.coordinator.Replays;
import reprise.replay.coordinator.TestGateways;
import reprise.replay.gate.Gate;
import reprise.run.Finding;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.run.Undecidable;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.Node.Role;
import reprise.runtime.Progress;
import reprise.runtime.RpcServer;
import reprise.runtime.Shape;
import reprise.sim.Machine;
import reprise.sim.SimCluster;
import reprise.sim.Simulation;
import reprise.vault.Refusals;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** A planned random history, and the real recorders, agents and gates to replay it with. */
final class SimulatedReplay {
  final Simulation sim;
  final List<Request> history;
  final StrictDatabase database;
  final List<Machine> agents;
  final List<Machine> gateways = new ArrayList<>();
  final List<Machine> recorders;
  final List<Machine> planners;

  /** Null unless it follows a capture that records. */
  final StagedCapture staged;

  final TestGateways steering;

  /** The latest coordinator's machine and outcome. */
  Machine coordinator;

  Replays replays;
  CompletableFuture<RunResult> outcome;

  private final Cluster cluster;
  final Vault vault;
  final Runs runs;
  private final Manifest capture;
  final Plan plan;

  SimulatedReplay(long seed, int requests, boolean canRepeat) {
    this(seed, requests, canRepeat, 0);
  }

  /** If {@code firstSegment} is positive, the capture records and has published that many. */
  SimulatedReplay(long seed, int requests, boolean canRepeat, int firstSegment) {
    sim = new Simulation(seed);
    var shape = new Shape(2 + sim.random().nextInt(2), 3, 1, 2 + sim.random().nextInt(4));
    // In front of a database server, the gates are in the gateways.
    cluster =
        new Cluster(
            "sim",
            Path.of("sim"),
            shape.nodes(name -> name, 7000),
            "",
            Map.of(Node.Side.TEST, "strict"));
    var nodes = new SimCluster(sim, cluster);
    history = RandomHistory.of(sim.random(), 3 + sim.random().nextInt(60), requests);
    database = new StrictDatabase(sim, history, canRepeat);
    recorders = nodes.boot(Role.RECORDER);
    planners = nodes.boot(Role.PLANNER);
    agents = nodes.boot(Role.AGENT);
    for (Node node : cluster.nodes(Role.GATEWAY, Node.Side.TEST)) {
      gateways.add(
          sim.machine(
              node.host(),
              env -> {
                var control = new RpcServer(env);
                Gate.start(env, cluster, control, database.backend(env));
                return control.listen(node.control());
              }));
    }
    Env user = sim.client("user");
    vault = Vaults.connect(user, cluster);
    runs = new Runs(user, vault);
    steering = new TestGateways(user, cluster);
    if (firstSegment > 0) {
      staged = new StagedCapture(sim, user, vault, "history", history, 1 + (int) (seed % 3));
      staged.publishThrough(firstSegment);
      database.published = staged::published;
      capture = staged.recording;
      plan =
          sim.await(GrowingPlan.awaitFirst(user, cluster, vault, capture, () -> {})).orElseThrow();
      return;
    }
    staged = null;
    capture =
        sim.await(
            new Captures(user, vault)
                .create(
                    "history",
                    folder -> write(new StreamWriter(user, vault, folder, "stream")),
                    Progress.NONE));
    var options = new Planning.Options(0, 1 + sim.random().nextInt(12), Plan.Granularity.ROW);
    plan = sim.await(Planning.build(user, cluster, vault, capture, options, Progress.NONE));
  }

  void start(double speed, boolean skipIdle, long until) {
    var info =
        new RunInfo("run", "history", plan, Instant.EPOCH, true, speed, skipIdle, false, "", 0);
    newCoordinator();
    outcome = replays.start(capture, info, until);
  }

  void resume() {
    Replays resuming = newCoordinator();
    outcome =
        resuming
            .resumable(capture)
            .thenCompose(info -> resuming.resume(capture, info, Long.MAX_VALUE));
  }

  /** How many of the lanes' first pages can be read. */
  int pagesOfFirstChunk() {
    int found = 0;
    for (int lane : plan.lanes()) {
      String key = PlanFolders.pageKey(0, lane, 0);
      found +=
          sim.await(Refusals.orElse(vault.get(plan.folder(), key), Optional.empty())).isPresent()
              ? 1
              : 0;
    }
    return found;
  }

  List<Long> traced(long... ids) {
    Env env = sim.client("reader");
    Vault own = Vaults.connect(env, cluster);
    var found = new ArrayList<Long>();
    sim.await(
        new Captures(env, own)
            .get("history")
            .thenCompose(
                now ->
                    new Plans(env, cluster, own)
                        .trace(plan, now, ids, it -> found.add(it.request().outcome().digest()))));
    return found;
  }

  /** As a successor does first. Its fence may then miss a gateway that is starting again. */
  void claimRun() {
    sim.await(runs.claim("run"));
  }

  void runUntilAttemptHasBegun() {
    sim.runUntil(() -> database.attempt > 0, Duration.ofMinutes(1));
  }

  void runUntilStarted(int requests) {
    sim.runUntil(() -> database.starts.size() >= requests, Duration.ofMinutes(1));
  }

  RunResult await() {
    return sim.await(outcome, Duration.ofMinutes(10));
  }

  /** Checks that every request was counted once, and each wrong answer reported once. */
  RunResult awaitExactVerdict() {
    RunResult result = await();
    assertThat(result.verdict()).as(result.reason()).isEqualTo(RunResult.Verdict.REGRESSIONS);
    assertThat(result.counts().requests()).isEqualTo(history.size());
    List<Long> wrong =
        LongStream.rangeClosed(1, history.size())
            .filter(StrictDatabase::answersWrongly)
            .boxed()
            .toList();
    var found = new ArrayList<Finding>();
    sim.await(runs.findings("run", Long.MAX_VALUE, batch -> completedFuture(found.addAll(batch))));
    var firstHalf = new ArrayList<Long>();
    sim.await(
        runs.findings(
            "run",
            found.size() / 2,
            batch ->
                completedFuture(firstHalf.addAll(batch.stream().map(Finding::request).toList()))));
    assertThat(firstHalf)
        .isEqualTo(found.stream().limit(found.size() / 2).map(Finding::request).toList());
    assertThat(found).extracting(Finding::request).isEqualTo(wrong);
    assertThat(result.counts().mismatches()).isEqualTo(wrong.size());
    assertThat(sim.await(runs.result("run"))).contains(result);
    checkUndecidable(result);
    return result;
  }

  void checkEachRequestIsTimedOnce() {
    assertThat(
            sim.await(runs.timings("run")).shapes().stream()
                .mapToLong(shape -> shape.replay().getTotalCount())
                .sum())
        .isEqualTo(history.size());
    // An earlier coordinator may only now wake, and learn that the run is over.
    sim.runFor(Duration.ofSeconds(10));
    assertThat(sim.await(vault.folders("samples/"))).isEmpty();
  }

  private void checkUndecidable(RunResult result) {
    List<Long> undecided =
        LongStream.rangeClosed(1, history.size())
            .filter(StrictDatabase::leavesUndecided)
            .boxed()
            .toList();
    assertThat(result.counts().undecidable()).isEqualTo(undecided.size());
    assertThat(sim.await(runs.undecidableGroups("run")))
        .extracting(Undecidable.Group::count, Undecidable.Group::firstRequest)
        .containsExactly(tuple((long) undecided.size(), undecided.getFirst()));
    var kept = new ArrayList<Finding>();
    assertThat(sim.await(runs.undecidableResults("run", kept::add))).isZero();
    assertThat(kept).extracting(Finding::request).containsExactlyInAnyOrderElementsOf(undecided);
    assertThat(kept).noneMatch(finding -> finding.actual().failed());
  }

  private Replays newCoordinator() {
    String host = "coordinator-" + sim.machines().size();
    Env env = sim.client(host);
    coordinator = sim.machine(host);
    replays = new Replays(env, cluster, Vaults.connect(env, cluster), database, Progress.NONE);
    return replays;
  }

  private CompletableFuture<Captures.Written> write(StreamWriter stream) {
    var opening = new CaptureSource.Opening("postgres", "production", 0, 0, TableDigests.NONE);
    var closing =
        new CaptureSource.Closing(List.of("stream"), 0, TableDigests.NONE, List.of(), List.of());
    return stream
        .appendAll(history)
        .thenCompose(_ -> stream.seal())
        .thenApply(_ -> new Captures.Written(opening, closing));
  }
}
