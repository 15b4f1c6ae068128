package reprise.postgres.ordering;

import static reprise.postgres.ordering.Watchlist.allColumns;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import reprise.model.Touch;

/** The transactions that have begun and not ended, and their locks. */
final class OpenTransactions {
  private final Set<Transaction> all = new LinkedHashSet<>();
  private final Watchlist<Transaction> locks = new Watchlist<>();

  /** Those that have begun a statement since the last question about locks. */
  private final SequencedSet<Transaction> advanced = new LinkedHashSet<>();

  /** Notes that its next statement begins. */
  void advance(Transaction transaction) {
    transaction.started++;
    all.add(transaction);
    advanced.add(transaction);
  }

  void remove(Transaction transaction) {
    all.remove(transaction);
    advanced.remove(transaction);
    locks.remove(transaction);
  }

  boolean isLockedByOthers(Transaction asker, List<Touch> needs) {
    while (!advanced.isEmpty()) {
      Transaction next = advanced.removeFirst();
      locks.watch(next, allColumns(next.held()));
    }
    return locks.anyMatch(allColumns(needs), holder -> holder != asker);
  }

  void forEach(Consumer<Transaction> visitor) {
    all.forEach(visitor);
  }
}
