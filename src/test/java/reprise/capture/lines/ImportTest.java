package reprise.capture.lines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.runtime.Env;
import reprise.runtime.Progress;
import reprise.sim.Simulation;
import reprise.vault.MemoryVault;
import reprise.vault.Vault;

class ImportTest {
  private static final String GOOD =
      "{\"ts\": 1, \"session\": 7, \"type\": \"read\", \"objects\": [\"a\"]}\n";

  private final Simulation sim = new Simulation(1);
  private final Env env = sim.client("command");
  private final Vault vault = new MemoryVault();
  private final Captures captures = new Captures(env, vault);
  private int imports;

  @ParameterizedTest
  @ValueSource(ints = {10, 1000, 1 << 20})
  void linesInAnyOrderComeBackSortedAndUnchanged(int pieceBytes) {
    var random = new Random(pieceBytes);
    List<Long> sessions = List.of(Long.MIN_VALUE, -1L, 0L, 1L, Long.MAX_VALUE);
    var lines = new ArrayList<String>();
    for (int ts = -1000; ts < 1000; ts++) {
      lines.add(
          "{\"ts\": %d, \"session\": %d, \"type\": \"%s\", \"objects\": [\"t/%d\", \"é\\\"\\n😀\", \"t/1\"]}\n"
              .formatted(
                  ts * 1_000_000_000_000L,
                  sessions.get(random.nextInt(5)),
                  List.of("read", "write", "commit").get(random.nextInt(3)),
                  random.nextInt(9)));
    }
    String sorted = String.join("", lines);
    Collections.shuffle(lines, random);
    Manifest capture = load(String.join("", lines), pieceBytes);
    assertThat(List.of(capture.requests(), capture.sessions())).containsExactly(2000L, 5L);
    assertThat(requests(capture)).allMatch(request -> request.session() >= 0);
    assertThat(export(capture)).isEqualTo(sorted);
    assertThat(sim.await(vault.folders(""))).containsExactly(capture.folder());
  }

  @Test
  void anExportNamesASnapshotNodeAndAnImportHasNone() {
    var text = new StringBuilder();
    LineWriter.write(
        new Line(1, 3, Request.Kind.READ, Request.Kind.READ, List.of("t/1"), List.of(), true),
        text);
    assertThat(text).contains("\"snapshot_node\": true");
    assertThat(requests(load(text.toString(), 50_000))).hasSize(1).noneMatch(Request::snapshotNode);
  }

  @Test
  void aFileAsPeopleSaveItReadsLikeACleanOne() {
    String second = GOOD.replace("1", "2");
    assertThat(
            export(
                load("\uFEFF" + GOOD.replace("\n", "\r\n") + " \t\r\n\n  " + second.strip(), 1000)))
        .isEqualTo(GOOD + second);
    assertThat(load("", 1000).requests()).isZero();
  }

  @Test
  void distinctStringsAreDistinctObjects() {
    List<String> objects =
        List.of(
            "t/7",
            "t/07",
            "t/+7",
            "t/7 ",
            "t/-7",
            "t/0",
            "t/-0",
            "t/",
            "t/-",
            "t",
            "7",
            "/7",
            "",
            "/",
            "*",
            "*/7",
            "*//7",
            "t/7/7",
            "t/9223372036854775807",
            "t/9223372036854775808",
            "t/-9223372036854775808",
            "t/18446744073709551623");
    String line =
        "{\"ts\":1,\"session\":1,\"type\":\"commit\",\"objects\":"
            + Json.MAPPER.writeValueAsString(objects)
            + "}";
    List<Touch> stamp = requests(load(line, 1000)).getFirst().touches();
    assertThat(stamp).hasSameSizeAs(objects).startsWith(Touch.row(Touch.Mode.WRITE, "t", 7));
    assertThat(stamp).allMatch(one -> stamp.stream().filter(one::conflictsWith).count() == 1);
  }

