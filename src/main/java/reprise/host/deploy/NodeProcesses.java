package reprise.host.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import reprise.host.PrivateFiles;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/** Starts, finds and stops the processes of a cluster's nodes on this machine. */
public record NodeProcesses(ClusterFolder folder, Settings settings) {
  static final boolean LINUX = System.getProperty("os.name").equals("Linux");
  private static final int CONNECT_MILLIS = 200;

  /** Starts a program out of reach of the terminal's Ctrl-C and hang-up. */
  public static final String DETACH = LINUX ? "setsid" : "nohup";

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
    var process = new ProcessBuilder(command);
    process.environment().keySet().removeIf(name -> name.matches("REPRISE_\\w+_PASSWORD"));
    try {
      return process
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
    return folder.pidFiles().pid(node.name());
  }

  /**
   * Whether it is plain, without asking it, that the node does not run. A node may run with no PID
   * file in this folder.
   */
  public boolean isStopped(Node node) {
    return node.control().isLoopback() && pid(node).isEmpty() && !isListening(node);
  }

  /** Whether Linux shows that a signal or a debugger holds the process. */
  public static boolean isPaused(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
      return stat.regionMatches(true, stat.lastIndexOf(')'), ") T", 0, 3);
    } catch (IOException _) {
      return false;
    }
  }

  /** Whether a call failed in a way that shows that the node does not run. */
  public boolean showsStopped(Node node, Throwable error) {
    return RpcClient.isRefusal(error)
        || (RpcClient.isStranger(error) && node.control().isLoopback() && pid(node).isEmpty());
  }

  /** Whether anything may be listening on the port of a node of this machine. */
  public static boolean isListening(Node node) {
    return connects(node, true);
  }

  /** Whether something surely listens on the node's port, on any machine. */
  public static boolean takesConnections(Node node) {
    return connects(node, false);
  }

  private static boolean connects(Node node, boolean ifSilent) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(node.host(), node.port()), CONNECT_MILLIS);
      return true;
    } catch (IOException error) {
      return ifSilent && error instanceof SocketTimeoutException;
    }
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

  /** Stops those of the nodes that run here, and returns their names once they are gone. */
  public List<String> stop(List<Node> nodes) {
    return folder.pidFiles().stop(nodes.stream().map(Node::name).toList());
  }

  private static String classPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
