package reprise.replay.coordinator;

import java.util.List;

/** Why an attempt is over. */
sealed interface Ending {
  /** Every lane has been judged to its end. */
  record Complete() implements Ending {}

  /** Its sessions are gone. {@code suspects} are gateways that the next attempt should avoid. */
  record Lost(String why, List<String> suspects) implements Ending {}

  /** The database cannot go on with it, nor begin another. What was judged so far stands. */
  record CutShort(String why) implements Ending {}

  /** The run ends early. Unless {@code keepSessions}, the gateways let go of it. */
  record Stopped(String why, boolean keepSessions) implements Ending {}
}
