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
import org.jspecify.annotations.Nullable;
import reprise.capture.block.BlockReader;
import reprise.capture.block.CallFormat;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.build.PlannerCalls.Copy;
import reprise.plan.build.PlannerCalls.Name;
import reprise.plan.format.PlanFolders;
import reprise.plan.input.Prefetch;
import reprise.plan.input.Ranks;
import reprise.plan.stages.ChunkLayout;
import reprise.plan.stages.ChunkOrder;
import reprise.plan.stages.ChunkScan;
import reprise.plan.stages.ObjectSeam;
import reprise.plan.stages.SessionSeam;
import reprise.plan.stages.Stage;
import reprise.plan.stages.StageJob;
import reprise.plan.stages.Task;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** Runs one task: reads its inputs, computes off the loop and stores its outputs. */
final class TaskRun {
  private static final int BATCH_BYTES = 4 << 20;
  private static final int READS_AHEAD = 32;

  private final Env env;
  private final Vault vault;
  private final Spill spill;
  private final BlockSupply supply;
  private final PlannerLinks links;
  private final Address self;
  private final Task task;
  private final List<List<Address>> holders;
  private final @Nullable Address backup;
  private final StageJob job;
  private final int index;
  private final List<Task.Id> lost = new ArrayList<>();
  private final CompletableFuture<Task.Result> result = new CompletableFuture<>();

