package reprise.host.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import reprise.host.PidLock;
import reprise.host.PrivateFiles;
import reprise.model.Failure;
import reprise.runtime.Node;

/** Starts, finds and stops the processes of a cluster's nodes on this machine. */
public record NodeProcesses(ClusterFolder folder, Settings settings) {
  static final boolean LINUX = System.getProperty("os.name").equals("Linux");

  private static final Duration GRACE = Duration.ofSeconds(2);
  private static final Duration EXIT_PATIENCE = Duration.ofSeconds(60);
  private static final Duration POLL = Duration.ofMillis(20);

  /** Starts a program out of reach of the terminal's Ctrl-C and hang-up. */
  private static final String DETACH = LINUX ? "setsid" : "nohup";

  public static boolean isHere(Node node) {
    try {
      InetAddress address = InetAddress.getByName(node.host());
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (IOException _) {
      return false;
    }
  }

  /** The command line of a node's JVM. It holds no secret. */
  public List<String> command(Class<?> main, NodeSettings entry, List<String> moreFlags) {
    var sizing = Sizing.ofThisMachine(settings, entry.node());
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(sizing.jvmFlags(entry));
    command.add("-XX:+ExitOnOutOfMemoryError");
    command.add("-XX:-UsePerfData");
    command.add("-XX:ErrorFile=" + folder.logFile(entry.node()) + ".jvm-error");
    command.add("--enable-native-access=ALL-UNNAMED");
    command.addAll(moreFlags);
    // The launcher's class cache halves a start.
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(flag -> flag.startsWith("-XX:AOTCache=") || flag.startsWith("-Xlog:aot"))
        .forEach(command::add);
    command.addAll(List.of("-cp", classPath(), main.getName()));
    command.addAll(
        List.of(folder.path().toString(), entry.node().name(), "" + sizing.pollMicros(entry)));
    return command;
  }

  /** Starts a node in the background, with its output going to its log. */
  public Process launch(Class<?> main, NodeSettings entry, List<String> moreFlags) {
    Path log = folder.logFile(entry.node());
    if (!Files.exists(log)) {
      PrivateFiles.write(log, "");
    }
    var command = new ArrayList<>(List.of(DETACH));
    command.addAll(command(main, entry, moreFlags));
    try {
      return new ProcessBuilder(command)
          .directory(folder.path().toFile())
          .redirectInput(new File("/dev/null"))
          .redirectOutput(Redirect.appendTo(log.toFile()))
          .redirectErrorStream(true)
          .start();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  public Optional<Long> pid(Node node) {
    return PidLock.holder(folder.pidFile(node)).stream().boxed().findFirst();
  }

  /** The last line of a node's log that is not part of a stack trace. */
  public String lastWords(Node node) {
    try {
      return new String(Files.readAllBytes(folder.logFile(node)), UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("\t"))
          .reduce("", (_, later) -> later);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /**
   * Stops those of the nodes that run here, paused ones too, and returns them once they are gone.
   */
  public List<Node> stop(List<Node> nodes) {
    List<Node> running = running(nodes);
    running.forEach(node -> pid(node).flatMap(ProcessHandle::of).ifPresent(ProcessHandle::destroy));
    List<Node> left = awaitGone(running, GRACE);
    left.forEach(
        node -> pid(node).flatMap(ProcessHandle::of).ifPresent(ProcessHandle::destroyForcibly));
    left = awaitGone(left, EXIT_PATIENCE);
    if (!left.isEmpty()) {
      throw Failure.failed("cannot stop " + left.getFirst().name());
    }
    return running;
  }

  private List<Node> running(List<Node> nodes) {
    return nodes.stream().filter(node -> pid(node).isPresent()).toList();
  }

  private List<Node> awaitGone(List<Node> nodes, Duration patience) {
    long start = System.nanoTime();
    List<Node> left = running(nodes);
    while (!left.isEmpty() && System.nanoTime() - start < patience.toNanos()) {
      LockSupport.parkNanos(POLL.toNanos());
      left = running(left);
    }
    return left;
  }

  private static String classPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
