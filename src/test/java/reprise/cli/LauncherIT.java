package reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reprise.harness.Ran;
import reprise.harness.Running;

/** Runs {@code ./reprise} in a fresh copy of the checkout. */
class LauncherIT {
  @TempDir private Path checkout;

  private Running version() {
    return new Running(List.of("./reprise", "--version"), checkout, Map.of());
  }

  @Test
  void itBuildsOnceForSeveralCallersAndAgainAfterAChange() throws IOException {
    var copy = List.of("cp", "-R", "pom.xml", "reprise", "src", "tools", checkout.toString());
    new Running(copy, Path.of("."), Map.of()).await().expect(0);

    List<Running> callers = Stream.generate(this::version).limit(3).toList();
    List<Ran> ended = callers.stream().map(caller -> caller.await().expect(0)).toList();
    assertThat(ended)
        .allMatch(ran -> ran.out().matches("reprise [0-9.]+ \\(build [0-9a-f]{8}\\)\n"));
    assertThat(ended).filteredOn(ran -> ran.err().contains("building")).hasSize(1);
    assertThat(version().await().expect(0).err()).isEmpty();

    var options = Map.of("REPRISE_JAVA_OPTIONS", "-Xtypo");
    assertThat(
            new Running(List.of("./reprise", "--version"), checkout, options)
                .await()
                .expect(2)
                .err())
        .contains("-Xtypo");

    aPasswordInAUrlIsInNoProcessList();

    Files.writeString(checkout.resolve("src/main/java/reprise/cli/Broken.java"), "class {");
    Ran broken = version().await().expect(4);
    assertThat(broken.err()).contains("Broken.java", "the build failed");
    assertThat(broken.out()).isEmpty();
  }

  private void aPasswordInAUrlIsInNoProcessList() throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      server.setSoTimeout(120_000);
      String url = "postgresql://admin:hunter2@127.0.0.1:" + server.getLocalPort() + "/orders";
      var command = List.of("./reprise", "up", "--production", url, "--test=" + url + "_test");
      try (var up = new Running(command, checkout, Map.of());
          Socket _ = server.accept()) {
        assertThat(ProcessHandle.of(up.pid()).orElseThrow().info().commandLine().orElseThrow())
            .contains("reprise.jar up --production")
            .doesNotContain("hunter2");
      }
    }
  }
}
