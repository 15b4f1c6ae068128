package reprise.replay;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import reprise.capture.ChangeBlock;

/**
 * Divides a capture's commits, by their numbers, into stretches that wrote about equally much. A
 * large commit ends its block of row changes, and so its stretch.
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
    var found = new LongArrayList();
    long bytes = 0;
    for (ChangeBlock block :
        blocks.stream().sorted(Comparator.comparingLong(ChangeBlock::highest)).toList()) {
      bytes += block.plainBytes();
      if (bytes >= writeAhead / PER_WRITE_AHEAD) {
        found.add(block.highest());
        sizes.add(bytes);
        bytes = 0;
      }
    }
    found.add(Long.MAX_VALUE);
    sizes.add(bytes);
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
