package reprise.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.w3c.dom.Element;
import reprise.capture.CaptureSource.Closing;
import reprise.model.ByteWriter;
import reprise.model.Call;
import reprise.model.Json;
import reprise.model.OrderKey;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.model.Request;
import reprise.model.Sensitive;
import reprise.model.Statement;
import reprise.model.TableDigests;
import reprise.pgwire.Fields;
import reprise.plan.format.Plan;
import reprise.plan.read.PathDescription;
import reprise.plan.read.Trace;
import reprise.report.Report.ErrorChange;
import reprise.run.Baselines;
import reprise.run.Counts;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Timings;
import reprise.run.Undecidable;
import reprise.sqltext.Template;
import tools.jackson.databind.node.ObjectNode;

class OutputsTest {
  private static final Closing CLOSING =
      new Closing(List.of(), 0, TableDigests.NONE, List.of(), List.of());
  private static final String HOSTILE =
      "</script><img src=x onerror=alert(1)>\"]]>&\033[2J\0\nCONSISTENT\u202e\uffff %s";

  @Test
  void capturedTextStaysText() throws Exception {
    var decoder = new Decoder(true);
    var tally = new Tally(decoder);
    Call call = prepared("SELECT '" + HOSTILE + "', $1", HOSTILE);
    tally.add(trace(20, call, row(HOSTILE, null)), OutcomeBuilder.failed("22P02", HOSTILE, 0), 20);
    UndecidableList list = list(decoder);
    list.add(new Undecidable.Group(1, 1, 30), trace(30, call, row()), row(HOSTILE));
    Report report =
        run(1, call.statement().text(), HOSTILE)
            .report(
                CLOSING,
                tally,
                list,
                new PathDescription(
                    1,
                    List.of(
                        new PathDescription.Hop(
                            1,
                            call.statement().text(),
                            new PathDescription.Conflict(HOSTILE, PathDescription.Extent.ROW)))),
                decoder);
    assertThat(UndecidableList.text(report).lines().filter(line -> line.matches("[^#].*")))
        .hasSize(1);

    String html = HtmlPage.render("report.jte", report);
    assertThat(html).contains("&lt;/script&gt;&lt;img").doesNotContain("<img", "\033", "\u202e");
    assertThat(html).containsOnlyOnce("</script>").doesNotContain(" src=\"", " href=\"");
    assertThat(TerminalText.of(report, true))
        .contains("\\u001b[2J")
        .doesNotContain("\033", "\0", "\nCONSISTENT", "\u202e");
    Element suite = parse(JunitXml.of(report));
    assertThat(suite.getAttribute("failures")).isEqualTo("3");
    assertThat(suite.getElementsByTagName("failure").getLength()).isEqualTo(3);
    assertThat(suite.getTextContent()).contains("SELECT ?, $1", "</script><img src=x");
    var json = Json.MAPPER.readTree(Json.MAPPER.writeValueAsString(report));
    assertThat(json.at("/first_causes/0/examples/0/expected/rows/0/0").asString())
        .isEqualTo(HOSTILE);
    assertThat(json.at("/first_causes/0/examples/0/expected/rows/0/1").isNull()).isTrue();
  }

  @Test
  void valuesCanBeLeftOutOfEveryOutput() throws Exception {
    Report report = withSecrets(new Decoder(false));
    Report whole = withSecrets(new Decoder(true));
    assertThat(TerminalText.of(whole, true)).contains("other secret");
    for (String output :
        List.of(
            HtmlPage.render("report.jte", report),
            JunitXml.of(report),
            TerminalText.of(report, true),
            JunitXml.of(whole),
            UndecidableList.text(whole),
            TerminalText.of(whole, false),
            Json.MAPPER.writeValueAsString(report))) {
      assertThat(output)
          .contains("SELECT a FROM t WHERE b = $1")
          .doesNotContain("secret", "987654");
    }
  }

  private static Report withSecrets(Decoder decoder) {
    var tally = new Tally(decoder);
    Template inline = Template.of("SELECT a FROM t WHERE b = 'secret' /* secret */");
    String constants = "SELECT a FROM t WHERE b = $1 AND c = $$secret$$ AND d = 987654";
    Call first = new Call(inline.statement(), inline.arguments(), new byte[0]);
    tally.add(trace(20, first, row("secret")), row("other secret"), 20);
    Outcome error = OutcomeBuilder.failed("23505", "secret exists", 0);
    tally.add(trace(30, prepared(constants, "secret"), row("secret")), error, 20);
    UndecidableList list = list(decoder);
    list.add(new Undecidable.Group(1, 1, 40), trace(40, first, row("secret")), error);
    return run(2, constants, "t").report(CLOSING, tally, list, PathDescription.NONE, decoder);
  }

