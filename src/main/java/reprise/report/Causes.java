package reprise.report;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.List;
import reprise.model.Hashes;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.plan.read.Trace;

/**
 * Tells first causes from knock-on effects, given a run's mismatches in request order. A mismatch
 * follows from an earlier one in its own transaction, in the transaction whose commit it read from,
 * or on the same data.
 */
final class Causes {
  /** Beyond this many entries in a map, those longest without a mismatch are forgotten. */
  private static final int REMEMBERED = 1 << 20;

  /** A range of up to this many keys is searched for rows that were wrong. */
  private static final int SHORT_RANGE = 64;

  private static final long NONE = 0;

  private final Long2LongLinkedOpenHashMap byTransaction = new Long2LongLinkedOpenHashMap();
  private final Long2LongLinkedOpenHashMap bySource = new Long2LongLinkedOpenHashMap();
  private final Long2LongLinkedOpenHashMap byKeys = new Long2LongLinkedOpenHashMap();

  /** Returns the ID of the mismatch's first cause: its own, if nothing earlier explains it. */
  long add(Trace mismatch) {
    // Whole tables, and their definitions at the start of the line, are read by unrelated work.
    List<Touch> keyed =
        dependencies(mismatch.request()).stream()
            .filter(read -> read.low() != Long.MIN_VALUE)
            .toList();
    boolean hasSource = !keyed.isEmpty() && !mismatch.fromBase();
    long cause = earlier(mismatch.id(), byTransaction.get(mismatch.transaction()));
    cause = earlier(cause, byTransaction.get(mismatch.sourceTransaction()));
    cause = earlier(cause, hasSource ? bySource.get(mismatch.sourceTransaction()) : NONE);
    for (Touch read : keyed) {
      cause = earlierOnKeys(cause, read);
    }
    remember(byTransaction, mismatch.transaction(), cause);
    if (hasSource) {
      remember(bySource, mismatch.sourceTransaction(), cause);
    }
    if (keyed.size() == 1) { // Of several, it is not known which was wrong.
      Touch read = keyed.getFirst();
      remember(byKeys, id(Hashes.of(read.table()), read.low(), read.high()), cause);
    }
    return cause;
  }

  private static List<Touch> dependencies(Request request) {
    return request.kind() == Request.Kind.COMMIT ? request.touches() : request.reads();
  }

  private long earlierOnKeys(long cause, Touch read) {
    long table = Hashes.of(read.table());
    long span = read.high() - read.low();
    for (long i = 0; span > 0 && span < SHORT_RANGE && i <= span; i++) {
      cause = earlier(cause, byKeys.get(id(table, read.low() + i, read.low() + i)));
    }
    return earlier(cause, byKeys.get(id(table, read.low(), read.high())));
  }

  private static long id(long table, long low, long high) {
    return Hashes.of(table, Hashes.of(low, high));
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
