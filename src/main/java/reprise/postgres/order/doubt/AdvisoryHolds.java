package reprise.postgres.order.doubt;

import java.util.regex.Pattern;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.footprint.SessionResidue;
import reprise.postgres.order.model.Action;
import reprise.postgres.sql.text.Tokens;

/**
 * Counts the advisory locks that a session holds beyond its transactions. An unlock that gives true
 * has freed exactly one, so the keys do not matter.
 */
public final class AdvisoryHolds {
  private static final Pattern CALL =
      Pattern.compile("pg_(try_)?advisory_(xact_)?(un)?lock(_shared|_all)?");

  private long count;
  private boolean uncounted;

  /** {@code uncounted} if it may hold some from before the capture. */
  public AdvisoryHolds(boolean uncounted) {
    this.uncounted = uncounted;
  }

  /**
   * Takes a statement that uses such locks, and tells whether the session may hold any after it.
   */
  public boolean follow(Action action) {
    String function = action.failed() ? "" : onlyCall(action);
    if (function.endsWith("_all")
        || (!action.failed() && action.footprint.effects.command().is(0, "discard"))) {
      count = 0;
      uncounted = false;
    } else if (function.contains("unlock")) {
      count -= gave(action, true) ? 1 : 0;
    } else if (new SessionResidue(action.footprint).keepsLock()) {
      uncounted |= function.isEmpty();
      count += gave(action, false) ? 0 : 1;
    }
    return uncounted || count != 0;
  }

  /** Whether its outcome may be due to a lock that another session holds. */
  public static boolean mayBeTurnedAway(Action action) {
    Effects effects = action.footprint.effects;
    if (!effects.takesAdvisoryLocks()) {
      return false;
    }
    return action.failed() || (action.loose && (onlyCall(action).isEmpty() || !gave(action, true)));
  }

  /** The function, if the statement only calls it and gives its result. Otherwise empty. */
  private static String onlyCall(Action action) {
    Effects effects = action.footprint.effects;
    Tokens sql = effects.command();
    int name = sql.is(1, "pg_catalog", ".") ? 3 : 1;
    if (!sql.is(0, "select")
        || !sql.is(name + 1, "(")
        || !CALL.matcher(sql.name(name)).matches()
        || !effects.routines().isEmpty()) {
      return "";
    }
    Tokens arguments = sql.inside(name + 1);
    int next = name + arguments.size() + 3;
    next += sql.is(next, "as") ? 2 : 0;
    return (next == sql.size() || sql.is(next, ";")) && !CALL.matcher(arguments.canonical()).find()
        ? sql.name(name)
        : "";
  }

  /** A row with one boolean has seven bytes, in text and in binary. */
  private static boolean gave(Action action, boolean value) {
    byte[] row = action.call.outcome.sample();
    return row.length == 7 && (row[6] == (value ? 't' : 'f') || row[6] == (value ? 1 : 0));
  }
}
