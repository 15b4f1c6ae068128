package reprise.postgres.state.advance;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import reprise.model.Failure;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowObstacle;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.cut.Cuts;
import reprise.postgres.state.describe.RecoveryPoint;

/**
 * Chooses the commits that bring a clone to a cut. A clone has the WAL's first commits, and those
 * need not be any cut, since commits become visible in another order.
 */
record TopUp(
    History history, RecoveryPoint point, Snapshot first, Snapshot last, Supplier<Cuts> cuts) {

  /** The first allowed cut, or nearly so, that has the history's first {@code count} commits. */
  long positionAfter(int count) {
    if (!history.xids(0, count).allMatch(last::sees)) {
      throw point.refuse("the clone has production's commits from after the capture's end");
    }
    var inWindow = LongOpenHashSet.toSet(history.xids(0, count).filter(xid -> !first.sees(xid)));
    if (inWindow.isEmpty()) {
      return 1;
    }
    Cuts all = cuts.get();
    long least = cutAfter(all, inWindow);
    for (long ahead = 0; ahead < 2 * all.end; ahead = 2 * ahead + 1) {
      long cut = all.allowed(Math.min(least + ahead, all.end - 1));
      if (cut >= least && all.redefinitions(1, cut).isEmpty()) {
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
        Optional<RowObstacle> obstacle = history.keys.obstacle(change.table(), change.kind());
        if (obstacle.isPresent() && change.kind() != RowChange.Kind.TRUNCATE) {
          throw Failure.refused(
              "the clone lacks transaction %d, which %s, so its row changes cannot be applied. Recover a new clone to a later time, or capture without --no-copy"
                  .formatted(xid, obstacle.get().describe()));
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
        LongOpenHashSet.toSet(
            position == 1 ? LongStream.empty() : cuts.get().index.commits(1, position));
    return xid -> first.sees(xid) || earlier.contains(xid);
  }

  /** It doubles its steps while some are left beyond them, and then halves them. */
  private static long cutAfter(Cuts all, LongOpenHashSet commits) {
    long cut = 1;
    long left = commits.size();
    for (long step = 1 << 16; step > 0 && cut < all.end; ) {
      long passed = all.index.commits(cut, cut + step).filter(commits::contains).count();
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
