package reprise.plan.build;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.capture.Captures;
import reprise.capture.block.BlockReader;
import reprise.plan.format.LaidOut;
import reprise.plan.format.PlanFolders;
import reprise.plan.input.BlockFetch;
import reprise.plan.input.Ranks;
import reprise.plan.stages.SegmentStages;
import reprise.plan.stages.Task;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/** Runs a segment's task on a planner. All that it makes goes to the vault. */
record SegmentRun(Env env, Vault vault, Task task) {
  /** Empty unless some planner has finished that chunk. */
  static CompletableFuture<Optional<LaidOut>> find(Vault vault, String folder, int chunk) {
    return Refusals.orElse(vault.get(folder, PlanFolders.laidOutKey(chunk)), Optional.empty())
        .thenApply(blob -> blob.map(LaidOut.CODEC::decode));
  }

  CompletableFuture<Task.Result> run(BuildAllowance memory) {
    return (task.again()
            ? completedFuture(Optional.<LaidOut>empty())
            : find(vault, task.job().folder(), task.id().index()))
        .thenCompose(
            earlier ->
                earlier.isPresent()
                    ? completedFuture(Task.Result.of(earlier.get()))
                    : memory.with(task.memory(), this::compute));
  }

  private CompletableFuture<Task.Result> compute() {
    Ranks.Slice own = requireNonNull(task.slice());
    Ranks.Slice context = task.context();
    var reads = new ArrayList<CompletableFuture<List<BlockReader>>>();
    if (context != null) {
      reads.add(fetch(context, BlockReader.Need.STAMPS));
    }
    reads.add(fetch(own, BlockReader.Need.CALLS));
    List<Ranks.Slice> slices = context == null ? List.of(own) : List.of(context, own);
    return Futures.all(reads)
        .thenCompose(blocks -> env.offload(() -> SegmentStages.run(task.job(), slices, blocks)))
        .thenCompose(this::store);
  }

  private CompletableFuture<List<BlockReader>> fetch(Ranks.Slice slice, BlockReader.Need need) {
    return BlockFetch.of(new Captures(env, vault), task.job().capture(), slice, need);
  }

  private CompletableFuture<Task.Result> store(Task.Output output) {
    String folder = task.job().folder();
    byte[] laidOut = LaidOut.CODEC.encode(requireNonNull(output.result().laidOut()));
    return Futures.forEach(
            TaskRun.batches(output.plan()), 2, batch -> vault.putRecomputable(folder, batch))
        .thenCompose(_ -> vault.put(folder, PlanFolders.laidOutKey(task.id().index()), laidOut))
        .thenApply(_ -> output.result());
  }
}