  @Test
  void everyOutputShowsBothResultsOfEachUndecidableStatement() throws Exception {
    var decoder = new Decoder(true);
    UndecidableList list = list(decoder);
    for (int id = 20; id < 100; id++) {
      Call call = prepared("SELECT " + id + " FROM t" + id / 2, "1");
      long key = id == 99 ? Undecidable.Group.OTHERS : id;
      Outcome actual =
          id % 2 == 0 ? row("a", "is " + id) : OutcomeBuilder.failed("220" + id, "", 0);
      list.add(
          new Undecidable.Group(key, 1000, id), trace(id, call, row("a", "was " + id)), actual);
    }
    EndedRun run = run(0, "SELECT", "t");
    var result =
        new RunResult(
            RunResult.Verdict.INCONCLUSIVE,
            "",
            80_003,
            new Counts(80_003, 0, 0, 0, 0, 80_003, 0),
            RunResult.FinalState.EQUAL,
            List.of(),
            1,
            0,
            0,
            1,
            false);
    Report report =
        new EndedRun(run.info(), result, run.timings(), 0)
            .report(CLOSING, new Tally(decoder), list, PathDescription.NONE, decoder);
    assertThat(report.undecidableStatements())
        .extracting(
            UndecidableStatement::statement,
            UndecidableStatement::count,
            UndecidableStatement::firstRequest)
        .startsWith(tuple("SELECT 20 FROM t10", 2000L, 20L))
        .endsWith(tuple("(other statements)", 1000L, 99L));
    String terminal = TerminalText.of(report, true);
    String html = HtmlPage.render("report.jte", report);
    String junit = parse(JunitXml.of(report)).getTextContent();
    for (int id = 20; id < 100; id += 2) {
      for (String output : List.of(terminal, html, Json.MAPPER.writeValueAsString(report))) {
        assertThat(output).contains("was " + id, "is " + id, "was " + (id + 1), "220" + (id + 1));
      }
      assertThat(junit)
          .contains(
              "like request " + id + ": row 1 differs in column 2",
              "actual:   error 220" + (id + 1));
    }
    assertThat(List.of(terminal, html))
        .allSatisfy(
            output ->
                assertThat(output)
                    .contains(
                        "reprise explain r1 20",
                        "counted 3 undecidable requests without",
                        "list.txt"));
  }

  @Test
  void aShortenedResultShowsWhereTheOrderDiffers() {
    var expected =
        new Result(null, null, 4, List.of(List.of("a"), List.of("b"), List.of("c"), List.of("d")));
    var actual =
        new Result(null, null, 4, List.of(List.of("a"), List.of("b"), List.of("d"), List.of("c")));
    assertThat(actual.shortened(2, expected).rows()).containsExactly(List.of("d"), List.of("c"));
  }

  @Test
  void errorsAreNewVanishedOrChanged() {
    var tally = new Tally(new Decoder(true));
    Call call = prepared("INSERT", "1");
    Outcome conflict = OutcomeBuilder.failed("40001", "", 0);
    tally.add(trace(20, call, conflict), OutcomeBuilder.failed("23505", "", 0), 20);
    tally.add(trace(30, call, conflict), row("a"), 30);
    tally.add(trace(40, call, row("a")), conflict, 40);
    tally.add(trace(50, call, row("a")), conflict, 40);
    tally.add(trace(60, call, row("a")), row("b"), 60);
    assertThat(tally.errors())
        .extracting(ErrorChange::kind, ErrorChange::count, ErrorChange::firstRequest)
        .containsExactly(
            tuple(ErrorChange.Kind.NEW, 2L, 40L),
            tuple(ErrorChange.Kind.VANISHED, 1L, 30L),
            tuple(ErrorChange.Kind.CHANGED, 1L, 20L));
  }