  @Test
  void anyStampSurvivesExportAndImport() {
    var random = new Random(5);
    var recorded = new ArrayList<Request>();
    var text = new StringBuilder();
    for (int id = 1; id <= 2000; id++) {
      List<Touch> stamp =
          Stream.generate(() -> touch(random)).limit(random.nextInt(4)).distinct().toList();
      Request.Kind kind = Request.Kind.values()[random.nextInt(5)];
      recorded.add(new Line(id, 3, Request.Kind.READ, kind, List.of(), stamp, false).toRequest(id));
      LineWriter.write(Line.ofRecorded(id, recorded.getLast()), text);
    }
    Manifest capture = load(text.toString(), 50_000);
    assertThat(requests(capture))
        .zipSatisfy(
            recorded,
            (imported, original) -> {
              assertThat(imported.kind()).isEqualTo(original.kind());
              assertThat(imported.touches())
                  .containsExactlyInAnyOrderElementsOf(original.touches());
            });
    assertThat(export(capture)).isEqualTo(text.toString());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ts,session,type | expected a JSON object
          {"ts": 2, "session": 1, | malformed JSON
          {"ts": 2, "session": 1, "type": "read", "objects": ["a" | malformed JSON
          {"ts": 2, "session": 1, "type": "read", "objects": []} {} | more after the object
          {"ts": 2, "type": "read", "objects": []} | "session" is missing
          [{"ts": 2}] | jq -c '.[]'
          { | must end on the line
          {"ts": 2.0} | "ts" must be an integer that fits 64 bits, not 2.0
          {"ts": "2"} | "ts" must be an integer that fits 64 bits, not "2"
          {"ts": NaN} | malformed JSON: Non-standard token 'NaN'
          {"ts": 2 // two | comment
          {"session": 9223372036854775808} | "session" must be an integer
          {"type": "delete"} | must be one of read, write, commit, not "delete"
          {"type": null} | must be one of read, write, commit
          {"ts": 2, "ts": 3} | "ts" is given twice
          {"object": []} | unknown field "object"
          {"objects": "a"} | must be an array
          {"objects": [1]} | must be a string
          {"objects": ["\\ud800"]} | surrogate
          {"touches": [{"mode": "amend", "table": "t", "low": 1}]} | bounds are wrong
          {"ts": 1, "session": 1, "type": "commit", "objects": []} | must be unique, and line 1 has 1 too
          """)
  void aBadLineIsNamedAndLeavesNothingBehind(String line, String cause) {
    assertThatThrownBy(() -> load(GOOD + "\n" + line + "\n" + GOOD.replace("1", "9"), 70))
        .matches(error -> Failure.is(Failure.Kind.BAD_INPUT, error))
        .hasMessageContaining("line 3: ")
        .hasMessageContaining(cause)
        .hasMessageNotContaining("Feature");
    assertThat(sim.await(vault.folders(""))).isEmpty();
  }

  @Test
  void damagedLinesFailOnlyAsBadInput() {
    var random = new Random(9);
    byte[] good =
        GOOD.replace("]}", "], \"touches\": [{\"mode\": \"read\", \"table\": \"t\", \"low\": 1}]}")
            .getBytes(UTF_8);
    int refused = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes =
          Arrays.copyOf(good, random.nextBoolean() ? good.length : random.nextInt(1, good.length));
      random
          .ints(random.nextInt(1, 4), 0, bytes.length)
          .forEach(
              at ->
                  bytes[at] =
                      random.nextBoolean()
                          ? (byte) random.nextInt()
                          : good[random.nextInt(good.length)]);
      try {
        new Pieces.Piece(bytes, 0, bytes.length, 1).parse();
      } catch (Failure bad) {
        assertThat(bad).hasMessageStartingWith("line ");
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(15_000);
  }

  private static Touch touch(Random random) {
    String table = List.of("t", "a/b", "", "*/").get(random.nextInt(4));
    long position = random.nextBoolean() ? random.nextInt(5) : random.nextLong();
    return switch (random.nextInt(5)) {
      case 0 -> Touch.row(Touch.Mode.READ, table, position);
      case 1 -> Touch.row(Touch.Mode.WRITE, table, position);
      case 2 -> new Touch(Touch.Mode.READ, table, position, Long.MAX_VALUE);
      default ->
          Touch.wholeTable(
              Touch.Mode.values()[random.nextInt(3)],
              random.nextBoolean() ? table : Touch.EVERY_TABLE);
    };
  }

  @Test
  void anOverlongLineIsNotReportedAheadOfAnEarlierBadOne() {
    String good = "{\"ts\": 1, \"session\": 1, \"type\": \"read\", \"objects\": []}\n";
    String text = good + "bad\n" + "x".repeat(80 << 20);
    assertThatThrownBy(() -> load(text, 8 << 20)).hasMessageContaining("line 2:");
  }

  private Manifest load(String text, int pieceBytes) {
    var pieces = new Pieces(new ByteArrayInputStream(text.getBytes(UTF_8)), pieceBytes);
    return sim.await(Import.run(env, vault, "c" + ++imports, pieces, 0, Progress.NONE));
  }

  private String export(Manifest capture) {
    var text = new StringBuilder();
    sim.await(Export.run(env, captures, capture, text::append, Progress.NONE));
    return text.toString();
  }

  private List<Request> requests(Manifest capture) {
    var requests = new ArrayList<Request>();
    sim.await(captures.read(capture, (_, batch) -> completedFuture(requests.addAll(batch))));
    return requests;
  }
}
