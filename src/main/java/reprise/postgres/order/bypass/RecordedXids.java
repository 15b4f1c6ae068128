package reprise.postgres.order.bypass;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reprise.model.Request;
import reprise.postgres.analysis.footprint.RowBalance;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.Tracker;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** Which of the window's transaction IDs are those of recorded transactions, or may be. */
public final class RecordedXids implements Tracker {
  /** Covers the time from a statement's last reply to the end of its commit. */
  private static final long SLACK_MICROS = 100_000;

  /** A server sends an error before it rolls back. */
  private static final long ROLLBACK_MICROS = 1_000_000;

  private static final Set<String> KEEPS_CATALOG =
      Tokens.words("vacuum analyze analyse checkpoint");

  private static final Set<String> KEEPS_ROWS =
      Tokens.words("create alter drop grant revoke comment security reindex cluster repack");

  /** What a recorded transaction may have done under IDs that no probe showed. */
  public enum Unseen {
    SUBTRANSACTIONS,
    /** As VACUUM FULL and CREATE INDEX CONCURRENTLY do. */
    CHANGES_CATALOG,
    /** As COPY from a file does. */
    WRITES_ROWS,

    /** As VACUUM and ANALYZE do. */
    ANALYZES,

    /** A statement whose answer was lost with its session. */
    UNANSWERED,

    /** Writes that were rolled back, whole or to a savepoint. */
    UNDONE
  }

  /** {@code until} is the server's clock when the transaction had ended. */
  private record Claim(Unseen work, long lowest, long until) {}

  private final FilelessObjects fileless = new FilelessObjects(new HashMap<>());
  private final RowBalance balance;

  /**
   * The bypass commits whose row changes cannot be applied, each with its name and why, in words.
   */
  public final Map<Long, String> unapplied = new LinkedHashMap<>();

  private final Map<Long, Set<String>> upkeep = new HashMap<>();
  private final Snapshot first;
  private final long base;
  private final BitSet recorded = new BitSet();
  private final BitSet shown = new BitSet();
  private final BitSet applied = new BitSet();
  private final Map<Unseen, BitSet> claimed = new EnumMap<>(Unseen.class);
  private final List<Claim> claims = new ArrayList<>();

  /** By time, an ID below which no later transaction gets one. */
  private final TreeMap<Long, Long> lowestNext = new TreeMap<>();

  /** All that claim {@link Unseen#UNDONE} at the moment, as one, since they can be many. */
  private @Nullable Claim undoing;

  private long notedAt;
  private Snapshot latest;
  private boolean drops;
  private long committingCalls;
  private long firstCall = Long.MAX_VALUE;
  private long firstSharing = Long.MAX_VALUE;

  public RecordedXids(Schema schema, Snapshot first) {
    balance = new RowBalance(schema);
    this.first = first;
    latest = first;
    base = first.lowestUnseen();
    lowestNext.put(Long.MIN_VALUE, first.xmax());
    for (Unseen work : Unseen.values()) {
      claimed.put(work, new BitSet());
    }
  }

  /** Call it once the order is complete. */
  public XidSummary summary() {
    if (undoing != null) {
      grant(undoing);
    }
    return new XidSummary(
        first,
        latest,
        recorded,
        shown,
        applied,
        claimed,
        unapplied,
        upkeep,
        fileless,
        balance.totals(),
        drops,
        committingCalls,
        firstCall,
        firstSharing);
  }

  public void noteUpkeep(long xid, Set<String> relations) {
    if (!relations.isEmpty()) {
      upkeep.computeIfAbsent(xid, _ -> new HashSet<>()).addAll(relations);
    }
  }

  /** Takes a time before which no transaction began that has yet to end. */
  public void forgetBefore(long time) {
    long kept = Objects.requireNonNull(lowestNext.floorKey(time));
    lowestNext.subMap(Long.MIN_VALUE, false, kept, false).clear();
  }

  public void noteApplied(long xid) {
    applied.set(bit(xid));
  }

  /** Whether a recorded transaction that has ended had this ID. */
  public boolean wasShown(long xid) {
    return xid >= base && shown.get(bit(xid));
  }

  /** Whether such a one has committed. That stays true, and so does the next. */
  public boolean wasCommitted(long xid) {
    return xid >= base && recorded.get(bit(xid));
  }

  /** Whether a recorded request accounts for it, if it was rolled back. */
  public boolean mayBeRolledBack(long xid) {
    return wasShown(xid) || (xid >= base && claimed(Unseen.UNDONE).get(bit(xid)));
  }

  /** Whether a recorded transaction may have dropped something from the schema. */
  public boolean drops() {
    return drops;
  }

  /** How many CALLs and DOs may have committed inside. */
  public long committingCalls() {
    return committingCalls;
  }

