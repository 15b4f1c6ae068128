package reprise.host.deploy;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.runtime.Address;
import reprise.runtime.Node;
import reprise.runtime.Shape;

/**
 * What cluster.toml says. It holds no secret.
 *
 * @param servers each side's PostgreSQL server; empty with stores
 * @param otherTests by number, those of the test databases that are not on the first's server
 * @param control the unchanged server on which differences are checked, if there is one
 */
public record Settings(
    List<NodeSettings> entries,
    Map<Node.Side, PostgresUrl> servers,
    Map<Integer, PostgresUrl> otherTests,
    @Nullable PostgresUrl control,
    Values values) {
  static final String CONTROL = "control";

  private static final int FORMAT = 1;

  /** Whether reports and outputs may have captured values. */
  public enum Values {
    SHOWN,
    HIDDEN
  }

  public Settings(List<NodeSettings> entries, Map<Node.Side, PostgresUrl> servers) {
    this(entries, servers, Map.of(), null, Values.SHOWN);
  }

  static Settings read(Path file) {
    TomlTable table =
        TomlTable.read(file)
            .allowOnly("format", "production", "test", "testN", CONTROL, "values", "node");
    if (table.number("format", 1, Integer.MAX_VALUE).orElse(FORMAT) != FORMAT) {
      throw table.problem("its format is newer than this version of Reprise");
    }
    var servers = new EnumMap<Node.Side, PostgresUrl>(Node.Side.class);
    for (Node.Side side : Node.Side.values()) {
      String key = TomlTable.spelling(side);
      String what = file + ": \"" + key + "\"";
      table
          .text(key)
          .map(
              url ->
                  side == Node.Side.PRODUCTION
                      ? PostgresUrl.parseProduction(url, what)
                      : PostgresUrl.parse(url, what))
          .ifPresent(url -> servers.put(side, url));
    }
    // Tells regressions from limits of Reprise. Unset, since it needs a third server. Set it, or
    // use `up --control`, whenever a verdict matters. See journal/postgres-control.md.
    var otherTests = new TreeMap<Integer, PostgresUrl>();
    table
        .numbered("testN")
        .forEach(
            (number, url) ->
                otherTests.put(number, PostgresUrl.parse(url, file + ": \"test" + number + "\"")));
    PostgresUrl control =
        table.text(CONTROL).map(url -> PostgresUrl.parse(url, file + ": \"control\"")).orElse(null);
    var settings =
        new Settings(
            table.tables("node").stream().map(NodeSettings::read).toList(),
            servers,
            otherTests,
            control,
            // Hidden suits readers who may not see production's data. Shown by default, since
            // values
            // explain a mismatch. See journal/purging-captures.md.
            table.choice("values", Values.values()).orElse(Values.SHOWN));
    settings.checkServers(table);
    settings.checkClashes(table);
    settings.checkCounts(table);
    return settings;
  }

  public List<Node> nodes() {
    return entries.stream().map(NodeSettings::node).toList();
  }

  /** On PostgreSQL, a cluster may lack one side. */
  boolean has(Node.Side side) {
    return servers.isEmpty() || servers.containsKey(side);
  }

  public NodeSettings entry(String name) {
    return entries.stream()
        .filter(entry -> entry.node().name().equals(name))
        .findFirst()
        .orElseThrow(
            () -> Failure.badInput("no node is named " + name + ": `reprise status` lists them"));
  }

  /** It leaves out the gateways to replicas, and the nodes of further test databases. */
  public int count(Node.Role role, Node.@Nullable Side side) {
    return count(role, side, side == Node.Side.TEST ? 1 : 0);
  }

  private int count(Node.Role role, Node.@Nullable Side side, int testDatabase) {
    return (int)
        nodes().stream()
            .filter(n -> n.role() == role && n.side() == side && n.testDatabase() == testDatabase)
            .filter(n -> n.replica() == null)
            .count();
  }

  /** They are numbered from 1, with none left out. */
  public int testDatabases() {
    return nodes().stream().mapToInt(Node::testDatabase).max().orElse(0);
  }

  String toToml() {
    var text =
        new StringBuilder("# Each node uses three ports from its own: control, data, HTTP.\n");
    text.append("format = " + FORMAT + "\n");
    servers.forEach((side, url) -> text.append(TomlTable.line(TomlTable.spelling(side), "" + url)));
    return text + nodes().stream().map(NodeSettings::toToml).collect(joining());
  }

  private void checkServers(TomlTable table) {
    if (!servers.containsKey(Node.Side.PRODUCTION)
        && nodes().stream().anyMatch(node -> node.replica() != null)) {
      throw table.problem("only a cluster with \"production\" has a gateway with a \"replica\"");
    }
    if (control != null && !servers.containsKey(Node.Side.TEST)) {
      throw table.problem("only a cluster that tests PostgreSQL has a \"control\"");
    }
    if (control != null && !control.password().isEmpty()) {
      throw table.problem("a URL holds a password: move it to control_password in secrets.toml");
    }
    otherTests.forEach(
        (number, url) -> {
          if (servers.isEmpty() || number > testDatabases()) {
            throw table.problem(
                "\"test%d\" needs \"test\", and a gateway with test_database = %d"
                    .formatted(number, number));
          }
          if (!url.password().isEmpty()) {
            throw table.problem(
                "a URL holds a password: move it to test" + number + "_password in secrets.toml");
          }
        });
    if (servers.values().stream().anyMatch(url -> !url.password().isEmpty())) {
      throw table.problem(
          "a URL holds a password: move it to production_password or test_password in"
              + " secrets.toml");
    }
  }

  private void checkClashes(TomlTable table) {
    var names = new HashSet<String>();
    var users = new HashMap<Address, String>();
    for (Node node : nodes()) {
      if (!names.add(node.name())) {
        throw table.problem("two nodes are named " + node.name());
      }
      for (Address address : node.addresses()) {
        String other = users.put(address, node.name());
        if (other != null) {
          throw table.problem(
              "%s and %s both use %s; each node takes %d ports"
                  .formatted(other, node.name(), address, Node.PORTS));
        }
      }
    }
    if (nodes().stream().map(node -> node.control().isLoopback()).distinct().count() > 1) {
      throw table.problem(
          "some nodes are on loopback, where those on other hosts cannot reach them");
    }
  }

  private void checkCounts(TomlTable table) {
    if (count(Node.Role.RECORDER, null) != Shape.RECORDERS) {
      throw table.problem("there must be exactly " + Shape.RECORDERS + " recorders");
    }
    if (count(Node.Role.PLANNER, null) == 0 || count(Node.Role.AGENT, null) == 0) {
      throw table.problem("there must be at least one planner and one agent");
    }
    checkDatabase(table, "the production side", Node.Side.PRODUCTION, 0);
    checkDatabase(table, "the test side", Node.Side.TEST, 1);
    for (int number = 2; number <= testDatabases(); number++) {
      checkDatabase(table, "test database " + number, Node.Side.TEST, number);
    }
  }

  private void checkDatabase(TomlTable table, String name, Node.Side side, int testDatabase) {
    boolean hasGateway = count(Node.Role.GATEWAY, side, testDatabase) > 0;
    if (hasGateway != has(side)) {
      throw table.problem(
          name
              + (hasGateway
                  ? " has a gateway and no URL: give both \"production\" and \"test\", or neither"
                  : " has no gateway"));
    }
    int shards = count(Node.Role.STORE, side, testDatabase);
    if (servers.isEmpty() ? shards < Shape.LEAST_SHARDS : shards > 0) {
      throw table.problem(
          "%s needs either %d or more store nodes, or a PostgreSQL URL"
              .formatted(name, Shape.LEAST_SHARDS));
    }
  }
}
