package reprise.postgres.order.stamp;

import static reprise.postgres.order.model.Watchlist.allColumns;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.footprint.LockedRows;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.order.doubt.Lockers;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.TouchSet;
import reprise.postgres.order.model.Tracker;
import reprise.postgres.order.model.Watchlist;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.order.output.StepOutput;
import reprise.postgres.raw.Snapshot;

/** Finds each running write's and locking query's {@link Placement}, as transactions end. */
final class Places implements Tracker {
  final Queues queues;
  private final StepOutput output;
  private final IdentityHashMap<Action, Placement> running = new IdentityHashMap<>();

  /** Most end before any commit, and are never put on the watchlists. */
  private final SequencedSet<Placement> unwatched = new LinkedHashSet<>();

  private final Watchlist<Placement> readers = new Watchlist<>();
  private final Watchlist<Placement> waiters = new Watchlist<>();

  /** How many transactions the latest snapshot saw end. */
  private long finished;

  Places(StepOutput output, OpenTransactions open, Lockers lockers, RaceRules rules) {
    this.output = output;
    queues = new Queues(output, open, lockers, rules);
  }

  @Override
  public void observe(Snapshot snapshot) {
    finished = snapshot.finished();
    queues.observe(snapshot);
  }

  /** Null if it seeks no place. */
  @Nullable Placement begin(Action action, StepOutput.Place start) {
    Placement placement = action.seeksPlace ? new Placement(action, start) : null;
    if (placement != null) {
      running.put(action, placement);
      unwatched.add(placement);
    }
    queues.begin(action, placement);
    return placement;
  }

  /** Empties all places but the first of a statement that the capture's end cuts off. */
  void abandon(Action action) {
    Placement placement = running.remove(action);
    if (placement != null) {
      new PlacedSteps(placement).abandon();
    }
  }

  /** Takes a transaction just before the step that ends it in a replay gets its place. */
  void beforeEnd(CapturedTransaction source) {
    if (source.stamping.ending || source.stamping.held().isEmpty()) {
      return;
    }
    source.stamping.ending = true;
    while (!unwatched.isEmpty()) {
      Placement next = unwatched.removeFirst();
      readers.watch(next, exposed(next.action));
    }
    if (readers.isEmpty()) {
      return;
    }
    Set<Placement> changed = readers.find(source.changes);
    var reached = new LinkedHashSet<>(changed);
    Set<Placement> skipping = queues.mayHaveSkipped(source);
    reached.addAll(skipping);
    reached.removeAll(queues.indifferentTo(source));
    var inOrder = new ArrayList<>(reached);
    inOrder.sort(Comparator.comparing(it -> it.start));
    for (Placement placement : inOrder) {
      Action action = placement.action;
      int spots = placement.spots.size();
      if (changed.contains(placement)) {
        placement.beforeChange(output, source, finished, source.stamping.holds(action.needs));
        noteRechecks(placement, source);
      } else {
        placement.beforeUnlock(output);
      }
      if (placement.spots.size() > spots && !action.isPassive) {
        waiters.watch(
            placement,
            action.needs.isEmpty() ? PendingStep.SCHEMA_CELLS : allColumns(action.needs));
        placement.needsTries |= !action.bindsItsSnapshot || skipping.contains(placement);
        queues.runsHere(placement);
      }
    }
  }

  /** Notes that a transaction has freed locks. */
  void freed(CapturedTransaction source, List<Touch> locks, boolean commits) {
    if (!waiters.isEmpty()) {
      for (Placement placement : waiters.find(allColumns(locks))) {
        if (TouchSet.conflict(PendingStep.SCHEMA, locks)) {
          placement.dropSpots();
        } else if (!commits || placement.action.mayHaveAwaited(source)) {
          placement.waited();
        }
      }
    }
    queues.freed(source, locks, commits);
  }

  /** Null if nothing has come in its way that would leave its place open. */
  @Nullable Placement end(Action action) {
    Placement placement = action.seeksPlace ? running.remove(action) : null;
    queues.end(action, placement);
    if (placement == null) {
      return null;
    }
    if (!unwatched.remove(placement)) {
      readers.remove(placement);
      waiters.remove(placement);
    }
    placement.mayFitNowhere |= placement.needsTries && placement.locksChanged;
    return placement.raced || placement.sealed || !action.claims.isEmpty() ? placement : null;
  }

  private static List<Cells> exposed(Action action) {
    List<Cells> all = action.footprint.actual.exposed;
    return action.claims.size() == 1 && action.bindsItsSnapshot
        ? action.claims.getFirst().amongScanned(all)
        : all;
  }

  private void noteRechecks(Placement placement, CapturedTransaction source) {
    Action action = placement.action;
    if (!action.stamping.mayHoldMore
        && action.mayHaveAwaited(source)
        && source.actions.stream()
            .anyMatch(
                it ->
                    LockedRows.mayInclude(
                        action.footprint, action.needs, it.footprint, it.locks()))) {
      action.stamping.mayHoldMore = true;
      queues.mayHoldMore(placement);
    }
  }
}
