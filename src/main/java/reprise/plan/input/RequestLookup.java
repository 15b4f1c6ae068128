package reprise.plan.input;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.block.BlockReader;
import reprise.runtime.Env;

/**
 * Reads chosen requests of a capture.
 *
 * @param folder the capture's
 */
public record RequestLookup(Env env, Captures captures, String folder, Ranks ranks) {
  /** IDs closer than this are read from the capture together, up to a longest stretch. */
  private static final int NEAR = 16_384;

  private static final int LONGEST_STRETCH = 131_072;

  public static CompletableFuture<RequestLookup> of(Env env, Captures captures, Manifest capture) {
    return captures
        .blocks(capture)
        .thenCompose(blocks -> env.offload(() -> new Ranks(blocks)))
        .thenApply(ranks -> new RequestLookup(env, captures, capture.folder(), ranks));
  }

  /**
   * @param ids sorted
   * @param decode gives a value for each request of a block, off the loop
   */
  public <T> CompletableFuture<List<T>> read(
      List<Long> ids, BlockReader.Need need, Function<BlockReader, List<T>> decode) {
    var stretches = new ArrayList<List<Long>>();
    for (int from = 0, to = 1; from < ids.size(); to++) {
      if (to == ids.size()
          || ids.get(to) - ids.get(to - 1) > NEAR
          || ids.get(to) - ids.get(from) > LONGEST_STRETCH) {
        stretches.add(ids.subList(from, to));
        from = to;
      }
    }
    return Prefetch.list(stretches.size(), 4, i -> readStretch(stretches.get(i), need, decode))
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  private <T> CompletableFuture<List<T>> readStretch(
      List<Long> ids, BlockReader.Need need, Function<BlockReader, List<T>> decode) {
    Ranks.Slice slice = ranks.slice(ids.getFirst(), ids.getLast());
    return BlockFetch.of(captures, folder, slice, need)
        .thenCompose(blocks -> env.offload(() -> pick(ids, slice, blocks, decode)));
  }

  private static <T> List<T> pick(
      List<Long> ids,
      Ranks.Slice slice,
      List<BlockReader> blocks,
      Function<BlockReader, List<T>> decode) {
    var picked = new ArrayList<T>();
    MergedBlocks.visit(
        slice,
        blocks,
        (block, _, _) -> {
          var decoded = new ArrayList<T>();
          return (id, at) -> {
            while (picked.size() < ids.size() && ids.get(picked.size()) == id) {
              if (decoded.isEmpty()) {
                decoded.addAll(decode.apply(block));
              }
              picked.add(decoded.get(at));
            }
          };
        });
    return picked;
  }
}
