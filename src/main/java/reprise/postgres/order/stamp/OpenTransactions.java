package reprise.postgres.order.stamp;

import static reprise.postgres.order.model.Watchlist.allColumns;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import reprise.model.Touch;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.Watchlist;

/** The transactions that have begun and not ended, and their locks. */
final class OpenTransactions {
  private final SequencedSet<CapturedTransaction> all = new LinkedHashSet<>();
  private final Watchlist<CapturedTransaction> locks = new Watchlist<>();

  /** Those that have begun a statement since the last question about locks. */
  private final SequencedSet<CapturedTransaction> advanced = new LinkedHashSet<>();

  /** It is due once all transactions up to that number have ended. */
  private record Waiter(long number, Runnable work) {}

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long begun;

  /** Notes that its next statement begins. */
  void advance(CapturedTransaction transaction) {
    transaction.started++;
    if (all.add(transaction)) {
      transaction.number = ++begun;
      transaction.oldestBeside = all.getFirst().number;
    }
    advanced.add(transaction);
  }

  void remove(CapturedTransaction transaction) {
    all.remove(transaction);
    advanced.remove(transaction);
    locks.remove(transaction);
    wake();
  }

  /** Runs the work once all that are open now have ended, so that no older snapshot is left. */
  void onceEnded(Runnable work) {
    waiters.add(new Waiter(begun, work));
    wake();
  }

  private void wake() {
    while (!waiters.isEmpty()
        && (all.isEmpty() || waiters.getFirst().number < all.getFirst().number)) {
      waiters.removeFirst().work.run();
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
      locks.watch(next, allColumns(next.held()));
    }
    return locks;
  }

  void forEach(Consumer<CapturedTransaction> visitor) {
    all.forEach(visitor);
  }
}
