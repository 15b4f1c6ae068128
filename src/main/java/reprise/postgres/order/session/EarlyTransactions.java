package reprise.postgres.order.session;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.order.model.Action;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/**
 * Sifts the transactions that were recorded ahead of a capture's first snapshot. The base holds
 * what ended before it, and a reader that was open then is no part of the capture. A writer that
 * was open then is replayed whole, as if it had begun there. So is one that notifies, which gets
 * its ID only as it commits.
 */
public record EarlyTransactions(Schema schema, Snapshot first) {
  static boolean hasSession(long session) {
    return (session & Exchange.EARLY_SESSION) != 0;
  }

  /** The rows that a write has locked are in the base as it found them. */
  public static boolean putsInDoubt(Action action) {
    if (!hasSession(action.call.session) || !action.verb.isProbed()) {
      return false;
    }
    boolean keptLocked =
        action.locksAllItReads()
            && !action.hadNoEffect
            && !action.failed()
            && !action.transaction.nests;
    return action.footprint.effects.usesAdvisoryLocks() || (action.call.beforeBase && !keptLocked);
  }

  /** Moves the client's pending records into the window, or drops them and returns false. */
  boolean keeps(OpenSession client) {
    List<Exchange> records = client.pending;
    if (records.isEmpty() || !belongs(records)) {
      // Its gateway greets it afresh then, unless it is never between two transactions.
      client.droppedSetting |=
          records.stream().anyMatch(it -> schema.effects(it.statement.text()).changesSession());
      records.clear();
      return false;
    }
    boolean old = true;
    for (Exchange record : records) {
      old = record.before == null ? old : isOlder(record.before);
      record.beforeBase = old;
      record.before = clamp(record.before);
      record.bound = clamp(record.bound);
      record.after = clamp(record.after);
      record.start = clamp(record.start);
      record.end = clamp(record.end);
      record.closing = clamp(record.closing);
    }
    return true;
  }

  private long clamp(long time) {
    return Math.max(time, first.clock());
  }

  private boolean belongs(List<Exchange> records) {
    long xid = records.stream().mapToLong(record -> record.xid).max().orElseThrow();
    if (xid != 0) {
      return !first.sees(xid);
    }
    Exchange last = records.getLast();
    return records.getFirst().start > first.clock()
        || (last.end > first.clock()
            && (last.is(Exchange.Flag.UNREPLAYED)
                || schema.effects(last.statement.text()).verb().commitsUnseen()
                || records.stream()
                    .anyMatch(it -> schema.effects(it.statement.text()).notifies())));
  }

  private boolean isOlder(Snapshot snapshot) {
    return snapshot.finished() < first.finished();
  }

  private @Nullable Snapshot clamp(@Nullable Snapshot snapshot) {
    return snapshot != null && (isOlder(snapshot) || snapshot.clock() < first.clock())
        ? first
        : snapshot;
  }
}
