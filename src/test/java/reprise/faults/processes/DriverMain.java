package reprise.faults.processes;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reprise.faults.check.Checker;
import reprise.faults.check.Violations;
import reprise.harness.Ran;
import reprise.harness.Running;

/** The driver's steps as commands, for a cluster on any machines with faults from outside. */
@Command(
    name = "tools/process-faults",
    subcommands = Soak.class,
    scope = CommandLine.ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    description = {
      "Start the nodes from the test class path, with the flag that `watch` prints.",
      "Run `table`, then `load` on any machines and `capture` beside it.",
      "When all loads have ended, run `rows`, `plan` and `replay`.",
      "Use one machine for all but `watch` and `load`, copy the other machines' records into its"
          + " folder, and run `check`."
    })
public final class DriverMain {
  @Option(names = "--cluster", defaultValue = "${env:REPRISE_CLUSTER:-.reprise}")
  private Path cluster;

  @Option(
      names = "--records",
      defaultValue = "records",
      description = "This machine's folder of facts.")
  private Path records;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new DriverMain()).execute(arguments));
  }

  @Command(description = "Print the JVM flag that makes test gateways record.")
  void watch() {
    System.out.println(Watcher.flag(new Records(records)));
  }

  @Command(description = "Create the clients' table.")
  void table() {
    drive(Driver::createTable);
  }

  @Command(description = "Run clients on all production gateways. NAME must be unique.")
  void load(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "SECONDS") int seconds,
      @Option(names = "--clients", defaultValue = "32") int clients,
      @Option(names = "--pause-micros", defaultValue = "5000") long pause) {
    drive(
        driver -> {
          try (var load = driver.new Load(name, clients, Duration.ofNanos(1000 * pause))) {
            Running.sleep(Duration.ofSeconds(seconds));
            System.out.println(load.commits() + " commits");
          }
        });
  }

  @Command(description = "Take a capture, and read it.")
  void capture(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "SECONDS") int seconds) {
    drive(
        driver ->
            System.out.println(
                driver.capture(name, () -> Running.sleep(Duration.ofSeconds(seconds)))));
  }

  @Command(description = "Read a capture again, as after a disk was lost.")
  void look(@Parameters(paramLabel = "NAME") String name) {
    drive(driver -> driver.look(name));
  }

  @Command(description = "Read production's final rows.")
  void rows() {
    drive(Driver::readProduction);
  }

  @Command(description = "Build a plan. A killed command is run again.")
  void plan(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--workers", defaultValue = "8") int workers,
      @Option(names = "--chunks", defaultValue = "50") int chunks) {
    drive(driver -> print(driver.plan(name, workers, chunks)));
  }

  @Command(description = "Replay a planned capture. A run that is cut short is resumed.")
  void replay(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--speed", defaultValue = "1") String speed,
      @Option(names = "--inject", defaultValue = "") String bug) {
    drive(
        driver ->
            print(driver.new Replay(name, List.of("--speed", speed, "--inject=" + bug)).finish()));
  }

  @Command(description = "Check the records. Exits 1 if a promise was broken.")
  int check(
      @Option(names = "--skew-micros", defaultValue = "0", description = "How far clocks differ.")
          long skew) {
    Violations found = Checker.check(new Records(records).read(), skew);
    System.out.println(found.broken().isEmpty() ? "every promise was kept" : found);
    return found.broken().isEmpty() ? 0 : 1;
  }

  private void drive(Consumer<Driver> step) {
    try (var driver = new Driver(cluster, new Records(records))) {
      step.accept(driver);
      driver
          .commands
          .takeSetbacks()
          .forEach(ran -> System.err.println("gave up once: " + ran.out()));
    }
  }

  private static void print(Ran ran) {
    System.out.println("exit " + ran.exitCode() + ": " + ran.out());
  }
}
