package reprise.faults.processes;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import reprise.faults.check.Checker;
import reprise.faults.check.Violations;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.host.PostgresServer;
import reprise.host.PrivateFiles;
import reprise.runtime.Node;
import tools.jackson.databind.JsonNode;

/** A local cluster whose test gateways record, with a driver and the checker. */
final class Rig implements AutoCloseable {
  private static final int CLIENTS = 32;
  private static final Duration PAUSE = Duration.ofMillis(5);
  private static final String[] SERVER_SETTINGS = {
    "fsync = off", "deadlock_timeout = 50ms", "max_connections = 300"
  };

  final LocalCluster cluster = new LocalCluster();
  final Records records = new Records(cluster.folder().resolve("records"));
  final Driver driver;
  private final List<PostgresServer> servers;
  private int loads;

  private Rig(List<PostgresServer> servers, List<String> flags) {
    this.servers = servers;
    cluster.addNodeJavaOption(Watcher.flag(records));
    cluster.create(flags.toArray(String[]::new));
    driver = new Driver(cluster.folder(), records);
    driver.createTable();
  }

  static Rig onStore(String... flags) {
    return new Rig(List.of(), List.of(flags));
  }

  static Rig onPostgres(String... flags) {
    PostgresServer production = PostgresServer.start(SERVER_SETTINGS);
    PostgresServer test = PostgresServer.start(SERVER_SETTINGS);
    var all = new ArrayList<>(List.of("--production", production.url(), "--test", test.url()));
    all.addAll(List.of(flags));
    return new Rig(List.of(production, test), all);
  }

  PostgresServer testServer() {
    return servers.getLast();
  }

  /** The nodes whose names begin so, such as {@code test-store}. */
  List<String> nodes(String prefix) {
    return cluster.cluster().nodes().stream()
        .map(Node::name)
        .filter(it -> it.startsWith(prefix))
        .toList();
  }

  /** Starts and stops a capture under load. */
  JsonNode capture(String name, Consumer<Driver.Load> meanwhile) {
    JsonNode capture;
    try (var load = driver.new Load("load" + ++loads, CLIENTS, PAUSE)) {
      awaitCommits(load, 50);
      capture = driver.capture(name, () -> meanwhile.accept(load));
    }
    driver.readProduction();
    return capture;
  }

  static void awaitCommits(Driver.Load load, int more) {
    long goal = load.commits() + more;
    LocalCluster.awaitUntil("clients commit", () -> load.commits() >= goal);
  }

  /** {@code side} is {@code production} or {@code test}. */
  String sequencer(String side) {
    var found = new ArrayList<String>();
    LocalCluster.awaitUntil(
        "there is a sequencer",
        () ->
            found.addAll(
                nodes(side + "-store").stream()
                    .filter(it -> is(it, "reprise_store_sequencer", 1))
                    .toList()));
    return found.getFirst();
  }

  /** Whether a recorder or a voter holds all that it should, and any other node serves. */
  boolean hasCaughtUp(String node) {
    if (node.startsWith("recorder")) {
      return is(node, "reprise_recorder_current", 1)
          && is(node, "reprise_recorder_wanted_blobs", 0);
    }
    return node.matches(".*-store-[123]")
        ? is(node, "reprise_store_trusted", 1)
        : cluster.metric(node, "reprise_uptime_seconds").isPresent();
  }

  /** Starts a node that has no process, and waits until it has caught up. */
  void bringBack(String node) {
    cluster.launch(node);
    LocalCluster.awaitUntil(node + " has caught up", () -> hasCaughtUp(node));
  }

  /** Keeps one test's faults and failed commands from the next. */
  void endTest() {
    driver.commands.takeSetbacks();
    heal();
  }

  /** Wakes or starts every node, and waits until all have caught up. */
  void heal() {
    nodes("").stream().filter(cluster::hasProcess).forEach(cluster::resume);
    cluster.restartStopped();
    nodes("").forEach(it -> LocalCluster.awaitUntil(it + " has caught up", () -> hasCaughtUp(it)));
  }

  /** Prints a line with the time as the nodes' logs have it. */
  void note(String text) {
    System.out.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + text);
  }

  void assertPromisesKept() {
    Violations found = Checker.check(records.read(), 0);
    if (!found.broken().isEmpty()) {
      throw new AssertionError(found + "\nThe records are in " + keep("records"));
    }
  }

  /** As well, no command has given up. */
  void assertOnlyTimeWasLost() {
    assertThat(driver.commands.takeSetbacks()).map(Ran::err).isEmpty();
    assertPromisesKept();
  }

  @Override
  public void close() {
    driver.close();
    keep("logs");
    cluster.close();
    servers.forEach(PostgresServer::close);
  }

  /** Copies a folder of the cluster's to where it outlives the cluster. */
  private Path keep(String name) {
    Path kept =
        Path.of("target", "process-faults")
            .resolve(cluster.folder().getFileName())
            .toAbsolutePath();
    PrivateFiles.createFolder(kept);
    cluster.startProgram(List.of("cp", "-R", name, kept.toString())).await().expect(0);
    return kept.resolve(name);
  }

  private boolean is(String node, String metric, long value) {
    return cluster.metric(node, metric).orElse(-1) == value;
  }
}
