package reprise.postgres.order.model;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.raw.TwoPhaseCommits;
import reprise.postgres.state.describe.Needs.Causes;

/**
 * How far the order has got with a transaction, and what the stamper has made of it. Only the
 * stamping thread writes it. Others may read it once the transaction's steps have been given out.
 */
public final class TransactionState {
  /** The cause that stands for unlogged tables. It is not stored, and no race gets its bit. */
  public static final long UNLOGGED = Long.highestOneBit(Causes.RACES);

  public static final long RACES = Causes.RACES & ~UNLOGGED;

  /** Whether replay must open a block for it. A lone statement may do without. */
  public boolean block;

  /** Whether its reads or writes rest on something that a replay lacks. */
  public boolean doubtful;

  /** The {@link Causes} that it has been so far, or depends on. */
  public long causes;

  /** As much of {@link CapturedTransaction#deferred} as a replay reads. */
  public List<Touch> checked;

  /** No step of it has an earlier place. */
  public long firstPlace;

  /** How many of its statements the order has come to. */
  public int started;

  /** Its number in the order in which transactions begin, from 1. */
  public long number;

  /** All transactions with lower numbers than this had ended when it began. */
  public long oldestBeside;

  /** What it has overwritten of tainted cells, with values that are in no doubt. */
  public List<Cells> restores = List.of();

  /** Whether one of its statements {@link ActionState#locksNothing}. */
  public boolean hasLockless;

  /** Whether it is a replica's, and its queries run under one of several exported snapshots. */
  public boolean sharesSnapshots;

  /** Whether the order has come to its end. */
  public boolean ending;

  /** Whether each of its steps has a place. */
  public boolean placed;

  /** Whether a step of it has been settled, one that opens it, and one that closes it. */
  public boolean begun;

  public boolean opened;
  public boolean closed;

  /** Set for a second phase, once it has found its first in the capture. */
  public boolean resolved;

  private final CapturedTransaction transaction;
  private List<Touch> mayHoldAtEnd;
  private boolean mayHoldMore;

  /** The locks of its first {@link #counted} statements. */
  private @Nullable TouchSet held;

  private int counted;

  TransactionState(
      CapturedTransaction transaction, boolean block, boolean doubtful, List<Touch> checked) {
    this.transaction = transaction;
    this.block = block;
    this.doubtful = doubtful;
    this.checked = checked;
    mayHoldAtEnd = transaction.heldAtEnd;
  }

  /** Takes what another part of its transaction rests on. */
  public void inherit(TransactionState part) {
    doubtful |= part.doubtful;
    causes |= part.causes;
  }

  /** Those of its causes that are races. */
  public long races() {
    return causes & RACES;
  }

  /** The ID that it commits, or 0. A second phase commits that of its first. */
  public long committedXid() {
    TwoPhaseCommits.Pair pair = resolved ? transaction.resolves : null;
    if (pair != null) {
      return pair.commits() ? pair.xid() : 0;
    }
    return transaction.committed ? transaction.xid : 0;
  }

  public void mayAlsoHold(List<Touch> more) {
    mayHoldMore = true;
    mayHoldAtEnd = TouchSet.union(List.of(mayHoldAtEnd, more));
    if (held != null) {
      held.addAll(more);
    }
  }

  /** Whether it has locked any of these so far. */
  public boolean holds(List<Touch> needs) {
    return TouchSet.conflict(needs, mayHoldAtEnd) && TouchSet.conflict(needs, held());
  }

  /** As much of {@link #held} as a replay holds, once all its statements have ended. */
  public List<Touch> heldInReplay() {
    if (!hasLockless || mayHoldMore) {
      return held();
    }
    return TouchSet.union(
        transaction.actions.stream()
            .filter(it -> !it.stamping.locksNothing)
            .map(Action::locks)
            .toList());
  }

  /** All that it may have locked so far. */
  public List<Touch> held() {
    if (started == transaction.actions.size()) {
      return mayHoldAtEnd;
    }
    if (held == null) {
      held = new TouchSet();
    }
    while (counted < started) {
      held.addAll(transaction.actions.get(counted++).locks());
    }
    return held.toList();
  }
}
