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
 * Judges an error from a row's values that only one server came to, in a statement whose plan may
 * decide that. It is no regression, unless the statement's code has changed.
 */
final class RowErrors {
  private RowErrors() {}

  /** Whether the two outcomes differ by such an error, in code that is production's. */
  static boolean mayExplain(Step.Work work, Outcome outcome, Answer answer, Set<String> changed) {
    return !outcome.sqlState().equals(work.expected().sqlState())
        && (!outcome.failed() || (answer.bound && BadRows.mayCause(outcome)))
        && !ChangedCode.isUsedBy(Tokens.of(work.call().statement().text()), changed);
  }

  /**
   * Ends the run if the error takes an effect with it, since later mismatches may stem from that.
   */
  static Outcome excuse(
      long position, Step.Work work, Directions directions, Outcome outcome, Set<String> changed) {
    if (work.expected().failed()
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
        "request %d failed with %s on a row that production may have skipped, and its transaction with it"
            .formatted(position, outcome.sqlState()));
  }
}
