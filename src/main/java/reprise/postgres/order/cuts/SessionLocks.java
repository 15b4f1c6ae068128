package reprise.postgres.order.cuts;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import reprise.model.Call;
import reprise.postgres.analysis.footprint.SessionResidue;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.doubt.AdvisoryHolds;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.LockTest;
import reprise.postgres.state.cut.ConstantLock;
import reprise.postgres.state.cut.CutIndexWriter;
import reprise.postgres.state.cut.SessionChange;

/**
 * Follows the advisory locks that one session keeps beyond its transactions. A long {@link
 * ConstantLock} is taken again at a cut. No cut lies within any other.
 */
final class SessionLocks {
  static final String WHAT = "an advisory lock";

  /** A cut loses little by moving back so many places. */
  private static final long LONG = 1000;

  private static final int MOST_HOLDS = 64;
  private static final long NEVER = Long.MAX_VALUE;

  private static final class Hold {
    final String lock;
    final SessionChange change;
    boolean carried;

    Hold(String lock, SessionChange change) {
      this.lock = lock;
      this.change = change;
    }
  }

  private final long session;
  private final CutIndexWriter index;
  private final AdvisoryHolds count;
  private final List<Hold> holds = new ArrayList<>(0);

  /** Where its transaction began that took the oldest of the others. */
  private long othersSince = NEVER;

  private long taken;

  SessionLocks(CapturedSession client, CutIndexWriter index) {
    session = client.id;
    this.index = index;
    count = new AdvisoryHolds(client.state.hidden());
  }

  /** Whether a slice could only repeat its outcome with the lock's real holder. */
  static boolean needsHolder(Action action) {
    return AdvisoryHolds.mayBeTurnedAway(action)
        && lockOf(action).filter(it -> it.wasTurnedAway(action.call.outcome)).isEmpty();
  }

  private static Optional<ConstantLock> lockOf(Action action) {
    return action.failed() || action.isSkipped() || LockTest.function(action.footprint).isEmpty()
        ? Optional.empty()
        : ConstantLock.of(action.call.statement, action.call.arguments);
  }

  /**
   * Takes a statement that uses such locks, of a transaction with these places.
   *
   * @param turnedAway the place of the latest statement that {@link #needsHolder}
   */
  void follow(Action action, long first, long last, long turnedAway) {
    var residue = new SessionResidue(action.footprint);
    if (!count.follow(action)) {
      end(first, last, turnedAway);
      return;
    }
    ConstantLock lock = lockOf(action).orElse(null);
    if (lock != null && (!lock.outlastsTransaction() || LockTest.gave(action.footprint, false))) {
      return;
    } else if (lock != null && !lock.frees() && othersSince == NEVER && holds.size() < MOST_HOLDS) {
      var call =
          new Call(lock.again(), lock.arguments(), new Directions(Directions.Action.RUN).encode());
      holds.add(
          new Hold(
              lock.name(),
              new SessionChange(
                  first, session, SessionChange.Kind.ACQUIRE, SessionChange.LOCK + ++taken, call)));
      return;
    }
    Optional<Hold> freed =
        holds.reversed().stream()
            .filter(it -> lock != null && lock.frees() && it.lock.equals(lock.name()))
            .findFirst();
    if (freed.isPresent()) {
      holds.remove(freed.get());
      release(freed.get(), first, last, turnedAway);
    } else if (residue.keepsLock() || (residue.asksForLocks() && !holds.isEmpty())) {
      releaseAll(first, last, turnedAway);
      othersSince = Math.min(othersSince, first);
    }
  }

  /** It has none left after a transaction with these places. */
  void end(long first, long last, long turnedAway) {
    releaseAll(first, last, turnedAway);
    if (othersSince != NEVER) {
      index.pin(othersSince, last, WHAT);
    }
    othersSince = NEVER;
  }

  /** At a pause, carries those that are long by now. Gives the first place of any other. */
  long oldestPinning(long now, long turnedAway) {
    long oldest = othersSince;
    for (Hold hold : holds) {
      if (turnedAway >= hold.change.place() || !carryIfLong(hold, now)) {
        oldest = Math.min(oldest, hold.change.place());
      }
    }
    return oldest;
  }

  private void releaseAll(long first, long last, long turnedAway) {
    holds.forEach(it -> release(it, first, last, turnedAway));
    holds.clear();
  }

  private void release(Hold hold, long first, long last, long turnedAway) {
    SessionChange change = hold.change;
    if (carryIfLong(hold, first)) {
      index.add(
          new SessionChange(
              first, session, SessionChange.Kind.RELEASE, change.name(), change.call()));
      index.pin(change.place(), Math.min(turnedAway, last), WHAT);
      index.pin(first, last, WHAT);
    } else {
      index.pin(change.place(), last, WHAT);
    }
  }

  private boolean carryIfLong(Hold hold, long now) {
    if (!hold.carried && now - hold.change.place() >= LONG) {
      index.add(hold.change);
      hold.carried = true;
    }
    return hold.carried;
  }
}
