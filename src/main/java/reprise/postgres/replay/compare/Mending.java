package reprise.postgres.replay.compare;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Json;
import reprise.model.Outcome;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.plan.format.Step;
import reprise.postgres.changes.logical.Edit;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.connection.Pipe;
import reprise.postgres.directions.Directions;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.replay.execute.ReplayConnection;
import reprise.runtime.Futures;
import tools.jackson.core.type.TypeReference;

/**
 * Compares what a last try wrote with production's row changes. If it wrote the same rows, it stays
 * and the nondeterministic values are replaced. Otherwise it is undone, and production's changes
 * are made. All of that goes in batches of its own, so the statement is timed alone.
 */
public final class Mending {
  private static final String BEFORE = "SELECT reprise.before_mending($1, $2, $3)";
  private static final String MEND = "SELECT * FROM reprise.mend($1, $2, $3, $4, $5)";
  private static final String OWN_ROWS = "SELECT reprise.own_rows($1, $2, $3, $4)";
  private static final TypeReference<List<Map<String, @Nullable String>>> ROWS =
      new TypeReference<>() {};
  private static final String NOTE = "SELECT reprise.note_mended($1, $2)";

  /** What the comparison finds. */
  private enum Found {
    SAME,
    /** Only nondeterministic values differed, and they have been replaced. */
    PATCHED,
    /** Nondeterminism explains the difference, but the statement must be undone. */
    OTHER_ROWS,
    /** Nondeterminism does not explain the difference. */
    WRONG,
    /** The comparison itself failed. */
    UNCOMPARED
  }

  private final ReplayAttempt attempt;
  private final ReplayConnection link;
  private final Directions directions;
  private final String text;
  private final String edits;
  private final String tables;
  private String before = "";
  private CompletableFuture<Long> compared = CompletableFuture.completedFuture(0L);
  private Found found = Found.OTHER_ROWS;
  private String difference = "";
  private boolean steady;

  /** {@code text} is as {@link reprise.postgres.replay.execute.ReplayShape#meaning} gives it. */
  public Mending(ReplayAttempt attempt, ReplayConnection link, Directions directions, String text) {
    this.attempt = attempt;
    this.link = link;
    this.directions = directions;
    this.text = text;
    edits = RowFunctions.bytea(directions.edits);
    tables = RowFunctions.bytea(Json.MAPPER.writeValueAsBytes(directions.writtenTables));
  }

  /** Ends the batch that has set the savepoint. The statement is sent once that is answered. */
  public CompletableFuture<Long> beforeStatement(Answer answer) {
    link.send(
        BEFORE,
        List.of(attempt.ticket.captureFolder(), edits, tables),
        Pipe.muted(
            frame -> {
              answer.noteError(frame);
              before = frame.type() == 'D' ? cell(frame, 0) : before;
            }));
    return link.finishOwn(answer::noteError, true).answered;
  }

  /**
   * Follows the statement's answer, which it could otherwise keep from a gateway on the server's
   * core. The server refuses it if the statement has failed.
   */
  public void afterStatement() {
    compare(edits);
  }

  private void compare(String withEdits) {
    String counted = Boolean.toString(directions.is(Directions.Flag.COUNTS_WRITES));
    link.send(
        MEND,
        List.of(attempt.ticket.captureFolder(), withEdits, tables, "\\x" + before, counted),
        this::take);
    compared = link.finishOwn(Pipe.UNHEARD, false).answered;
  }

  /**
   * Whether the statement, with its patches, has left production's rows.
   *
   * @param totals null unless it is one of several tries, and has given production's result
   */
  public CompletableFuture<Boolean> hasProductionsRows(@Nullable WrittenTotals totals) {
    return compared
        .thenCompose(
            _ -> found == Found.WRONG && totals != null ? recombine(totals) : Futures.done())
        .thenApply(_ -> found == Found.SAME || found == Found.PATCHED);
  }

  private CompletableFuture<Done> recombine(WrittenTotals totals) {
    List<Edit> all = List.of(Json.MAPPER.readValue(directions.edits, Edit[].class));
    if (!all.stream().allMatch(Mending::isExactByKey)) {
      return Futures.done();
    }
    var own = new ArrayList<Map<String, @Nullable String>>();
    link.send(
        OWN_ROWS,
        List.of(attempt.ticket.captureFolder(), edits, tables, "\\x" + before),
        frame -> {
          if (frame.type() == 'D' && Fields.values(frame.body()).getFirst() != null) {
            own.addAll(Json.MAPPER.readValue(HexFormat.of().parseHex(cell(frame, 0)), ROWS));
          }
        });
    return link.finishOwn(Pipe.UNHEARD, false)
        .answered
        .thenCompose(
            _ ->
                !own.isEmpty() && totals.give(own, all.stream().map(Edit::row).toList())
                    ? replaceTotals(all, own)
                    : Futures.done());
  }

