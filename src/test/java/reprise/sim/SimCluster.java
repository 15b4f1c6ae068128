package reprise.sim;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import reprise.node.Roles;
import reprise.runtime.Cluster;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;
import reprise.runtime.Shape;

/** A cluster in the simulator, in which each node has a machine of the node's name. */
public record SimCluster(Simulation sim, Cluster cluster) {
  public static final String PASSWORD = "simulated";

  /** Starts nothing yet. */
  public SimCluster(Simulation sim, Shape shape) {
    this(
        sim,
        new Cluster("sim", Path.of("sim"), shape.nodes(name -> name, 7000), PASSWORD, Map.of()));
  }

  /** Boots the real logic of the chosen nodes, and runs until they all listen. */
  public List<Machine> boot(Predicate<Node> chosen) {
    List<Machine> machines = cluster.nodes().stream().filter(chosen).map(this::start).toList();
    sim.runUntil(() -> machines.stream().allMatch(Machine::isReady), Duration.ofMinutes(1));
    return machines;
  }

  public List<Machine> boot(Node.Role... roles) {
    return boot(node -> List.of(roles).contains(node.role()));
  }

  public List<Machine> bootAll() {
    return boot(_ -> true);
  }

  public Machine machine(Node node) {
    return sim.machine(node.host());
  }

  private Machine start(Node node) {
    return sim.machine(node.host(), env -> Roles.start(env, cluster, node, new RpcServer(env)));
  }
}
