package reprise.postgres.order.stamp;

import java.util.EnumSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.doubt.Doubts;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.Tracker;
import reprise.postgres.order.model.Watchlist;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.order.output.StepOutput;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.sql.text.Verb;

/**
 * Watches the statements that had to take their places before the latest time at which they can
 * have ended: maintenance, failed commits, and failures that {@link PendingFailures} could not keep
 * running. Each is in doubt if a commit comes by then that may have decided its result.
 */
final class LateCauses implements Tracker {
  /**
   * A step that may yet get a doubt.
   *
   * @param place it stays open until then, and then gets {@code filling}
   */
  record Early(
      PendingStep step, Doubt doubt, long latestEnd, StepOutput.Place place, PendingStep filling)
      implements Comparable<Early> {
    @Override
    public int compareTo(Early other) {
      return Long.compare(latestEnd, other.latestEnd);
    }
  }

  private final Doubts doubts;
  private final PriorityQueue<Early> byLatestEnd = new PriorityQueue<>();
  private final Watchlist<Early> undoubted = new Watchlist<>();

  LateCauses(Doubts doubts) {
    this.doubts = doubts;
  }

  void watch(Early early, List<Cells> uses) {
    byLatestEnd.add(early);
    undoubted.watch(early, uses);
  }

  @Override
  public void closed(CapturedTransaction transaction) {
    if (!transaction.committed || undoubted.isEmpty()) {
      return;
    }
    Set<Early> reached = undoubted.find(transaction.changes);
    if (transaction.mayDrop) {
      reached.addAll(undoubted.find(PendingStep.SCHEMA_CELLS));
    }
    for (Early early : reached) {
      if (early.latestEnd >= transaction.closing && early.step.client != transaction.client) {
        undoubted.remove(early);
        doubt(early.step, early.doubt);
      }
    }
  }

  /**
   * Maintenance looks its tables up at its start, and skips those that are gone when their turn
   * comes. It changes no row, so nothing else is in doubt, as long as an error leaves its
   * transaction whole.
   */
  void doubt(PendingStep step, Doubt doubt) {
    Action action = step.action;
    doubts.judge(step, EnumSet.of(doubt), action == null ? step.statement : action.call.statement);
    if (action != null && action.verb == Verb.MAINTENANCE && action.transaction.stamping.block) {
      step.directions.flags.add(Directions.Flag.UNDONE);
    }
  }

  @Override
  public void observe(Snapshot snapshot) {
    releaseBefore(snapshot.clock() - PROBE_MICROS);
  }

  void releaseBefore(long time) {
    while (!byLatestEnd.isEmpty() && byLatestEnd.element().latestEnd < time) {
      Early early = byLatestEnd.remove();
      undoubted.remove(early);
      early.place.fill(early.filling);
    }
  }
}