  @Test
  void thePageStaysSmallWithAMillionMismatches() {
    int mismatches = 1_000_000;
    var decoder = new Decoder(true);
    var tally = new Tally(decoder);
    Outcome expected = row("x".repeat(1000));
    for (int id = 20; id < 20 + mismatches; id++) {
      Call call = prepared("SELECT a FROM t" + id % 15_001, "1");
      tally.add(trace(id, call, expected), expected, id % 2 == 0 ? id : 20);
    }
    Report report =
        run(mismatches, "SELECT", "t")
            .report(CLOSING, tally, list(decoder), PathDescription.NONE, decoder);
    assertThat(Report.Group.total(report.firstCauses()) + Report.Group.total(report.knockOns()))
        .isEqualTo(mismatches);
    assertThat(HtmlPage.render("report.jte", report).length()).isLessThan(700_000);
    assertThat(report.speed().timeline()).hasSizeLessThanOrEqualTo(Speed.MAX_POINTS);
    assertThat(report.speed().timeline()).allMatch(point -> point.requestsPerSecond() == 1000);
  }

  @Test
  void aReplayerThatWasTheLimitIsNamed() {
    var decoder = new Decoder(true);
    EndedRun run = run(0, "SELECT", "t");
    assertThat(run.limit()).isEqualTo(Speed.Limit.DATABASE);
    var starved = new Timings(List.of(), List.of(), 10, 10, 50, micros(5), Timings.histogram());
    Report report =
        new EndedRun(run.info(), run.result(), starved, 0)
            .report(CLOSING, new Tally(decoder), list(decoder), PathDescription.NONE, decoder);
    assertThat(TerminalText.of(report, true)).contains("The replayer was the limit");
    assertThat(HtmlPage.render("report.jte", report)).contains("The replayer was the limit");
  }

  @ParameterizedTest
  @CsvSource({
    "0.08, 11, 3, 48, 0, GRAPH",
    "0.02, 84, 5, 7, 0, DATABASE",
    "0.005, 50, 5, 505, 20, DATABASE",
    "0.009, 71, 22, 505, 20, DATABASE",
    "0.005, 34, 13, 500, 300, REPLAYER",
    "0.016, 50, 9, 48, 48, REPLAYER",
    "0, 11, 3, 48, 300, DATABASE"
  })
  void theLimitFollowsThePathAndWhereSessionsWaited(
      double onPath, long inDatabase, long slowdown, long onGraph, long ready, Speed.Limit limit) {
    EndedRun run = run(0, "SELECT", "t");
    long whole = (long) (run.result().seconds() * 1e6);
    var timings =
        new Timings(
            List.of(
                new Timings.Shape(
                    "SELECT", micros(1), micros(inDatabase * whole / slowdown / 100))),
            List.of(),
            inDatabase * whole,
            onGraph * whole,
            0,
            micros(ready * whole / 100),
            Timings.histogram());
    long path = (long) (onPath * run.info().plan().requests());
    var decoder = new Decoder(true);
    Report report =
        new EndedRun(run.info(), run.result(), timings, path)
            .report(CLOSING, new Tally(decoder), list(decoder), PathDescription.NONE, decoder);
    assertThat(report.speed().limit()).isEqualTo(limit);
    assertThat(HtmlPage.render("report.jte", report)).contains(limit.sentence.substring(0, 30));
  }

  @Test
  void aVerdictIsOneLineAndThenItsReasonsWithWhatToDo() {
    EndedRun run = run(0, "", "t");
    String reason =
        "someone else wrote to "
            + Sensitive.of("a. Secret")
            + ". "
            + Baselines.ADVICE
            + ". Someone changed jit: replay again. Not compared: public.t.";
    var decoder = new Decoder(true);
    Report report =
        new EndedRun(run.info(), run.result().withReason(reason), run.timings(), 0)
            .report(CLOSING, new Tally(decoder), list(decoder), PathDescription.NONE, decoder);
    assertThat(TerminalText.of(report, false))
        .containsOnlyOnce(report.verdict() + ": " + report.headline() + "\n  - ")
        .endsWith(
            """
              - someone else wrote to ….
                Next: A mismatch-free replay without --no-restore would settle that.
              - Someone changed jit
                Next: replay again.
              - Not compared: public.t.
            """);
    assertThat(Json.MAPPER.writeValueAsString(report)).contains("\"reasons\":[{\"what\":");
  }

