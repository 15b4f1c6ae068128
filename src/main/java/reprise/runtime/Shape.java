package reprise.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** How many nodes of each role a cluster has. Gateways and shards are counted for one side. */
public record Shape(int gateways, int shards, int planners, int agents) {
  public static final int RECORDERS = 3;
  public static final int LEAST_SHARDS = 3;
  public static final Shape DEFAULT = new Shape(2, 3, 2, 2);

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
    return List.copyOf(nodes);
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
