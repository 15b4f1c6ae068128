package reprise.postgres.replay.compare;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Objects;
import reprise.model.Outcome;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.postgres.connection.Pipe;
import reprise.postgres.result.RowOrder;

/**
 * Judges a result that has production's rows in another order. It hears from the test server how
 * long each run of tied rows is, and each run must hold the rows that production had there.
 */
final class Ties implements Pipe.Listener {
  private final byte[] expected;
  private final byte[] actual;
  private final Outcome outcome;
  private long rows;
  private boolean differs;
  private boolean tiesPastTheList;

  Ties(byte[] expected, byte[] actual, Outcome outcome) {
    this.expected = expected;
    this.actual = actual;
    this.outcome = outcome;
  }

  @Override
  public void reply(Frame frame) {
    if (frame.type() != 'D') {
      return;
    }
    byte[] length = Objects.requireNonNull(Fields.values(frame.body()).getFirst());
    long from = rows;
    rows += Long.parseLong(new String(length, US_ASCII));
    if (rows <= Math.min(outcome.rowCount(), RowOrder.MAX_LISTED)) {
      differs |= RowOrder.sum(expected, from, rows) != RowOrder.sum(actual, from, rows);
    } else {
      tiesPastTheList |= rows - from > 1;
    }
  }

  /** The outcome as it is if ties explain the order, and one that differs if they do not. */
  Outcome verdict() {
    if (rows != outcome.rowCount() || (tiesPastTheList && !differs)) {
      return outcome.undecided();
    }
    return differs || RowOrder.rest(expected) != RowOrder.rest(actual)
        ? new Outcome("", rows, ~outcome.digest(), outcome.sample(), outcome.micros())
        : outcome;
  }
}
