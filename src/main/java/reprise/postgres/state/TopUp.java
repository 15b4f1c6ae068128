package reprise.postgres.state;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import reprise.model.Failure;
import reprise.postgres.base.RecoveryPoint;
import reprise.postgres.cuts.CutIndex;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.rows.RowChange;

/**
 * Chooses the commits that bring a clone to a cut. A clone has the WAL's first commits, and those
 * need not be any cut, since commits become visible in another order.
 *
 * @param allowedCut gives the last allowed cut up to a request
 */
record TopUp(
    History history,
    RecoveryPoint point,
    Snapshot first,
    Snapshot last,
    Supplier<CutIndex> cuts,
    LongUnaryOperator allowedCut) {
  private static final long HIGHEST_POSITION = 1L << 36;

  /** The first allowed cut, or nearly so, that has the history's first {@code count} commits. */
  long positionAfter(int count) {
    if (!history.xids(0, count).allMatch(last::sees)) {
      throw point.refuse("the clone has production's commits from after the capture's end");
    }
    var inWindow = LongOpenHashSet.toSet(history.xids(0, count).filter(xid -> !first.sees(xid)));
    if (inWindow.isEmpty()) {
      return 1;
    }
    long least = cutAfter(inWindow);
    for (long ahead = 0; ahead < HIGHEST_POSITION; ahead = 2 * ahead + 1) {
      long cut = allowedCut.applyAsLong(least + ahead);
      if (cut >= least) {
        return cut;
      }
    }
    throw point.refuse("the clone is from inside the capture, and no stretch can begin after it");
  }

  /** The commits before a cut that such a clone lacks. Refused unless they can be made again. */
  List<Long> missing(int count, long position) {
    List<Long> missing =
        history.xids(count, history.size()).filter(before(position)).boxed().toList();
    for (long xid : missing) {
      for (RowChange change : history.changes(xid)) {
        String obstacle = history.keys.obstacle(change.table(), change.kind());
        if (!obstacle.isEmpty() && change.kind() != RowChange.Kind.TRUNCATE) {
          throw Failure.refused(
              "the clone lacks transaction %d, which %s, so its row changes cannot be applied. Recover a new clone to a later time, or capture without --no-copy"
                  .formatted(xid, obstacle));
        }
      }
    }
    return missing;
  }

  /** The commits from a cut to the capture's end. */
  LongStream from(long position) {
    return history.xids(0, history.size()).filter(last::sees).filter(before(position).negate());
  }

  private LongPredicate before(long position) {
    var earlier =
        LongOpenHashSet.toSet(position == 1 ? LongStream.empty() : cuts.get().commits(1, position));
    return xid -> first.sees(xid) || earlier.contains(xid);
  }

  /** It doubles its steps while some are left beyond them, and then halves them. */
  private long cutAfter(LongOpenHashSet commits) {
    CutIndex index = cuts.get();
    long cut = 1;
    long left = commits.size();
    for (long step = 1 << 16; step > 0 && cut < HIGHEST_POSITION; ) {
      long passed = index.commits(cut, cut + step).filter(commits::contains).count();
      if (passed < left) {
        cut += step;
        left -= passed;
        step *= 2;
      } else {
        step /= 2;
      }
    }
    return cut + 1;
  }
}
