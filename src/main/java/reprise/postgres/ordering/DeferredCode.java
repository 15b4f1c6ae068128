package reprise.postgres.ordering;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The open transactions that have left a trigger to run at their commit. No probe shows what it
 * sees there, which matters only if another session changes that meanwhile.
 */
final class DeferredCode {
  private static final class Pending {
    boolean overtaken;
    boolean inDoubt;
  }

  private final Map<Transaction, Pending> pending = new HashMap<>();
  private final Watchlist<Transaction> notOvertaken = new Watchlist<>();

  /** No probe dates a commit that fails, so any deferred check of one is followed too. */
  void opened(Transaction transaction) {
    if (transaction.failedDeferredCheck()) {
      pending.put(transaction, watch(transaction));
    }
  }

  /** {@code inDoubt} is true if the statement's code may not do just what it did in production. */
  void ran(Action action, boolean inDoubt) {
    if (action.footprint.effects.defersCode() && !action.hadNoEffect) {
      pending.computeIfAbsent(action.transaction, this::watch).inDoubt |= inDoubt;
    }
  }

  void closed(Transaction transaction) {
    pending.remove(transaction);
    notOvertaken.remove(transaction);
    if (transaction.committed && !pending.isEmpty()) {
      for (Transaction other : notOvertaken.find(Watchlist.allColumns(transaction.held()))) {
        Objects.requireNonNull(pending.get(other)).overtaken = true;
        notOvertaken.remove(other);
      }
    }
  }

  private Pending watch(Transaction transaction) {
    notOvertaken.watch(transaction, Watchlist.allColumns(transaction.deferred));
    return new Pending();
  }

  boolean isIn(Transaction transaction) {
    return pending.containsKey(transaction);
  }

  /** Whether a commit has changed what the transaction's code may read. */
  boolean wasOvertaken(Transaction transaction) {
    Pending it = pending.get(transaction);
    return it != null && it.overtaken;
  }

  boolean isInDoubt(Transaction transaction) {
    Pending it = pending.get(transaction);
    return it != null && it.inDoubt;
  }
}
