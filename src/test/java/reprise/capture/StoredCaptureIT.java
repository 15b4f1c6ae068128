package reprise.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reprise.harness.LocalCluster;
import reprise.harness.StoredCaptures;
import tools.jackson.databind.JsonNode;

/** Every release must open, plan and replay the captures of each earlier format. */
class StoredCaptureIT {
  static Stream<Path> formats() {
    return Stream.of(
            new File("src/test/captures").listFiles((_, name) -> name.startsWith("format-")))
        .map(File::toPath)
        .sorted();
  }

  @ParameterizedTest
  @MethodSource("formats")
  void aStoredCaptureReplays(Path stored) throws IOException {
    try (var cluster =
        LocalCluster.up("--gateways", "1", "--planners", "1", "--agents", "1").withWarmCommands()) {
      StoredCaptures.load(cluster, List.of(stored));
      int parts = cluster.json("capture", "verify", "stored").get("parts").asInt();
      assertThat(cluster.run("capture", "export", "stored").expect(0).out())
          .isEqualTo(Files.readString(stored.resolve("export.jsonl")));
      if (stored.endsWith("format-1")) {
        assertThat(cluster.run("replay", "stored", "--slices", "3").expect(3).out())
            .contains("no row changes");
      }
      JsonNode run = cluster.json("replay", "stored", "--speed", "max");
      assertThat(run.get("verdict").asString()).isEqualTo("consistent");
      assertThat(run.get("reads_compared").asLong()).isGreaterThanOrEqualTo(60);
      JsonNode sliced = cluster.json("replay", "stored", "--speed", "max", "--slices", "3");
      assertThat(sliced.get("verdict").asString()).isEqualTo("consistent");
      assertThat(sliced.get("reads_compared")).isEqualTo(run.get("reads_compared"));
      if (stored.endsWith("format-1")) {
        assertThat(cluster.json("capture", "verify", "stored").get("parts").asInt())
            .as("with the list and the blocks of the row changes from the replay")
            .isGreaterThanOrEqualTo(parts + 2);
      }
    }
  }
}
