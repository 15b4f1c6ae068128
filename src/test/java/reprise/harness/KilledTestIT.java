package reprise.harness;

import static reprise.harness.LocalCluster.awaitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import reprise.cli.Main;
import reprise.host.PostgresServer;

class KilledTestIT {
  @Test
  void itsNodesAndServersAndTheirFoldersGoWithIt() {
    List<String> command = Running.repriseWithTestClasses();
    command.set(command.indexOf(Main.class.getName()), KilledTestIT.class.getName());
    List<String> words;
    try (var test = new Running(command, Path.of("."), Map.of())) {
      awaitUntil("it has started both", () -> test.errSoFar().contains("\n") || !test.isAlive());
      words = List.of(test.errSoFar().strip().split(" "));
    }
    for (String pid : words.subList(0, 2)) {
      awaitUntil(
          pid + " is gone",
          () -> ProcessHandle.of(Long.parseLong(pid)).flatMap(it -> it.info().command()).isEmpty());
    }
    for (String folder : words.subList(2, 4)) {
      awaitUntil(folder + " is gone", () -> Files.notExists(Path.of(folder)));
    }
  }

  /** The test that is killed. It prints two process IDs and two folders. */
  public static void main(String[] arguments) throws IOException {
    var server = PostgresServer.start();
    var cluster = LocalCluster.up("--gateways", "1", "--planners", "1", "--agents", "1");
    cluster.pause("agent-1");
    String postmaster =
        Files.readAllLines(server.dataFolder().resolve("postmaster.pid")).getFirst();
    System.err.println(
        postmaster
            + " "
            + cluster.pid("agent-1")
            + " "
            + server.dataFolder()
            + " "
            + cluster.folder());
    Running.sleep(Duration.ofMinutes(10));
  }
}