  private static boolean isExactByKey(Edit edit) {
    Edit.Check check = edit.check();
    return edit.unique()
        && edit.kind() != RowChange.Kind.DELETE
        && check != null
        && check.left() != null
        && check.steady()
        && check.open().isEmpty();
  }

  /** They have been compared, so the statement counts as having written production's. */
  private CompletableFuture<Done> replaceTotals(
      List<Edit> all, List<Map<String, @Nullable String>> own) {
    String wrong = difference;
    compare(
        RowFunctions.bytea(
            Edit.encode(
                IntStream.range(0, all.size())
                    .mapToObj(i -> all.get(i).openWhereUnlike(own.get(i)))
                    .toList())));
    return compared.thenApply(
        _ -> {
          found = found == Found.PATCHED ? Found.SAME : Found.WRONG;
          difference = wrong;
          return Done.DONE;
        });
  }

  /** Follows the keeping or the undoing of the statement. */
  public void conclude(boolean kept) {
    if (!kept) {
      RowFunctions.apply(attempt, link, RowFunctions.Origin.MENDED, directions.edits, Pipe.UNHEARD);
    }
    if (!kept || found != Found.SAME) {
      var mended =
          new MendFindings.Mended(
              link.owner.position(),
              String.join(", ", directions.writtenTables),
              isTested(),
              attempt.ticket.untested().reach().from(text).orElse(""),
              found == Found.UNCOMPARED ? difference : "");
      String json = RowFunctions.bytea(Json.MAPPER.writeValueAsBytes(mended));
      link.send(NOTE, List.of(attempt.ticket.captureFolder(), json), Pipe.UNHEARD);
    }
  }

  private boolean isTested() {
    return steady && !isExcusedCount() && (found != Found.WRONG || race() == Directions.Race.NONE);
  }

  public CompletableFuture<Outcome> judge(Outcome judged, Step.Work work) {
    return judgeRows(judged, work.expected())
        .thenCompose(
            outcome ->
                attempt
                    .ticket
                    .untested()
                    .anyUpgrade()
                    .filter(_ -> outcome.isUndecided() && found != Found.SAME && !isTested())
                    .map(
                        it ->
                            attempt.leaveUntested(
                                work, "has its writes replaced by production's", it))
                    .orElseGet(Futures::done)
                    .thenApply(_ -> outcome));
  }

  private CompletableFuture<Outcome> judgeRows(Outcome judged, Outcome expected) {
    if (found != Found.WRONG) {
      return CompletableFuture.completedFuture(excuse(judged, expected));
    }
    // Its rows may be nondeterministic, and a control's answer must be comparable with this one.
    Outcome wrong =
        new Outcome("", judged.rowCount(), 0, new byte[0], judged.micros()).mended(difference);
    return attempt.judgeRace(race(), directions, expected, wrong);
  }

  private Directions.Race race() {
    return directions.is(Directions.Flag.MENDED_AFTER_RACE)
        ? Directions.Race.AFTER
        : directions.race;
  }

  /** A statement whose writes were replaced proves nothing by its result. */
  private Outcome excuse(Outcome judged, Outcome expected) {
    boolean isExcused = judged.isUndecided() || judged.sameResultAs(expected);
    boolean isAlike = found == Found.SAME || isExcusedCount();
    if (isAlike || !isExcused || judged.answered().failed()) {
      return judged;
    }
    String words = found == Found.UNCOMPARED ? "its writes could not be compared: " : "";
    return judged.answered().mended(words + difference).undecided();
  }

  private boolean isExcusedCount() {
    return found == Found.OTHER_ROWS && directions.is(Directions.Flag.GAVE_UP_INSERT);
  }

  private void take(Frame frame) {
    if (frame.type() == 'D') {
      found = Found.valueOf(cell(frame, 0));
      difference = new String(HexFormat.of().parseHex(cell(frame, 1)), UTF_8);
      steady = cell(frame, 2).equals("t");
    }
  }

  private static String cell(Frame row, int index) {
    return new String(Fields.values(row.body()).get(index), UTF_8);
  }
}
