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
import org.junit.jupiter.api.Test;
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

  static List<String> formatsWithRowChanges() {
    return formats().stream().filter(format -> versionOf(format) >= 5).toList();
  }

  static List<String> formatsWithSegments() {
    return formats().stream().filter(format -> versionOf(format) >= 13).toList();
  }

  private static int versionOf(String format) {
    return Integer.parseInt(format.substring("postgres-".length()));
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
    JsonNode result =
        switch (capture) {
          case "postgres-3" -> judgeChanges(capture);
          case "postgres-4", "postgres-11", "postgres-12" -> settle(capture);
          default -> expectMatching(rig, capture);
        };
    assertThat(result.get("reads_compared").asLong()).isGreaterThanOrEqualTo(30);
    int version = versionOf(capture);
    String reason = result.get("reason").asString();
    assertThat(reason.contains("results' columns")).as(reason).isEqualTo(version < 2);
    assertThat(reason.contains("raised messages")).as(reason).isEqualTo(version < 4);
  }

  @Test
  void anEarlyFormatIsConsistentOnItsOwnVersion() throws IOException {
    try (var same = new Rig(false)) {
      StoredCaptures.load(same.cluster, List.of(CAPTURES.resolve("postgres-3")));
      expectMatching(same, "postgres-3");
    }
  }

  /** An early format lacks much that another version than the captured one may change. */
  private static JsonNode expectMatching(Rig on, String capture) {
    String server = on.cluster.psql(Rig.TEST_GATEWAY, "SHOW server_version_num").out().strip();
    if (versionOf(capture) >= 4 || server.startsWith("15")) {
      return on.expectConsistent(capture);
    }
    JsonNode result = on.replay(capture).expect(4).json();
    assertThat(result.get("mismatches").asLong()).isZero();
    assertThat(result.get("undecidable").asLong()).isZero();
    assertThat(result.get("final_state").asString()).isEqualTo("equal");
    assertThat(result.get("reason").asString())
        .contains("too old to vouch for these changes: the server's version");
    return result;
  }

  /** Returns an unchanged run, before which an earlier format's mismatch proves nothing. */
  private static JsonNode settle(String capture) {
    String breaking = "ALTER TABLE stock ADD CHECK (id < 5)";
    assertThat(rig.replayAfter(capture, breaking).expect(4).json().get("reason").asString())
        .contains("order of requests may be why the replay differs");
    JsonNode unchanged = expectMatching(rig, capture);
    rig.replayAfter(capture, breaking).expect(1);
    return unchanged;
  }

  private static JsonNode judgeChanges(String capture) {
    JsonNode unchanged = settle(capture);
    String unseen = "ALTER TABLE stock ALTER name TYPE text COLLATE \"C\"";
    assertThat(rig.replayAfter(capture, unseen).expect(4).json().get("reason").asString())
        .contains("too old to vouch for these changes: the column public.stock.name");
    return unchanged;
  }

  @ParameterizedTest
  @MethodSource("formatsWithRowChanges")
  void rowChangesAreAppliedMendAWriteAndGiveACut(String format) {
    rig.cluster.json("capture", "verify", format + "-rows");
    JsonNode result = rig.replay(format + "-rows").json();
    assertThat(result.get("mismatches").asLong()).as("%s", result).isZero();
    assertThat(result.get("reads_compared").asLong()).as("%s", result).isOne();
    assertThat(result.get("final_state").asString()).as("%s", result).isEqualTo("equal");
    assertThat(rig.cluster.psql(Rig.TEST_GATEWAY, "SELECT note FROM t ORDER BY id").out().lines())
        .containsExactly("past the gateways", "mended");
    JsonNode stretch = rig.expectConsistent(rig.replay(format + "-rows", "--from", "8"));
    assertThat(stretch.get("requests").asLong()).isOne();
    assertThat(stretch.get("reads_compared").asLong()).isOne();
  }

  @ParameterizedTest
  @MethodSource("formatsWithSegments")
  void segmentsArePlannedApartAndReplay(String format) {
    String capture = format + "-segments";
    rig.cluster.json("capture", "verify", capture);
    assertThat(rig.cluster.json("plan", capture).get("chunks").asInt()).isGreaterThan(1);
    assertThat(rig.expectConsistent(capture).get("reads_compared").asLong()).isEqualTo(4);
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
