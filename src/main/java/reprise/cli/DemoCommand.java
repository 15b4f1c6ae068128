package reprise.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import reprise.host.FreePorts;
import reprise.host.PostgresServer;
import reprise.host.PrivateFiles;
import reprise.host.deploy.ClusterFolder;
import reprise.host.deploy.Deployment;
import reprise.model.Failure;
import reprise.runtime.Node;
import reprise.store.kv.PlantedFault;

@Command(name = "demo", description = "Capture, plan and replay on a temporary local cluster.")
final class DemoCommand extends BaseCommand {
  private static final String CAPTURE = "demo";
  private static final String REPORTS = "reports";

  /** The nodes live for seconds, which is too short for the optimising compiler to pay. */
  private static final String BRIEF_LIFE = "--java-options=-XX:TieredStopAtLevel=1";

  private static final int WARM_UP_TRANSACTIONS = 200;
  private static final int CAPTURED_TRANSACTIONS = 5000;

  // Shows the report of a regression. Off, so that a first run shows a healthy cluster. Turn it on
  // for a second. See journal/first-causes.md.
  @Option(
      names = "--inject",
      paramLabel = "BUG",
      description =
          "Plant a fault in the test store: stale-read, lost-write, phantom or slow:TABLE:PERCENT."
              + " The tables are accounts and transfers.")
  private String fault = "";

  // Shows a replay on PostgreSQL. Off, since it needs the server's programs. Turn it on if that is
  // what you will test. See journal/switches.md.
  @Option(
      names = "--postgres",
      description =
          "Use temporary PostgreSQL servers, not the stores: production, test and control.")
  private boolean postgres;

  private volatile boolean interrupted;

  @Override
  Reply reply() {
    if (PlantedFault.parse(fault, 0) != null && postgres) {
      throw Failure.badInput(
          "--inject plants a fault in the test store, which --postgres replaces");
    }
    Interrupts.onInterrupt(() -> interrupted = true);
    if (!postgres) {
      return onCluster();
    }
    announce("Starting three PostgreSQL servers");
    try (var production = PostgresServer.start();
        var test = PostgresServer.start();
        var control = PostgresServer.start()) {
      return onCluster(
          "--production", production.url(), "--test", test.url(), "--control", control.url());
    }
  }

  private Reply onCluster(String... servers) {
    ClusterFolder folder = temporaryFolder();
    try (var ports = FreePorts.claim()) {
      announce("Starting a cluster in " + folder.path());
      var up = new ArrayList<>(List.of("up", "--base-port", "" + ports.first(), BRIEF_LIFE));
      up.addAll(List.of(servers));
      run(folder, up.toArray(String[]::new));
      capture(folder);
      announce("Planning, restoring and replaying");
      Reply verdict = run(folder, "replay", CAPTURE, "--speed", "max", "--inject", fault);
      return new Reply(verdict.exitCode(), verdict.json(), withoutNextSteps(verdict.text()));
    } finally {
      if (folder.hasSettings()) {
        DownCommand.stop(folder, folder.settings().nodes());
      }
      deleteAllBut(folder.path(), List.of(REPORTS, "logs"));
    }
  }

  private void capture(ClusterFolder folder) {
    Deployment deployment = folder.load();
    List<Node> gateways = deployment.cluster().nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION);
    announce("Capturing live clients");
    try (var clients = new DemoClients(gateways.stream().map(deployment::url).toList())) {
      clients.awaitTransactions(WARM_UP_TRANSACTIONS);
      run(folder, "capture", "start", CAPTURE);
      clients.awaitTransactions(CAPTURED_TRANSACTIONS);
      System.err.println(run(folder, "capture", "stop", CAPTURE).text().strip());
    }
  }

  /** Runs a command as a user would type it, but in this process. */
  private Reply run(ClusterFolder folder, String... arguments) {
    if (interrupted) {
      throw Failure.failed("the demo was interrupted");
    }
    String[] line =
        Stream.concat(Stream.of("--cluster=" + folder.path()), Stream.of(arguments))
            .toArray(String[]::new);
    BaseCommand command =
        Main.commands().parseArgs(line).asCommandLineList().getLast().getCommand();
    return command.reply();
  }

  /** The commands that a replay suggests need its cluster, which the demo deletes. */
  private static String withoutNextSteps(String text) {
    return text.replaceAll("(?m)^.* reprise (mismatches|explain) .*\n", "");
  }

  private static void announce(String step) {
    System.err.println(step + "...");
  }

  private static ClusterFolder temporaryFolder() {
    try {
      return new ClusterFolder(Files.createTempDirectory("reprise-demo-"));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static void deleteAllBut(Path folder, List<String> kept) {
    try (Stream<Path> entries = Files.list(folder)) {
      entries
          .filter(entry -> kept.stream().noneMatch(entry::endsWith))
          .forEach(PrivateFiles::delete);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
