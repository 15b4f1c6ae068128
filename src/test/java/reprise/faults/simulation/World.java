package reprise.faults.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import reprise.faults.Observer;
import reprise.faults.WatchedBackend;
import reprise.faults.check.Fact;
import reprise.faults.check.History;
import reprise.runtime.Cluster;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;
import reprise.runtime.Shape;
import reprise.sim.HeapWatch;
import reprise.sim.Machine;
import reprise.sim.SimCluster;
import reprise.sim.Simulation;
import reprise.store.consensus.Voter;

/** One seed's cluster, and what has been seen of it. */
final class World {
  static final int SMALL_HEAP_BYTES = 2 << 20;

  final Simulation sim;
  final RandomGenerator random;
  final Shape shape;
  final Cluster cluster;

  /** Whether the store nodes have so little memory that {@link BigRows} could fill it. */
  final boolean smallHeaps;

  final History history = new History();
  final Observer observer = new Observer(this::now, this::record);
  final Map<String, Long> reached = new TreeMap<>();

  /** Runs whenever a gate starts a request. */
  Runnable onRequest = () -> {};

  private final boolean narrate = Boolean.getBoolean("faults.narrate");

  World(long seed) {
    this(seed, seed % 3 == 0);
  }

  World(long seed, boolean smallHeaps) {
    this.smallHeaps = smallHeaps;
    sim = new Simulation(seed);
    random = sim.random();
    shape =
        new Shape(
            random.nextInt(1, 4),
            pick(List.of(3, 3, 4)),
            random.nextInt(1, 4),
            random.nextInt(1, 5));
    cluster = new SimCluster(sim, shape).cluster();
    long cacheBytes = pick(List.of(0L, 1000L, 4000L, 20_000L, Long.MAX_VALUE));
    int preemptedOneIn = pick(List.of(0, 50, 500));
    for (Node node : cluster.nodes()) {
      Machine machine =
          sim.machine(
              node.host(),
              env -> WatchedBackend.startNode(env, cluster, node, new RpcServer(env), observer));
      machine.limitCache(cacheBytes);
      machine.setCores(pick(List.of(1, 4, 6, 16)), preemptedOneIn);
    }
    if (smallHeaps) {
      for (Node.Side side : Node.Side.values()) {
        HeapWatch.limit(sim, machines(Node.Role.STORE, side), SMALL_HEAP_BYTES);
      }
    }
    sim.runUntil(() -> sim.machines().stream().allMatch(Machine::isReady), Duration.ofMinutes(1));
  }

  long now() {
    return sim.elapsed().toNanos() / 1000;
  }

  List<Machine> machines(Node.Role role, Node.Side side) {
    return cluster.nodes(role, side).stream().map(node -> sim.machine(node.host())).toList();
  }

  /** Those that say so, paused ones included. The test store's holds the gate. */
  List<Machine> sequencers(Node.Side side) {
    return machines(Node.Role.STORE, side).stream()
        .limit(Voter.COUNT)
        .filter(node -> node.isReady() && node.metric("store_sequencer") == 1)
        .toList();
  }

  /** Counts a branch that the seed reached. */
  void count(String branch) {
    count(branch, 1);
  }

  void count(String branch, long times) {
    reached.merge(branch, times, Long::sum);
  }

  void tell(Object event) {
    if (narrate) {
      System.err.println(sim + ": " + event);
    }
  }

  /** A narrated seed leaves its history in a file. */
  void saveHistory() {
    if (narrate) {
      Path file = Path.of("target", "history.jsonl");
      try {
        history.all(Fact.class).forEach(History.writingTo(file));
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
      tell("the history is in " + file);
    }
  }

  boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Each power of ten in the range is as likely as the next. */
  Duration millisBetween(double least, double most) {
    return Duration.ofNanos(
        (long) (1e6 * least * StrictMath.pow(most / least, random.nextDouble())));
  }

  private void record(Fact fact) {
    history.accept(fact);
    if (fact instanceof Fact.Started) {
      onRequest.run();
    }
  }
}
