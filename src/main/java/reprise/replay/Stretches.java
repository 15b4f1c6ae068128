package reprise.replay;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.TreeMap;
import reprise.capture.ChangeBlock;
import reprise.capture.ChangeWriter;

/**
 * Divides a capture's commits, by their numbers, into stretches that wrote about equally much.
 * Blocks of row changes overlap, one for each gateway, so each one's size is spread over its
 * numbers. What it has beyond the usual size is of the large commit that ended it, which also ends
 * its stretch.
 */
public final class Stretches {
  /**
   * The store has three times its write-ahead for the two that run at once, and a narrow row takes
   * nine times as much there as in a block.
   */
  private static final int PAIRS_PER_WRITE_AHEAD = 3;

  private static final int PER_WRITE_AHEAD = 8;

  private final long writeAhead;
  private final long[] ends;
  private final LongArrayList sizes = new LongArrayList();

  /** For a database with that {@link TestDatabase#writeAhead}. */
  public Stretches(List<ChangeBlock> blocks, long writeAhead) {
    this.writeAhead = writeAhead;
    var slopes = new TreeMap<Long, Double>();
    var lumps = new HashMap<Long, Long>();
    for (ChangeBlock block : blocks) {
      long spread = Math.min(block.plainBytes(), ChangeWriter.BLOCK_BYTES);
      double slope = (double) spread / (block.highest() - block.lowest() + 1);
      slopes.merge(block.lowest() - 1, slope, Double::sum);
      slopes.merge(block.highest(), -slope, Double::sum);
      lumps.merge(block.highest(), block.plainBytes() - spread, Long::sum);
    }
    long full = writeAhead / PER_WRITE_AHEAD;
    var found = new LongArrayList();
    long at = -1;
    double slope = 0;
    double bytes = 0;
    for (var change : slopes.entrySet()) {
      while (at < change.getKey()) {
        long left = change.getKey() - at;
        long step =
            slope > 0 ? Math.clamp((long) Math.ceil((full - bytes) / slope), 1, left) : left;
        at += step;
        bytes += step * slope + lumps.getOrDefault(at, 0L);
        if (bytes >= full) {
          found.add(at);
          sizes.add((long) bytes);
          bytes = 0;
        }
      }
      slope += change.getValue();
    }
    found.add(Long.MAX_VALUE);
    sizes.add((long) bytes);
    ends = found.toLongArray();
  }

  /** The stretch that holds a commit. */
  public int of(long number) {
    int at = Arrays.binarySearch(ends, number);
    return at >= 0 ? at : -at - 1;
  }

  public boolean isLast(int stretch) {
    return stretch == ends.length - 1;
  }

  /** The number of its last commit, unless it is the last stretch. */
  public long end(int stretch) {
    return ends[stretch];
  }

  /** Whether there is a next one, and room for both. */
  public boolean runsWithNext(int stretch) {
    return !isLast(stretch)
        && sizes.getLong(stretch) + sizes.getLong(stretch + 1)
            <= writeAhead / PAIRS_PER_WRITE_AHEAD;
  }
}
