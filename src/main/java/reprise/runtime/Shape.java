package reprise.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How many nodes of each role a cluster has. Gateways and shards are counted for one side. Test
 * databases after the first have one gateway each.
 */
public record Shape(int gateways, int shards, int planners, int agents, int testDatabases) {
  public static final int RECORDERS = 3;
  public static final int LEAST_SHARDS = 3;
  public static final int MOST_TEST_DATABASES = 256;
  public static final Shape DEFAULT = new Shape(2, 3, 2, 2);

  public Shape(int gateways, int shards, int planners, int agents) {
    this(gateways, shards, planners, agents, 1);
  }

  /**
   * Nodes named like {@code test-gateway-1} and {@code agent-2}, on consecutive ports.
   *
   * @param hostOf a node's host, from its name
   */
  public List<Node> nodes(UnaryOperator<String> hostOf, int basePort) {
    var nodes = new ArrayList<Node>();
    for (Node.Role role : Node.Role.values()) {
      if (role == Node.Role.GATEWAY || role == Node.Role.STORE) {
        for (Node.Side side : Node.Side.values()) {
          add(nodes, role, side, hostOf, basePort);
        }
      } else {
        add(nodes, role, null, hostOf, basePort);
      }
    }
    for (int number = 2; number <= testDatabases; number++) {
      nodes.addAll(testDatabase(number, shards, hostOf, basePort + nodes.size() * Node.PORTS));
    }
    return List.copyOf(nodes);
  }

  /** A further test database's nodes, named like {@code test2-store-1}, on consecutive ports. */
  public static List<Node> testDatabase(
      int number, int shards, UnaryOperator<String> hostOf, int basePort) {
    var nodes = new ArrayList<Node>();
    for (int i = 0; i <= shards; i++) {
      Node.Role role = i == 0 ? Node.Role.GATEWAY : Node.Role.STORE;
      String name = ("test" + number + "-" + role + "-" + Math.max(1, i)).toLowerCase(Locale.ROOT);
      nodes.add(
          new Node(
              name, role, Node.Side.TEST, number, hostOf.apply(name), basePort + i * Node.PORTS));
    }
    return nodes;
  }

  private void add(
      List<Node> nodes,
      Node.Role role,
      Node.@Nullable Side side,
      UnaryOperator<String> hostOf,
      int basePort) {
    for (int number = 1; number <= count(role); number++) {
      String name =
          ((side == null ? "" : side + "-") + role + "-" + number).toLowerCase(Locale.ROOT);
      nodes.add(
          new Node(name, role, side, hostOf.apply(name), basePort + nodes.size() * Node.PORTS));
    }
  }

  public int count(Node.Role role) {
    return switch (role) {
      case GATEWAY -> gateways;
      case STORE -> shards;
      case RECORDER -> RECORDERS;
      case PLANNER -> planners;
      case AGENT -> agents;
    };
  }
}
