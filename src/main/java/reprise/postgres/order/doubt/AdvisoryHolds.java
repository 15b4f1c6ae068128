package reprise.postgres.order.doubt;

import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.footprint.SessionResidue;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.LockTest;

/**
 * Counts the advisory locks that a session holds beyond its transactions. An unlock that gives true
 * has freed exactly one, so the keys do not matter.
 */
public final class AdvisoryHolds {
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
    String function = action.failed() ? "" : LockTest.function(action.footprint);
    if (function.endsWith("_all")
        || (!action.failed() && action.footprint.effects.command().is(0, "discard"))) {
      count = 0;
      uncounted = false;
    } else if (function.contains("unlock")) {
      count -= LockTest.gave(action.footprint, true) ? 1 : 0;
    } else if (new SessionResidue(action.footprint).keepsLock()) {
      uncounted |= function.isEmpty();
      count += LockTest.gave(action.footprint, false) ? 0 : 1;
    }
    return uncounted || count != 0;
  }

  /** Whether its outcome may be due to a lock that another session holds. */
  public static boolean mayBeTurnedAway(Action action) {
    Effects effects = action.footprint.effects;
    if (!effects.takesAdvisoryLocks()) {
      return false;
    }
    return action.failed()
        || (action.loose
            && (LockTest.function(action.footprint).isEmpty()
                || !LockTest.gave(action.footprint, true)));
  }
}
