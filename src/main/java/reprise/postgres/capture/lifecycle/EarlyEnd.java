package reprise.postgres.capture.lifecycle;

import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/** Finds a last snapshot for a capture among those of its own records. */
final class EarlyEnd {
  /** Gateways' times for one moment differ by less than this. */
  static final long MARGIN_MICROS = 50_000;

  private final long time;
  private final long unseen;

  /** The recorded commits from before the time that the latest snapshot does not see. */
  private final TreeSet<Long> later = new TreeSet<>();

  private @Nullable Snapshot latest;
  private long latestBegan;
  private boolean quiet;

  /**
   * The snapshot is from before {@code time}, and does not see the ID {@code unseen}, unless that
   * is 0.
   */
  EarlyEnd(long time, long unseen) {
    this.time = time;
    this.unseen = unseen;
    quiet = unseen == 0;
  }

  /** Takes the records in any order. */
  synchronized void take(Exchange record) {
    consider(record.before, record);
    consider(record.bound, record);
    consider(record.after, record);
    if (record.xid == 0 || record.start > time + MARGIN_MICROS) {
      return;
    }
    quiet &=
        Math.max(record.end, record.closing) < time - MARGIN_MICROS
            && !(record.is(Exchange.Flag.ABANDONED) && record.end > time - 4 * MARGIN_MICROS);
    if (record.is(Exchange.Flag.COMMITS) && (latest == null || !latest.sees(record.xid))) {
      later.add(record.xid);
    }
  }

  /**
   * Its clock is from before it was taken. Where no write was under way, it also sees the commits
   * that came after the last probe.
   */
  synchronized Optional<Snapshot> snapshot() {
    Snapshot seen = latest;
    if (seen == null) {
      return Optional.empty();
    }
    if (!quiet) {
      return Optional.of(
          new Snapshot(seen.xmax(), seen.running(), Math.min(latestBegan, seen.clock())));
    }
    long xmax = later.isEmpty() ? seen.xmax() : Math.max(seen.xmax(), later.last() + 1);
    long[] running =
        LongStream.concat(LongStream.of(seen.running()), LongStream.range(seen.xmax(), xmax))
            .filter(xid -> !later.contains(xid))
            .toArray();
    return Optional.of(new Snapshot(xmax, running, time));
  }

  /** The snapshot sees no transaction that began at this time or later. */
  synchronized long until() {
    return quiet || latest == null ? time : latest.clock() + 1;
  }

  private void consider(@Nullable Snapshot snapshot, Exchange record) {
    if (snapshot == null
        || snapshot.clock() >= time
        || record.start >= time
        || (unseen != 0 && snapshot.sees(unseen))) {
      return;
    }
    if (latest == null
        || snapshot.finished() > latest.finished()
        || (snapshot.finished() == latest.finished() && record.start > latestBegan)) {
      latest = snapshot;
      latestBegan = record.start;
      later.headSet(snapshot.xmax()).removeIf(snapshot::sees);
    }
  }
}
