package reprise.postgres.order.stream;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import reprise.postgres.raw.Exchange;

/**
 * The ends of a stream's sessions that were lost or killed. No horizon covers an idle session, and
 * its gateway may hear very late that it has ended and freed its advisory locks. So a pass of its
 * own finds those ends, and each is ordered as soon as its session has last answered.
 */
final class LateEnds {
  /** A session's last records, which follow the record at {@code after} in the stream. */
  private static final class End {
    final long after;
    final List<Exchange> records = new ArrayList<>(0);

    /** The place of the first. If that has passed, only the goodbye may be left. */
    long first;

    End(long after) {
      this.after = after;
    }
  }

  private final PriorityQueue<End> ends =
      new PriorityQueue<>(Comparator.comparingLong(end -> end.after));

  private long place;

  /** Takes the stream's records after the first {@code skipped}. */
  LateEnds(Stream<Exchange> stream, long skipped) {
    place = skipped;
    var open = new Long2ObjectOpenHashMap<End>();
    stream.forEachOrdered(
        record -> {
          place++;
          boolean goodbye = record.type == Exchange.Type.GOODBYE;
          End end = open.remove(record.session);
          if (end == null && record.type != Exchange.Type.HELLO) {
            end = new End(skipped);
          }
          if (end != null && (goodbye || (end.records.isEmpty() && isUnanswered(record)))) {
            end.first = end.records.isEmpty() ? place : end.first;
            end.records.add(record);
          } else {
            end = new End(place);
          }
          if (!goodbye) {
            open.put(record.session, end);
          } else if (record.isLateGoodbye() && !end.records.isEmpty()) {
            ends.add(end);
          }
        });
  }

  /**
   * Those that are due, and have yet to come, once this many of the stream's records are ordered.
   * They come again in their places, where their sessions are unknown and so passed over.
   */
  List<Exchange> after(long ordered) {
    var due = new ArrayList<Exchange>();
    while (!ends.isEmpty() && ends.element().after <= ordered) {
      End end = ends.remove();
      int size = end.records.size();
      due.addAll(end.records.subList(end.first <= ordered ? size - 1 : 0, size));
    }
    return due;
  }

  private static boolean isUnanswered(Exchange record) {
    return record.is(Exchange.Flag.ABANDONED) && record.outcome.failed();
  }
}