  @Override
  public void released(CapturedTransaction transaction) {
    if (transaction.committingCall != null) {
      committingCalls++;
      Action begins =
          transaction.actions.isEmpty()
              ? transaction.committingCall
              : transaction.actions.getFirst();
      long start = Math.min(begins.call.start, transaction.committingCall.call.start);
      firstCall = Math.min(firstCall, start);
      firstSharing = transaction.actions.isEmpty() ? firstSharing : Math.min(firstSharing, start);
      balance.lose();
    }
    if (transaction.committed) {
      boolean lasts = !transaction.rollsBackTo && !transaction.client.state.hidden();
      transaction.actions.forEach(it -> balance.add(it.footprint, it.call, lasts));
    }
    if (transaction.bypassed) {
      return;
    }
    noteShown(transaction);
    claimUndone(transaction);
    if (transaction.committed && transaction.xid != 0) {
      recorded.set(bit(transaction.xid));
      drops |= transaction.mayDrop;
      if (transaction.mayDrop) {
        fileless.note(transaction);
      }
      if (transaction.nests) {
        claims.add(new Claim(Unseen.SUBTRANSACTIONS, transaction.xid, 0));
      }
      return;
    }
    claimUnseenWork(transaction);
  }

  private void noteShown(CapturedTransaction transaction) {
    if (transaction.xid >= base) {
      shown.set(bit(transaction.xid));
    }
  }

  private void claimUnseenWork(CapturedTransaction transaction) {
    for (Action action : transaction.actions) {
      Unseen work = unseenWork(action);
      if (work != null) {
        claim(work, action);
      }
      if (work == Unseen.WRITES_ROWS) {
        balance.lose();
      }
      if (action.verb == Verb.MAINTENANCE) {
        claim(Unseen.ANALYZES, action);
      }
    }
    if (transaction.lostAt != 0 && !transaction.actions.isEmpty()) {
      claim(Unseen.UNANSWERED, transaction.actions.getLast());
    }
  }

  /** What a statement may have done in transactions of its own, which no probe can see. */
  public static @Nullable Unseen unseenWork(Action action) {
    if (!action.verb.commitsUnseen()) {
      return null;
    }
    Tokens sql = Tokens.of(action.call.statement.text());
    if (sql.isAny(0, KEEPS_CATALOG)) {
      return sql.has("full") ? Unseen.CHANGES_CATALOG : null;
    }
    return sql.isAny(0, KEEPS_ROWS) ? Unseen.CHANGES_CATALOG : Unseen.WRITES_ROWS;
  }

  private void claimUndone(CapturedTransaction transaction) {
    if (transaction.committingCall != null) {
      undo(transaction.committingCall.call.start, Long.MAX_VALUE);
    } else if ((!transaction.committed || transaction.nests || transaction.rollsBackTo)
        && transaction.actions.stream().anyMatch(RecordedXids::mayHaveWritten)) {
      // The server rolls such a one back once it finds the session gone.
      boolean left =
          transaction.lostAt != 0
              || (transaction.end == null
                  && !transaction.committed
                  && !transaction.commitFailed
                  && !transaction.doomed);
      undo(
          transaction.actions.getFirst().call.start,
          left ? Long.MAX_VALUE : endOf(transaction) + ROLLBACK_MICROS);
    }
  }

  private static boolean mayHaveWritten(Action action) {
    return action.failed()
        || action.kind() == Request.Kind.WRITE
        || action.footprint.effects.mayWrite();
  }

  private void undo(long since, long until) {
    long lowest = lowestAt(since);
    undoing =
        undoing == null
            ? new Claim(Unseen.UNDONE, lowest, until)
            : new Claim(
                Unseen.UNDONE, Math.min(lowest, undoing.lowest), Math.max(until, undoing.until));
  }

  private void claim(Unseen work, Action action) {
    claims.add(
        new Claim(work, lowestAt(action.call.start), endOf(action.transaction) + SLACK_MICROS));
  }

  private long lowestAt(long time) {
    return Objects.requireNonNull(lowestNext.floorEntry(time)).getValue();
  }

  private static long endOf(CapturedTransaction transaction) {
    long until = Math.max(transaction.closing, transaction.actions.getLast().call.end);
    return Math.max(until, transaction.end == null ? transaction.lostAt : transaction.end.end);
  }

  /** Takes a transaction that had not ended at the last snapshot. */
  public void accountForOpen(CapturedTransaction transaction) {
    noteShown(transaction);
    claimUnseenWork(transaction);
    claimUndone(transaction);
    observe(latest);
  }

  @Override
  public void observe(Snapshot snapshot) {
    latest = snapshot;
    if (snapshot.clock() - notedAt > SLACK_MICROS) {
      notedAt = snapshot.clock();
      lowestNext.put(notedAt, snapshot.xmax());
    }
    for (Claim claim : claims) {
      grant(claim);
    }
    claims.removeIf(claim -> claim.until < snapshot.clock());
    Claim undone = undoing;
    if (undone != null && (undone.lowest < snapshot.xmax() || undone.until < snapshot.clock())) {
      grant(undone);
      undoing =
          undone.until < snapshot.clock()
              ? null
              : new Claim(undone.work, snapshot.xmax(), undone.until);
    }
  }

  private void grant(Claim claim) {
    if (claim.lowest < latest.xmax()) {
      claimed(claim.work).set(bit(claim.lowest), bit(latest.xmax()));
    }
  }

  private BitSet claimed(Unseen work) {
    return Objects.requireNonNull(claimed.get(work));
  }

  private int bit(long xid) {
    return Math.toIntExact(xid - base);
  }
}
