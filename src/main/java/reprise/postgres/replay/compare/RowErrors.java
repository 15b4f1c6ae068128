package reprise.postgres.replay.compare;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import reprise.capture.Uncertainty;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.model.Request;
import reprise.plan.format.Step;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.BadRows;
import reprise.postgres.directions.Directions;
import reprise.postgres.state.describe.Needs;
import reprise.run.Finding;

/**
 * Judges an error from a row's values that only one server came to, in a statement whose plan may
 * decide that. It is no regression, unless the statement's code has changed.
 */
public final class RowErrors {
  private static final String MAYBE_SKIPPED = "on a row that production may have skipped: ";

  /** The digest that marks such an error among a run's mismatches. */
  private static final long MARK = -1;

  private RowErrors() {}

  /** Whether the two outcomes differ by such an error. */
  static boolean mayExplain(Step.Work work, Outcome outcome, Answer answer) {
    return !outcome.sqlState().equals(work.expected().sqlState())
        && (!outcome.failed() || (answer.bound && BadRows.mayCause(outcome)));
  }

  /**
   * Ends the run if the error takes an effect with it, since later mismatches may stem from that.
   */
  static Outcome excuse(
      long position, Step.Work work, Directions directions, Outcome outcome, Set<String> changed) {
    if (work.expected().failed()
        || (work.check() == Request.Check.UNDECIDABLE
            && !directions.is(Directions.Flag.ALONE_IN_DOUBT))
        || directions.action != Directions.Action.RUN
        || directions.is(Directions.Flag.UNDONE)
        || directions.is(Directions.Flag.LONE_READ)) {
      return outcome.undecided();
    }
    if (!changed.isEmpty()) {
      // The changed code may have written the bad row, and its mismatches must get their verdict.
      String message = MAYBE_SKIPPED + new String(outcome.sample(), UTF_8);
      return OutcomeBuilder.failed(outcome.sqlState(), message, outcome.micros()).withDigest(MARK);
    }
    throw Failure.failed(
        "request %d failed with %s on a row that production may have skipped, and its transaction with it"
            .formatted(position, outcome.sqlState()));
  }

  /** Whether a write that failed on a bad row can have led to each of these differing tables. */
  public static boolean mayExplainAll(
      List<String> differing, Needs.Causes causes, Catalog production) {
    return production.relations().stream()
        .filter(it -> it.kind().matches("[rp]"))
        .map(Catalog.Relation::qualified)
        .filter(differing::contains)
        .allMatch(table -> (causes.of(table) & Needs.Causes.BAD_ROWS) != 0);
  }

  /** Why a run that has this as its first mismatch proves nothing, if it is such an error. */
  public static Optional<Uncertainty> doubt(Finding first) {
    return Optional.of(
            ("the first mismatch, request %d, failed on a row that production may have skipped or"
                    + " that changed code wrote, and its transaction with it")
                .formatted(first.request()))
        .filter(_ -> first.actual().failed() && first.actual().digest() == MARK)
        .map(it -> Uncertainty.whole(Cause.BAD_ROW, it));
  }
}
