package reprise.postgres.order.stamp;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.order.output.StepOutput;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/**
 * The places in the order that the probes allow a statement, under READ COMMITTED. Each lies just
 * before another transaction's end, which the statement may not have seen.
 */
final class Placement {
  /** Counts the places that turn out to be of no use too. */
  private static final int MAX_TRIES = 16;

  private static final int MAX_BINDS = 64;

  /** A read's tries hold nothing. It may lose its core for long, just ahead of its snapshot. */
  private static final int MAX_READS = 512;

  /** One such place. */
  static final class Spot {
    final StepOutput.Place place;

    /** Whether the last spot for one of the snapshots that it may have had is this one. */
    final boolean ofSnapshot;

    /** Whether nothing gives an order to the commits just ahead of it and behind it. */
    boolean amidUnordered;

    /** Whether a lock that it took was freed only later. */
    boolean locked;

    /** The earlier transaction of its session among whose steps it lies, if any. */
    @Nullable CapturedTransaction host;

    private Spot(StepOutput.Place place, boolean ofSnapshot) {
      this.place = place;
      this.ofSnapshot = ofSnapshot;
    }
  }

  final Action action;
  StepOutput.Place start;
  final List<Spot> spots = new ArrayList<>(0);

  /** Whether the order has passed a commit that changed what it read, and that it cannot see. */
  boolean sealed;

  /** Whether it may or may not have seen such a commit. */
  boolean raced;

  /** Whether such a commit came before it ended, so that it may have waited for that. */
  boolean overtaken;

  /** Whether it may have seen what no single place shows. */
  boolean mayFitNowhere;

  /** Whether it has a spot that only a run there can stand for, and no Bind. */
  boolean needsTries;

  /** Whether such a run may find other locks than the statement did under that snapshot. */
  boolean locksChanged;

  /** From where the rows that it claims were free. */
  StepOutput.Place claimable;

  /** Whether another statement that skips locked rows of its table ran while it did. */
  boolean hasRivals;

  /** Whether such a statement has a place ahead of its last one, and must find its rows locked. */
  boolean locksAhead;

  /** Whether its block needs a step of its own to begin, since the next may send nothing. */
  boolean beginsAhead;

  private boolean metSchemaStep;

  /** Those of them that have ended. */
  final List<Placement> dependants = new ArrayList<>(0);

  private int awaited;

  /** Its last step and the place of that, once it has ended. */
  private @Nullable PendingStep last;

  private StepOutput.@Nullable Place lastPlace;
  private long lastRace = -1;
  private long lastRacer;

  Placement(Action action, StepOutput.Place start) {
    this.action = action;
    this.start = start;
    claimable = start;
    needsTries = action.isPassive;
  }

  /**
   * Takes a commit that changes what it read with no lock, before that gets its place.
   *
   * @param batch the same for commits that no snapshot tells apart
   * @param frees whether the statement needs one of its locks
   */
  void beforeChange(StepOutput output, CapturedTransaction source, long batch, boolean frees) {
    overtaken |= !action.isUnpinnedRead && action.mayHaveAwaited(source);
    if (sealed) {
      return;
    }
    sealed = source.xid != 0 && !action.isPassive && !latestSnapshot().sees(source.xid);
    if (sealed) {
      spots.add(new Spot(output.reserve(action.transaction.client), true));
      return;
    }
    raced = true;
    // A replica shows commits in the log's order.
    boolean unordered =
        action.call.isOnAReplica()
            ? lastRace >= 0 && action.call.misplaced
            : lastRace == batch && !(action.isUnpinnedRead && saw(source, lastRacer));
    mayFitNowhere |= unordered || action.footprint.effects.seesOwnWrites();
    lastRace = batch;
    lastRacer = source.xid;
    if (action.isUnpinnedRead) {
      overtaken = true;
      action.stamping.overtaken = true;
    }
    if (frees && !action.bindsItsSnapshot) {
      mayFitNowhere = true;
    } else {
      add(output, true);
      spots.getLast().amidUnordered = unordered && !action.bindsItsSnapshot;
    }
  }

  /** Whether its own last probe saw that commit, as that of a row's next writer does. */
  private static boolean saw(CapturedTransaction later, long xid) {
    return xid != 0
        && later.actions.reversed().stream()
            .map(it -> it.call.after)
            .filter(Objects::nonNull)
            .findFirst()
            .filter(it -> it.sees(xid))
            .isPresent();
  }

  /** For a passive read. One that waits for a long migration is tried only ahead of it. */
  void beforeSchemaStep(StepOutput output, boolean commits) {
    if (commits || !metSchemaStep) {
      add(output, true);
    }
    metSchemaStep = true;
    raced = true;
    overtaken = true;
    mayFitNowhere = true;
    action.stamping.overtaken = true;
  }

  /** For a passive read, once its session's previous one has got steps behind its first place. */
  void moveBehind(CapturedTransaction previous, StepOutput output) {
    start.fill(null);
    start = output.reserve(previous.client);
    claimable = start;
    for (Spot spot : spots) {
      if (spot.host == null && previous != action.transaction) {
        spot.host = previous;
        beginsAhead = true;
      }
    }
  }

  /** Takes any other end of a transaction whose locks it may have skipped. */
  void beforeUnlock(StepOutput output) {
    if (sealed) {
      mayFitNowhere = true;
    } else {
      add(output, false);
    }
  }

  /** Notes that a lock that it needs is free only now. */
  void waited() {
    for (Spot spot : spots) {
      spot.locked = true;
    }
    locksChanged = true;
  }

  /** Even a Bind takes table locks, which must not keep a schema change waiting. */
  void dropSpots() {
    mayFitNowhere |= !spots.isEmpty();
    spots.forEach(spot -> spot.place.fill(null));
    spots.clear();
  }

  /** Whether all that it did could have happened where it began. */
  boolean fitsAtStart() {
    return !overtaken && !action.stamping.waited && action.claims.isEmpty();
  }

  /** Has the step take its place once no rival that is still running can put it in doubt. */
  void endWith(PendingStep step, StepOutput.Place place, RaceRules rules) {
    last = step;
    lastPlace = place;
    awaited++;
    rivalEnded(rules);
  }

  void dependOn(Placement rival) {
    rival.dependants.add(this);
    awaited++;
  }

  void rivalEnded(RaceRules rules) {
    if (--awaited == 0) {
      rules.settle(Objects.requireNonNull(last), this);
      Objects.requireNonNull(lastPlace).fill(last);
    }
  }

  private void add(StepOutput output, boolean ofSnapshot) {
    int most = action.isUnpinnedRead ? MAX_READS : action.bindsItsSnapshot ? MAX_BINDS : MAX_TRIES;
    if (spots.size() < most) {
      spots.add(new Spot(output.reserve(action.transaction.client), ofSnapshot));
    } else {
      mayFitNowhere = true;
    }
  }

  /** One that skips locked rows meets them as they are by then, so its Bind settles nothing. */
  private Snapshot latestSnapshot() {
    Exchange call = action.call;
    return Objects.requireNonNull(
        (action.bindsItsSnapshot && action.claims.isEmpty() && call.bound != null)
            ? call.bound
            : call.after);
  }
}
