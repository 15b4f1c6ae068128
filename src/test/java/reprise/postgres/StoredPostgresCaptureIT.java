package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reprise.harness.Ran;
import reprise.harness.StoredCaptures;
import tools.jackson.databind.JsonNode;

/** Every release must open and replay what {@code tools/store-postgres-capture} made earlier. */
class StoredPostgresCaptureIT {
  private static final Path CAPTURES = Path.of("src/test/captures");

  private static Rig rig;

  static List<String> formats() {
    File folder = CAPTURES.toFile();
    return Stream.of(folder.list((_, name) -> name.startsWith("postgres-"))).sorted().toList();
  }

  @BeforeAll
  static void start() throws IOException {
    rig = new Rig(true);
    StoredCaptures.load(rig.cluster, formats().stream().map(CAPTURES::resolve).toList());
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @ParameterizedTest
  @MethodSource("formats")
  void itOpensWholeAndReplays(String capture) throws IOException {
    rig.cluster.json("capture", "verify", capture);
    assertThat(rig.cluster.run("capture", "export", capture).expect(0).out())
        .isEqualTo(Files.readString(CAPTURES.resolve(capture).resolve("export.jsonl")));
    JsonNode result = rig.expectConsistent(capture);
    assertThat(result.get("reads_compared").asLong()).isGreaterThanOrEqualTo(30);
    int version = Integer.parseInt(capture.substring("postgres-".length()));
    String reason = result.get("reason").asString();
    assertThat(reason.contains("results' columns")).as(reason).isEqualTo(version < 2);
    assertThat(reason.contains("raised messages")).as(reason).isEqualTo(version < 4);
  }

  @ParameterizedTest
  @MethodSource("formats")
  void anErrorOnARowThatProductionSkippedIsNoMismatch(String format) {
    String reverse = "CREATE INDEX back ON t (id DESC); CLUSTER t USING back";
    Ran replay = rig.replayAfter(format + "-skipped", reverse);
    JsonNode result = replay.json();
    assertThat(result.get("mismatches").asLong()).as(() -> rig.mismatches(replay)).isZero();
    assertThat(result.get("undecidable").asLong()).isEqualTo(2);
  }

  @ParameterizedTest
  @MethodSource("formats")
  void aWriteWhoseTriggerReachesOutsideIsNotRun(String format) throws SQLException {
    try (Connection bystander = rig.test.connect()) {
      Rig.execute(bystander, "SET application_name = bystander");
      JsonNode result = rig.replay(format + "-outside").expect(4).json();
      assertThat(result.get("mismatches").asLong()).isZero();
      assertThat(Rig.run(bystander, "SELECT 1")).containsExactly(1);
      assertThat(rig.cluster.psql(Rig.TEST_GATEWAY, "SELECT max(id) FROM t").out().strip())
          .isEqualTo("2");
    }
  }
}
