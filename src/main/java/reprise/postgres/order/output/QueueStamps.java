package reprise.postgres.order.output;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.footprint.ActualFootprint.Queued;
import reprise.postgres.analysis.footprint.Claim;
import reprise.postgres.analysis.footprint.OwnQueue;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.TouchSet;

/**
 * Keeps the queues of one table apart. A take that has an {@link OwnQueue} reads only its values on
 * the table's line of queues. So each step that locks, frees or changes the table's rows amends
 * that line too: at those rows' values if its transaction's takes or row changes show them, or else
 * all of it. This looks only at finished stamps, so no rule that adds a touch can be overlooked.
 */
final class QueueStamps {
  private QueueStamps() {}

  /** It may also change the step's directions, and its reads. */
  static List<Touch> narrow(PendingStep step, List<Touch> stamp) {
    CapturedTransaction transaction = step.transaction;
    if (transaction == null || transaction.queued.isEmpty()) {
      return stamp;
    }
    Claim claim = onlyClaimOf(step.action);
    OwnQueue own = claim == null ? null : claim.ownQueue;
    List<Touch> narrowed = new ArrayList<>(stamp);
    if (claim != null && own != null) {
      step.directions.flags.add(Directions.Flag.OWN_QUEUE);
      step.reads = inOwnQueue(step.reads, claim, own);
      narrowed = inOwnQueue(stamp, claim, own);
    }
    var done = new HashSet<String>();
    for (Queued queued : transaction.queued) {
      List<Touch> taken = stamp.stream().filter(it -> takes(it, queued.table())).toList();
      if (!taken.isEmpty() && done.add(queued.table())) {
        // In a wrong place, a take still keeps to its queue.
        boolean isTake = claim != null && own != null && claim.table.equals(queued.table());
        narrowed.addAll(
            isTake || staysInItsPlace(step)
                ? queuesOf(taken, transaction, queued)
                : List.of(allOf(queued)));
      }
    }
    return TouchSet.union(List.of(narrowed));
  }

  private static @Nullable Claim onlyClaimOf(@Nullable Action action) {
    return action != null && action.claims.size() == 1 ? action.claims.getFirst() : null;
  }

  private static List<Touch> inOwnQueue(List<Touch> touches, Claim claim, OwnQueue own) {
    var kept = new ArrayList<>(touches);
    kept.removeIf(
        it ->
            it.mode() == Touch.Mode.READ
                && (own.wider().contains(it.table()) || (claim.isAboutRows(it) && !it.isRow())));
    kept.addAll(own.reads());
    return kept;
  }

  private static boolean takes(Touch touch, String table) {
    return touch.mode() != Touch.Mode.READ
        && (touch.table().equals(table) || touch.table().equals(Claim.locksLine(table)));
  }

  /** In another, the same rows may have other values. */
  private static boolean staysInItsPlace(PendingStep step) {
    return step.directions.action != Directions.Action.TRY
        && step.directions.action != Directions.Action.LAST_TRY;
  }

  /** Amends the queues of those rows, and of all others that the transaction holds there. */
  private static List<Touch> queuesOf(
      List<Touch> taken, CapturedTransaction transaction, Queued queued) {
    var known = new HashSet<Touch>();
    var amended = new ArrayList<Touch>();
    transaction.heldAtEnd.stream()
        .filter(it -> it.table().equals(queued.line()))
        .forEach(amended::add);
    transaction.queued.stream()
        .filter(it -> transaction.committed && it.table().equals(queued.table()))
        .forEach(it -> known.addAll(it.changedRows()));
    for (Action action : transaction.actions) {
      Claim claim = action.claimIn(queued.table());
      if (claim != null && claim.ownQueue != null) {
        known.addAll(claim.rows);
        claim.ownQueue.reads().stream()
            .map(it -> new Touch(Touch.Mode.AMEND, it.table(), it.low(), it.high()))
            .forEach(amended::add);
      }
    }
    // A row that was freed may have been locked again with other values.
    boolean areKnown =
        !transaction.rollsBackTo
            && transaction.actions.stream().noneMatch(Action::failed)
            && Stream.concat(taken.stream(), transaction.heldAtEnd.stream())
                .filter(it -> it.table().equals(queued.table()))
                .allMatch(it -> it.isRow() && known.contains(it.asRead()));
    return areKnown ? amended : List.of(allOf(queued));
  }

  private static Touch allOf(Queued queued) {
    return Touch.wholeTable(Touch.Mode.AMEND, queued.line());
  }
}
