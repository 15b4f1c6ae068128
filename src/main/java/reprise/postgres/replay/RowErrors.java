package reprise.postgres.replay;

import java.util.Set;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.plan.format.Step;
import reprise.postgres.objects.BadRows;
import reprise.postgres.objects.ChangedCode;
import reprise.postgres.text.Tokens;

/**
 * Judges an error from a row's values that only one server came to, in a statement for which the
 * capture foresaw that. It is no regression, unless the statement's code has changed.
 */
final class RowErrors {
  private RowErrors() {}

  /**
   * Ends the run if the error takes an effect with it, since later mismatches may stem from that.
   */
  static Outcome judge(
      long position,
      Step.Work work,
      Directions directions,
      Outcome outcome,
      Answer answer,
      Set<String> changed) {
    Outcome expected = work.expected();
    if (!directions.is(Directions.Flag.MAY_MEET_BAD_ROW)
        || outcome.sqlState().equals(expected.sqlState())
        || (outcome.failed() && !(answer.bound && BadRows.mayCause(outcome)))
        || ChangedCode.isUsedBy(Tokens.of(work.call().statement().text()), changed)) {
      return outcome;
    }
    if (expected.failed()
        || work.check() == Request.Check.UNDECIDABLE
        || directions.action != Directions.Action.RUN
        || directions.is(Directions.Flag.UNDONE)
        || directions.is(Directions.Flag.LONE_READ)) {
      return outcome.undecided();
    }
    if (!changed.isEmpty()) {
      // The changed code may have written the bad row, and its mismatches must get their verdict.
      return outcome;
    }
    throw Failure.failed(
        "request %d, which writes or locks rows, failed with %s on a row that production may have skipped"
            .formatted(position, outcome.sqlState()));
  }
}
