package reprise.store.backend;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.pgwire.WireClient;
import reprise.plan.build.Planning;
import reprise.plan.format.Plan;
import reprise.plan.read.Plans;
import reprise.replay.Cut;
import reprise.replay.Slicer;
import reprise.replay.TestDatabase;
import reprise.replay.coordinator.Replays;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.runtime.Address;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.runtime.Shape;
import reprise.sim.Machine;
import reprise.sim.SimCluster;
import reprise.sim.Simulation;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** Random histories on a whole simulated cluster: the real store, recorders, planner and replay. */
class ClusterHistoriesTest {
  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("histories", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void thePlannersGraphGivesProductionsResults(long seed) {
    var sim = new Simulation(seed);
    var nodes = new SimCluster(sim, Shape.DEFAULT);
    nodes.bootAll();
    Cluster cluster = nodes.cluster();
    Env env = sim.client("user");
    Vault vault = Vaults.connect(env, cluster);
    var captures = new Captures(env, vault);
    Manifest capture = capture(nodes, env, captures, 300);

    var options = new Planning.Options(0, 1 + sim.random().nextInt(7), Plan.Granularity.ROW);
    Plan plan = sim.await(Planning.build(env, cluster, vault, capture, options, Progress.NONE));
    var hostile = new HostileReplays(sim, env, captures, capture);
    hostile.follow(new Plans(env, vault), plan);
    hostile.assertConsistent(4);

    var replays =
        new Replays(env, cluster, vault, StoreBackend.testDatabase(env, cluster), Progress.NONE);
    var run = new RunInfo("run", capture.name(), plan, Instant.EPOCH, true, 0, false, false, "", 0);
    RunResult result = sim.await(replays.start(capture, run, Long.MAX_VALUE));
    assertThat(result.verdict()).as("%s", result).isEqualTo(RunResult.Verdict.CONSISTENT);
    assertThat(result.counts().requests()).isEqualTo(capture.requests()).isGreaterThan(100);
    restoreWhileANodeIsLost(nodes, StoreBackend.testDatabase(env, cluster), capture);
  }

  /** The last node is the one that does the work. */
  private static void restoreWhileANodeIsLost(
      SimCluster nodes, TestDatabase database, Manifest capture) {
    Simulation sim = nodes.sim();
    List<Long> middle = List.of(capture.requests() / 2);
    Cut cut = sim.await(database.slicer().cuts(capture, middle, Progress.NONE)).getFirst();
    Machine worker =
        nodes.machine(nodes.cluster().nodes(Node.Role.STORE, Node.Side.TEST).getLast());
    sim.after(Duration.ofMillis(sim.random().nextInt(20)), worker::kill);
    sim.await(database.slicer().startingAt(cut, List.of()).restore(capture, Progress.NONE));
    assertThat(sim.await(((Slicer.Rewinding) database.slicer()).digests()))
        .isEqualTo(cut.digests());
  }

  /** In half of the runs, a store node restarts while the clients run. */
  static Manifest capture(SimCluster nodes, Env env, Captures captures, int leastMillis) {
    Simulation sim = nodes.sim();
    Cluster cluster = nodes.cluster();
    Address gateway = cluster.nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION).getFirst().data();
    WireClient.Reply created =
        sim.await(
            WireClient.connect(env, gateway, cluster.password())
                .thenCompose(client -> client.query(RandomClient.SCHEMA)));
    assertThat(created.error()).isEmpty();
    var finished = new CompletableFuture<Done>();
    var clients =
        Stream.generate(() -> new RandomClient(env, cluster, () -> !finished.isDone()).run())
            .limit(8)
            .toList();
    sim.runFor(Duration.ofMillis(50));
    CaptureSource source = StoreBackend.captureSource(env, cluster);
    sim.await(captures.start("it", source));
    sim.runFor(Duration.ofMillis(leastMillis));
    if (sim.random().nextBoolean()) {
      List<Node> stores = cluster.nodes(Node.Role.STORE, Node.Side.PRODUCTION);
      nodes.machine(stores.get(sim.random().nextInt(stores.size()))).restart();
    }
    sim.runFor(Duration.ofMillis(sim.random().nextInt(1000)));
    Manifest capture = sim.await(captures.stop("it", source, Progress.NONE));
    finished.complete(Done.DONE);
    sim.await(Futures.all(clients));
    return capture;
  }
}
