package reprise.postgres.order.stamp;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.PendingStep;
import reprise.postgres.order.model.Watchlist;
import reprise.postgres.raw.Snapshot;

/**
 * Watches the statements that had to take their places before the latest time at which they can
 * have ended: maintenance, failed commits, and failures that {@link
 * reprise.postgres.order.merge.PendingFailures} could not keep running. Each is in doubt if a
 * commit comes by then that may have decided its result.
 */
final class LateCauses {
  /** A probe reads the clock a little after it has taken its snapshot. */
  static final long PROBE_MICROS = 100_000;

  private record Early(CapturedSession client, long latestEnd, Runnable doubt, Runnable release) {}

  private final PriorityQueue<Early> byLatestEnd =
      new PriorityQueue<>(Comparator.comparingLong(Early::latestEnd));
  private final Watchlist<Early> undoubted = new Watchlist<>();

  /** Runs {@code doubt} at most once, and {@code release} when it no longer can. */
  void watch(
      CapturedSession client,
      long latestEnd,
      List<Footprint.Cells> uses,
      Runnable doubt,
      Runnable release) {
    var early = new Early(client, latestEnd, doubt, release);
    byLatestEnd.add(early);
    undoubted.watch(early, uses);
  }

  void committed(CapturedTransaction transaction) {
    Set<Early> reached = undoubted.find(transaction.changes);
    if (transaction.mayDrop) {
      reached.addAll(undoubted.find(PendingStep.SCHEMA_CELLS));
    }
    for (Early early : reached) {
      if (early.latestEnd >= transaction.closing && early.client != transaction.client) {
        undoubted.remove(early);
        early.doubt.run();
      }
    }
  }

  void observe(Snapshot snapshot) {
    releaseBefore(snapshot.clock() - PROBE_MICROS);
  }

  void releaseBefore(long time) {
    while (!byLatestEnd.isEmpty() && byLatestEnd.element().latestEnd < time) {
      Early early = byLatestEnd.remove();
      undoubted.remove(early);
      early.release.run();
    }
  }
}
