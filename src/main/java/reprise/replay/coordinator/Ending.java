package reprise.replay.coordinator;

import java.util.List;

/** Why an attempt is over. */
sealed interface Ending {
  /** Every lane has been judged to its end. */
  record Complete() implements Ending {}

  /**
   * Its sessions are gone.
   *
   * @param suspects gateways that the next attempt should avoid
   * @param underWay the requests that were running on connections which the database lost
   */
  record Lost(String why, List<String> suspects, List<Long> underWay) implements Ending {
    Lost(String why, List<String> suspects) {
      this(why, suspects, List.of());
    }
  }

  /** The database cannot go on with it, nor begin another. What was judged so far stands. */
  record CutShort(String why) implements Ending {}

  /** One of its requests ends every attempt, which is a regression. */
  record Crashed(String why) implements Ending {}

  /** The run ends early. Unless {@code keepSessions}, the gateways let go of it. */
  record Stopped(String why, boolean keepSessions) implements Ending {}
}
