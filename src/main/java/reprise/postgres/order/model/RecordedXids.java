package reprise.postgres.order.model;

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
import reprise.postgres.analysis.catalog.Schema;
import reprise.postgres.analysis.footprint.RowBalance;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.sql.text.Verb;

/** Which of the window's transaction IDs are those of recorded transactions, or may be. */
public final class RecordedXids {
  /** Covers the time from a statement's last reply to the end of its commit. */
  private static final long SLACK_MICROS = 100_000;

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
    UNANSWERED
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

  public void noteApplied(long xid) {
    applied.set(bit(xid));
  }

  /** Whether a recorded transaction may have dropped something from the schema. */
  public boolean drops() {
    return drops;
  }

  /** How many CALLs and DOs may have committed inside. */
  public long committingCalls() {
    return committingCalls;
  }

  /** Takes a transaction as it ends. */
  public void account(CapturedTransaction transaction) {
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
      Unseen work = action.unseenWork();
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

  private void claim(Unseen work, Action action) {
    CapturedTransaction transaction = action.transaction;
    long until = Math.max(transaction.closing, transaction.actions.getLast().call.end);
    until = Math.max(until, transaction.end == null ? transaction.lostAt : transaction.end.end);
    long lowest = Objects.requireNonNull(lowestNext.floorEntry(action.call.start)).getValue();
    claims.add(new Claim(work, lowest, until + SLACK_MICROS));
  }

  /** Takes a transaction that had not ended at the last snapshot. */
  public void accountForOpen(CapturedTransaction transaction) {
    noteShown(transaction);
    claimUnseenWork(transaction);
    observe(latest);
  }

  /** Takes the snapshots in their order, up to the capture's last. */
  public void observe(Snapshot snapshot) {
    latest = snapshot;
    if (snapshot.clock() - notedAt > SLACK_MICROS) {
      notedAt = snapshot.clock();
      lowestNext.put(notedAt, snapshot.xmax());
    }
    for (Claim claim : claims) {
      if (claim.lowest < snapshot.xmax()) {
        claimed(claim.work).set(bit(claim.lowest), bit(snapshot.xmax()));
      }
    }
    claims.removeIf(claim -> claim.until < snapshot.clock());
  }

  private BitSet claimed(Unseen work) {
    return Objects.requireNonNull(claimed.get(work));
  }

  private int bit(long xid) {
    return Math.toIntExact(xid - base);
  }
}
