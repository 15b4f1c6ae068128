package reprise.postgres.ordering;

import java.util.HashMap;
import java.util.Map;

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

  /** {@code inDoubt} is true if the statement's code may not do just what it did in production. */
  void ran(Action action, boolean inDoubt) {
    if (action.footprint.effects.defersCode() && !action.hadNoEffect) {
      pending.computeIfAbsent(action.transaction, _ -> new Pending()).inDoubt |= inDoubt;
    }
  }

  void closed(Transaction transaction) {
    pending.remove(transaction);
    if (transaction.committed) {
      pending.forEach(
          (other, it) -> it.overtaken |= Touches.conflict(other.deferred, transaction.held()));
    }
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