  TaskRun(
      Env env,
      Vault vault,
      Spill spill,
      BlockSupply supply,
      PlannerLinks links,
      Address self,
      PlannerCalls.Run call) {
    this.env = env;
    this.vault = vault;
    this.spill = spill;
    this.supply = supply;
    this.links = links;
    this.self = self;
    this.task = call.task();
    this.holders = call.holders();
    this.backup = call.backup();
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

  /** The result does not wait for the backup, but the task holds its memory until then. */
  CompletableFuture<Task.Result> run(
      BuildAllowance memory, BuildAllowance reading, BuildAllowance storing) {
    if (task.id().stage() == Stage.SCAN && !task.again()) {
      supply.prefetchCalls(job, slice());
    }
    memory
        .with(
            task.memory(),
            () -> reading.with(1, this::prepare).thenCompose(work -> finish(work, storing)))
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                result.completeExceptionally(error);
              }
            });
    return result;
  }

  private CompletableFuture<Done> finish(
      Callable<Task.Output> computation, BuildAllowance storing) {
    if (!lost.isEmpty()) {
      result.complete(new Task.Result(lost, 0, List.of(), Map.of(), null));
      return Futures.done();
    }
    return env.offload(computation)
        .thenCompose(output -> storing.with(1, () -> store(output)))
        .thenCompose(
            kept -> {
              result.complete(Objects.requireNonNull(kept.finished()).result());
              return backup == null || isDraft() ? Futures.done() : backUp(kept, backup);
            });
  }

  /** Reads the inputs, and returns what is left to compute. */
  private CompletableFuture<Callable<Task.Output>> prepare() {
    return switch (task.id().stage()) {
      case ORDER ->
          blocks(BlockReader.Need.STAMPS)
              .thenApply(blocks -> () -> ChunkOrder.run(job, index, slice(), blocks));
      case SCAN ->
          inputs().thenApply(in -> () -> ChunkScan.run(job, index, task.survey(), in.getFirst()));
      case OBJECTS -> inputs().thenApply(exports -> () -> ObjectSeam.run(job, index, exports));
      case SESSIONS -> inputs().thenApply(edges -> () -> SessionSeam.run(job, index, edges));
      case DRAFT -> layout();
      case SEGMENT -> throw new AssertionError("a SegmentRun takes those");
      case LAYOUT ->
          ownDraft()
              .thenCompose(draft -> draft.isPresent() ? completedFuture(draft::get) : layout());
    };
  }

  private CompletableFuture<Callable<Task.Output>> layout() {
    return blocks(BlockReader.Need.CALLS)
        .thenCombine(
            inputs(), (blocks, edges) -> () -> ChunkLayout.run(job, index, slice(), blocks, edges));
  }

  /** The chunk's draft, if this planner has all of it. */
  private CompletableFuture<Optional<Task.Output>> ownDraft() {
    Task.Result drafted = spill.result(job.folder(), new Task.Id(Stage.DRAFT, index)).orElse(null);
    if (drafted == null) {
      return completedFuture(Optional.empty());
    }
    int[] pages = Objects.requireNonNull(drafted.laidOut()).pages();
    List<String> keys = PlanFolders.layoutKeys(index, lane -> pages[lane]);
    var blobs = new LinkedHashMap<String, byte[]>();
    return Futures.forEach(
            keys,
            READS_AHEAD,
            key ->
                spill
                    .read(new Name(job.folder(), key))
                    .thenAccept(blob -> blob.ifPresent(bytes -> blobs.put(key, bytes))))
        .thenApply(
            _ ->
                Optional.of(new Task.Output(Map.of(), blobs, drafted))
                    .filter(_ -> blobs.size() == keys.size()));
  }

  private Ranks.Slice slice() {
    return Objects.requireNonNull(task.slice());
  }

  private CompletableFuture<List<BlockReader>> blocks(BlockReader.Need need) {
    return supply.read(job, slice(), need);
  }

  /** What each producer left for this task. A lost input reads as empty, so that all are found. */
  private CompletableFuture<List<byte[]>> inputs() {
    List<Task.Id> producers = task.producers();
    return Prefetch.list(
        producers.size(), READS_AHEAD, i -> input(producers.get(i), holders.get(i)));
  }

  private CompletableFuture<byte[]> input(Task.Id producer, List<Address> from) {
    return read(new Name(job.folder(), key(producer, task.id())), from)
        .thenApply(
            blob -> {
              if (blob.isEmpty()) {
                lost.add(producer);
              }
              return blob.orElse(CallFormat.NO_BYTES);
            });
  }

  /** Tries each holder in turn, and this planner first. */
  private CompletableFuture<Optional<byte[]>> read(Name name, List<Address> from) {
    CompletableFuture<Optional<byte[]>> found = spill.read(name);
    for (Address holder : from) {
      if (!holder.equals(self)) {
        found =
            found.thenCompose(
                blob -> blob.isPresent() ? completedFuture(blob) : links.read(name, holder));
      }
    }
    return found;
  }

  private CompletableFuture<Copy> store(Task.Output output) {
    var blobs = new LinkedHashMap<String, byte[]>(isDraft() ? output.plan() : Map.of());
    output.work().forEach((reader, bytes) -> blobs.put(key(task.id(), reader), bytes));
    var kept = new Copy(job, blobs, new PlannerCalls.Finished(task.id(), output.result()));
    return Futures.forEach(
            batches(isDraft() ? Map.of() : output.plan()),
            2,
            batch -> vault.putRecomputable(job.folder(), batch))
        .thenCompose(_ -> spill.keep(kept))
        .thenApply(_ -> kept);
  }

  private CompletableFuture<Done> backUp(Copy kept, Address to) {
    return Futures.forEach(
            batches(kept.blobs()), 1, batch -> links.send(new Copy(job, batch, null), to))
        .thenCompose(_ -> links.send(new Copy(job, Map.of(), kept.finished()), to));
  }

  private boolean isDraft() {
    return task.id().stage() == Stage.DRAFT;
  }

  private static String key(Task.Id from, Task.Id to) {
    Stage reader = to.stage() == Stage.DRAFT ? Stage.LAYOUT : to.stage();
    return from.stage() + "." + from.index() + "/" + reader + "." + to.index();
  }

  static List<Map<String, byte[]>> batches(Map<String, byte[]> blobs) {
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
    return batches;
  }
}
