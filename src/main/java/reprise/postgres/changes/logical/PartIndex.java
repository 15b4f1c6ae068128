package reprise.postgres.changes.logical;

import com.github.benmanes.caffeine.cache.Cache;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import reprise.model.ByteReader;
import reprise.postgres.raw.Snapshot;
import reprise.runtime.Caches;

/**
 * Tells which parts of a {@link RowLog} have which transactions, of those that a snapshot does not
 * see. It reads only as far as it must, and takes 4 bytes of {@link SpillSpace} for each ID.
 * Several threads may use it at once.
 */
final class PartIndex {
  private static final int PARTS_AT_ONCE = 16;

  /** So that a process reads a log once, however many slices it prepares. */
  private static final Cache<Key, PartIndex> SHARED = Caches.ofSize(4);

  /** A log that grows keeps its parts, as long as one gateway reads it. */
  private record Key(String folder, List<Bookmark.Takeover> readers, long xmax, long clock) {
    static Key of(RowLog log, Snapshot first) {
      return new Key(log.folder(), log.seal.takeovers(), first.xmax(), first.clock());
    }
  }

  private final Snapshot first;
  private int parts;

  private long lowest;

  /** For each ID from the lowest on, its first part plus one, or 0. */
  private final SpillingInts firstParts = new SpillingInts();

  /** The lowest and the highest ID in each part that has been read. */
  private final List<LongSummaryStatistics> ranges = new ArrayList<>();

  private volatile boolean complete;

  PartIndex(Snapshot first, int parts) {
    this.first = first;
    lowest = first.lowestUnseen();
    this.parts = parts;
    complete = parts == 0;
  }

  static PartIndex shared(RowLog log, Snapshot first) {
    PartIndex index = SHARED.get(Key.of(log, first), _ -> new PartIndex(first, log.parts()));
    index.expect(log.parts());
    return index;
  }

  /** For a log that has grown to this many parts. */
  synchronized void expect(int all) {
    parts = Math.max(parts, all);
    complete = ranges.size() == parts;
  }

  /** Takes the next part. */
  synchronized void add(byte[] blob) {
    add(Part.xids(new ByteReader(blob)));
  }

  /** Takes a part's transactions, if that is the next. */
  synchronized void offer(int part, IntList xids) {
    if (part == ranges.size()) {
      add(xids);
    }
  }

  private void add(IntList xids) {
    var range = new LongSummaryStatistics();
    for (int i = 0; i < xids.size(); i++) {
      long xid = first.widen(xids.getInt(i));
      if (!first.sees(xid)) {
        range.accept(xid);
        if (xid >= lowest) {
          firstParts.setIfZero(place(xid), ranges.size() + 1);
        }
      }
    }
    ranges.add(range);
    complete = ranges.size() == parts;
  }

  /** Lower IDs then take no space, and are slow to find. Nothing may be asked meanwhile. */
  synchronized void forgetBelow(long xid) {
    if (xid > lowest) {
      firstParts.dropFirst(place(xid));
      lowest = xid;
    }
  }

  /** Gives the parts from one number up to another. */
  interface Reader {
    Stream<byte[]> blobs(int from, int to);
  }

  /** It is -1 if the transaction is in none. */
  int firstPartOf(long xid, Reader log) {
    if (first.sees(xid)) {
      return -1;
    }
    if (xid < lowest) {
      return search(xid, log);
    }
    return complete ? known(xid) : readUpTo(xid, log);
  }

  /** False only for a part that has been read, and has none of those transactions. */
  boolean mayHave(int part, LongPredicate wanted) {
    LongSummaryStatistics range;
    synchronized (this) {
      if (part >= ranges.size()) {
        return true;
      }
      range = ranges.get(part);
    }
    return LongStream.rangeClosed(range.getMin(), range.getMax()).anyMatch(wanted);
  }

  private synchronized int readUpTo(long xid, Reader log) {
    while (known(xid) < 0 && !complete) {
      log.blobs(ranges.size(), Math.min(parts, ranges.size() + PARTS_AT_ONCE))
          .forEachOrdered(this::add);
    }
    return known(xid);
  }

  private synchronized int search(long xid, Reader log) {
    return IntStream.range(0, ranges.size())
        .filter(part -> ranges.get(part).getMin() <= xid && xid <= ranges.get(part).getMax())
        .filter(
            part ->
                log.blobs(part, part + 1)
                    .anyMatch(blob -> Part.xids(new ByteReader(blob)).contains((int) xid)))
        .findFirst()
        .orElse(-1);
  }

  private int known(long xid) {
    return place(xid) < firstParts.size() ? firstParts.getInt(place(xid)) - 1 : -1;
  }

  private int place(long xid) {
    return Math.toIntExact(xid - lowest);
  }
}
