package reprise.plan.build;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import reprise.capture.Captures;
import reprise.capture.block.BlockReader;
import reprise.capture.block.CallFormat;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.input.BlockFetch;
import reprise.plan.input.Prefetch;
import reprise.plan.input.Ranks;
import reprise.plan.stages.ChunkLayout;
import reprise.plan.stages.ChunkOrder;
import reprise.plan.stages.ChunkScan;
import reprise.plan.stages.Job;
import reprise.plan.stages.ObjectSeam;
import reprise.plan.stages.SessionSeam;
import reprise.plan.stages.Stage;
import reprise.plan.stages.Task;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/**
 * Runs one task: reads its inputs, computes off the loop and stores its outputs. Its result is
 * stored last, so a task with a stored result has finished, and no reader sees a part of one.
 */
final class TaskRun {
  private static final Codec<Task.Result> RESULT = Task.RUN.reply();
  private static final int BATCH_BYTES = 4 << 20;
  private static final int READS_AHEAD = 32;

  private final Env env;
  private final Vault vault;
  private final Task task;
  private final Job job;
  private final int index;
  private final List<Task.Id> lost = new ArrayList<>();

  TaskRun(Env env, Vault vault, Task task) {
    this.env = env;
    this.vault = vault;
    this.task = task;
    this.job = task.job();
    this.index = task.id().index();
  }

  /** A recomputable blob that cannot be read counts as lost, whatever the cause. */
  static CompletableFuture<Optional<byte[]>> orLost(CompletableFuture<Optional<byte[]>> read) {
    return read.exceptionallyCompose(
        error ->
            Failure.unwrap(error) instanceof Failure
                ? completedFuture(Optional.empty())
                : failedFuture(error));
  }

  /** The result of an earlier run of the task, if it may be used. */
  CompletableFuture<Optional<Task.Result>> earlierResult() {
    return task.again()
        ? completedFuture(Optional.empty())
        : orLost(vault.get(job.workFolder(), resultKey()))
            .thenApply(blob -> blob.map(RESULT::decode));
  }

  CompletableFuture<Task.Result> run(Allowance reading, Allowance storing) {
    return reading
        .with(1, this::prepare)
        .thenCompose(
            computation ->
                lost.isEmpty()
                    ? env.offload(computation)
                        .thenCompose(output -> storing.with(1, () -> store(output)))
                    : completedFuture(new Task.Result(lost, 0, List.of(), Map.of(), null)));
  }

  /** Reads the inputs, and returns what is left to compute. */
  private CompletableFuture<Callable<Task.Output>> prepare() {
    return switch (task.id().stage()) {
      case ORDER ->
          blocks(BlockReader.Need.STAMPS)
              .thenApply(blocks -> () -> ChunkOrder.run(job, index, slice(), blocks));
      case SCAN ->
          input(Stage.ORDER, index)
              .thenApply(stamps -> () -> ChunkScan.run(job, index, task.survey(), stamps));
      case OBJECTS ->
          inputs(Stage.SCAN).thenApply(exports -> () -> ObjectSeam.run(job, index, exports));
      case SESSIONS ->
          inputs(Stage.SCAN)
              .thenCombine(
                  inputs(Stage.OBJECTS),
                  (local, crossing) -> () -> SessionSeam.run(job, index, local, crossing));
      case LAYOUT ->
          blocks(BlockReader.Need.CALLS)
              .thenCombine(
                  inputs(Stage.SESSIONS),
                  (blocks, edges) -> () -> ChunkLayout.run(job, index, slice(), blocks, edges));
    };
  }

  private Ranks.Slice slice() {
    return Objects.requireNonNull(task.slice());
  }

  private CompletableFuture<List<BlockReader>> blocks(BlockReader.Need need) {
    return BlockFetch.of(new Captures(env, vault), job.capture(), slice(), need);
  }

  /** What each task of an earlier stage left for this one. */
  private CompletableFuture<List<byte[]>> inputs(Stage from) {
    return Prefetch.list(from.tasks(job), READS_AHEAD, producer -> input(from, producer));
  }

  /** A lost input reads as empty, so that one run finds all that are lost. */
  private CompletableFuture<byte[]> input(Stage from, int producer) {
    return orLost(vault.get(job.workFolder(), from.key(producer, task.id().stage(), index)))
        .thenApply(
            blob -> {
              if (blob.isEmpty()) {
                lost.add(new Task.Id(from, producer));
              }
              return blob.orElse(CallFormat.NO_BYTES);
            });
  }

  private CompletableFuture<Task.Result> store(Task.Output output) {
    Task.Result result = output.result();
    return putAll(job.folder(), output.plan())
        .thenCompose(_ -> putAll(job.workFolder(), output.work()))
        .thenCompose(_ -> putAll(job.workFolder(), Map.of(resultKey(), RESULT.encode(result))))
        .thenApply(_ -> result);
  }

  private CompletableFuture<Done> putAll(String folder, Map<String, byte[]> blobs) {
    var batches = new ArrayList<Map<String, byte[]>>();
    long bytes = BATCH_BYTES;
    for (Map.Entry<String, byte[]> blob : blobs.entrySet()) {
      if (bytes >= BATCH_BYTES) {
        batches.add(new LinkedHashMap<>());
        bytes = 0;
      }
      batches.getLast().put(blob.getKey(), blob.getValue());
      bytes += blob.getValue().length;
    }
    return Futures.forEach(batches, 2, batch -> vault.putRecomputable(folder, batch));
  }

  private String resultKey() {
    return task.id().stage().resultKey(index);
  }
}
