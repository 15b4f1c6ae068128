package reprise.plan.build;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.format.LaidOut;
import reprise.plan.format.PathSample;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanFolders;
import reprise.plan.format.PlanIndex;
import reprise.plan.format.Step;
import reprise.plan.stages.Stage;
import reprise.plan.stages.StageJob;
import reprise.plan.stages.Task;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/**
 * Turns a job's chunks into a plan that exists.
 *
 * @param redo runs a finished task again, since one of its blobs is lost
 */
record Publisher(
    Env env, Vault vault, StageJob job, Function<Task.Id, CompletableFuture<Task.Result>> redo) {
  private static final Logger LOG = LoggerFactory.getLogger(Publisher.class);

  static List<LaidOut> chunksOf(List<Task.Result> results) {
    return results.stream().map(result -> requireNonNull(result.laidOut())).toList();
  }

  /** Publishes the plan if it has the bytes of the lost one, and otherwise deletes it. */
  CompletableFuture<Plan> publishIfSame(List<Task.Result> results, Plan lost) {
    Plan plan = describe(chunksOf(results), CriticalPath.Measure.UNKNOWN);
    return plan.digest().equals(lost.digest())
        ? publish(results.stream().map(CompletableFuture::completedFuture).toList())
        : folders().abandon(job.folder()).thenApply(_ -> plan);
  }

  /** The critical path is serial, so it follows close behind the chunks as they are laid out. */
  CompletableFuture<Plan> publish(List<CompletableFuture<Task.Result>> results) {
    return publish(results, new CriticalPath(CriticalPath.SEGMENT_BITS));
  }

  /** Has the path take the chunks so far, which are laid out. */
  CompletableFuture<CriticalPath> extend(CriticalPath path) {
    return path.extendTo(env, job.chunks(), chunk -> graph(chunk, 0));
  }

  /** {@code begun} may have taken some of the chunks. */
  CompletableFuture<Plan> publish(
      List<CompletableFuture<Task.Result>> results, CriticalPath begun) {
    return begun
        .measure(env, job.chunks(), chunk -> results.get(chunk).thenCompose(_ -> graph(chunk, 0)))
        .thenCompose(
            measure -> {
              LOG.debug("checking the plan");
              List<LaidOut> chunks =
                  chunksOf(results.stream().map(CompletableFuture::join).toList());
              Plan plan = describe(chunks, measure);
              byte[] index = PlanIndex.encode(chunks, job.earlierLayout());
              byte[] path =
                  PathSample.CODEC.encode(new PathSample(measure.length(), measure.sample()));
              return vault
                  .put(job.folder(), PlanFolders.PATH_KEY, path)
                  .thenCompose(_ -> replaceLost(PlanIndex.decode(index), 0))
                  .thenCompose(_ -> folders().publish(plan, index))
                  .thenApply(_ -> plan);
            });
  }

  private CompletableFuture<byte[]> graph(int chunk, int losses) {
    return TaskRun.orLost(vault.get(job.folder(), PlanFolders.graphKey(chunk)))
        .thenCompose(
            blob ->
                blob.isPresent()
                    ? completedFuture(blob.get())
                    : redo.apply(new Task.Id(Stage.LAYOUT, chunk))
                        .thenCompose(
                            _ -> Tasks.unlessHopeless(losses, () -> graph(chunk, losses + 1))));
  }

  /** The plan's blobs are not synced, so some may have gone since their tasks finished. */
  CompletableFuture<Done> replaceLost(PlanIndex index, int losses) {
    return Losses.find(env, vault, job.folder(), index)
        .thenCompose(
            lost ->
                lost.isEmpty()
                    ? Futures.done()
                    : Futures.all(lost.stream().map(redo).toList())
                        .thenCompose(
                            _ ->
                                Tasks.unlessHopeless(
                                    losses, () -> replaceLost(index, losses + 1))));
  }

  Plan describe(List<LaidOut> chunks, CriticalPath.Measure measure) {
    byte[] digest = PlanIndex.sha256(chunks.stream().map(LaidOut::digest).toList());
    return new Plan(
        job.folder(),
        job.capture(),
        job.objects(),
        chunks.size(),
        HexFormat.of().formatHex(digest),
        job.chunks().requests(),
        chunks.stream().mapToLong(LaidOut::edges).sum() + measure.sessionEdges(),
        measure.length(),
        lanesOf(chunks),
        job.chunks().ends());
  }

  static List<Integer> lanesOf(List<LaidOut> chunks) {
    return IntStream.range(0, Step.LANES)
        .filter(lane -> chunks.stream().anyMatch(chunk -> chunk.pages()[lane] > 0))
        .boxed()
        .toList();
  }

  /**
   * A refusal may come from another command that shared this build, and finished it. Any other
   * would only recur, so the build is deleted.
   */
  CompletableFuture<Plan> afterFailure(Throwable error) {
    if (!Failure.isRejection(error)) {
      return failedFuture(error);
    }
    return folders()
        .finished(job.folder())
        .thenCompose(
            plan ->
                plan.isPresent()
                    ? completedFuture(plan.get())
                    : folders().abandon(job.folder()).thenCompose(_ -> failedFuture(error)));
  }

  private PlanFolders folders() {
    return new PlanFolders(vault, job.capture());
  }
}
