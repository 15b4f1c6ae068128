package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** From an inconclusive verdict to the statement and the results behind it, as a user would go. */
class UndecidableReportIT {
  private static Rig rig;

  @BeforeAll
  static void start() {
    rig = new Rig(false);
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @BeforeEach
  void reset() throws SQLException {
    rig.reset("CREATE TABLE t (id int PRIMARY KEY, v float8); INSERT INTO t VALUES (1, 0)");
  }

  @Test
  void undecidableRequestsAreListedAndExplained() throws Exception {
    String capture =
        rig.capture(
            () -> {
              try (Connection connection = rig.connect()) {
                Rig.run(connection, "SELECT random() < 2");
                Rig.run(connection, "UPDATE t SET v = random() WHERE id = ? RETURNING v", 1);
                for (int i = 0; i < 3; i++) {
                  Rig.run(connection, "SELECT v, 'secret' FROM t WHERE id = ?", 1);
                }
                Rig.run(connection, "CREATE ROLE guest");
              }
            });
    String piped = rig.withOwnPrograms("replay", capture, "--speed", "max").expect(4).out();
    String run = piped.replaceFirst("(?s).*\nRun (\\S+) .*", "$1");
    JsonNode report = rig.cluster.json("report", run);
    List<JsonNode> listed = report.get("undecidable_statements").valueStream().toList();
    assertThat(listed)
        .extracting(
            it -> it.get("statement").asString().substring(0, 6), it -> it.get("count").asInt())
        .containsExactly(tuple("UPDATE", 1), tuple("SELECT", 3), tuple("create", 1));
    assertThat(report.get("undecidable").asInt()).isEqualTo(5);
    long first = listed.getFirst().get("first_request").asLong();
    assertThat(piped)
        .contains("UPDATE t SET v = random()", "reprise explain " + run + " " + first)
        .doesNotContain("secret");
    assertThat(rig.cluster.run("mismatches", run).expect(0).out()).isEmpty();

    assertThat(rig.cluster.run("explain", run, "" + first).expect(0).out())
        .contains(": undecidable", "expected: 1 row", "actual:   1 row");
    JsonNode third = explain(run, listed.get(1).get("first_request").asLong() + 2);
    assertThat(third.get("undecidable").asBoolean()).isTrue();
    assertThat(third.at("/actual/rows/0/1").asString()).isEqualTo("secret");
    assertThat(third.at("/actual/rows/0/0")).isNotEqualTo(third.at("/expected/rows/0/0"));
    assertThat(explain(run, listed.get(2).get("first_request").asLong()).at("/actual/sql_state"))
        .hasToString("\"0A000\"");
    JsonNode matched = explain(run, first - 1);
    assertThat(matched.get("statement").asString()).contains("random() < 2");
    assertThat(matched.get("undecidable")).hasToString("false");
    assertThat(
            rig.cluster.run("explain", run, third.get("request").asString(), "--no-values").out())
        .contains(": undecidable", "actual:   1 row")
        .doesNotContain("secret");

    Path html = Path.of(report.get("report").asString());
    assertThat(html).content().contains("reprise explain " + run + " " + first, "secret");
    assertThat(html.resolveSibling("junit.xml")).content().doesNotContain("secret");
    rig.cluster.run("report", run, "--no-values").expect(0);
    for (String name : List.of("report.html", "report.json", "junit.xml")) {
      assertThat(html.resolveSibling(name)).content().contains("SELECT v").doesNotContain("secret");
    }
  }

  @Test
  void pastTheKeptResultsEachStatementsFirstIsStillExplained() throws Exception {
    String capture =
        rig.capture(
            () -> {
              try (Connection connection = rig.connect()) {
                for (int i = 0; i < 10_500; i++) {
                  Rig.run(connection, "SELECT random()");
                }
                Rig.run(connection, "SELECT clock_timestamp()");
              }
            });
    rig.replay(capture, "--until", "5000").expect(4);
    String run = rig.replay(capture, "--resume").expect(4).json().get("run").asString();
    JsonNode listed = rig.cluster.json("report", run).get("undecidable_statements");
    assertThat(listed.valueStream().map(it -> it.get("count").asInt())).containsExactly(10_500, 1);
    long last = listed.at("/1/first_request").asLong();
    assertThat(explain(run, last).at("/actual/row_count").asInt()).isOne();
    assertThat(explain(run, last - 1).get("undecidable").isNull()).isTrue();
    assertThat(rig.cluster.run("explain", run, "" + (last - 1)).expect(0).out())
        .contains("may have been undecidable");
  }

  @Test
  void aReviewedListAcceptsItsStatementsInAnotherCaptureAndNoOthers(@TempDir Path folder)
      throws Exception {
    JsonNode first = rig.replay(application("1")).expect(4).json();
    assertThat(first.get("reason").asString()).contains("2 requests", "--accept");
    Path list = Path.of(first.get("undecidable_list").asString());
    Path whole = Files.copy(list, folder.resolve("whole"));
    Files.write(
        list, Files.readAllLines(list).stream().filter(it -> !it.contains("clock")).toList());
    rig.cluster.run("report", first.get("run").asString()).expect(0);
    assertThat(list).content().contains("random()").doesNotContain("clock");

    String run = first.get("run").asString();
    JsonNode again =
        rig.cluster.run("report", run, "--accept", list.toString(), "--json").expect(4).json();
    assertThat(again.get("verdict").asString()).isEqualTo("inconclusive");
    assertThat(again.get("reason").asString()).startsWith("1 request");
    again = rig.cluster.json("report", run, "--accept", whole.toString());
    assertThat(again.get("verdict").asString()).isEqualTo("consistent");
    assertThat(again.findValues("accepted"))
        .extracting(JsonNode::asBoolean)
        .containsExactly(true, true);
    assertThat(rig.cluster.json("report", run).get("verdict").asString()).isEqualTo("inconclusive");
    rig.cluster.run("report", run, "--accept", folder.resolve("none").toString()).expect(2);

    String later = application("7, 1, 8");
    JsonNode partly = rig.replay(later, "--accept", list.toString()).expect(4).json();
    assertThat(partly.get("reason").asString()).startsWith("1 request");
    assertThat(rig.cluster.json("report", partly.get("run").asString()).findValues("accepted"))
        .extracting(JsonNode::asBoolean)
        .containsExactly(true, false);

    rig.replay(later, "--accept", list.toString(), "--until", "1").expect(4);
    rig.replay(later, "--resume", "--accept", whole.toString(), "--until", "2").expect(4);
    Files.delete(whole);
    assertThat(rig.expectConsistent(rig.replay(later, "--resume")).get("undecidable").asInt())
        .isEqualTo(2);
  }

  private static String application(String keys) throws Exception {
    return rig.capture(
        () -> {
          try (Connection connection = rig.connect()) {
            Rig.run(
                connection,
                "SELECT random() FROM t WHERE id IN (%s) /* for %s */".formatted(keys, keys));
            Rig.run(connection, "SELECT v FROM t");
            Rig.run(connection, "SELECT clock_timestamp()");
          }
        });
  }

  private static JsonNode explain(String run, long request) {
    return rig.cluster.json("explain", run, Long.toString(request));
  }
}
