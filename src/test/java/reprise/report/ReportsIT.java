package reprise.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import tools.jackson.databind.JsonNode;

/** From a generated capture to the first cause of a planted bug, as a user would go. */
class ReportsIT {
  private static LocalCluster cluster;
  private static String clean;

  @BeforeAll
  static void generateAndReplay() {
    cluster = LocalCluster.up().withWarmCommands();
    JsonNode capture =
        cluster.json(
            words(
                "generate c --workload hot-table --requests 20000 --sessions 50 --tables 5 --rows"
                    + " 200"));
    assertThat(capture.get("requests").asLong()).isEqualTo(20_000);
    JsonNode result = cluster.json(words("replay c --speed max"));
    assertThat(result.get("verdict").asString()).isEqualTo("consistent");
    clean = result.get("run").asString();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aPlantedBugLeadsToItsFirstCause() throws IOException {
    JsonNode result = run("replay c --speed max --inject lost-write --json").expect(1).json();
    String run = result.get("run").asString();
    List<JsonNode> lines = run("mismatches " + run).expect(0).jsonLines();
    assertThat(lines).hasSize(result.get("mismatches").asInt());
    assertThat(lines.stream().map(line -> line.get("request").asLong()))
        .isSorted()
        .doesNotHaveDuplicates();
    for (JsonNode line : lines) {
      JsonNode path = line.get("path");
      assertThat(path.get(path.size() - 1)).isEqualTo(line.get("request"));
      assertThat(line.get("cause").asLong()).isLessThanOrEqualTo(line.get("request").asLong());
    }

    JsonNode first = lines.getFirst();
    assertThat(first.get("cause")).isEqualTo(first.get("request"));
    assertThat(first.get("from_base").asBoolean()).isFalse();
    assertThat(first.get("actual")).isNotEqualTo(first.get("expected"));
    JsonNode explained = cluster.json("explain", run, first.get("request").asString());
    for (String field : List.of("session", "statement", "expected", "actual", "path")) {
      assertThat(explained.get(field)).isEqualTo(first.get(field));
    }
    assertThat(run("explain " + run + " " + first.at("/path/0")).expect(0).out())
        .contains("COMMIT", "no mismatch");

    String again = first.get("command").asString().substring("reprise ".length());
    JsonNode stretch = run(again + " --json").expect(1).json();
    assertThat(stretch.at("/stretch/until")).isEqualTo(first.get("request"));
    assertThat(run("mismatches " + stretch.get("run").asString()).expect(0).jsonLines())
        .startsWith(first);

    JsonNode report = cluster.json("report", run);
    assertThat(total(report.get("first_causes")) + total(report.get("knock_ons")))
        .isEqualTo(lines.size());
    assertThat(total(report.get("knock_ons"))).isPositive();
    assertThat(report.get("matched").asLong() + lines.size())
        .isEqualTo(report.get("captured").asLong());
    Path html = Path.of(result.get("report").asString());
    assertThat(html).content().contains("Request " + first.get("request"), "pallets");

    assertThat(run("replay c --speed max --inject lost-write").expect(1).out())
        .contains("a first cause", "Values are printed only to a terminal")
        .doesNotContain("pallets");
    run("report " + run + " --no-values").expect(0);
    for (String name : List.of("report.html", "report.json", "junit.xml")) {
      Path file = html.resolveSibling(name);
      assertThat(file).content().contains("t000").doesNotContain("pallets");
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void aPlantedSlowdownLeadsToItsStatement() {
    String slow =
        cluster.json(words("replay c --speed max --inject slow:t004:2000")).get("run").asString();
    JsonNode comparison =
        run("compare " + clean + " " + slow + " --threshold 50 --json").expect(1).json();
    JsonNode worst =
        comparison
            .get("slower")
            .valueStream()
            .max((a, b) -> Double.compare(a.get("ratio").asDouble(), b.get("ratio").asDouble()))
            .orElseThrow();
    assertThat(worst.get("statement").asString()).contains("t004");
    assertThat(run("compare " + clean + " " + slow + "," + clean).expect(0).out())
        .contains("averaged");
    assertThat(
            run("compare " + clean + " " + clean + " --threshold 0 --json")
                .expect(0)
                .json()
                .get("slower"))
        .isEmpty();
  }

  @Test
  void aStretchIsReplayedFromProductionsRows() {
    assertThat(run("replay c --speed max --from 12000 --until 13000").expect(0).out())
        .containsPattern("CONSISTENT: .* begin from request 1[12]\\d{3} to 13000");
  }

  @Test
  void badInputIsNamed() {
    assertThat(run("replay c --from 9 --until 8").expect(2).err()).contains("--until");
    assertThat(run("replay c --from 20001").expect(2).err()).contains("1 to 20000");
    assertThat(run("mismatches " + clean).expect(0).out()).isEmpty();
    assertThat(run("report nothing").expect(2).err()).contains("no run nothing");
    assertThat(run("explain " + clean + " 20001").expect(2).err()).contains("1 to 20000");
    assertThat(run("generate d --workload hot --requests 1").expect(2).err()).contains("hot-row");
  }

  private static long total(JsonNode groups) {
    return groups.valueStream().mapToLong(group -> group.get("count").asLong()).sum();
  }

  private static Ran run(String command) {
    return cluster.run(words(command));
  }

  private static String[] words(String command) {
    return command.split(" ", -1);
  }
}
