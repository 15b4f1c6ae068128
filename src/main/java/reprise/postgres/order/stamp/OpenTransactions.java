package reprise.postgres.order.stamp;

import static reprise.postgres.order.model.Watchlist.allColumns;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import reprise.model.Touch;
import reprise.postgres.order.doubt.Doubts;
import reprise.postgres.order.doubt.Expiry;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.Watchlist;

/** The transactions that have begun and not ended, and their locks. */
final class OpenTransactions {
  private final SequencedSet<CapturedTransaction> all = new LinkedHashSet<>();
  private final Watchlist<CapturedTransaction> locks = new Watchlist<>();

  /** Those that have begun a statement since the last question about locks. */
  private final SequencedSet<CapturedTransaction> advanced = new LinkedHashSet<>();

  /** It is due once all transactions up to that number have ended. */
  private record Waiter(long number, Expiry expiry) {}

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final Doubts doubts;
  private long begun;

  OpenTransactions(Doubts doubts) {
    this.doubts = doubts;
  }

  /** Notes that its next statement begins. */
  void advance(CapturedTransaction transaction) {
    transaction.stamping.started++;
    if (all.add(transaction)) {
      transaction.stamping.number = ++begun;
      transaction.stamping.oldestBeside = all.getFirst().stamping.number;
    }
    advanced.add(transaction);
  }

  void remove(CapturedTransaction transaction) {
    all.remove(transaction);
    advanced.remove(transaction);
    locks.remove(transaction);
    wake();
  }

  /** Ends a doubt once all that are open now have ended, so that no older snapshot is left. */
  void onceEnded(Expiry expiry) {
    waiters.add(new Waiter(begun, expiry));
    wake();
  }

  private void wake() {
    while (!waiters.isEmpty()
        && (all.isEmpty() || waiters.getFirst().number < all.getFirst().stamping.number)) {
      doubts.expire(waiters.removeFirst().expiry);
    }
  }

  boolean isLockedByOthers(CapturedTransaction asker, List<Touch> needs) {
    return locks().anyMatch(allColumns(needs), holder -> holder != asker);
  }

  /** Those that hold any of the locks. */
  Set<CapturedTransaction> holders(List<Touch> needs) {
    return locks().find(allColumns(needs));
  }

  private Watchlist<CapturedTransaction> locks() {
    while (!advanced.isEmpty()) {
      CapturedTransaction next = advanced.removeFirst();
      locks.watch(next, allColumns(next.stamping.held()));
    }
    return locks;
  }

  /** When the one that began first did so. A reader's first part counts until it has run. */
  long oldest() {
    return all.stream()
        .filter(it -> !it.continues || it.stamping.started < it.actions.size())
        .mapToLong(it -> it.actions.getFirst().call.start)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void forEach(Consumer<CapturedTransaction> visitor) {
    all.forEach(visitor);
  }
}