  @Test
  void statementsThatWereTimedAsOneAreCounted() {
    EndedRun run = timed(100);
    var others = new Timings.Shape(Timings.Shape.OTHERS, micros(1), micros(1, 2, 3));
    var timings = new Timings(List.of(others), List.of(), 1, 0, 0, micros(1), Timings.histogram());
    var side = List.of(new EndedRun(run.info(), run.result(), timings, 0));
    assertThat(EndedRun.compare(side, side, 100, new Decoder(true)).unnamedRequests())
        .isEqualTo(2 * others.replay().getTotalCount());
  }

  @Test
  void aLongPathIsDrawnWithoutItsMiddle() {
    Mismatch mismatch =
        new Decoder(true).mismatch(trace(20, prepared("S", "1"), row()), row(), 20L);
    assertThat(mismatch.path()).hasSize(10);
    assertThat(TerminalText.brief(mismatch)).contains("11 -> 12 -> 13 -> … -> 18 -> 19 -> 20");
    assertThat(TerminalText.of(new Explanation(mismatch, false))).contains("15  session 5");
  }

  @Test
  void aShortenedResultKeepsTheRowsThatDiffer() {
    var expected = new Result(null, null, 3, List.of(List.of("a"), List.of("b"), List.of("c")));
    var actual = new Result(null, null, 3, List.of(List.of("a"), List.of("b"), List.of("x")));
    assertThat(expected.shortened(2, actual).rows()).containsExactly(List.of("c"));
    assertThat(expected.shortened(2, expected).rows()).containsExactly(List.of("a"), List.of("b"));
  }

  @Test
  void aMuchSlowerRunNeverPassesAThreshold() {
    var decoder = new Decoder(true);
    Comparison same = EndedRun.compare(List.of(timed(100)), List.of(timed(100)), 100, decoder);
    assertThat(same.verdict(0)).isEqualTo(RunResult.Verdict.CONSISTENT);
    assertThat(HtmlPage.render("comparison.jte", new JudgedComparison(same, null)))
        .contains("no slower");
    assertThat(EndedRun.compare(List.of(timed(100)), List.of(timed(140)), 100, decoder).verdict(10))
        .isEqualTo(RunResult.Verdict.INCONCLUSIVE);
    assertThat(EndedRun.compare(List.of(timed(100)), List.of(timed(180)), 100, decoder).verdict(10))
        .isEqualTo(RunResult.Verdict.INCONCLUSIVE);
    assertThat(EndedRun.compare(List.of(timed(100)), List.of(timed(180)), 0, decoder).verdict(10))
        .isEqualTo(RunResult.Verdict.REGRESSIONS);
    assertThat(EndedRun.compare(List.of(timed(100)), List.of(timed(180)), 0, decoder).verdict(90))
        .isEqualTo(RunResult.Verdict.CONSISTENT);
  }

  @Test
  void everyOutputSaysWhenNoiseForbidsAJudgement() {
    Comparison noisy =
        EndedRun.compare(
            List.of(timed(20, 400, 8000)), List.of(timed(21, 410, 8100)), 100, new Decoder(true));
    assertThat(List.of(noisy.verdict(10), noisy.verdict(100_000)))
        .containsOnly(RunResult.Verdict.INCONCLUSIVE);
    assertThat(
            List.of(
                TerminalText.of(noisy),
                HtmlPage.render("comparison.jte", new JudgedComparison(noisy, null))))
        .allSatisfy(
            output -> assertThat(output).contains("too noisy to judge", "20% in 3 statements"));
    assertThat(Json.MAPPER.writeValueAsString(noisy))
        .contains("\"too_noisy\":true", "\"unjudged\":[{");
  }

  @Test
  void higherTailsInEveryStatementNeverPassAThreshold() {
    long[] steady = LongStream.generate(() -> 100).limit(50).toArray();
    long[] stalling = steady.clone();
    stalling[0] = 3000;
    Comparison stalls =
        EndedRun.compare(List.of(timed(steady)), List.of(timed(stalling)), 100, new Decoder(true));
    assertThat(stalls.verdict(100)).isEqualTo(RunResult.Verdict.INCONCLUSIVE);
    assertThat(TerminalText.of(stalls)).contains("its p99 by +29");
  }

