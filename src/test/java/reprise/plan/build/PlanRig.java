package reprise.plan.build;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.StreamWriter;
import reprise.model.Done;
import reprise.model.Request;
import reprise.model.TableDigests;
import reprise.plan.format.Chunks;
import reprise.plan.format.Page;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanFolders;
import reprise.plan.format.StatementCache;
import reprise.plan.format.Step;
import reprise.plan.format.StepCursor;
import reprise.plan.read.PathDescription;
import reprise.plan.read.Plans;
import reprise.plan.read.Trace;
import reprise.plan.stages.Stage;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.runtime.RpcServer;
import reprise.runtime.Shape;
import reprise.sim.Machine;
import reprise.sim.SimCluster;
import reprise.sim.Simulation;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** Planners in the simulator, on a vault in memory or on simulated recorders. */
public final class PlanRig {
  public record Edge(int from, int to) {
    static final Comparator<Edge> LISTED =
        Comparator.comparingInt(Edge::to).thenComparingInt(Edge::from);
  }

  public final Simulation sim;
  public final Cluster cluster;
  final List<Machine> planners;
  private final Function<Env, Vault> vaults;
  public Env env;
  Vault vault;

  /** Grows with every task that a build sees finished. */
  long progress;

  /** Whether the latest build has seen all its tasks finished. */
  boolean laidOut;

  /** With a vault that all nodes share. */
  public PlanRig(long seed, Vault shared) {
    sim = new Simulation(seed);
    cluster = new SimCluster(sim, Shape.DEFAULT).cluster();
    vaults = _ -> shared;
    planners =
        cluster.nodes(Node.Role.PLANNER).stream()
            .map(
                node ->
                    sim.machine(
                        node.host(),
                        nodeEnv -> {
                          var control = new RpcServer(nodeEnv);
                          Planner.serve(nodeEnv, cluster, shared, node, control);
                          return control.listen(node.control());
                        }))
            .toList();
    restartCoordinator();
  }

  /** With real recorders. */
  PlanRig(long seed, int plannerCount) {
    sim = new Simulation(seed);
    var nodes = new SimCluster(sim, new Shape(2, 3, plannerCount, 2));
    cluster = nodes.cluster();
    vaults = client -> Vaults.connect(client, cluster);
    nodes.boot(Node.Role.RECORDER);
    planners = nodes.boot(Node.Role.PLANNER);
    restartCoordinator();
  }

  /** Kills the coordinator, if there is one, and starts another. */
  void restartCoordinator() {
    if (env != null) {
      sim.machine("coordinator").restart();
      sim.runUntil(sim.machine("coordinator")::isReady, Duration.ofSeconds(10));
      env = sim.machine("coordinator").env();
    } else {
      env = sim.client("coordinator");
    }
    vault = vaults.apply(env);
  }

  /** Stores a history as three overlapping streams of small blocks. */
  public Manifest capture(String name, List<Request> history) {
    return sim.await(
        new Captures(env, vault)
            .create(
                name,
                folder ->
                    Futures.forEach(List.of(0, 1, 2), 3, stream -> write(folder, stream, history))
                        .thenApply(_ -> written(List.of("g0", "g1", "g2"))),
                Progress.NONE));
  }

  static Captures.Written written(List<String> streams) {
    return new Captures.Written(
        new CaptureSource.Opening("store", "production", 0, 0, TableDigests.NONE),
        new CaptureSource.Closing(streams, 0, TableDigests.NONE, List.of(), List.of()));
  }

  CompletableFuture<Plan> start(Manifest capture, Planning.Options options) {
    laidOut = false;
    return Planning.build(env, cluster, vault, capture, options, this::update);
  }

  public Plan plan(Manifest capture, int chunks) {
    return sim.await(start(capture, new Planning.Options(0, chunks, Plan.Granularity.ROW)));
  }

  public List<Edge> edges(Plan plan) {
    var edges = new ArrayList<Edge>();
    sim.await(new Plans(env, vault).edges(plan, (a, b) -> edges.add(new Edge((int) a, (int) b))));
    return edges;
  }

