package reprise.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import reprise.cli.NodeMain;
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
  private static final String NODE_OPTIONS = "REPRISE_NODE_JAVA_OPTIONS";

  /** A stale file may name a stranger, so a process must also have the folder in its arguments. */
  private static final String REMOVE =
      """
      for pid in $(cat "$1"/*.pid); do
        case $(ps -ww -o args= -p "$pid") in *" $0 "*) kill -s KILL "$pid" ;; esac
      done
      rm -rf "$0"
      """;

  private final FreePorts ports = FreePorts.claim();
  private final List<Running> programs = new CopyOnWriteArrayList<>();
  private final Cleanup cleanup;
  private final ClusterFolder folder;
  private final List<String> nodeJavaOptions = new ArrayList<>();
  private final Map<String, String> environment = new HashMap<>();
  private WarmCommands warm;

  /** Makes the folder, and starts nothing. */
  public LocalCluster() {
    try {
      folder = new ClusterFolder(Files.createTempDirectory("reprise-cluster"));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    environment.put("REPRISE_CLUSTER", "" + folder.path());
    environment.put("PGPASSFILE", "" + folder.passwordFile());
    if (Running.PACKAGED != null) {
      environment.put(NODE_OPTIONS, Running.QUICK_COMPILER);
    }
    cleanup =
        new Cleanup(
            this::remove,
            List.of("sh", "-c", REMOVE, "" + folder.path(), "" + folder.pidFiles().folder()));
  }

  /**
   * Runs {@code reprise up} with these flags, and the same shape on any machine. There are ports
   * for 42 nodes.
   */
  public static LocalCluster up(String... flags) {
    var cluster = new LocalCluster();
    cluster.create(flags);
    return cluster;
  }

  /** From now on {@link #run} reuses its JVMs. For tests of what commands answer. */
  public LocalCluster withWarmCommands() {
    return withWarmCommands(System.getenv("PATH"));
  }

  public LocalCluster withWarmCommands(String path) {
    var withPath = new HashMap<>(environment);
    withPath.put("PATH", path);
    warm = new WarmCommands(folder(), withPath);
    return this;
  }

  /** The first {@code reprise up}. */
  public void create(String... flags) {
    String[] shaped =
        List.of(flags).contains("--gateways") ? flags : concat(flags, "--gateways", "2");
    run(concat(shaped, "up", "--base-port", "" + basePort())).expect(0);
  }

  /**
   * Adds a JVM flag, which may name a class of the tests, to every node that starts from now on.
   * Such nodes run fully optimised, where others of the integration tests do not.
   */
  public void addNodeJavaOption(String flag) {
    nodeJavaOptions.add(flag);
    environment.put(NODE_OPTIONS, String.join(" ", nodeJavaOptions));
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
    return startProgram(
        nodeJavaOptions.isEmpty()
            ? Running.reprise(arguments)
            : Running.repriseWithTestClasses(arguments));
  }

  /** {@code up} always has a JVM of its own, since the nodes take its class path and stay. */
  public Ran run(String... arguments) {
    return warm == null || List.of(arguments).contains("up")
        ? start(arguments).await()
        : warm.run(arguments);
  }

  /** Runs a command that must succeed, with {@code --json}. */
  public JsonNode json(String... arguments) {
    return run(concat(arguments, "--json")).expect(0).json();
  }

  /** Starts any program in the cluster's folder, with REPRISE_CLUSTER and PGPASSFILE set. */
  public Running startProgram(List<String> command) {
    var program = new Running(command, folder(), environment);
    programs.add(program);
    return program;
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

  public boolean hasProcess(String name) {
    return processes().pid(node(name)).isPresent();
  }

  /** The value of one of a node's metrics, if the node answers within a second and has it. */
  public OptionalLong metric(String name, String metric) {
    try {
      URLConnection http =
          URI.create("http://" + node(name).http() + "/metrics").toURL().openConnection();
      http.setConnectTimeout(1000);
      http.setReadTimeout(1000);
      try (InputStream in = http.getInputStream()) {
        return new String(in.readAllBytes(), UTF_8)
            .lines()
            .filter(line -> line.startsWith(metric + " "))
            .mapToLong(line -> (long) Double.parseDouble(line.substring(metric.length())))
            .findFirst();
      }
    } catch (IOException _) {
      return OptionalLong.empty();
    }
  }

  /** Like kill -9. Returns once the process is gone. */
  public Instant kill(String name) {
    Running.signal(pid(name), "KILL");
    Instant signalled = Instant.now();
    awaitUntil(name + " is gone", () -> processes().pid(node(name)).isEmpty());
    return signalled;
  }

  public void pause(String name) {
    Running.signal(pid(name), "STOP");
  }

  public void resume(String name) {
    Running.signal(pid(name), "CONT");
  }

  /** Kills a node if it runs, and empties its disk. */
  public void wipe(String name) {
    if (hasProcess(name)) {
      kill(name);
    }
    PrivateFiles.delete(dir(name));
  }

  /** Copies a running node's disk at one instant, as a snapshot of its volume would. */
  public void backUp(String name) {
    PrivateFiles.delete(backup(name));
    pause(name);
    startProgram(List.of("cp", "-a", "--sparse=always", "" + dir(name), "" + backup(name)))
        .await()
        .expect(0);
    resume(name);
  }

  /** Kills a node if it runs, and gives it the disk that {@link #backUp} copied. */
  public void revertDisk(String name) {
    wipe(name);
    try {
      Files.move(backup(name), dir(name));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Starts one node and no other. Returns once it has a process, which may not serve yet. */
  public void launch(String name) {
    Process process =
        processes().launch(NodeMain.class, folder.settings().entry(name), nodeJavaOptions);
    awaitUntil(name + " has a process", () -> hasProcess(name) || !process.isAlive());
    if (!process.isAlive()) {
      throw new AssertionError(name + " did not start: " + processes().lastWords(node(name)));
    }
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
    if (warm != null) {
      warm.close();
    }
    if (Files.exists(folder.path().resolve("logs"))) {
      processes().stop(folder.settings().nodes());
    }
    PrivateFiles.delete(folder.path());
    ports.close();
  }

  private Path backup(String name) {
    return folder().resolve(name + ".backup");
  }

  private NodeProcesses processes() {
    return new NodeProcesses(folder, folder.settings());
  }

  private static String[] concat(String[] last, String... first) {
    return Stream.concat(Stream.of(first), Stream.of(last)).toArray(String[]::new);
  }
}
