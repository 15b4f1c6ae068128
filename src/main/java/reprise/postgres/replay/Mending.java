package reprise.postgres.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import reprise.model.Json;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.postgres.server.Pipe;

/**
 * Compares what a last try wrote with production's row changes. If it wrote the same rows, it stays
 * and its made-up values are replaced. Otherwise it is undone, and production's changes are made.
 */
final class Mending {
  private static final String BEFORE = "SELECT reprise.before_mending($1, $2, $3)";
  private static final String MEND = "SELECT reprise.mend($1, $2, $3, $4)";

  /** What that function answers, unless it names a difference that no doubt explains. */
  private static final String SAME = "same";

  private static final String PATCHED = "patched";
  private static final String OTHER_ROWS = "other rows";

  private final Attempt attempt;
  private final Connection link;
  private final Directions directions;
  private final RowFunctions.Origin origin;
  private final String edits;
  private final String tables;
  private String found = OTHER_ROWS;

  /** {@code text} is as {@link Shape#meaning} gives it. */
  Mending(Attempt attempt, Connection link, Directions directions, String text) {
    this.attempt = attempt;
    this.link = link;
    this.directions = directions;
    origin =
        attempt.ticket.isChangedCodeIn(text)
            ? RowFunctions.Origin.CHANGED_CODE
            : RowFunctions.Origin.MENDED;
    edits = RowFunctions.bytea(directions.edits);
    tables = RowFunctions.bytea(Json.MAPPER.writeValueAsBytes(directions.writtenTables));
  }

  void beforeStatement(Pipe.Listener listener) {
    link.send(BEFORE, List.of(attempt.ticket.captureFolder(), edits, tables), listener);
  }

  void afterStatement() {
    link.send(
        MEND, List.of(attempt.ticket.captureFolder(), origin.name(), edits, tables), this::take);
  }

  boolean hasProductionsRows() {
    return found.equals(SAME) || found.equals(PATCHED);
  }

  /** Follows the undoing of the statement. */
  void replace() {
    found = hasProductionsRows() ? OTHER_ROWS : found;
    RowFunctions.apply(attempt, link, origin, directions.edits, Pipe.UNHEARD);
  }

  /** A statement whose writes were replaced proves nothing by its result. */
  Outcome judge(Outcome judged, Outcome expected) {
    if (found.equals(SAME)) {
      return judged;
    }
    if (!found.equals(PATCHED) && !found.equals(OTHER_ROWS)) {
      Outcome wrong = OutcomeBuilder.failed(Judge.OTHER_EFFECT, found, judged.micros());
      return directions.race == Directions.Race.NONE ? wrong : wrong.undecided();
    }
    return judged.sameResultAs(expected)
        ? OutcomeBuilder.failed(
                Judge.OTHER_EFFECT,
                "the result matches, but what it wrote was replaced by production's rows",
                judged.micros())
            .undecided()
        : judged;
  }

  private void take(Frame frame) {
    if (frame.type() == 'D') {
      found = new String(Fields.values(frame.body()).getFirst(), UTF_8);
    }
  }
}
