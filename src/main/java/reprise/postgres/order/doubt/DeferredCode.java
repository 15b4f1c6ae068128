package reprise.postgres.order.doubt;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.Tracker;
import reprise.postgres.order.model.Watchlist;

/**
 * The open transactions that have left a trigger to run at their commit. No probe shows what it
 * sees there, which matters only if another session changes that meanwhile.
 */
public final class DeferredCode implements Tracker {
  private static final class Pending {
    boolean overtaken;
    boolean inDoubt;
  }

  private final Map<CapturedTransaction, Pending> pending = new HashMap<>();
  private final Watchlist<CapturedTransaction> notOvertaken = new Watchlist<>();

  /** No probe dates a commit that fails, so any deferred check of one is followed too. */
  @Override
  public void opened(CapturedTransaction transaction) {
    if (transaction.failedDeferredCheck()) {
      pending.put(transaction, watch(transaction));
    }
  }

  /** {@code inDoubt} is true if the statement's code may not do just what it did in production. */
  public void ran(Action action, boolean inDoubt) {
    if (action.footprint.effects.defersCode() && !action.hadNoEffect) {
      pending.computeIfAbsent(action.transaction, this::watch).inDoubt |= inDoubt;
    }
  }

  @Override
  public void released(CapturedTransaction transaction) {
    pending.remove(transaction);
    notOvertaken.remove(transaction);
    if (transaction.committed && !pending.isEmpty()) {
      for (CapturedTransaction other :
          notOvertaken.find(Watchlist.allColumns(transaction.stamping.held()))) {
        Objects.requireNonNull(pending.get(other)).overtaken = true;
        notOvertaken.remove(other);
      }
    }
  }

  private Pending watch(CapturedTransaction transaction) {
    notOvertaken.watch(transaction, Watchlist.allColumns(transaction.deferred));
    return new Pending();
  }

  public boolean isIn(CapturedTransaction transaction) {
    return pending.containsKey(transaction);
  }

  /** Whether a commit has changed what the transaction's code may read. */
  public boolean wasOvertaken(CapturedTransaction transaction) {
    Pending it = pending.get(transaction);
    return it != null && it.overtaken;
  }

  public boolean isInDoubt(CapturedTransaction transaction) {
    Pending it = pending.get(transaction);
    return it != null && it.inDoubt;
  }
}
