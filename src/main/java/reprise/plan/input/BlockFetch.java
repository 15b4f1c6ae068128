package reprise.plan.input;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.capture.BlockInfo;
import reprise.capture.Captures;
import reprise.capture.block.BlockReader;

/**
 * Fetches as much of each of a slice's blocks as a reader needs. Only a block itself says how much
 * that is, so it goes by the blocks so far, and fetches one whole if the guess was short.
 */
public final class BlockFetch {
  private static final int AHEAD = 16;
  private static final double MARGIN = 1.05;

  private final Captures captures;
  private final String folder;
  private final BlockReader.Need need;
  private long wholeBytes;
  private long neededBytes;

  private BlockFetch(Captures captures, String folder, BlockReader.Need need) {
    this.captures = captures;
    this.folder = folder;
    this.need = need;
  }

  public static CompletableFuture<List<BlockReader>> of(
      Captures captures, String folder, Ranks.Slice slice, BlockReader.Need need) {
    var fetch = new BlockFetch(captures, folder, need);
    List<BlockInfo> blocks = slice.blocks();
    if (blocks.isEmpty()) {
      return completedFuture(List.of());
    }
    CompletableFuture<BlockReader> first = fetch.read(blocks.getFirst(), Integer.MAX_VALUE);
    return first.thenCompose(
        _ -> Prefetch.list(blocks.size(), AHEAD, i -> i == 0 ? first : fetch.guess(blocks.get(i))));
  }

  private CompletableFuture<BlockReader> guess(BlockInfo block) {
    return read(block, (int) (MARGIN * block.bytes() * neededBytes / wholeBytes));
  }

  private CompletableFuture<BlockReader> read(BlockInfo block, int maxBytes) {
    return captures
        .readBlock(folder, block.key(), maxBytes)
        .thenCompose(
            start -> {
              int length = BlockReader.lengthFor(need, start);
              if (length < 0) {
                // A whole block that falls short is damaged, and the reader says how.
                return start.length < maxBytes
                    ? completedFuture(new BlockReader(start))
                    : read(block, Integer.MAX_VALUE);
              }
              wholeBytes += block.bytes();
              neededBytes += length;
              return completedFuture(new BlockReader(Arrays.copyOf(start, length)));
            });
  }
}
