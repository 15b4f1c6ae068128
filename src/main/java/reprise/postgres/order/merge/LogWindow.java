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

  /**
   * No probe follows a failure. It saw nothing that was logged this long after it was due to end.
   */
  private static final long AFTER_A_FAILURE_MICROS = 50_000;

  /** No row's value decides these: a refused write, a missing object or right, a bad syntax. */
  private static final Pattern OF_NO_ROWS = Pattern.compile("25...|42...|0A...|3.*");

  /** {@code floor} is how far its session is known to have come. */
  static LogWindow of(Action action, long floor, CommitLog log) {
    Sight sight = action.call.sight;
    if (!sight.opens() || action.isForced() || action.tooLate) {
      // It must still follow the migrations that it may have waited for.
      long at = Math.max(floor, sight.from());
      return new LogWindow(at, at, at, PendingStep.SCHEMA);
    }
    List<Touch> reads = readsOf(action);
    if (sight.to() == 0) {
      long high = highOfAFailure(action, log);
      return new LogWindow(sight.from(), sight.from(), high, reads);
    }
    long to = sight.bound() != 0 && action.footprint.isDecidedAtBind() ? sight.bound() : sight.to();
    long low = sight.from();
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

  private static long highOfAFailure(Action action, CommitLog log) {
    Sight sight = action.call.sight;
    long high = sight.from();
    if (!OF_NO_ROWS.matcher(action.call.outcome.sqlState()).matches()) {
      long until = action.call.end + sight.ahead() + sight.due() + AFTER_A_FAILURE_MICROS;
      for (long number = log.firstBeyond(high); ; number++) {
        CommitLog.Entry next = log.get(number);
        if (next == null || next.micros > until) {
          break;
        }
        high = next.position;
      }
    }
    return high;
  }
}
