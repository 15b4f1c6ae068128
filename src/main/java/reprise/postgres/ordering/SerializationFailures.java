package reprise.postgres.ordering;

import java.util.HashSet;
import java.util.Set;
import reprise.postgres.objects.Residue;
import reprise.postgres.raw.Exchange;

/** Finds the statements that may have met a serialization failure which a replay does not have. */
final class SerializationFailures {
  private final Set<Transaction> serializable = new HashSet<>();

  /** Those of them that were open beside another. Only they can fail by timing. */
  private final Set<Transaction> accompanied = new HashSet<>();

  private final Watchlist<Action> failedKeyChecks = new Watchlist<>();

  /** A check also fails for a lock that an updater took, and row changes show no locks. */
  private final Set<Action> behindStrays = new HashSet<>();

  void opened(Transaction transaction) {
    for (Action action : transaction.actions) {
      if (action.call.is(Exchange.Flag.SERIALIZABLE)
          && serializable.add(transaction)
          && serializable.size() > 1) {
        accompanied.addAll(serializable.size() == 2 ? serializable : Set.of(transaction));
      }
      if (mayHaveFailedKeyCheck(action)) {
        failedKeyChecks.watch(action, Watchlist.allColumns(action.footprint.reads));
      }
    }
  }

  void closed(Transaction transaction) {
    serializable.remove(transaction);
    accompanied.remove(transaction);
    if (transaction.stray) {
      behindStrays.addAll(failedKeyChecks.find(Watchlist.allColumns(transaction.held())));
    }
    for (Action action : transaction.actions) {
      if (mayHaveFailedKeyCheck(action)) {
        failedKeyChecks.remove(action);
        behindStrays.remove(action);
      }
    }
  }

  private static boolean mayHaveFailedKeyCheck(Action action) {
    boolean mayHaveCaught =
        action.transaction.oneSnapshot && action.footprint.effects.catchesConflicts();
    return (mayHaveCaught || action.metConflict()) && new Residue(action.footprint).sharesRows();
  }

  boolean mayHaveMetOne(Action action) {
    return behindStrays.contains(action)
        || (action.footprint.effects.catchesConflicts()
            && accompanied.contains(action.transaction));
  }
}
