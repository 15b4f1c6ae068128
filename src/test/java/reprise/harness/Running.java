package reprise.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import reprise.cli.CommandSeries;
import reprise.cli.Main;

/** A program that a test has started. */
public final class Running implements AutoCloseable {
  static final int LIMIT_MINUTES = 10;

  /** The integration tests' build names the folder of a fresh jar and class cache. */
  static final String PACKAGED = System.getProperty("packaged");

  /** The optimising compiler costs a short-lived JVM more than it gains. */
  static final String QUICK_COMPILER = "-XX:TieredStopAtLevel=1";

  private final List<String> command;
  private final Process process;
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final ByteArrayOutputStream err = new ByteArrayOutputStream();
  private final CompletableFuture<?> ended;

  /** Asked for at the start, since a later onExit waits for whatever has the process's ID then. */
  private final CompletableFuture<?> exited;

  public Running(List<String> command, Path folder, Map<String, String> environment) {
    this.command = command;
    var builder =
        new ProcessBuilder(command).directory(folder.toFile()).redirectInput(new File("/dev/null"));
    builder.environment().remove("REPRISE_CLUSTER");
    builder.environment().putAll(environment);
    try {
      process = builder.start();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    exited = process.onExit();
    ended =
        CompletableFuture.allOf(
            copy(process.getInputStream(), out), copy(process.getErrorStream(), err), exited);
  }

  /** The command line that runs the code under test as {@code reprise}. */
  public static List<String> reprise(String... arguments) {
    return java(quickStart(""), Main.class, arguments);
  }

  /** The same, for a command or nodes that load classes of the tests. */
  public static List<String> repriseWithTestClasses(String... arguments) {
    return java(ownClassPath(), Main.class, arguments);
  }

  static List<String> commandSeries() {
    return java(
        quickStart(File.pathSeparator + Path.of("target/test-classes").toAbsolutePath()),
        CommandSeries.class);
  }

  private static List<String> quickStart(String moreClassPath) {
    if (PACKAGED == null) {
      return ownClassPath();
    }
    Path target = Path.of(PACKAGED);
    return List.of(
        "-XX:+UseCompactObjectHeaders",
        QUICK_COMPILER,
        "-XX:AOTCache=" + target.resolve("reprise.aot"),
        "-Xlog:aot*=off",
        "-cp",
        target.resolve("reprise.jar") + moreClassPath);
  }

  private static List<String> ownClassPath() {
    return List.of("-cp", System.getProperty("java.class.path"));
  }

  private static List<String> java(List<String> flags, Class<?> main, String... arguments) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED"));
    command.addAll(flags);
    command.add(main.getName());
    command.addAll(List.of(arguments));
    return command;
  }

  /** Sends a signal, such as STOP, CONT, INT or KILL. */
  public static void signal(long pid, String signal) {
    trySignal(pid, signal).expect(0);
  }

  /** Stops a PostgreSQL backend at a moment when it holds none of the server's inner locks. */
  public static void halt(long pid) {
    var command = List.of("python3", "-Bc", "import _wait; _wait.halt(" + pid + ")");
    new Running(command, Path.of("src/test/cases"), Map.of()).await().expect(0);
  }

  public static void sleep(Duration time) {
    new CompletableFuture<>().completeOnTimeout(null, time.toNanos(), NANOSECONDS).join();
  }

  /** Freezes it for a while, if it still runs. */
  public void pauseFor(Duration time) {
    if (isAlive() && trySignal(pid(), "STOP").exitCode() == 0) {
      sleep(time);
      if (isAlive()) {
        trySignal(pid(), "CONT");
      }
    }
  }

  public long pid() {
    return process.pid();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  public String errSoFar() {
    return err.toString(UTF_8);
  }

  public Ran await() {
    ended.completeOnTimeout(null, LIMIT_MINUTES, MINUTES).join();
    if (process.isAlive()) {
      close();
      throw new AssertionError(command + " did not end:\n" + errSoFar());
    }
    return new Ran(command, process.exitValue(), out.toString(UTF_8), errSoFar());
  }

  /** Like kill -9, if it still runs. */
  @Override
  public void close() {
    process.toHandle().destroyForcibly();
    exited.join();
  }

  private static Ran trySignal(long pid, String signal) {
    return new Running(List.of("sh", "-c", "kill -s " + signal + " " + pid), Path.of("."), Map.of())
        .await();
  }

  private static CompletableFuture<?> copy(InputStream from, ByteArrayOutputStream to) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            from.transferTo(to);
          } catch (IOException error) {
            throw new UncheckedIOException(error);
          }
        },
        task -> Thread.ofPlatform().daemon().start(task));
  }
}
