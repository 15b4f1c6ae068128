package reprise.postgres.replay;

import java.util.Map;
import java.util.Set;
import reprise.model.Failure;
import reprise.model.Outcome;

/**
 * Judges a statement that failed for want of a tablespace or a subscription. No restore makes
 * those, so that is no regression.
 */
final class ServerObjects {
  /** The server's functions that look them up, whose names no locale translates. */
  private static final Set<String> LOOK_UPS = Set.of("get_tablespace_oid", "get_subscription_oid");

  private static final String SETTING_CHECK = "call_string_check_hook";

  private ServerObjects() {}

  /** {@code error} has the fields of an ErrorResponse. */
  static boolean isMissing(Map<Character, String> error) {
    String source = error.getOrDefault('R', "");
    return LOOK_UPS.contains(source)
        || (source.equals(SETTING_CHECK)
            && error.getOrDefault('M', "").contains("default_tablespace"));
  }

  /**
   * Ends the run unless nothing was lost with the statement, since later mismatches would stem from
   * that.
   */
  static Outcome excuse(
      long position, Outcome outcome, Map<Character, String> error, boolean lostNothing) {
    if (lostNothing) {
      return outcome.undecided();
    }
    throw Failure.failed(
        ("request %d needs a tablespace or a subscription that the test server lacks (%s). A"
                + " restore makes neither: create it there, and replay again")
            .formatted(position, error.getOrDefault('D', error.get('M'))));
  }
}
