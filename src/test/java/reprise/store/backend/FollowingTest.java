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
import reprise.plan.build.GrowingPlan;
import reprise.plan.build.Planning;
import reprise.plan.format.Plan;
import reprise.plan.read.Plans;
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

/** A replay follows random clients on a whole simulated cluster, while its nodes fail. */
class FollowingTest {
  private static final Duration SEGMENT = Duration.ofMillis(50);

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("histories", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void givesProductionsResultsAndBeginsBeforeTheStop(long seed) {
    var sim = new Simulation(seed);
    var nodes = new SimCluster(sim, Shape.DEFAULT);
    nodes.bootAll();
    Cluster cluster = nodes.cluster();
    Env env = sim.client("user");
    Vault vault = Vaults.connect(env, cluster);
    var captures = new Captures(env, vault);
    Address gateway = cluster.nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION).getFirst().data();
    sim.await(
        WireClient.connect(env, gateway, cluster.password())
            .thenCompose(client -> client.query(RandomClient.SCHEMA)));
    var finished = new CompletableFuture<Done>();
    var clients =
        Stream.generate(() -> new RandomClient(env, cluster, () -> !finished.isDone()).run())
            .limit(6)
            .toList();
    CaptureSource source = StoreBackend.captureSource(env, cluster);
    Manifest recording = sim.await(captures.start("it", source));
    // Two, as when a follower that stood still wakes beside its successor.
    List<CompletableFuture<Done>> publishers =
        Stream.of("one", "other")
            .map(
                host ->
                    StoreBackend.publishSegments(
                        sim.client(host), cluster, recording.folder(), SEGMENT))
            .toList();
    Plan plan =
        sim.await(GrowingPlan.awaitFirst(env, cluster, vault, recording, () -> {})).orElseThrow();

    WireClient idle = sim.await(WireClient.connect(env, gateway, cluster.password()));
    sim.await(idle.query("begin; select count(*) from a"));
    // Long enough for several seams to fall inside it.
    sim.runFor(Duration.ofMillis(400));
    sim.await(idle.query("commit"));

    var replays =
        new Replays(env, cluster, vault, StoreBackend.testDatabase(env, cluster), Progress.NONE);
    var run = new RunInfo("run", "it", plan, Instant.EPOCH, true, seed % 2, false, false, "", 0);
    CompletableFuture<RunResult> outcome = replays.start(recording, run, Long.MAX_VALUE);
    List<Machine> agents = cluster.nodes(Node.Role.AGENT).stream().map(nodes::machine).toList();
    sim.runUntil(
        () -> agents.stream().anyMatch(it -> it.metric("judged_requests") > 0),
        Duration.ofMinutes(1));
    for (List<Node> kind :
        List.of(
            cluster.nodes(Node.Role.AGENT),
            cluster.nodes(Node.Role.PLANNER),
            cluster.nodes(Node.Role.RECORDER),
            cluster.nodes(Node.Role.STORE))) {
      nodes.machine(kind.get(sim.random().nextInt(kind.size()))).restart();
      sim.runFor(Duration.ofMillis(sim.random().nextInt(300)));
    }
    Manifest capture = sim.await(captures.stop("it", source, Progress.NONE));
    finished.complete(Done.DONE);
    sim.await(Futures.all(clients));

    RunResult result = sim.await(outcome, Duration.ofMinutes(5));
    assertThat(result.verdict()).as("%s", result).isEqualTo(RunResult.Verdict.CONSISTENT);
    assertThat(result.counts().requests()).isEqualTo(capture.requests()).isGreaterThan(100);
    sim.await(Futures.all(publishers));
    Plan followed = sim.await(new Plans(env, vault).find(capture)).orElseThrow();
    Plan afterwards =
        sim.await(
            Planning.build(env, cluster, vault, capture, Planning.Options.DEFAULT, Progress.NONE));
    assertThat(afterwards.chunks()).isGreaterThan(2);
    assertThat(afterwards.digest()).isEqualTo(followed.digest());
    var hostile = new HostileReplays(sim, env, captures, capture);
    hostile.follow(new Plans(env, vault), afterwards);
    hostile.assertConsistent(2);
  }
}
