package reprise.report;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import reprise.model.Hashes;
import reprise.model.Touch;
import reprise.plan.Trace;

/**
 * Tells first causes from knock-on effects, given a run's mismatches in request order. A mismatch
 * follows from an earlier one in its own transaction, in the transaction whose commit it read from,
 * or on the same row.
 */
final class Causes {
  /** Beyond this many transactions or rows, those longest without a mismatch are forgotten. */
  private static final int REMEMBERED = 1 << 20;

  private static final long NONE = 0;

  private final Long2LongLinkedOpenHashMap byTransaction = new Long2LongLinkedOpenHashMap();
  private final Long2LongLinkedOpenHashMap byRow = new Long2LongLinkedOpenHashMap();

  /** Returns the ID of the mismatch's first cause: its own, if nothing earlier explains it. */
  long add(Trace mismatch) {
    long[] rows =
        mismatch.request().reads().stream()
            .filter(touch -> touch.low() == touch.high())
            .mapToLong(Causes::rowId)
            .toArray();
    long cause = earlier(mismatch.id(), byTransaction.get(mismatch.transaction()));
    cause = earlier(cause, byTransaction.get(mismatch.sourceTransaction()));
    for (long row : rows) {
      cause = earlier(cause, byRow.get(row));
    }
    remember(byTransaction, mismatch.transaction(), cause);
    if (rows.length == 1) { // Of several rows, it is not known which was wrong.
      remember(byRow, rows[0], cause);
    }
    return cause;
  }

  private static long rowId(Touch row) {
    return Hashes.of(Hashes.of(row.table()), row.low());
  }

  private static long earlier(long cause, long other) {
    return other == NONE ? cause : Math.min(cause, other);
  }

  private static void remember(Long2LongLinkedOpenHashMap causes, long key, long cause) {
    causes.putAndMoveToLast(key, cause);
    if (causes.size() > REMEMBERED) {
      causes.removeFirstLong();
    }
  }
}
