package reprise.host.deploy;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import reprise.host.FreePorts;
import reprise.host.OutgoingPorts;
import reprise.model.Failure;
import reprise.runtime.Address;
import reprise.runtime.Node;
import reprise.runtime.Shape;

/** What the flags of {@code reprise up} ask of cluster.toml. Null leaves a thing as it is. */
public record Layout(
    @Nullable Integer gateways,
    @Nullable Integer shards,
    @Nullable Integer planners,
    @Nullable Integer agents,
    @Nullable Integer testDatabases,
    @Nullable Integer basePort,
    Map<Node.Side, PostgresUrl> servers) {
  private static final String LOOPBACK = "127.0.0.1";
  private static final int DEFAULT_BASE_PORT = 7400;

  public Layout {
    requireWithin("--gateways", gateways, 1, 64);
    requireWithin("--shards", shards, Shape.LEAST_SHARDS, 64);
    requireWithin("--planners", planners, 1, 256);
    requireWithin("--agents", agents, 1, 1024);
    requireWithin("--test-databases", testDatabases, 1, Shape.MOST_TEST_DATABASES);
    requireWithin("--base-port", basePort, 1, Address.LAST_PORT);
    if (shards != null && !servers.isEmpty()) {
      throw Failure.badInput("--shards counts store nodes, and PostgreSQL takes their place");
    }
  }

  /**
   * Writes a new cluster's settings, or changes an existing one's planners, agents, test databases
   * and test server.
   */
  public void applyTo(ClusterFolder folder) {
    Set<Node.Side> sides = (folder.hasSettings() ? folder.settings().servers() : servers).keySet();
    if (testDatabases != null && sides.equals(Set.of(Node.Side.PRODUCTION))) {
      throw Failure.badInput("--test-databases is for a cluster with --test");
    }
    if (folder.hasSettings()) {
      Settings settings = folder.settings();
      requireUnchanged(folder, settings);
      List<Node> added = additions(settings);
      if (!added.isEmpty()) {
        folder.add(added);
      }
      // Fresh secrets would cut this machine off from running nodes, and change the password.
      if (settings.nodes().stream().anyMatch(node -> !node.control().isLoopback())
          || folder.stampedId().isPresent()) {
        folder.load();
      }
      PostgresUrl test = servers.get(Node.Side.TEST);
      if (test != null && changesTestServer(settings)) {
        folder.replaceTestServer(test);
      }
      folder.keepSecrets(servers);
    } else {
      List<NodeSettings> entries = newNodes().stream().map(NodeSettings::new).toList();
      folder.keepSecrets(servers);
      folder.create(new Settings(entries, servers));
    }
  }

  /** Gives a standby of production a gateway of its own, in a cluster that has its settings. */
  public static void addReplica(ClusterFolder folder, PostgresUrl url) {
    List<Node> nodes = folder.settings().nodes();
    if (!nodes.getFirst().control().isLoopback()) {
      throw Failure.badInput(
          "the cluster is on several machines: add a gateway with replica = \"%s\" to cluster.toml"
              .formatted(url));
    }
    String name =
        IntStream.iterate(1, number -> number + 1)
            .mapToObj(number -> "replica-gateway-" + number)
            .filter(it -> nodes.stream().noneMatch(node -> node.name().equals(it)))
            .findFirst()
            .orElseThrow();
    String host = nodes.getFirst().host();
    folder.add(
        List.of(
            new Node(
                name,
                Node.Role.GATEWAY,
                Node.Side.PRODUCTION,
                0,
                host,
                freeAfter(nodes, 1),
                url.toString())));
  }

  public boolean changesTestServer(Settings settings) {
    PostgresUrl asked = servers.get(Node.Side.TEST);
    PostgresUrl present = settings.servers().get(Node.Side.TEST);
    return asked != null && present != null && !asked.toString().equals(present.toString());
  }

  public boolean addsTestDatabases(Settings settings) {
    return testDatabases != null && testDatabases > settings.testDatabases();
  }

  private List<Node> newNodes() {
    var shape =
        new Shape(
            requireNonNullElse(
                gateways, servers.isEmpty() ? Sizing.defaultGateways() : Shape.DEFAULT.gateways()),
            servers.isEmpty() ? requireNonNullElse(shards, Shape.DEFAULT.shards()) : 0,
            requireNonNullElse(planners, Shape.DEFAULT.planners()),
            requireNonNullElse(agents, Shape.DEFAULT.agents()),
            requireNonNullElse(testDatabases, 1));
    int ports = shape.nodes(_ -> LOOPBACK, 0).size() * Node.PORTS;
    var outgoing = OutgoingPorts.ofThisMachine();
    int first =
        basePort == null ? freeRange(outgoing.avoid(DEFAULT_BASE_PORT, ports), ports) : basePort;
    Optional<Integer> taken = firstTaken(first, ports);
    if (taken.isPresent()) {
      throw Failure.badInput(
          "port %d is in use, and the cluster needs %d to %d: choose another --base-port"
              .formatted(taken.get(), first, first + ports - 1));
    }
    if (outgoing.overlap(first, ports)) {
      LoggerFactory.getLogger(Layout.class)
          .warn(
              "this machine gives ports {} to {} to outgoing connections, so one of the cluster's,"
                  + " {} to {}, may be in use when its node starts",
              outgoing.lowest(),
              outgoing.highest(),
              first,
              first + ports - 1);
    }
    List<Node> nodes = shape.nodes(_ -> LOOPBACK, first);
    if (servers.isEmpty()) {
      return gateways == null ? withOneTestGateway(nodes) : nodes;
    }
    // A side with no server has no gateways.
    var kept = new ArrayList<Node>();
    for (Node it : nodes) {
      if (it.side() == null || servers.containsKey(it.side())) {
        kept.add(
            new Node(
                it.name(),
                it.role(),
                it.side(),
                it.testDatabase(),
                it.host(),
                first + kept.size() * Node.PORTS));
      }
    }
    return kept;
  }

  /** A store's test gateways take no part in a replay, and one is enough for SQL clients. */
  private static List<Node> withOneTestGateway(List<Node> nodes) {
    return nodes.stream().filter(it -> !it.name().matches("test-gateway-(?!1$).*")).toList();
  }

  private List<Node> additions(Settings settings) {
    var nodes = new ArrayList<>(settings.nodes());
    grow(nodes, Node.Role.PLANNER, planners);
    grow(nodes, Node.Role.AGENT, agents);
    int present = settings.testDatabases();
    int wanted = requireNonNullElse(testDatabases, present);
    requireGrowable(nodes, "test database", present, wanted);
    int storeNodes = settings.count(Node.Role.STORE, Node.Side.TEST);
    for (int number = present + 1; number <= wanted; number++) {
      int port = freeAfter(nodes, 1 + storeNodes);
      nodes.addAll(Shape.testDatabase(number, storeNodes, _ -> nodes.getFirst().host(), port));
    }
    return nodes.subList(settings.nodes().size(), nodes.size());
  }

  private static void requireGrowable(List<Node> nodes, String name, long present, int wanted) {
    if (wanted < present || (wanted > present && !nodes.getFirst().control().isLoopback())) {
      throw Failure.badInput(
          "the cluster has %d %ss: to have %d, run `reprise down` and edit cluster.toml"
              .formatted(present, name, wanted));
    }
  }

  /** The first port for that many more nodes. */
  private static int freeAfter(List<Node> nodes, int more) {
    int last = nodes.stream().mapToInt(Node::port).max().orElseThrow();
    return freeRange(last + Node.PORTS, more * Node.PORTS);
  }

  private static void grow(List<Node> nodes, Node.Role role, @Nullable Integer wanted) {
    String name = TomlTable.spelling(role);
    long present = nodes.stream().filter(node -> node.role() == role).count();
    if (wanted == null) {
      return;
    }
    requireGrowable(nodes, name, present, wanted);
    for (int number = 1; present < wanted; number++) {
      String numbered = name + "-" + number;
      if (nodes.stream().noneMatch(node -> node.name().equals(numbered))) {
        nodes.add(new Node(numbered, role, null, nodes.getFirst().host(), freeAfter(nodes, 1)));
        present++;
      }
    }
  }

  private void requireUnchanged(ClusterFolder folder, Settings settings) {
    for (Node.Side side : Node.Side.values()) {
      String flag = "--" + TomlTable.spelling(side);
      if (!settings.has(side)) {
        requireSame(folder, flag, servers.get(side), "no such server");
        continue;
      }
      if (side == Node.Side.PRODUCTION || !settings.servers().isEmpty()) {
        requireSame(folder, "--gateways", gateways, settings.count(Node.Role.GATEWAY, side));
      }
      requireSame(folder, "--shards", shards, settings.count(Node.Role.STORE, side));
      PostgresUrl present = settings.servers().get(side);
      if (present == null) {
        requireSame(folder, flag, servers.get(side), "a store");
      } else if (side == Node.Side.PRODUCTION) {
        requireSame(folder, flag, servers.get(side), present, "run `reprise down` and edit it");
      }
    }
    requireSame(folder, "--base-port", basePort, settings.nodes().getFirst().port());
  }

  private static void requireSame(
      ClusterFolder folder, String flag, @Nullable Object asked, Object present) {
    requireSame(folder, flag, asked, present, "use another --cluster");
  }

  private static void requireSame(
      ClusterFolder folder, String flag, @Nullable Object asked, Object present, String remedy) {
    if (asked != null && !asked.toString().equals(present.toString())) {
      throw Failure.badInput(
          "%s is %s, but %s has %s: leave the flag out, or %s"
              .formatted(flag, asked, folder.settingsFile(), present, remedy));
    }
  }

  private static int freeRange(int from, int count) {
    Optional<Integer> taken = firstTaken(from, count);
    while (taken.isPresent()) {
      from = taken.get() + 1;
      taken = firstTaken(from, count);
    }
    return from;
  }

  private static Optional<Integer> firstTaken(int first, int count) {
    if (first + count - 1 > Address.LAST_PORT) {
      throw Failure.badInput(
          "%d ports from %d go past %d: choose a lower --base-port"
              .formatted(count, first, Address.LAST_PORT));
    }
    return IntStream.range(first, first + count)
        .boxed()
        .filter(p -> !FreePorts.isFree(p))
        .findFirst();
  }

  private static void requireWithin(String flag, @Nullable Integer value, int least, int most) {
    if (value != null && (value < least || value > most)) {
      throw Failure.badInput(flag + " must be from " + least + " to " + most + ", not " + value);
    }
  }
}
