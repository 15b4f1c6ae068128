package reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.PrivateFiles;
import tools.jackson.databind.JsonNode;

/** Runs the demo from the unpacked archive. */
// Cores: 4, sees 12
// Memory: 6 GB
class DemoIT {
  private static Path shared;

  @TempDir private Path folder;
  private Path launcher = shared;

  /** The launcher's first run makes its class cache, which takes longer than a demo. */
  @BeforeAll
  static void unpackOnce(@TempDir Path temporary) throws IOException {
    shared = unpack(temporary);
  }

  private static Path unpack(Path into) throws IOException {
    Path home = Files.createDirectory(into.resolve("any where"));
    var tar = List.of("tar", "xzf", System.getProperty("archive"), "--strip-components=1");
    new Running(tar, home, Map.of()).await().expect(0);
    return Files.createSymbolicLink(into.resolve("reprise"), home.resolve("reprise"));
  }

  @Test
  void theArchiveHasAllThatItsReadmeLinks() throws IOException {
    Path readme = shared.toRealPath().resolveSibling("README.md");
    assertThat(Pattern.compile("]\\(([^)#:]+)[)#]").matcher(Files.readString(readme)).results())
        .isNotEmpty()
        .allSatisfy(link -> assertThat(readme.resolveSibling(link.group(1))).exists());
  }

  private Running start(String... arguments) {
    var command = new ArrayList<>(List.of(launcher.toString()));
    command.addAll(List.of(arguments));
    return new Running(command, folder, Map.of());
  }

  private static Path clusterOf(String err) {
    return Path.of(err.replaceFirst("(?s).*Starting a cluster in (.*?)\\.\\.\\.\n.*", "$1"));
  }

  /** The verdict of a demo that must leave its report behind, and no process. */
  private JsonNode verdict(int exitCode, String... arguments) {
    Ran ran = start(arguments).await().expect(exitCode);
    assertThat(Path.of(ran.json().get("report").asString())).isNotEmptyFile();
    requireNoProcessIn(clusterOf(ran.err()));
    return ran.json();
  }

  private static void requireNoProcessIn(Path cluster) {
    assertThat(ProcessHandle.allProcesses())
        .noneMatch(process -> process.info().commandLine().orElse("").contains(cluster.toString()));
    PrivateFiles.delete(cluster);
  }

  @Test
  void worksAfterItsFolderHasBeenMoved() throws IOException {
    launcher = unpack(folder);
    start("--version").await().expect(0);
    launcher = Files.move(folder.resolve("any where"), folder.resolve("moved")).resolve("reprise");
    assertThat(verdict(0, "demo", "--json").get("verdict").asString()).isEqualTo("consistent");
  }

  @Test
  void aSoundTestDatabaseIsConsistent() {
    JsonNode verdict = verdict(0, "demo", "--json");
    assertThat(verdict.get("verdict").asString()).isEqualTo("consistent");
    assertThat(verdict.get("reads_compared").asLong()).isGreaterThan(1000);
    assertThat(start("--version").await().expect(0).out())
        .matches("reprise \\d+\\.\\d+\\.\\d+ \\(build [0-9a-f]{8}\\)\n");
  }

  @Test
  void soIsPostgres() {
    assertThat(verdict(0, "demo", "--postgres", "--json").get("reads_compared").asLong())
        .isGreaterThan(1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stale-read", "lost-write", "phantom"})
  void aPlantedBugIsCaught(String bug) {
    assertThat(verdict(1, "demo", "--inject", bug, "--json").get("mismatches").asLong())
        .isPositive();
  }

  @Test
  void anInterruptedDemoStopsItsNodes() {
    Running demo = start("demo");
    LocalCluster.awaitUntil(
        "it starts nodes", () -> demo.errSoFar().contains("Starting a cluster"));
    Running.signal(demo.pid(), "TERM");
    requireNoProcessIn(clusterOf(demo.await().expect(4).err()));
  }
}
