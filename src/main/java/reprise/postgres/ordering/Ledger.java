package reprise.postgres.ordering;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import reprise.postgres.raw.Snapshot;

/** Accounts for the window's transaction IDs, so that a write past the gateways stands out. */
public final class Ledger {
  /** Covers the time from a statement's last reply to the end of its commit. */
  static final long SLACK_MICROS = 100_000;

  /**
   * A stretch in which a recorded transaction may have used IDs that no probe showed.
   *
   * @param until the server's clock when it had ended
   * @param nested true if those can only be subtransactions, which no snapshot lists as running
   */
  private record Claim(long lowest, long until, boolean nested) {}

  private final Snapshot first;
  private final long base;
  private final BitSet explained = new BitSet();
  private final BitSet maybeNested = new BitSet();
  private final BitSet seenRunning = new BitSet();
  private final List<Claim> claims = new ArrayList<>();
  private Snapshot latest;
  private long allowance;

  Ledger(Snapshot first) {
    this.first = first;
    latest = first;
    base = first.running().length == 0 ? first.xmax() : first.running()[0];
  }

  /** The IDs that ended in the window and that no recorded transaction explains. */
  public LongStream unexplained() {
    return LongStream.range(base, latest.xmax())
        .filter(xid -> latest.sees(xid) && !first.sees(xid) && !explained.get(bit(xid)))
        .filter(xid -> !maybeNested.get(bit(xid)) || seenRunning.get(bit(xid)));
  }

  /** How many of the unexplained IDs may be of recorded transactions that wrote no row. */
  public long allowance() {
    return allowance;
  }

  void allowOne() {
    allowance++;
  }

  /** No transaction that begins now gets a lower ID. */
  long lowestNext() {
    return latest.xmax();
  }

  void explain(long xid) {
    if (xid >= base) {
      explained.set(bit(xid));
    }
  }

  void claim(long lowest, long until, boolean nested) {
    claims.add(new Claim(Math.max(lowest, base), until, nested));
  }

  /** Takes the snapshots in their order, up to the capture's last. */
  void observe(Snapshot snapshot) {
    if (snapshot.finished() != latest.finished()) {
      Arrays.stream(snapshot.running()).forEach(xid -> seenRunning.set(bit(xid)));
    }
    latest = snapshot;
    for (Claim claim : claims) {
      if (claim.lowest < snapshot.xmax()) {
        (claim.nested ? maybeNested : explained).set(bit(claim.lowest), bit(snapshot.xmax()));
      }
    }
    claims.removeIf(claim -> claim.until < snapshot.clock());
  }

  private int bit(long xid) {
    return Math.toIntExact(xid - base);
  }
}
