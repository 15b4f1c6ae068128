package reprise.plan.build;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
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
import reprise.runtime.Progress;
import reprise.vault.Vault;

/** Takes one job through its stages, and publishes the plan. It holds nothing that must last. */
final class StagedBuild {
  private static final Logger LOG = LoggerFactory.getLogger(StagedBuild.class);

  /** Few, so that the recorders stay free for the replay's restores. */
  private static final int STORED_AT_ONCE = 3;

  private final Env env;
  private final Vault vault;
  private final StageJob job;
  private final Tasks tasks;
  private final Progress progress;
  private final PlanFolders folders;

  StagedBuild(Env env, Vault vault, StageJob job, Tasks tasks, Progress progress) {
    this.env = env;
    this.vault = vault;
    this.job = job;
    this.tasks = tasks;
    this.progress = progress;
    folders = new PlanFolders(vault, job.capture());
  }

  CompletableFuture<Plan> run() {
    return beforeLayout()
        .thenCompose(_ -> publish(start(Stage.LAYOUT)))
        .exceptionallyCompose(this::afterFailure);
  }

  /** Hands the draft over as soon as the planners can serve it, and then goes on quietly. */
  CompletableFuture<Plan> run(Consumer<Plan> drafted) {
    return beforeLayout()
        .thenCompose(_ -> Futures.all(start(Stage.DRAFT)))
        .thenApply(StagedBuild::chunksOf)
        .thenCompose(
            chunks ->
                vault
                    .put(
                        job.folder(),
                        PlanFolders.INDEX_KEY,
                        PlanIndex.encode(chunks, job.earlierLayout()))
                    .thenRun(() -> drafted.accept(describe(chunks, CriticalPath.Measure.UNKNOWN))))
        .thenCompose(_ -> publish(storeDrafts()))
        .exceptionallyCompose(this::afterFailure);
  }

  /** Publishes the plan if it has the bytes of the lost one, and otherwise deletes it. */
  CompletableFuture<Plan> repeat(Plan lost) {
    return beforeLayout()
        .thenCompose(_ -> Futures.all(start(Stage.LAYOUT)))
        .thenCompose(
            results -> {
              Plan plan = describe(chunksOf(results), CriticalPath.Measure.UNKNOWN);
              return plan.digest().equals(lost.digest())
                  ? publish(results.stream().map(CompletableFuture::completedFuture).toList())
                  : folders.abandon(job.folder()).thenApply(_ -> plan);
            })
        .exceptionallyCompose(this::afterFailure);
  }

  private CompletableFuture<Done> beforeLayout() {
    List<Stage> stages = List.of(Stage.ORDER, Stage.SCAN, Stage.OBJECTS, Stage.SESSIONS);
    return Futures.forEach(stages, 1, stage -> Futures.all(start(stage)));
  }

  /** A chunk whose draft is lost does not wait for its turn, since the replay may wait for it. */
  private List<CompletableFuture<Task.Result>> storeDrafts() {
    LOG.debug("storing the drafts");
    var results = new ArrayList<CompletableFuture<Task.Result>>();
    for (int chunk = 0; chunk < job.chunks().count(); chunk++) {
      var layout = new Task.Id(Stage.LAYOUT, chunk);
      CompletableFuture<?> turn =
          chunk < STORED_AT_ONCE ? Futures.done() : results.get(chunk - STORED_AT_ONCE);
      results.add(
          CompletableFuture.anyOf(turn, tasks.whenLost(new Task.Id(Stage.DRAFT, chunk)))
              .thenComposeAsync(_ -> tasks.run(layout), env));
    }
    return results;
  }

  private static List<LaidOut> chunksOf(List<Task.Result> results) {
    return results.stream().map(result -> Objects.requireNonNull(result.laidOut())).toList();
  }

  private List<CompletableFuture<Task.Result>> start(Stage stage) {
    int count = stage.tasks(job);
    var done = new AtomicInteger();
    LOG.debug("{}", stage.activity);
    progress.update(stage.activity, 0, count, "");
    return IntStream.range(0, count)
        .mapToObj(index -> tasks.run(new Task.Id(stage, index)))
        .map(
            task ->
                task.thenApply(
                    result -> {
                      progress.update(stage.activity, done.incrementAndGet(), count, "");
                      return result;
                    }))
        .toList();
  }

  /** The critical path is serial, so it follows close behind the chunks as they are laid out. */
  private CompletableFuture<Plan> publish(List<CompletableFuture<Task.Result>> results) {
    return CriticalPath.measure(
            env,
            job.chunks(),
            CriticalPath.SEGMENT_BITS,
            chunk -> results.get(chunk).thenCompose(_ -> graph(chunk, 0)))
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
                  .thenCompose(_ -> folders.publish(plan, index))
                  .thenApply(_ -> plan);
            });
  }

  private CompletableFuture<byte[]> graph(int chunk, int losses) {
    return TaskRun.orLost(vault.get(job.folder(), PlanFolders.graphKey(chunk)))
        .thenCompose(
            blob ->
                blob.isPresent()
                    ? completedFuture(blob.get())
                    : tasks
                        .redo(new Task.Id(Stage.LAYOUT, chunk))
                        .thenCompose(
                            _ -> Tasks.unlessHopeless(losses, () -> graph(chunk, losses + 1))));
  }

  /** The plan's blobs are not synced, so some may have gone since their tasks finished. */
  private CompletableFuture<Done> replaceLost(PlanIndex index, int losses) {
    return Losses.find(env, vault, job.folder(), index)
        .thenCompose(
            lost ->
                lost.isEmpty()
                    ? Futures.done()
                    : Futures.all(lost.stream().map(tasks::redo).toList())
                        .thenCompose(
                            _ ->
                                Tasks.unlessHopeless(
                                    losses, () -> replaceLost(index, losses + 1))));
  }

  private Plan describe(List<LaidOut> chunks, CriticalPath.Measure measure) {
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
        IntStream.range(0, Step.LANES)
            .filter(lane -> chunks.stream().anyMatch(chunk -> chunk.pages()[lane] > 0))
            .boxed()
            .toList());
  }

  /**
   * A refusal may come from another command that shared this build, and finished it. Any other
   * would only recur, so the build is deleted.
   */
  private CompletableFuture<Plan> afterFailure(Throwable error) {
    if (!Failure.isRejection(error)) {
      return failedFuture(error);
    }
    return folders
        .finished(job.folder())
        .thenCompose(
            plan ->
                plan.isPresent()
                    ? completedFuture(plan.get())
                    : folders.abandon(job.folder()).thenCompose(_ -> failedFuture(error)));
  }
}
