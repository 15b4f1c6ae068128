package reprise.store.cluster;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;
import reprise.runtime.Shape;
import reprise.sim.Machine;
import reprise.sim.SimCluster;
import reprise.sim.Simulation;
import reprise.store.consensus.Log;
import reprise.store.consensus.Voter;

/** One side's store nodes in the simulator, with sizes so small that short runs use every path. */
final class SimStore {
  static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(4);
  private static final Tuning TINY =
      new Tuning(
          new Log.Sizes(16 << 10, 4 << 10, 384 << 20),
          20 << 10,
          2 << 10,
          CLIENT_TIMEOUT,
          64 << 20,
          128 << 20,
          1 << 30,
          32 << 20,
          true);

  final Simulation sim;
  final List<Machine> machines;
  final List<Machine> voters;
  private final Cluster cluster;
  private final Map<String, StoreNode> nodes = new HashMap<>();
  private final Function<Env, Tuning> tuning;

  SimStore(long seed) {
    this(seed, _ -> TINY);
  }

  SimStore(long seed, Function<Env, Tuning> tuning) {
    this.tuning = tuning;
    sim = new Simulation(seed);
    cluster = new SimCluster(sim, new Shape(1, 3 + (int) (seed % 4 / 3 * 2), 1, 1)).cluster();
    machines =
        cluster.nodes(Node.Role.STORE, Node.Side.TEST).stream()
            .map(node -> sim.machine(node.host(), env -> boot(env, node)))
            .toList();
    voters = machines.subList(0, Voter.COUNT);
    sim.runUntil(() -> machines.stream().allMatch(Machine::isReady), Duration.ofSeconds(5));
  }

  /** The seeds that CI runs, or those from {@code -Dstore.seeds=FROM-TO}. */
  static LongStream seeds() {
    String[] range = System.getProperty("store.seeds", "1-40").split("-", -1);
    return LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[1]));
  }

  StoreClient client(Env env, String incarnation) {
    return new StoreClient(env, cluster, Node.Side.TEST, incarnation);
  }

  StoreNode node(Machine machine) {
    return nodes.get(machine.host());
  }

  Machine sequencer() {
    return voters.stream().filter(it -> shows(it, "store_sequencer")).findFirst().orElse(null);
  }

  static boolean shows(Machine machine, String gauge) {
    return machine.isReady() && machine.metric(gauge) == 1;
  }

  void awaitHealthy() {
    sim.runUntil(
        () -> sequencer() != null && voters.stream().allMatch(it -> shows(it, "store_trusted")),
        Duration.ofSeconds(10));
  }

  private CompletableFuture<?> boot(Env env, Node node) {
    var control = new RpcServer(env);
    return StoreNode.start(env, cluster, node, control, tuning.apply(env))
        .thenAccept(started -> nodes.put(node.host(), started))
        .thenCompose(_ -> control.listen(node.control()));
  }
}
