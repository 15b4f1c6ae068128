package reprise.postgres.order.doubt;

import java.util.HashSet;
import java.util.Set;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.footprint.NewestRowChecks;
import reprise.postgres.analysis.footprint.SessionResidue;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.Tracker;
import reprise.postgres.order.model.Watchlist;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/**
 * Finds the statements that may have met a serialization failure, or failed a foreign key, where a
 * replay does not.
 */
public final class SerializationFailures implements Tracker {
  private static final Set<String> BROKEN_KEY = Set.of("23503", "23001");

  private final Set<CapturedTransaction> serializable = new HashSet<>();

  /** Those of them that were open beside another. Only they can fail by timing. */
  private final Set<CapturedTransaction> accompanied = new HashSet<>();

  private final Watchlist<Action> failedKeyChecks = new Watchlist<>();

  /** Those that may have failed for a transaction which a replay has ended by then. */
  private final Set<Action> behindCauses = new HashSet<>();

  /** Those that may have met a commit which no snapshot has seen yet. */
  private final Set<Action> behindUnseenCommits = new HashSet<>();

  /** All commits so far had ended by its clock. */
  @Override
  public void observe(Snapshot snapshot) {
    if (!behindUnseenCommits.isEmpty()) {
      behindUnseenCommits.stream()
          .filter(it -> it.call.start <= snapshot.clock())
          .forEach(behindCauses::add);
      behindUnseenCommits.clear();
    }
  }

  @Override
  public void opened(CapturedTransaction transaction) {
    for (Action action : transaction.actions) {
      if (action.call.is(Exchange.Flag.SERIALIZABLE)
          && serializable.add(transaction)
          && serializable.size() > 1) {
        accompanied.addAll(serializable.size() == 2 ? serializable : Set.of(transaction));
      }
      if (mayHaveFailedKeyCheck(action)) {
        failedKeyChecks.watch(action, Watchlist.allColumns(action.footprint.reads));
        if (transaction.head != null && action.mayHaveMetConflict()) {
          // Nothing has watched for it since the snapshot.
          behindCauses.add(action);
        }
      }
    }
  }

  @Override
  public void closed(CapturedTransaction transaction) {
    serializable.remove(transaction);
    accompanied.remove(transaction);
    if (transaction.committed && transaction.xid != 0 && !failedKeyChecks.isEmpty()) {
      for (Action check : failedKeyChecks.find(Watchlist.allColumns(transaction.stamping.held()))) {
        // A check also fails for a lock that an updater took, and row changes show no locks.
        if (transaction.bypassed && check.mayHaveMetConflict()) {
          behindCauses.add(check);
        } else if (mayHaveMetCommit(check, transaction)) {
          behindUnseenCommits.add(check);
        }
      }
    }
    for (Action action : transaction.actions) {
      if (mayHaveFailedKeyCheck(action)) {
        failedKeyChecks.remove(action);
        behindCauses.remove(action);
        behindUnseenCommits.remove(action);
      }
    }
  }

  private static boolean mayHaveFailedKeyCheck(Action action) {
    boolean failed =
        action.mayHaveMetConflict()
            || (action.transaction.oneSnapshot
                && BROKEN_KEY.contains(action.call.outcome.sqlState()));
    return failed && new SessionResidue(action.footprint).sharesRows();
  }

  /**
   * A commit is placed where it was sent, unless a snapshot shows that it came later. A statement
   * with no snapshot of its own may therefore follow a commit that it ran beside, or waited for.
   */
  private static boolean mayHaveMetCommit(Action check, CapturedTransaction commit) {
    return check.transaction != commit
        && check.call.before == null
        && (commit.end == null || check.call.start <= commit.latestEnd)
        && NewestRowChecks.decideForeignKey(check.footprint.effects);
  }

  @Override
  public void addDoubts(Action action, Set<Doubt> doubts) {
    if (mayHaveMetOne(action)) {
      doubts.add(Doubt.RACED);
    }
  }

  private boolean mayHaveMetOne(Action action) {
    return behindCauses.contains(action)
        || behindUnseenCommits.contains(action)
        || (action.footprint.effects.catchesConflicts()
            && accompanied.contains(action.transaction));
  }
}
