package reprise.plan.input;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.capture.BlockInfo;
import reprise.capture.Captures;
import reprise.capture.block.BlockReader;
import reprise.capture.block.CallFormat;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.runtime.Futures;

/**
 * Fetches as much of each of a slice's blocks as a reader needs. Only a block itself says how much
 * that is, so it goes by the blocks so far, and fetches the rest of one if the guess was short.
 */
public final class BlockFetch {
  private static final int AHEAD = 16;
  private static final double MARGIN = 1.05;

  /** Keeps the start of each block that has been fetched. */
  public interface Cache {
    Cache NONE = new Cache() {};

    default CompletableFuture<Optional<byte[]>> get(String key) {
      return completedFuture(Optional.empty());
    }

    default CompletableFuture<?> put(String key, byte[] start) {
      return Futures.done();
    }
  }

  private final Captures captures;
  private final Cache cache;
  private final String folder;
  private final BlockReader.Need need;
  private long wholeBytes;
  private long neededBytes;

  private BlockFetch(Captures captures, Cache cache, String folder, BlockReader.Need need) {
    this.captures = captures;
    this.cache = cache;
    this.folder = folder;
    this.need = need;
  }

  public static CompletableFuture<List<BlockReader>> of(
      Captures captures, String folder, Ranks.Slice slice, BlockReader.Need need) {
    return of(captures, Cache.NONE, folder, slice, need);
  }

  public static CompletableFuture<List<BlockReader>> of(
      Captures captures, Cache cache, String folder, Ranks.Slice slice, BlockReader.Need need) {
    return new BlockFetch(captures, cache, folder, need).each(slice, block -> block);
  }

  /** Only fills the cache, and so holds few blocks at once. */
  public static CompletableFuture<?> into(
      Captures captures, Cache cache, String folder, Ranks.Slice slice, BlockReader.Need need) {
    return new BlockFetch(captures, cache, folder, need).each(slice, _ -> Done.DONE);
  }

  private <T> CompletableFuture<List<T>> each(Ranks.Slice slice, Function<BlockReader, T> take) {
    List<BlockInfo> blocks = slice.blocks();
    if (blocks.isEmpty()) {
      return completedFuture(List.of());
    }
    CompletableFuture<BlockReader> first = read(blocks.getFirst(), Integer.MAX_VALUE);
    return first.thenCompose(
        _ ->
            Prefetch.list(
                blocks.size(),
                AHEAD,
                i -> (i == 0 ? first : guess(blocks.get(i))).thenApply(take)));
  }

  private CompletableFuture<BlockReader> guess(BlockInfo block) {
    return read(block, (int) (MARGIN * block.bytes() * neededBytes / wholeBytes));
  }

  private CompletableFuture<BlockReader> read(BlockInfo block, int maxBytes) {
    return cache
        .get(block.key())
        .thenCompose(
            cached -> {
              byte[] start = cached.orElse(CallFormat.NO_BYTES);
              return BlockReader.lengthFor(need, start) >= 0
                  ? completedFuture(start)
                  : extend(block, start, maxBytes)
                      .thenCompose(longer -> cache.put(block.key(), longer).thenApply(_ -> longer));
            })
        .thenApply(start -> reader(block, start));
  }

  private CompletableFuture<byte[]> extend(BlockInfo block, byte[] start, int maxBytes) {
    return captures
        .readBlock(folder, block.key(), start.length, maxBytes)
        .thenCompose(
            more -> {
              byte[] longer =
                  start.length == 0
                      ? more
                      : new ByteWriter(start.length + more.length).raw(start).raw(more).toArray();
              return longer.length < maxBytes || BlockReader.lengthFor(need, longer) >= 0
                  ? completedFuture(longer)
                  : extend(block, longer, Integer.MAX_VALUE);
            });
  }

  private BlockReader reader(BlockInfo block, byte[] start) {
    int length = BlockReader.lengthFor(need, start);
    if (length < 0) {
      // A whole block that falls short is damaged, and the reader says how.
      return new BlockReader(start);
    }
    wholeBytes += block.bytes();
    neededBytes += length;
    return new BlockReader(Arrays.copyOf(start, length));
  }
}
