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
  /** A replay runs two at once, and rows take more room in the store than in a block. */
  private static final int PER_WRITE_AHEAD = 4;

  private final long[] ends;
  private final LongArrayList sizes = new LongArrayList();

  /** For a database with that {@link TestDatabase#writeAhead}. */
  public Stretches(List<ChangeBlock> blocks, long writeAhead) {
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

  public long bytes(int stretch) {
    return sizes.getLong(stretch);
  }
}
