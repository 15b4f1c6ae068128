package reprise.postgres.capture.lifecycle;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.changes.wal.WalTransaction;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.stored.SegmentManifest;

/**
 * The transactions that may have set a sequence back, and that the order has not shown to be
 * recorded ones. It reads the WAL only once it is asked.
 */
final class SequenceMovers {
  /** Stands for one that has no ID, and for any that no gateway recorded. */
  private static final long UNRECORDED = -1;

  private final Snapshot first;
  private final WalCommits.SequenceTrail trail = new WalCommits.SequenceTrail();
  private final List<WalCommits> unread = new ArrayList<>();

  /** Those that committed, and for which the WAL shows any change to a sequence. */
  private final LongSet committed = new LongOpenHashSet();

  private final LongSet settingBack = new LongOpenHashSet();

  SequenceMovers(Snapshot first) {
    this.first = first;
  }

  /** Takes the WAL's next parts. */
  void add(WalCommits parts) {
    unread.add(parts);
  }

  /** Those that can have done so before a manifest's seam. */
  LongStream before(SegmentManifest limit) {
    read();
    return LongStream.concat(
        committed.longStream().filter(limit.seam()::sees),
        settingBack.longStream().filter(xid -> limit.last() || xid < limit.nextXid()));
  }

  /** {@code ordered} sees only transactions that have ended in the order. */
  void settle(Snapshot ordered, LongPredicate recorded) {
    read();
    boolean unrecorded = false;
    for (LongSet xids : List.of(committed, settingBack)) {
      xids.removeIf(recorded);
      unrecorded |= xids.removeIf((long xid) -> ordered.sees(xid));
    }
    if (unrecorded) {
      settingBack.add(UNRECORDED);
    }
  }

  private void read() {
    for (WalCommits parts : unread) {
      parts.forEach(
          writer -> {
            long xid = first.widen(writer.xid());
            if (writer.has(WalTransaction.Mark.SEQUENCE) && !first.sees(xid)) {
              committed.add(xid);
            }
          });
      parts
          .setBacks(trail)
          .forEach(xid -> settingBack.add(xid == 0 ? UNRECORDED : first.widen(xid)));
    }
    unread.clear();
  }
}
