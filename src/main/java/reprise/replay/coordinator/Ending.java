package reprise.replay.coordinator;

import java.util.List;
import reprise.model.Failure;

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
  record Lost(String why, Failure.Code cause, List<String> suspects, List<Long> underWay)
      implements Ending {
    Lost(String why, List<String> suspects) {
      this(why, Failure.Code.NONE, suspects, List.of());
    }

    static Lost by(Throwable error) {
      return new Lost(Failure.describe(error), Failure.codeOf(error), List.of(), List.of());
    }
  }

  /** The database cannot go on with it, nor begin another. What was judged so far stands. */
  record CutShort(String why) implements Ending {}

  /** One of its requests ends every attempt, which is a regression. */
  record Crashed(String why) implements Ending {}

  /** The run ends early. Unless {@code keepSessions}, the gateways let go of it. */
  record Stopped(String why, Failure.Code cause, boolean keepSessions) implements Ending {
    Stopped(String why, boolean keepSessions) {
      this(why, Failure.Code.NONE, keepSessions);
    }

    static Stopped by(Throwable error, boolean keepSessions) {
      return new Stopped(Failure.describe(error), Failure.codeOf(error), keepSessions);
    }
  }
}
