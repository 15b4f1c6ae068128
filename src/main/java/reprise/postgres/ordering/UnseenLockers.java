package reprise.postgres.ordering;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.LongStream;
import reprise.postgres.raw.Snapshot;

/**
 * The IDs that no recorded transaction showed, and that may have held rows while a lone client
 * skipped locked ones. A row lock takes an ID, even if it leaves no row change.
 */
final class UnseenLockers {
  /** A snapshot does not list the newest IDs, so only a later transaction's ID bounds them. */
  private record Search(Snapshot before, long end) {}

  private final Snapshot first;
  private final ArrayDeque<Search> unbounded = new ArrayDeque<>();
  private final BitSet inProgress = new BitSet();
  private final BitSet recorded = new BitSet();

  UnseenLockers(Snapshot first) {
    this.first = first;
  }

  /** Takes a statement that had no recorded session's locks to skip. */
  void searchedAlone(Action action) {
    Snapshot before = Objects.requireNonNullElse(action.call.before, first);
    long end = Math.max(action.call.end, action.latestEnd);
    if (!unbounded.isEmpty() && unbounded.getLast().before.finished() == before.finished()) {
      end = Math.max(end, unbounded.removeLast().end);
    }
    unbounded.add(new Search(before, end));
  }

  /** Takes a recorded transaction, whether or not it committed. */
  void account(Transaction transaction) {
    if (transaction.xid < first.lowestUnseen() || transaction.actions.isEmpty()) {
      return;
    }
    recorded.set(bit(transaction.xid));
    long start = transaction.actions.getFirst().call.start;
    while (!unbounded.isEmpty() && unbounded.getFirst().end < start) {
      bound(unbounded.removeFirst(), transaction.xid);
    }
  }

  boolean isRecorded(long xid) {
    return recorded.get(bit(xid));
  }

  /** No transaction of the window has an ID from {@code next} on. */
  LongStream ids(long next) {
    unbounded.forEach(search -> bound(search, next));
    return inProgress.stream()
        .filter(bit -> !recorded.get(bit))
        .mapToLong(bit -> first.lowestUnseen() + bit);
  }

  private void bound(Search search, long later) {
    LongStream.concat(
            LongStream.of(search.before.running()), LongStream.range(search.before.xmax(), later))
        .filter(xid -> !first.sees(xid))
        .forEach(xid -> inProgress.set(bit(xid)));
  }

  private int bit(long xid) {
    return Math.toIntExact(xid - first.lowestUnseen());
  }
}
