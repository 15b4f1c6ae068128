package reprise.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import reprise.host.Cleanup;
import reprise.host.FreePorts;
import reprise.host.PrivateFiles;
import reprise.host.deploy.ClusterFolder;
import reprise.host.deploy.NodeProcesses;
import reprise.runtime.Cluster;
import reprise.runtime.Node;
import tools.jackson.databind.JsonNode;

/** A cluster of real processes, on free ports in a temporary folder, driven as a user would. */
public final class LocalCluster implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final FreePorts ports = FreePorts.claim();
  private final List<Running> programs = new ArrayList<>();
  private final Cleanup cleanup;
  private final ClusterFolder folder;

  /** Makes the folder, and starts nothing. */
  public LocalCluster() {
    try {
      folder = new ClusterFolder(Files.createTempDirectory("reprise-cluster"));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    cleanup = new Cleanup(this::remove);
  }

  /**
   * Runs {@code reprise up} with these flags, and the same shape on any machine. There are ports
   * for 42 nodes.
   */
  public static LocalCluster up(String... flags) {
    var cluster = new LocalCluster();
    String[] shaped =
        List.of(flags).contains("--gateways") ? flags : concat(flags, "--gateways", "2");
    cluster.run(concat(shaped, "up", "--base-port", "" + cluster.basePort())).expect(0);
    return cluster;
  }

  public Path folder() {
    return folder.path();
  }

  public int basePort() {
    return ports.first();
  }

  public Cluster cluster() {
    return folder.load().cluster();
  }

  public Node node(String name) {
    return folder.settings().entry(name).node();
  }

  public Path dir(String name) {
    return folder.nodeFolder(folder.settings().entry(name));
  }

  public Path log(String name) {
    return folder.logFile(node(name));
  }

  /** Starts a {@code reprise} command, which ends with the cluster at the latest. */
  public Running start(String... arguments) {
    return startProgram(Running.reprise(arguments));
  }

  public Ran run(String... arguments) {
    return start(arguments).await();
  }

  /** Runs a command that must succeed, with {@code --json}. */
  public JsonNode json(String... arguments) {
    return run(concat(arguments, "--json")).expect(0).json();
  }

  /** Starts any program in the cluster's folder, with REPRISE_CLUSTER and PGPASSFILE set. */
  public Running startProgram(List<String> command) {
    var environment =
        Map.of("REPRISE_CLUSTER", "" + folder(), "PGPASSFILE", "" + folder.passwordFile());
    programs.add(new Running(command, folder(), environment));
    return programs.getLast();
  }

  /** The URL of a gateway, such as {@code production-gateway-1}, without its password. */
  public String url(String gateway) {
    return folder.load().url(node(gateway)).toString();
  }

  public Connection connect(String gateway) throws SQLException {
    return folder.load().url(node(gateway)).connect();
  }

  /** Prints bare rows, and stops at the first error. */
  public Ran psql(String gateway, String sql) {
    return startProgram(List.of("psql", "-XqAtw", "-vON_ERROR_STOP=1", "-c", sql, url(gateway)))
        .await();
  }

  public Running pgbench(String gateway, String... flags) {
    var command = new ArrayList<>(List.of(concat(flags, "pgbench")));
    command.add(url(gateway));
    return startProgram(command);
  }

  public long pid(String name) {
    return processes().pid(node(name)).orElseThrow();
  }

  /** Like kill -9. Returns once the process is gone. */
  public void kill(String name) {
    Running.signal(pid(name), "KILL");
    awaitUntil(name + " is gone", () -> processes().pid(node(name)).isEmpty());
  }

  public void pause(String name) {
    Running.signal(pid(name), "STOP");
  }

  public void resume(String name) {
    Running.signal(pid(name), "CONT");
  }

  /** Kills a node if it runs, and empties its disk. */
  public void wipe(String name) {
    if (processes().pid(node(name)).isPresent()) {
      kill(name);
    }
    PrivateFiles.delete(dir(name));
  }

  /** Starts every node that is not running, and waits until they serve. A paused one costs 10 s. */
  public void restartStopped() {
    run("up").expect(0);
  }

  public static void awaitUntil(String what, BooleanSupplier condition) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > PATIENCE.toNanos()) {
        throw new AssertionError("gave up waiting until " + what);
      }
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  @Override
  public void close() {
    cleanup.close();
  }

  private void remove() {
    programs.forEach(Running::close);
    if (Files.exists(folder.path().resolve("logs"))) {
      processes().stop(folder.settings().nodes());
    }
    PrivateFiles.delete(folder.path());
    ports.close();
  }

  private NodeProcesses processes() {
    return new NodeProcesses(folder, folder.settings());
  }

  private static String[] concat(String[] last, String... first) {
    return Stream.concat(Stream.of(first), Stream.of(last)).toArray(String[]::new);
  }
}
