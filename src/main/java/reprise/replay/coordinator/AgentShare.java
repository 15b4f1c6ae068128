package reprise.replay.coordinator;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.runtime.Cluster;
import reprise.runtime.Node;

/**
 * The agents that feed one test database.
 *
 * @param spares take lanes only while none of its own can
 */
record AgentShare(List<Node> own, List<Node> spares) {
  private static final int SPARES = 2;

  static AgentShare all(Cluster cluster) {
    return new AgentShare(cluster.nodes(Node.Role.AGENT), List.of());
  }

  /** While every test database is busy. Those that prefer the same agents deal them out. */
  static AgentShare of(Cluster cluster) {
    List<Node> preferred = preferred(cluster);
    List<Integer> rivals =
        cluster.testDatabases().stream()
            .filter(other -> preferred(other).equals(preferred))
            .map(Cluster::testDatabase)
            .toList();
    int rank = rivals.indexOf(cluster.testDatabase());
    List<Node> own =
        IntStream.iterate(
                rank % preferred.size(), at -> at < preferred.size(), at -> at + rivals.size())
            .mapToObj(preferred::get)
            .toList();
    List<Node> all = cluster.nodes(Node.Role.AGENT);
    int last = all.indexOf(own.getLast());
    return new AgentShare(
        own,
        IntStream.range(1, all.size())
            .mapToObj(after -> all.get((last + after) % all.size()))
            .filter(agent -> !own.contains(agent))
            .limit(SPARES)
            .toList());
  }

  /** Those on the database's machines, or else those on no test database's, or else all. */
  private static List<Node> preferred(Cluster cluster) {
    List<Node> all = cluster.nodes(Node.Role.AGENT);
    return Stream.of(
            all.stream()
                .filter(beside(cluster, node -> node.testDatabase() == cluster.testDatabase()))
                .toList(),
            all.stream().filter(beside(cluster, node -> node.testDatabase() > 0).negate()).toList())
        .filter(agents -> !agents.isEmpty())
        .findFirst()
        .orElse(all);
  }

  private static Predicate<Node> beside(Cluster cluster, Predicate<Node> chosen) {
    List<String> hosts =
        cluster.nodes().stream().filter(chosen).map(Node::host).distinct().toList();
    return agent -> hosts.contains(agent.host());
  }
}
