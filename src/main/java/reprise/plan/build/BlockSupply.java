package reprise.plan.build;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.capture.Captures;
import reprise.capture.block.BlockReader;
import reprise.plan.input.BlockFetch;
import reprise.plan.input.Ranks;
import reprise.plan.stages.StageJob;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/**
 * The capture's blocks, for one planner's tasks. Across a network it keeps what the ordering has
 * read of a chunk, and fetches the rest during the stages that need no recorder. So the recorders
 * send each byte once, and the layout does not wait for them.
 */
final class BlockSupply {
  private static final int CHUNKS_AT_ONCE = 2;

  private record Chunk(String folder, long first) {}

  private final Captures captures;
  private final Spill spill;
  private final boolean keeps;
  private final BuildAllowance turns;
  private final Map<Chunk, CompletableFuture<?>> prefetching = new HashMap<>();

  /** {@code keeps} is false beside a recorder, where a second copy would only cost disk. */
  BlockSupply(Env env, Vault vault, Spill spill, boolean keeps) {
    captures = new Captures(env, vault);
    this.spill = spill;
    this.keeps = keeps;
    turns = new BuildAllowance(env, CHUNKS_AT_ONCE);
  }

  CompletableFuture<List<BlockReader>> read(
      StageJob job, Ranks.Slice slice, BlockReader.Need need) {
    return prefetching
        .getOrDefault(new Chunk(job.folder(), slice.first()), Futures.done())
        .thenCompose(_ -> BlockFetch.of(captures, cache(job), job.capture(), slice, need));
  }

  void prefetchCalls(StageJob job, Ranks.Slice slice) {
    var chunk = new Chunk(job.folder(), slice.first());
    if (keeps && !prefetching.containsKey(chunk)) {
      CompletableFuture<?> done =
          turns
              .with(
                  1,
                  () ->
                      BlockFetch.into(
                          captures, cache(job), job.capture(), slice, BlockReader.Need.CALLS))
              .handle((_, _) -> chunk);
      prefetching.put(chunk, done);
      done.thenRun(() -> prefetching.remove(chunk));
    }
  }

  private BlockFetch.Cache cache(StageJob job) {
    return keeps ? new Kept(job, spill) : BlockFetch.Cache.NONE;
  }

  private record Kept(StageJob job, Spill spill) implements BlockFetch.Cache {
    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
      return spill.read(new PlannerCalls.Name(job.folder(), key));
    }

    @Override
    public CompletableFuture<?> put(String key, byte[] start) {
      return spill.keep(new PlannerCalls.Copy(job, Map.of(key, start), null));
    }
  }
}
