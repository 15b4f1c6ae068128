package reprise.runtime;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's shape and secrets.
 *
 * @param id tells it from other clusters
 * @param folder the cluster folder on this machine, for certificates and reports
 * @param password what clients give a gateway to reach a store, as user and database {@code
 *     reprise}
 * @param postgresUrls each side's PostgreSQL server, passwords included; empty with stores
 */
public record Cluster(
    String id,
    Path folder,
    List<Node> nodes,
    String password,
    Map<Node.Side, String> postgresUrls) {
  public List<Node> nodes(Node.Role role, Node.@Nullable Side side) {
    return nodes.stream().filter(node -> node.role() == role && node.side() == side).toList();
  }

  public List<Node> nodes(Node.Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public boolean usesPostgres() {
    return !postgresUrls.isEmpty();
  }

  /** Leaves the secrets out. */
  @Override
  public String toString() {
    return "cluster of " + nodes.size() + " nodes in " + folder;
  }
}
