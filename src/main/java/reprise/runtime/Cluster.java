package reprise.runtime;

import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;

/**
 * The cluster's shape and secrets, with one of its test databases as the test side.
 *
 * @param id tells it from other clusters
 * @param folder the cluster folder on this machine, for certificates and reports
 * @param password what clients give a gateway to reach a store, as user and database {@code
 *     reprise}
 * @param postgresUrls each side's PostgreSQL server, passwords included; empty with stores
 * @param otherTestUrls by number, those of the test databases that are not on the first's server
 * @param controlUrl the control server, with its password, if there is one
 * @param showsValues false if no report or output may have captured values
 * @param testDatabase the number of the one that is the test side
 * @param seat from 1, if several slices run on that one's server at once. Each has a database
 *     there, and an attempt in the gates. Otherwise 0.
 */
public record Cluster(
    String id,
    Path folder,
    List<Node> nodes,
    String password,
    Map<Node.Side, String> postgresUrls,
    Map<Integer, String> otherTestUrls,
    @Nullable String controlUrl,
    boolean showsValues,
    int testDatabase,
    int seat) {
  public static final int MOST_SEATS = 32;

  /** With no control, and the first test database as the test side. */
  public Cluster(
      String id,
      Path folder,
      List<Node> nodes,
      String password,
      Map<Node.Side, String> postgresUrls) {
    this(id, folder, nodes, password, postgresUrls, Map.of(), null, true, 1, 0);
  }

  public Cluster onTestDatabase(int number) {
    return new Cluster(
        id,
        folder,
        nodes,
        password,
        postgresUrls,
        otherTestUrls,
        controlUrl,
        showsValues,
        number,
        seat);
  }

  /** With that server as the test side, and with no control. */
  public Cluster withOnlyTestServer(String url) {
    var urls = new EnumMap<>(postgresUrls);
    urls.put(Node.Side.TEST, url);
    return new Cluster(id, folder, nodes, password, urls, Map.of(), null, showsValues, 1, 0);
  }

  public Cluster onSeat(int number) {
    return new Cluster(
        id,
        folder,
        nodes,
        password,
        postgresUrls,
        otherTestUrls,
        controlUrl,
        showsValues,
        testDatabase,
        number);
  }

  /** That of a side's PostgreSQL server, or empty with stores. */
  public String postgresUrl(Node.Side side) {
    String first = postgresUrls.getOrDefault(side, "");
    return side == Node.Side.TEST ? otherTestUrls.getOrDefault(testDatabase, first) : first;
  }

  /** The cluster with each of its test databases as the test side, by their numbers. */
  public List<Cluster> testDatabases() {
    return nodes.stream()
        .filter(node -> node.side() == Node.Side.TEST)
        .map(Node::testDatabase)
        .distinct()
        .sorted()
        .map(this::onTestDatabase)
        .toList();
  }

  /** To a node of a test database, that one is the test side. */
  public Cluster seenBy(Node node) {
    return node.side() == Node.Side.TEST ? onTestDatabase(node.testDatabase()) : this;
  }

  /** Leaves out the nodes of other test databases. */
  public List<Node> nodes(Node.Role role, Node.@Nullable Side side) {
    return nodes.stream()
        .filter(node -> node.role() == role && node.side() == side)
        .filter(node -> side != Node.Side.TEST || node.testDatabase() == testDatabase)
        .toList();
  }

  public List<Node> nodes(Node.Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** The URLs of production's standbys that have gateways, with no passwords. */
  public List<String> replicas() {
    return nodes.stream().flatMap(node -> Stream.ofNullable(node.replica())).distinct().toList();
  }

  /** The test database's nodes that can hold a replay's sessions. */
  public List<Node> gates() {
    return nodes(usesPostgres() ? Node.Role.GATEWAY : Node.Role.STORE, Node.Side.TEST);
  }

  /** On PostgreSQL, a cluster may only record or only replay. */
  public boolean has(Node.Side side) {
    return !usesPostgres() || postgresUrls.containsKey(side);
  }

  public void require(Node.Side side) {
    if (!has(side)) {
      throw Failure.badInput(
          side == Node.Side.TEST
              ? "this cluster has no test server, and only records: take captures to a lab with"
                  + " `reprise capture pack`"
              : "this cluster has no production, and only replays: take captures in with `reprise"
                  + " capture unpack`");
    }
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
