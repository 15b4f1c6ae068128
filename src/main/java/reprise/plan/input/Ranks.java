package reprise.plan.input;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import reprise.capture.BlockInfo;
import reprise.model.OrderKey;

/**
 * Finds the blocks that hold a range of request IDs, from the blocks' key ranges alone. A request's
 * ID is above the count of all blocks that end before its block starts, and at most the count of
 * all blocks that start before its block ends.
 */
public final class Ranks {
  /**
   * The IDs from {@code first} to {@code last}.
   *
   * @param blocks hold them all, and maybe others on either side. Sorted by lowest key.
   * @param skipped the requests below {@code first} that are in none of these blocks
   */
  public record Slice(long first, long last, long skipped, List<BlockInfo> blocks) {
    public long bytes() {
      return blocks.stream().mapToLong(BlockInfo::bytes).sum();
    }
  }

  private final List<BlockInfo> blocks;
  private final List<BlockInfo> byHighest;
  private final long[] countBefore;
  private final long[] countEnded;
  private final long[] lowestId;
  private final long[] highestId;
  private final long[] highestIdSoFar;

  /** The blocks must be sorted by their lowest keys. */
  public Ranks(List<BlockInfo> blocks) {
    this.blocks = blocks;
    int size = blocks.size();
    byHighest = blocks.stream().sorted(Comparator.comparing(BlockInfo::highest)).toList();
    countBefore = runningCounts(blocks);
    countEnded = runningCounts(byHighest);
    lowestId = new long[size];
    highestId = new long[size];
    highestIdSoFar = new long[size];
    for (int i = 0; i < size; i++) {
      BlockInfo block = blocks.get(i);
      lowestId[i] = 1 + surelyBefore(block.lowest());
      highestId[i] = possiblyUpTo(block.highest());
      highestIdSoFar[i] = Math.max(highestId[i], i == 0 ? 0 : highestIdSoFar[i - 1]);
    }
  }

  public long requests() {
    return countBefore[blocks.size()];
  }

  /** How many requests at least have lower keys. */
  public long surelyBefore(OrderKey key) {
    return countEnded[firstWhere(i -> byHighest.get(i).highest().compareTo(key) >= 0)];
  }

  /** How many requests at most have no higher keys. */
  public long possiblyUpTo(OrderKey key) {
    return countBefore[firstWhere(i -> blocks.get(i).lowest().compareTo(key) > 0)];
  }

  public Slice slice(long first, long last) {
    int from = firstWhere(i -> highestIdSoFar[i] >= first);
    long skipped = countBefore[from];
    var chosen = new ArrayList<BlockInfo>();
    for (int i = from; i < blocks.size() && lowestId[i] <= last; i++) {
      if (highestId[i] >= first) {
        chosen.add(blocks.get(i));
      } else {
        skipped += blocks.get(i).requests();
      }
    }
    return new Slice(first, last, skipped, chosen);
  }

  private int firstWhere(IntPredicate holdsFromThereOn) {
    int low = 0;
    int high = blocks.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (holdsFromThereOn.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private static long[] runningCounts(List<BlockInfo> blocks) {
    var counts = new long[blocks.size() + 1];
    for (int i = 0; i < blocks.size(); i++) {
      counts[i + 1] = counts[i] + blocks.get(i).requests();
    }
    return counts;
  }
}
