package reprise.postgres.order.stamp;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Schema;
import reprise.postgres.analysis.catalog.Table;
import reprise.postgres.analysis.footprint.Claim;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.PendingStep;

/**
 * Lets a query with SKIP LOCKED pass the commits that cannot change its result. Whatever changes or
 * frees a queue's rows also amends those keys of its {@linkplain Queues#locks line of locks}, and
 * such a query reads only that line, as far as it {@linkplain Claim#scanned scanned}.
 *
 * <p>A commit leaves out the rows that its transaction claimed and then deleted. The claim comes
 * ahead of the query on that line, and from then on the row is locked or gone, which is the same.
 */
public final class QueueStamps {
  /** Keys beyond this, and below 0, lie together. That bounds the pieces of a range. */
  private static final long LAST_KEY = (1L << 42) - 1;

  private static final int CELLS = 8;

  /** For each line that has a queue's rows, that queue. */
  private final Map<String, String> queues = new HashMap<>();

  public QueueStamps(Schema schema) {
    for (Table table : schema.queues()) {
      table.rowLines().forEach(line -> queues.put(line, table.name()));
    }
  }

  /** Takes each step once its stamp is complete. */
  public void restamp(PendingStep step) {
    if (queues.isEmpty() || !step.touchesAnyOf(queues.keySet())) {
      return;
    }
    Claim claim = exactClaim(step);
    Set<Touch> retired = retiredBy(step);
    var stamp = new ArrayList<Touch>();
    for (Touch touch : step.takeTouches()) {
      String queue = queues.get(touch.table());
      boolean reads = touch.mode() == Touch.Mode.READ;
      if (claim != null && touch.equals(Queues.locks(Touch.Mode.READ, claim))) {
        addAligned(locks(Touch.Mode.READ, claim.table, claim.scanned), stamp);
      } else if (claim == null || !reads || touch.isRow() || !claim.table.equals(queue)) {
        stamp.add(touch);
      }
      if (queue != null
          && !reads
          && !retired.contains(new Touch(Touch.Mode.READ, queue, touch.low(), touch.high()))) {
        stamp.add(locks(Touch.Mode.AMEND, queue, touch));
      }
    }
    step.touch(stamp);
  }

  static Touch locks(Touch.Mode mode, String queue, Touch keys) {
    String line = Queues.locksLine(queue);
    return keys.isWholeTable()
        ? Touch.wholeTable(mode, line)
        : new Touch(
            mode, line, Math.clamp(keys.low(), 0, LAST_KEY), Math.clamp(keys.high(), 0, LAST_KEY));
  }

  /** The planner rounds a range out to whole cells, so each piece consists of those. */
  private static void addAligned(Touch range, List<Touch> stamp) {
    if (range.isWholeTable()) {
      stamp.add(range);
      return;
    }
    long end = range.high() + 1;
    for (long low = range.low(); low < end; ) {
      long cell = 1;
      while (low % (cell * CELLS) == 0 && low + cell * CELLS <= end) {
        cell *= CELLS;
      }
      long next = Math.min(end - end % cell, low - low % (cell * CELLS) + cell * CELLS);
      stamp.add(new Touch(range.mode(), range.table(), low, next - 1));
      low = next;
    }
  }

  /** A row that was rechecked may have had another key when it was sorted. */
  private @Nullable Claim exactClaim(PendingStep step) {
    Action query = step.action;
    if (query == null || !isExactQuery(query)) {
      return null;
    }
    Claim claim = query.claims.getFirst();
    return claim.onlyTestsRows
            && !query.mayHoldMore
            && queues.containsKey(claim.table)
            && step.touchesAnyOf(Set.of(Queues.locksLine(claim.table)))
        ? claim
        : null;
  }

  private static boolean isExactQuery(Action action) {
    return action.claims.size() == 1
        && action.claims.getFirst().whole
        && action.bindsItsSnapshot
        && !action.inDoubt;
  }

  /** Reads of the rows that a commit deletes, and that its transaction has held since a claim. */
  private static Set<Touch> retiredBy(PendingStep step) {
    CapturedTransaction transaction = step.transaction;
    if (step.directions.action != Directions.Action.COMMIT
        || transaction == null
        || transaction.doubtful
        || transaction.races() != 0) {
      return Set.of();
    }
    List<Action> actions = transaction.actions;
    List<Claim> claims =
        actions.stream().filter(QueueStamps::isExactQuery).map(it -> it.claims.getFirst()).toList();
    if (claims.isEmpty() || !claims.getFirst().tellsRowsApart()) {
      return Set.of();
    }
    Claim any = claims.getFirst();
    var deleted = new HashSet<Touch>();
    for (Action action : actions) {
      if (action.inDoubt || Queues.undoes(action) || any.mayGetRowsFrom(action.footprint.effects)) {
        return Set.of();
      }
      deleted.addAll(any.deletedBy(action.footprint, action.locks()));
    }
    var claimed = new HashSet<Touch>();
    claims.forEach(it -> claimed.addAll(it.rows));
    deleted.retainAll(claimed);
    return deleted;
  }
}
