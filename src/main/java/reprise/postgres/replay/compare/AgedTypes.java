package reprise.postgres.replay.compare;

import java.util.regex.Pattern;
import reprise.model.Failure;
import reprise.model.Outcome;

/**
 * Judges a statement whose parameters may have had an earlier schema's types in production, which
 * the capture lacks. An error that those explain is no regression.
 */
final class AgedTypes {
  /** A value that does not fit its parameter's type. */
  private static final Pattern OF_ARGUMENT = Pattern.compile("08P01|22...");

  /** Production's statement was also analysed again, with the types that it had. */
  private static final Pattern OF_OLD_TYPES = Pattern.compile("08P01|22(003|P0[23])|42804|42883");

  private AgedTypes() {}

  static boolean mayExplain(Outcome expected, Outcome outcome, Answer answer) {
    return outcome.failed()
        ? !answer.bound && OF_ARGUMENT.matcher(outcome.sqlState()).matches()
        : OF_OLD_TYPES.matcher(expected.sqlState()).matches();
  }

  /** Ends the run if an effect was lost, since later mismatches would stem from that. */
  static Outcome excuse(long position, Outcome outcome, boolean lostNothing) {
    if (lostNothing) {
      return outcome.undecided();
    }
    throw Failure.failed(
        ("request %d failed with %s, but may have been prepared before a schema change, and the"
                + " capture lacks its parameters' types")
            .formatted(position, outcome.sqlState()));
  }
}