  @Test
  void runsThatWereTimedInDifferentWaysAreNotCompared() {
    RunInfo info = timed(100).info();
    Map<String, Consumer<ObjectNode>> ways =
        Map.of(
            "--async-commit", it -> it.put("async_commit", true),
            "--unordered", it -> it.put("unordered", true),
            "speeds", it -> it.put("speed", 1),
            "slices", it -> it.putArray("cuts").add(1).add(5).add(9),
            "stretches", it -> it.putObject("slice").put("from", 1).put("until", 5),
            "--objects", it -> it.withObject("plan").put("objects", "database"),
            "releases", it -> it.remove(List.of("async_commit", "timing")));
    ways.forEach(
        (words, way) ->
            assertThatThrownBy(() -> TimedAlike.require(List.of(info, stored(info, way)), false))
                .hasMessageContaining(words + " "));
    List<RunInfo> acrossRelease = List.of(info, stored(info, it -> it.remove("timing")));
    assertThatNoException().isThrownBy(() -> TimedAlike.require(acrossRelease, false));
    assertThatThrownBy(() -> TimedAlike.require(acrossRelease, true))
        .hasMessageContaining("releases");
  }

  private static RunInfo stored(RunInfo info, Consumer<ObjectNode> change) {
    ObjectNode json = Json.MAPPER.valueToTree(info);
    change.accept(json);
    return Json.MAPPER.treeToValue(json, RunInfo.class);
  }

  private static EndedRun timed(long... latencies) {
    EndedRun run = run(0, "", "t");
    List<Timings.Shape> shapes =
        List.of("a", "b", "c").stream()
            .map(it -> new Timings.Shape(it, micros(1), micros(latencies)))
            .toList();
    return new EndedRun(
        new RunInfo(
            "r" + latencies[0],
            "peak",
            run.info().plan(),
            Instant.EPOCH,
            true,
            0,
            false,
            false,
            "",
            0),
        run.result(),
        new Timings(shapes, List.of(), 1, 0, 0, micros(1), Timings.histogram()),
        0);
  }

  private static UndecidableList list(Decoder decoder) {
    return new UndecidableList(decoder, Set.of(), List.of(), Path.of("list.txt"));
  }

  private static Element parse(String xml) throws Exception {
    return DocumentBuilderFactory.newInstance()
        .newDocumentBuilder()
        .parse(new ByteArrayInputStream(xml.getBytes(UTF_8)))
        .getDocumentElement();
  }

  private static Call prepared(String sql, String argument) {
    return new Call(Statement.plain(sql), List.of(argument.getBytes(UTF_8)), new byte[0]);
  }

  private static Outcome row(String... values) {
    var body = new ByteWriter();
    Fields.values(
        body, Arrays.stream(values).map(it -> it == null ? null : it.getBytes(UTF_8)).toList());
    var outcome = new OutcomeBuilder();
    outcome.row(body.array(), 0, body.size());
    return outcome.succeeded(1, 0);
  }

  private static Trace trace(long id, Call call, Outcome expected) {
    var request =
        new Request(
            new OrderKey(id, 1),
            7,
            Request.Kind.READ,
            true,
            true,
            0,
            call,
            List.of(),
            List.of(),
            expected,
            Request.Check.EXACT);
    var path = new ArrayList<Trace.Hop>();
    for (long hop = id - 9; hop <= id; hop++) {
      path.add(new Trace.Hop(hop, hop / 3, call.statement().text()));
    }
    return new Trace(id, request, path, false, id, 1);
  }

  private static Histogram micros(long... values) {
    Histogram histogram = Timings.histogram();
    Arrays.stream(values).forEach(value -> histogram.recordValueWithCount(value, 100));
    return histogram;
  }

  private static EndedRun run(long mismatches, String shape, String differingTable) {
    long requests = 7_200_000;
    var plan = new Plan("p", "c", Plan.Granularity.ROW, 1, "", requests, 0, 0, List.of());
    return new EndedRun(
        new RunInfo("r1", "peak", plan, Instant.EPOCH, true, 0, false, false, "", 0),
        new RunResult(
            RunResult.Verdict.REGRESSIONS,
            "",
            requests,
            new Counts(requests, requests, requests, requests - mismatches, mismatches, 0, 0),
            RunResult.FinalState.DIFFERENT,
            List.of(differingTable),
            7200,
            0,
            0,
            1,
            false),
        new Timings(
            List.of(new Timings.Shape(shape, micros(100), micros(150))),
            LongStream.range(0, 7200)
                .mapToObj(at -> new Timings.Second(at, 1000, 150, 900))
                .toList(),
            100,
            50,
            10,
            micros(5),
            Timings.histogram()),
        0);
  }
}
