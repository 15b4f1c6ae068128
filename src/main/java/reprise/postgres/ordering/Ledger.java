package reprise.postgres.ordering;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import reprise.postgres.objects.RowBalance;
import reprise.postgres.objects.Schema;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.text.Verb;

/** Which of the window's transaction IDs are those of recorded transactions, or may be. */
public final class Ledger {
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

  public final Fileless fileless = new Fileless();
  public final RowBalance balance;

  /** The strays whose row changes cannot be applied, each with its name and why, in words. */
  public final Map<Long, String> unapplied = new LinkedHashMap<>();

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

  Ledger(Schema schema, Snapshot first) {
    balance = new RowBalance(schema);
    this.first = first;
    latest = first;
    base = first.lowestUnseen();
    lowestNext.put(Long.MIN_VALUE, first.xmax());
    for (Unseen work : Unseen.values()) {
      claimed.put(work, new BitSet());
    }
  }

  /** No ID of the window is lower. */
  public long base() {
    return base;
  }

  /** The whole ID that has these low 32 bits. */
  public long widen(int xid) {
    return first.widen(xid);
  }

  /** Whether the ID ended in the window, and no probe showed it as a recorded commit's. */
  public boolean isStray(long xid) {
    return latest.sees(xid) && !first.sees(xid) && !recorded.get(bit(xid));
  }

  /** Whether the stray is a recorded transaction, whose gateway did not hear of its commit. */
  public boolean passedAGateway(long stray) {
    return shown.get(bit(stray));
  }

  /** Whether a replay makes the stray's changes to logged tables. */
  public boolean isApplied(long stray) {
    return applied.get(bit(stray));
  }

  void noteApplied(long stray) {
    applied.set(bit(stray));
  }

  public LongStream strays() {
    return LongStream.range(base, latest.xmax()).filter(this::isStray);
  }

  public boolean mayBe(Unseen work, long stray) {
    return claimed(work).get(bit(stray));
  }

  /** Whether a recorded transaction may have dropped something from the schema. */
  public boolean drops() {
    return drops;
  }

  /** Takes a transaction as it ends. */
  void account(Transaction transaction) {
    if (transaction.committed) {
      boolean lasts = !transaction.rollsBackTo && !transaction.client.state.hidden();
      transaction.actions.forEach(it -> balance.add(it.footprint, it.call, lasts));
    }
    if (transaction.stray) {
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

  private void noteShown(Transaction transaction) {
    if (transaction.xid >= base) {
      shown.set(bit(transaction.xid));
    }
  }

  private void claimUnseenWork(Transaction transaction) {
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
    Transaction transaction = action.transaction;
    long until = Math.max(transaction.closing, transaction.actions.getLast().call.end);
    until = Math.max(until, transaction.end == null ? transaction.lostAt : transaction.end.end);
    long lowest = Objects.requireNonNull(lowestNext.floorEntry(action.call.start)).getValue();
    claims.add(new Claim(work, lowest, until + SLACK_MICROS));
  }

  /** Takes a transaction that had not ended at the last snapshot. */
  void accountForOpen(Transaction transaction) {
    noteShown(transaction);
    claimUnseenWork(transaction);
    observe(latest);
  }

  /** Takes the snapshots in their order, up to the capture's last. */
  void observe(Snapshot snapshot) {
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
