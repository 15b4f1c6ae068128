package reprise.host.deploy;

import java.util.List;
import java.util.Optional;
import reprise.runtime.Address;
import reprise.runtime.Node;
import reprise.runtime.Shape;

/** One {@code [[node]]} table of cluster.toml. What it leaves out follows from the machine. */
public record NodeSettings(
    Node node, Optional<String> dir, Optional<Integer> heapMib, Optional<Integer> pollMicros) {
  public NodeSettings(Node node) {
    this(node, Optional.empty(), Optional.empty(), Optional.empty());
  }

  static NodeSettings read(TomlTable table) {
    for (String key : List.of("production", "test", Settings.CONTROL)) {
      if (table.values().has(key)) {
        throw table.problem("\"" + key + "\" goes above the first [[node]]");
      }
    }
    table.allowOnly(
        "name",
        "role",
        "side",
        "test_database",
        "replica",
        "host",
        "port",
        "dir",
        "heap_mib",
        "poll_micros");
    String name = table.text("name").orElseThrow(() -> table.missing("name"));
    if (!name.matches("[A-Za-z0-9][\\w.-]{0,63}")) {
      throw table.problem("\"name\" must be up to 64 letters, digits, dots, dashes or underscores");
    }
    String host = table.text("host").orElseThrow(() -> table.missing("host"));
    if (!host.matches("[\\w-][\\w.-]*|\\p{XDigit}*(:[\\p{XDigit}.]*){2,}")) {
      throw table.problem("\"host\" must be a host name or an IP address, without a port");
    }
    var role = table.choice("role", Node.Role.values()).orElseThrow(() -> table.missing("role"));
    Optional<Node.Side> side = table.choice("side", Node.Side.values());
    if (side.isPresent() != (role == Node.Role.GATEWAY || role == Node.Role.STORE)) {
      throw side.isEmpty()
          ? table.missing("side")
          : table.problem("only gateways and store nodes have a \"side\"");
    }
    // Puts the node in a further test database, for slices. Unset, since a whole run uses only the
    // first. Set it on machines that you add for --slices. See journal/many-test-databases.md.
    Optional<Integer> database = table.number("test_database", 1, Shape.MOST_TEST_DATABASES);
    boolean tests = side.orElse(null) == Node.Side.TEST;
    if (database.isPresent() && !tests) {
      throw table.problem("only nodes of the test side have a \"test_database\"");
    }
    Optional<PostgresUrl> replica =
        table.text("replica").map(url -> PostgresUrl.parse(url, table.place() + ": \"replica\""));
    if (replica.isPresent() && (role != Node.Role.GATEWAY || tests)) {
      throw table.problem("only gateways of the production side have a \"replica\"");
    }
    if (replica.isPresent() && !replica.get().password().isEmpty()) {
      throw table.problem("a URL holds a password: leave it out, since a replica has production's");
    }
    int port =
        table
            .number("port", 1, Address.LAST_PORT + 1 - Node.PORTS)
            .orElseThrow(() -> table.missing("port"));
    Optional<String> dir = table.text("dir");
    if (dir.isPresent() && dir.get().matches("\\s*|[~$].*")) {
      throw table.problem(
          "\"dir\" must be a path, absolute or from the cluster's folder: ~ and $ are not"
              + " expanded");
    }
    return new NodeSettings(
        new Node(
            name,
            role,
            side.orElse(null),
            database.orElse(tests ? 1 : 0),
            host,
            port,
            replica.map(PostgresUrl::toString).orElse(null)),
        dir,
        // Holds more rows and history. Unset, since Sizing shares the machine among its nodes. Set
        // it when a store is full, or the machine has other work. See journal/memory-budget.md.
        table.number("heap_mib", 32, 16 << 20),
        // Overrides Sizing.pollMicros, which says when polling pays. See
        // journal/waking-the-loop.md.
        table.number("poll_micros", 0, 1_000_000));
  }

  static String toToml(Node node) {
    Node.Side side = node.side();
    return "\n[[node]]\n"
        + TomlTable.line("name", node.name())
        + TomlTable.line("role", TomlTable.spelling(node.role()))
        + (side == null ? "" : TomlTable.line("side", TomlTable.spelling(side)))
        + (node.testDatabase() > 1 ? "test_database = " + node.testDatabase() + "\n" : "")
        + (node.replica() == null ? "" : TomlTable.line("replica", node.replica()))
        + TomlTable.line("host", node.host())
        + ("port = " + node.port() + "\n");
  }
}
