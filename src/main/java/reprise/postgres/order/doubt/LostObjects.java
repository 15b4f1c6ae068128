package reprise.postgres.order.doubt;

import java.util.EnumSet;
import java.util.Set;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.order.model.Action;
import reprise.postgres.sql.text.Verb;

/**
 * Which objects a replay may lack from here on. That widens what a later request's doubts excuse.
 */
final class LostObjects {
  /** With no doubts but these, a definition makes the same objects as in production. */
  private static final Set<Doubt> REPEATED_DEFINITIONS =
      EnumSet.of(Doubt.SCHEMA_CHANGE, Doubt.VOLATILE, Doubt.GENERATED);

  /** A request that may meet such an object has another doubt than these, for that very reason. */
  private static final Set<Doubt> OUT_OF_REACH =
      EnumSet.of(Doubt.VOLATILE, Doubt.ARBITRARY, Doubt.GENERATED);

  private final Set<Doubt> causes = EnumSet.noneOf(Doubt.class);

  /** Takes a statement that has succeeded, and is in doubt. */
  void follow(Action action, Set<Doubt> doubts) {
    if (action.verb == Verb.UNREPLAYED) {
      boolean block = action.call.statement.text().equals("do");
      causes.add(block ? Doubt.LOST_OBJECT : Doubt.AFTER_UNREPLAYED);
    } else if (!REPEATED_DEFINITIONS.containsAll(doubts)
        && !action.footprint.effects.keepsDefinitions()
        && (action.verb == Verb.SCHEMA
            || action.footprint.effects.code.definesTemporary
            || (action.transaction.mayDrop && !action.footprint.changesNothing()))) {
      causes.add(Doubt.LOST_OBJECT);
    }
  }

  /** For a command that is not replayed, and that has committed a part of its work. */
  void noteHalfDone() {
    causes.add(Doubt.AFTER_UNREPLAYED);
  }

  /** The further doubts of a request that has these. */
  Set<Doubt> reaching(Set<Doubt> doubts) {
    return OUT_OF_REACH.containsAll(doubts) ? Set.of() : causes;
  }
}
