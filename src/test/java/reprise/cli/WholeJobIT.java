package reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.harness.LocalCluster.awaitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.harness.Running;
import tools.jackson.databind.JsonNode;

/** The README's job, with the JSON fields and exit codes that scripts rely on. */
// Cores: 3, sees 16
class WholeJobIT {
  private static final String GATEWAY = "production-gateway-1";

  @Test
  void fromACaptureToAFirstCause() throws IOException {
    try (var cluster = LocalCluster.up("--planners", "1")) {
      JsonNode status = cluster.json("status");
      hasFields(status, "production test nodes");
      status.get("nodes").forEach(node -> hasFields(node, "name role side pid dir state"));

      capture(cluster);
      JsonNode plan = cluster.json("plan", "peak", "--workers", "1", "--chunks", "3");
      hasFields(plan, "digest requests edges critical_path seconds");
      Set<String> edges =
          cluster.run("graph", "peak").expect(0).out().lines().collect(Collectors.toSet());
      assertThat(edges).hasSize(plan.get("edges").asInt());

      JsonNode good = cluster.json("replay", "peak", "--speed", "max");
      hasFields(
          good,
          "run verdict requests reads reads_compared mismatches undecidable final_state seconds"
              + " longest_stall_ms report");
      assertThat(good.get("verdict").asString()).isEqualTo("consistent");
      assertThat(Path.of(good.get("report").asString())).isNotEmptyFile();

      String bad = findThePlantedBug(cluster, edges, replay(cluster, 1, "--inject", "stale-read"));
      hasFields(cluster.json("compare", good.get("run").asString(), bad), "slower faster");
      assertThat(replay(cluster, 3, "--no-restore").get("verdict").asString()).isEqualTo("refused");
      assertThat(replay(cluster, 4, "--unordered").get("verdict").asString())
          .isEqualTo("inconclusive");

      slicesGiveOneRun(cluster, edges, good.get("run").asString());
      aCaptureStaysWhileItIsReplayed(cluster);
      onlyTheOwnerCanReadAnything(cluster.folder());
      cluster.run("capture", "delete", "peak").expect(0);
      assertThat(cluster.json("capture", "list")).isEmpty();
    }
  }

  private static void capture(LocalCluster cluster) {
    cluster.pgbench(GATEWAY, "-i").await().expect(0);
    cluster.run("capture", "start", "peak").expect(0);
    assertThat(cluster.json("status").at("/recording/name").asString()).isEqualTo("peak");
    cluster.pgbench(GATEWAY, "-n", "-c4", "-t300").await().expect(0);
    JsonNode stopped = cluster.json("capture", "stop", "peak");
    hasFields(stopped, "state requests sessions bytes gaps");
    assertThat(stopped.get("state").asString()).isEqualTo("complete");
    assertThat(cluster.json("capture", "show", "peak")).isEqualTo(stopped);
  }

  private static String findThePlantedBug(LocalCluster cluster, Set<String> edges, JsonNode bad) {
    assertThat(bad.get("verdict").asString()).isEqualTo("regressions");
    String run = bad.get("run").asString();
    List<JsonNode> mismatches = cluster.run("mismatches", run).expect(0).jsonLines();
    assertThat(mismatches).isNotEmpty().hasSize(bad.get("mismatches").asInt());
    List<JsonNode> stamps = cluster.run("capture", "export", "peak").expect(0).jsonLines();
    for (JsonNode mismatch : mismatches) {
      hasFields(mismatch, "request session statement expected actual path from_base");
      List<Integer> path = mismatch.get("path").valueStream().map(JsonNode::asInt).toList();
      assertThat(path).endsWith(mismatch.get("request").asInt());
      // Snapshot nodes have IDs above the last request's.
      assertThat(path.stream().filter(id -> id <= stamps.size()).toList()).isSorted();
      for (int step = 1; step < path.size(); step++) {
        int from = path.get(step - 1);
        int to = path.get(step);
        if (!edges.contains(from + "\t" + to)) {
          assertThat(stamps.get(from - 1).get("session"))
              .isEqualTo(stamps.get(to - 1).get("session"));
        }
      }
    }
    JsonNode first = mismatches.getFirst();
    assertThat(cluster.json("explain", run, first.get("request").toString()).get("path"))
        .isEqualTo(first.get("path"));
    return run;
  }

  private static void slicesGiveOneRun(LocalCluster cluster, Set<String> edges, String whole) {
    cluster.run("up", "--test-databases", "2").expect(0);
    findThePlantedBug(
        cluster, edges, replay(cluster, 1, "--slices", "3", "--inject", "stale-read"));
    JsonNode good = replay(cluster, 0, "--slices", "4");
    assertThat(good.get("slices").asInt()).isEqualTo(4);
    String run = good.get("run").asString();
    assertThat(cluster.run("report", run).expect(0).out()).contains("cut into 4 slices");
    assertThat(cluster.run("runs").expect(0).out().lines().toList().getLast())
        .contains(run, "in 4 slices");
    assertThat(cluster.run("compare", whole, run).expect(2).err()).contains("numbers of slices");
  }

  private static void aCaptureStaysWhileItIsReplayed(LocalCluster cluster) {
    Running slow = cluster.start("replay", "peak", "--speed", "0.001");
    awaitUntil("the replay runs", () -> cluster.json("status").hasNonNull("replay"));
    assertThat(cluster.run("capture", "delete", "peak").expect(3).err()).contains("reprise cancel");
    cluster.run("cancel").expect(0);
    slow.await().expect(4);
  }

  private static void onlyTheOwnerCanReadAnything(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder.resolve("reports"))) {
      for (Path file :
          Stream.concat(files, Stream.of(folder.resolve("nodes"), folder.resolve("logs")))
              .toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .endsWith("------");
      }
    }
  }

  private static JsonNode replay(LocalCluster cluster, int exitCode, String... flags) {
    var line =
        Stream.concat(Stream.of("replay", "peak", "--speed", "max", "--json"), Stream.of(flags));
    return cluster.run(line.toArray(String[]::new)).expect(exitCode).json();
  }

  private static void hasFields(JsonNode json, String names) {
    assertThat(json.propertyNames()).contains(names.split(" ", -1));
  }
}
