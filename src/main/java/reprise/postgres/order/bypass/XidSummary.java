package reprise.postgres.order.bypass;

import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import reprise.postgres.analysis.footprint.RowBalance;
import reprise.postgres.order.bypass.RecordedXids.Unseen;
import reprise.postgres.raw.Snapshot;

/**
 * What {@link RecordedXids} holds once the order is complete. Its bits count from {@link #base}.
 *
 * @param unapplied the bypass commits whose row changes cannot be applied, each with its name and
 *     why
 * @param upkeep by the ID of a bypass commit, the relations that a replay truncates or has upkeep
 *     for
 * @param drops whether a recorded transaction may have dropped something from the schema
 * @param committingCalls how many CALLs and DOs may have committed inside
 * @param firstCall when the first of those began, or {@code Long.MAX_VALUE}
 * @param firstSharing the same for those that had a transaction in common with other statements of
 *     a pipeline
 */
public record XidSummary(
    Snapshot first,
    Snapshot last,
    BitSet recorded,
    BitSet shown,
    BitSet applied,
    Map<Unseen, BitSet> claimed,
    Map<Long, String> unapplied,
    Map<Long, Set<String>> upkeep,
    FilelessObjects fileless,
    RowBalance.Totals balance,
    boolean drops,
    long committingCalls,
    long firstCall,
    long firstSharing) {
  /** No ID of the window is lower. */
  public long base() {
    return first.lowestUnseen();
  }

  /** The whole ID that has these low 32 bits. */
  public long widen(int xid) {
    return first.widen(xid);
  }

  /** Whether the ID ended in the window, and no probe showed it as a recorded commit's. */
  public boolean isBypassCommit(long xid) {
    return endsInWindow(xid) && !recorded.get(bit(xid));
  }

  /**
   * Whether an ID that was rolled back can be no recorded request's. One from {@code lowestUnseen}
   * on may be that of a subtransaction in a statement that outlasts the capture.
   */
  public boolean isBypassRollback(long xid) {
    return xid >= first.xmax()
        && xid < last.lowestUnseen()
        && !passedAGateway(xid)
        && !mayBe(Unseen.UNDONE, xid);
  }

  public boolean endsInWindow(long xid) {
    return last.sees(xid) && !first.sees(xid);
  }

  /**
   * Whether the bypass commit is a recorded transaction, whose gateway did not hear of its commit.
   */
  public boolean passedAGateway(long xid) {
    return shown.get(bit(xid));
  }

  /** Whether a replay makes the bypass commit's changes to logged tables. */
  public boolean isApplied(long xid) {
    return applied.get(bit(xid));
  }

  public LongStream bypassCommits() {
    return LongStream.range(base(), last.xmax()).filter(this::isBypassCommit);
  }

  public boolean mayBe(Unseen work, long xid) {
    return Objects.requireNonNull(claimed.get(work)).get(bit(xid));
  }

  private int bit(long xid) {
    return Math.toIntExact(xid - base());
  }
}
