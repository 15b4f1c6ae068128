package reprise.postgres.order.merge;

import java.util.List;
import java.util.regex.Pattern;
import reprise.model.Touch;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.TouchSet;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.raw.Sight;

/**
 * The prefixes of the log that a statement on a replica can have seen.
 *
 * @param low it saw each commit that ends by here
 * @param probed its probes tell that it saw none that ends later
 * @param high that, or the end of the one commit that the replica may have been replaying then
 * @param reads only commits that change these matter
 */
record LogWindow(long low, long probed, long high, List<Touch> reads) {
  /** The record of a commit with no subtransaction that changed no catalog, across a page's end. */
  private static final int PLAIN_COMMIT_BYTES = 112;

  /** No row's value decides these: a refused write, a missing object or right, a bad syntax. */
  private static final Pattern OF_NO_ROWS = Pattern.compile("25...|42...|0A...|3.*");

  /**
   * @param floor how far its session is known to have come before it
   * @param ceiling the same behind it, if that is known
   */
  static LogWindow of(Action action, long floor, long ceiling, CommitLog log) {
    Sight sight = action.call.sight;
    long low = Math.max(floor, sight.from());
    if (action.isRepeatedFailure() && sight.xmax() == 0) {
      long high = Math.max(low, Math.min(sight.to(), ceiling));
      return new LogWindow(low, high, high, readsOf(action));
    }
    if (!sight.opens() || action.isForced() || action.tooLate || sight.xmax() == 0) {
      // It must still follow the migrations that it may have waited for.
      return new LogWindow(low, low, low, readsOf(action));
    }
    List<Touch> reads = readsOf(action);
    long to = sight.bound() != 0 && action.footprint.isDecidedAtBind() ? sight.bound() : sight.to();
    long probed = low;
    for (long number = log.firstBeyond(low); ; number++) {
      CommitLog.Entry next = log.get(number);
      if (next == null
          || next.xid >= sight.xmax()
          || next.xid == sight.xmin()
          || (next.position > to && sight.drained() && to == sight.to())) {
        return new LogWindow(low, probed, probed, reads);
      }
      if (next.xid < sight.seenBelow()
          || (action.takesSnapshot() && next.xid == sight.xmax() - 1)) {
        low = next.position;
      } else if (next.position > to) {
        return new LogWindow(low, probed, next.position, reads).unlessFarFrom(to, next);
      }
      probed = next.position;
    }
  }

  static List<Touch> readsOf(Action action) {
    if (!action.call.sight.opens()
        || action.isForced()
        || (!action.takesSnapshot()
            && OF_NO_ROWS.matcher(action.call.outcome.sqlState()).matches())) {
      return PendingStep.SCHEMA;
    }
    List<Touch> reads =
        action.takesSnapshot() ? action.transaction.footprint : action.footprint.actual.reads;
    return TouchSet.union(List.of(PendingStep.SCHEMA, reads));
  }

  /** Only the record that begins at that position can have been under way. */
  private LogWindow unlessFarFrom(long position, CommitLog.Entry next) {
    CapturedTransaction transaction =
        next.node == null ? null : HeldEvents.transactionOf(next.node.event);
    boolean isPlain =
        transaction != null
            && transaction.resolves == null
            && !(transaction.nests || transaction.mayDrop || transaction.bypassed);
    return isPlain && next.position - position > PLAIN_COMMIT_BYTES ? asProbed() : this;
  }

  LogWindow asProbed() {
    return new LogWindow(low, probed, probed, reads);
  }
}
