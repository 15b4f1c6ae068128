package reprise.postgres.order.doubt;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import reprise.postgres.analysis.footprint.SessionResidue;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;

/**
 * Who may hold other advisory locks in a replay than in production. While anyone does, every use of
 * such a lock is in doubt.
 */
public final class AdvisoryDoubts {
  private final Set<CapturedTransaction> transactions = new HashSet<>();
  private final Set<CapturedSession> sessions = new HashSet<>();

  boolean reach(Action action) {
    return !(transactions.isEmpty() && sessions.isEmpty())
        && action.footprint.effects.usesAdvisoryLocks();
  }

  /** Takes a statement that is in doubt. */
  void follow(Action action) {
    if (action.footprint.effects.usesAdvisoryLocks()) {
      var residue = new SessionResidue(action.footprint);
      if (residue.keepsLock() || residue.asksForLocks() || action.footprint.effects.isOpaque()) {
        sessions.add(action.transaction.client);
      } else {
        transactions.add(action.transaction);
      }
    }
  }

  /** {@code later} waits for the statements that ran beside it. */
  void closed(CapturedTransaction transaction, Consumer<Expiry> later) {
    if (!transactions.isEmpty() && transactions.contains(transaction)) {
      later.accept(new Expiry.OfTransactionLocks(transaction));
    }
  }

  /** Only the end of a session that took such locks is ordered before their later uses. */
  public void left(CapturedSession client, Consumer<Expiry> later) {
    if (client.totals.advisoryLocks && sessions.contains(client)) {
      later.accept(new Expiry.OfSessionLocks(client));
    }
  }

  void end(CapturedTransaction transaction) {
    transactions.remove(transaction);
  }

  void end(CapturedSession client) {
    sessions.remove(client);
  }
}
