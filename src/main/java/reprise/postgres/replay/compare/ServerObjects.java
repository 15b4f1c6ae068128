package reprise.postgres.replay.compare;

import java.util.Map;
import java.util.Set;
import reprise.model.Failure;
import reprise.model.Outcome;

/**
 * Judges a statement that failed for want of a tablespace, a subscription or a database of
 * production's name. No restore makes those, so that is no regression.
 */
final class ServerObjects {
  /** The server's functions that look them up, whose names no locale translates. */
  private static final Set<String> LOOK_UPS = Set.of("get_tablespace_oid", "get_subscription_oid");

  private static final String SETTING_CHECK = "call_string_check_hook";

  /** Those that refuse a name within another database. */
  private static final Set<String> RESOLVERS =
      Set.of(
          "RangeVarGetRelidExtended", "RangeVarGetCreationNamespace", "DeconstructQualifiedName");

  private ServerObjects() {}

  /** {@code error} has the fields of an ErrorResponse. */
  static boolean isMissing(Map<Character, String> error, String production) {
    String source = error.getOrDefault('R', "");
    return LOOK_UPS.contains(source)
        || (namesAnotherDatabase(error) && error.getOrDefault('M', "").contains(production + "."))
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
    if (namesAnotherDatabase(error)) {
      throw Failure.failed(
          ("request %d has the name of production's database in a value, and the test database has"
                  + " another name")
              .formatted(position));
    }
    throw Failure.failed(
        ("request %d needs a tablespace or a subscription that the test server lacks (%s). A"
                + " restore makes neither: create it there, and replay again")
            .formatted(position, error.getOrDefault('D', error.get('M'))));
  }

  private static boolean namesAnotherDatabase(Map<Character, String> error) {
    return "0A000".equals(error.get('C')) && RESOLVERS.contains(error.getOrDefault('R', ""));
  }
}
