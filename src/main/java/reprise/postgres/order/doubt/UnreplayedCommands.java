package reprise.postgres.order.doubt;

import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.order.model.Action;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/**
 * Follows what may depend on commands that a replay leaves out. A capture has only their first
 * words, so one that is not known to do less may change anything: rights, settings, indexes or
 * rows.
 */
public final class UnreplayedCommands {
  private static final Pattern HARMLESS =
      Pattern.compile(
          "(checkpoint|reindex|comment|security|(create|drop) database|alter (role|user)"
              + " password).*");

  /** These matter only to a statement that names their object. */
  private static final Pattern MAKES_OR_DROPS =
      Pattern.compile("(create|drop) (role|user|group|tablespace|server)");

  /** With CONCURRENTLY, these commit several times. */
  private static final Pattern IN_STEPS =
      Pattern.compile("(alter table|create (unique|index)|drop index|reindex).*");

  /** Errors that come before a command has done anything. */
  private static final Pattern REFUSED = Pattern.compile("(0A|25|2B|3F|42).*");

  /** The words that come before the name of such an object. */
  private static final Set<String> NAMING =
      Tokens.words(
          "grant revoke owner owned policy role authorization server tablespace default_tablespace"
              + " temp_tablespaces session_authorization");

  private final UnreplayedIndexes indexes;
  private boolean objectsDiffer;

  UnreplayedCommands(Schema schema) {
    indexes = new UnreplayedIndexes(schema);
  }

  /** Whether a statement may meet a role, tablespace, server or index that a replay lacks. */
  boolean mayMeetTheirObjects(Action action) {
    Footprint footprint = action.footprint;
    if (indexes.mayActOnOne(action) || indexes.mayReject(action)) {
      return true;
    }
    return objectsDiffer
        && (mayActOnOne(action)
            || footprint.dependsOnUser()
            || footprint.effects.command().has("regrole"));
  }

  /** Takes the next statement, and tells whether anything after it may differ in a replay. */
  boolean upsetsAll(Action action) {
    Effects effects = action.footprint.effects;
    if (action.failed()) {
      return false;
    }
    if (action.verb == Verb.UNREPLAYED) {
      String words = action.call.statement.text();
      boolean harmless = HARMLESS.matcher(words).matches() || indexes.take(Tokens.of(words));
      objectsDiffer |= !harmless;
      return !harmless && !MAKES_OR_DROPS.matcher(words).matches();
    }
    if (action.isSkipped()) {
      objectsDiffer |= effects.commandsServer();
      return action.verb == Verb.SCHEMA || effects.commandsServer();
    }
    return (objectsDiffer && mayActOnOne(action)) || indexes.mayActOnOne(action);
  }

  /** Whether it failed, and may have left an invalid index or a half-detached partition. */
  public static boolean failedHalfway(Action action) {
    return action.verb == Verb.UNREPLAYED
        && action.failed()
        && !REFUSED.matcher(action.call.outcome.sqlState()).matches()
        && IN_STEPS.matcher(action.call.statement.text()).matches();
  }

  private static boolean mayActOnOne(Action action) {
    Effects effects = action.footprint.effects;
    return switch (action.verb) {
      case SCHEMA, SESSION, MAINTENANCE -> effects.command().hasAny(NAMING);
      case QUERY, DATA -> effects.changesSession() || effects.isOpaque();
      default -> false;
    };
  }
}
