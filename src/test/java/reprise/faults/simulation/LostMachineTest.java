package reprise.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.capture.Manifest;
import reprise.node.Roles;
import reprise.plan.build.Planning;
import reprise.plan.format.Plan;
import reprise.replay.coordinator.Replays;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node.Role;
import reprise.runtime.Node.Side;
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

/** A test machine is lost for good, with the store node, the gateway and the agent on it. */
class LostMachineTest {
  private static final int REQUESTS = 1500;

  @ParameterizedTest
  @CsvSource({
    "1, kill, 1",
    "2, pause, 1",
    "3, isolate, 1",
    "4, kill, 0",
    "5, pause, 0",
    "6, isolate, 0"
  })
  void theRunStallsForUnderTwoSeconds(long seed, String fault, int isSequencer) {
    var sim = new Simulation(seed);
    var nodes = new SimCluster(sim, new Shape(2, 3, 1, 2));
    nodes.bootAll();
    Cluster cluster = nodes.cluster();
    List<Machine> voters =
        cluster.nodes(Role.STORE, Side.TEST).stream().map(nodes::machine).toList();
    CompletableFuture<RunResult> run = replay(sim, cluster);
    sim.runUntil(
        () -> voters.stream().anyMatch(it -> it.metric("replayed_requests") > REQUESTS / 4),
        Duration.ofMinutes(1));

    Consumer<Machine> strike =
        switch (fault) {
          case "kill" -> Machine::kill;
          case "pause" -> Machine::pause;
          default -> sim.network()::isolate;
        };
    voters.stream()
        .filter(it -> it.metric("store_sequencer") == isSequencer)
        .findFirst()
        .ifPresent(strike);
    strike.accept(sim.machine("test-gateway-1"));
    strike.accept(sim.machine("agent-1"));

    RunResult result = sim.await(run);
    assertThat(result.verdict()).as(result.reason()).isEqualTo(RunResult.Verdict.CONSISTENT);
    assertThat(result.attempts()).isEqualTo(1 + isSequencer);
    assertThat(result.longestStallMs()).isLessThan(2000);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "3, 0"})
  void aCrowdedVoterIsNamedAndDoesNotLead(long seed, int isSequencer) {
    var sim = new Simulation(seed);
    var nodes = new SimCluster(sim, new Shape(1, 3, 1, 2));
    nodes.bootAll();
    List<Machine> voters =
        nodes.cluster().nodes(Role.STORE, Side.TEST).stream().map(nodes::machine).toList();
    CompletableFuture<RunResult> run = replay(sim, nodes.cluster());
    sim.runUntil(
        () -> voters.stream().anyMatch(it -> it.metric("replayed_requests") > 0),
        Duration.ofMinutes(1));
    Machine crowded =
        voters.stream()
            .filter(it -> it.metric("store_sequencer") == isSequencer)
            .findFirst()
            .orElseThrow();
    crowded.crowdFor(60);

    RunResult result = sim.await(run);
    assertThat(result.verdict()).as(result.reason()).isEqualTo(RunResult.Verdict.CONSISTENT);
    assertThat(result.attempts()).isEqualTo(1 + isSequencer);
    assertThat(result.longestStallMs()).isLessThan(600);
    assertThat(result.reason()).contains("50% of the processor time of " + crowded.host());
  }

  private static CompletableFuture<RunResult> replay(Simulation sim, Cluster cluster) {
    Env env = sim.client("command");
    Vault vault = Vaults.connect(env, cluster);
    var workload = new Workload(Mix.named("hot-row"), 20, 4, 100, 300, 1);
    Manifest capture =
        sim.await(Generator.generate(env, vault, "c", workload, REQUESTS, Progress.NONE));
    Plan plan = sim.await(Planning.findOrBuild(env, cluster, vault, capture, Progress.NONE));
    String name = new Runs(env, vault).newName(Instant.EPOCH);
    var info = new RunInfo(name, "c", plan, Instant.EPOCH, true, 1, false, false, "", 0);
    return new Replays(env, cluster, vault, Roles.testDatabase(env, cluster), Progress.NONE)
        .start(capture, info, Long.MAX_VALUE);
  }
}
