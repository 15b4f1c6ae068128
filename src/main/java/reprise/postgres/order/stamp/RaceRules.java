package reprise.postgres.order.stamp;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.footprint.LockedRows;
import reprise.postgres.directions.Directions;
import reprise.postgres.directions.Directions.Race;
import reprise.postgres.order.doubt.Doubts;
import reprise.postgres.order.doubt.Mender;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.output.PendingStep;

/**
 * Decides what a race puts in doubt. A race is <i>contained</i> if the statement only locks rows,
 * or its writes are compared with production's and mended. Then nothing else is in doubt, and the
 * statement itself only if it may fit none of its places. Any other has an {@link CauseTaints}.
 */
record RaceRules(Doubts doubts, @Nullable Mender mender) {
  /**
   * Gives the race that has an aftermath, if any. In a doubtful statement it is one more reason.
   */
  Race classify(Action action, boolean raced, @Nullable Placement placement, Set<Doubt> reasons) {
    if (placement != null && action.isUnpinnedRead) {
      doubtRead(placement, reasons);
      return Race.NONE;
    }
    boolean open =
        raced
            || action.stamping.metDoubledKey
            || (action.stamping.waited && action.loose && !action.stamping.isSettled);
    boolean claims = placement != null && !action.claims.isEmpty();
    if (claims) {
      reasons.remove(Doubt.SKIPS_LOCKED);
    }
    action.stamping.contained =
        !action.stamping.metDoubledKey
            && ((placement != null && writesNothing(action))
                ? !placement.fitsAtStart()
                : (open || claims) && mender != null && mender.covers(action, reasons));
    if (action.stamping.contained) {
      return Race.NONE;
    }
    if (placement != null && claims && (placement.hasRivals || placement.mayFitNowhere)) {
      if (reasons.isEmpty() && action.claims.getFirst().whole) {
        open = true;
      } else {
        reasons.add(Doubt.SKIPS_LOCKED);
      }
    }
    if (open && reasons.isEmpty() && !action.hadNoEffect && !action.footprint.releases.isEmpty()) {
      return action.stamping.race();
    }
    if (open) {
      reasons.add(action.stamping.raceDoubt());
    }
    return action.stamping.sharedItsLock && reasons.isEmpty() ? Race.SHOWN : Race.NONE;
  }

  /** Completes a statement's last step, once its doubts and its mending are in it. */
  void direct(
      PendingStep step,
      Action action,
      Race race,
      @Nullable Placement placement,
      Set<Doubt> reasons) {
    if (placement != null && action.isUnpinnedRead) {
      directRead(step, placement);
      return;
    }
    if (!action.claims.isEmpty()) {
      step.directions.flags.add(Directions.Flag.SKIPS_LOCKED);
    }
    if (action.stamping.contained || race != Race.NONE || !action.claims.isEmpty()) {
      doubts.causeTaints.noteContained();
    }
    action.stamping.inDoubt = !reasons.isEmpty() || action.transaction.stamping.races() != 0;
    // What writes nothing can time out under a savepoint, and leave its transaction whole.
    boolean mayTimeOut =
        action.stamping.sharedItsLock
            && (writesNothing(action) || action.footprint.effects.setsConstraints());
    if (mayTimeOut
        || (action.stamping.contained
            ? writesNothing(action)
            : race != Race.NONE && action.stamping.raceEndsWithItsTransaction())) {
      action.transaction.stamping.block = true;
      step.directions.action = Directions.Action.LAST_TRY;
      step.directions.flags.add(Directions.Flag.CHOOSES_ROWS);
    }
    if (placement == null) {
      if (action.stamping.contained) {
        doubt(step, action);
      }
      return;
    }
    placement.mayFitNowhere |=
        hasMisleadingTries(placement, reasons)
            || (action.stamping.waited && action.loose && !action.bindsItsSnapshot);
    action.stamping.inDoubt |= placement.mayFitNowhere;
  }

  /** Takes that step again once no other statement can bear on its places. */
  void settle(PendingStep step, Placement placement) {
    if (placement.action.stamping.contained && placement.mayFitNowhere) {
      doubt(step, placement.action);
    }
  }

  /** A read that fits none of its places is a mismatch, unless it may have had another. */
  private static void doubtRead(Placement placement, Set<Doubt> reasons) {
    Action read = placement.action;
    if (read.stamping.metDoubledKey
        || hasMisleadingTries(placement, reasons)
        || (placement.mayFitNowhere && !placement.fitsAtStart())) {
      reasons.add(read.stamping.raceDoubt());
    }
  }

  private static void directRead(PendingStep step, Placement placement) {
    if (new PlacedSteps(placement).hasEarlierSteps()) {
      step.directions.action = Directions.Action.LAST_TRY;
      step.directions.flags.add(Directions.Flag.PLACES_A_READ);
    }
  }

  /** Whether a try in the right place may fail to fit. */
  private static boolean hasMisleadingTries(Placement placement, Set<Doubt> reasons) {
    Action action = placement.action;
    return (!reasons.isEmpty()
            || !action.footprint.values.unknown.isEmpty()
            || action.footprint.takesAnyRows()
            || !LockedRows.raisedNothing(action.call))
        && new PlacedSteps(placement).hasEarlierSteps();
  }

  private void doubt(PendingStep step, Action action) {
    step.directions.mayFitNowhere(
        action.stamping.race() == Race.COUNTED && !action.bindsItsSnapshot
            ? Race.COUNTED
            : Race.SHOWN);
    doubts.count(
        action.claims.isEmpty() ? Doubt.RACED_WRITE : Doubt.SKIPS_LOCKED, action.call.statement);
  }

  private static boolean writesNothing(Action action) {
    return (action.hadNoEffect && !action.insertedNothing) || LockedRows.areAllOf(action.footprint);
  }
}