  /**
   * As if the plan were so long that the depths of all but 128 requests were forgotten, and as if
   * the path had followed it up to the middle.
   */
  long criticalPathWithShortMemory(Plan plan) {
    IntFunction<CompletableFuture<byte[]>> graphs =
        chunk ->
            vault.get(plan.folder(), PlanFolders.graphKey(chunk)).thenApply(Optional::orElseThrow);
    Chunks all = Chunks.of(plan);
    var path = new CriticalPath(1);
    if (all.count() > 1) {
      List<Long> ends = IntStream.range(0, all.count() / 2).mapToObj(all::last).toList();
      sim.await(path.extendTo(env, Chunks.endingAt(ends), graphs));
    }
    return sim.await(path.measure(env, all, graphs)).length();
  }

  List<PathDescription.Hop> path(Plan plan) {
    Manifest capture = sim.await(new Captures(env, vault).requireComplete("c"));
    return sim.await(new Plans(env, vault).describePath(plan, capture)).hops();
  }

  /** A short critical path is sampled whole, and each hop is a session's order or an edge. */
  void checkPath(Plan plan, List<Request> history) {
    List<PathDescription.Hop> hops = path(plan);
    if (plan.criticalPath() > PathLinks.WANTED) {
      assertThat(hops.size()).isCloseTo(PathLinks.WANTED, withinPercentage(5));
      return;
    }
    assertThat(hops).hasSize((int) plan.criticalPath());
    for (int i = 1; i < hops.size(); i++) {
      PathDescription.Hop hop = hops.get(i);
      long before = hops.get(i - 1).request();
      assertThat(hop.request()).isGreaterThan(before);
      if (hop.conflict() == null) {
        assertThat(history.get((int) hop.request() - 1).session())
            .isEqualTo(history.get((int) before - 1).session());
      }
    }
  }

  /** Each lane's steps. */
  Map<Integer, List<Step>> lanes(Plan plan) {
    return lanes(new Plans(env, vault), plan);
  }

  Map<Integer, List<Step>> lanes(Plans plans, Plan plan) {
    var cache = new StatementCache();
    var lanes = new TreeMap<Integer, List<Step>>();
    for (int lane : plan.lanes()) {
      var steps = new ArrayList<Step>();
      Page page = null;
      do {
        page = sim.await(plans.page(plan, lane, page == null ? 0 : page.number() + 1));
        int before = steps.size();
        new StepCursor(page.bytes(), cache).forEachRemaining(steps::add);
        assertThat(steps.size() - before).isBetween(1, Page.MAX_STEPS);
      } while (!page.last());
      lanes.put(lane, steps);
    }
    return lanes;
  }

  public Page page(Plan plan, long session, long number) {
    return sim.await(new Plans(env, vault).page(plan, Step.laneOf(session), number));
  }

  public List<Trace> traces(Plan plan, Manifest capture, long... ids) {
    var traces = new ArrayList<Trace>();
    sim.await(new Plans(env, vault).trace(plan, capture, ids, traces::add));
    return traces;
  }

  long tasksRun() {
    return planners.stream().mapToLong(planner -> planner.metric("plan_tasks_total")).sum();
  }

  private void update(String phase, long done, long total, String detail) {
    progress++;
    laidOut = phase.equals(Stage.LAYOUT.activity) && done == total;
  }

  /** Some requests come late, as those of long transactions do. */
  private CompletableFuture<Done> write(String folder, int stream, List<Request> history) {
    var batches = new TreeMap<Integer, List<Request>>();
    int batchSize = 7 + history.size() / (9 + 4 * stream);
    for (int i = 0; i < history.size(); i++) {
      if (history.get(i).session() % 3 == stream) {
        int batch = i / batchSize + (i % 41 == 0 ? i % 7 : 0);
        batches.computeIfAbsent(batch, _ -> new ArrayList<>()).add(history.get(i));
      }
    }
    var writer = new StreamWriter(env, vault, folder, "g" + stream);
    return Futures.forEach(
            batches.values(),
            1,
            batch ->
                writer.appendAll(batch).thenCompose(_ -> Futures.sleep(env, Duration.ofSeconds(2))))
        .thenCompose(_ -> writer.seal());
  }
}
