package reprise.postgres.order.doubt;

import java.util.BitSet;
import java.util.HashMap;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.order.model.Action;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/**
 * The transactions that no gateway recorded, and that may have held rows. A row lock takes an ID,
 * even if it leaves no row change. The first question costs up to two passes over the records.
 */
public final class UnseenLockers {
  private final Snapshot first;
  private final long next;
  private final Supplier<Stream<Exchange>> records;
  private final Supplier<LongStream> harmless;

  /** Their IDs, each with a time before which it had not been given out. */
  private @Nullable NavigableMap<Long, Long> notBefore;

  /**
   * @param first from before any statement that it is asked about
   * @param next no transaction had this ID or a higher one when the last of those ended
   * @param records gives all gateways' records in between, each session's in their order
   * @param harmless gives the IDs that are known to have locked no row of the database
   */
  public UnseenLockers(
      Snapshot first,
      long next,
      Supplier<Stream<Exchange>> records,
      Supplier<LongStream> harmless) {
    this.first = first;
    this.next = next;
    this.records = records;
    this.harmless = harmless;
  }

  public static UnseenLockers none() {
    return new UnseenLockers(new Snapshot(0, new long[0], 0), 0, Stream::empty, LongStream::empty);
  }

  /** Whether one of them may have been open while the statement ran. */
  boolean mayOverlap(Action action) {
    if (notBefore == null) {
      notBefore = date(find());
    }
    Snapshot before = Objects.requireNonNullElse(action.call.before, first);
    var newer = notBefore.ceilingEntry(before.xmax());
    return LongStream.of(before.running()).anyMatch(notBefore::containsKey)
        || (newer != null && newer.getValue() <= Math.max(action.call.end, action.latestEnd));
  }

  private NavigableMap<Long, Long> find() {
    long base = first.lowestUnseen();
    var known = new BitSet();
    LongStream.concat(records.get().mapToLong(record -> record.xid), harmless.get())
        .filter(xid -> xid >= base)
        .forEach(xid -> known.set(Math.toIntExact(xid - base)));
    var unseen = new TreeMap<Long, Long>();
    LongStream.range(base, next)
        .filter(xid -> !known.get((int) (xid - base)) && !first.sees(xid))
        .forEach(xid -> unseen.put(xid, 0L));
    return unseen;
  }

  /** IDs are given out in order, so each came after the start of any transaction with a lower. */
  private NavigableMap<Long, Long> date(NavigableMap<Long, Long> unseen) {
    var began = new HashMap<Long, Long>();
    (unseen.isEmpty() ? Stream.<Exchange>empty() : records.get())
        .forEachOrdered(
            record -> {
              long start = began.computeIfAbsent(record.session, _ -> record.start);
              Long later = record.xid == 0 ? null : unseen.higherKey(record.xid);
              if (later != null) {
                unseen.merge(later, start, Math::max);
              }
              if (!record.isAmidTransaction()) {
                began.remove(record.session);
              }
            });
    long latest = 0;
    for (var entry : unseen.entrySet()) {
      latest = Math.max(latest, entry.getValue());
      entry.setValue(latest);
    }
    return unseen;
  }
}
