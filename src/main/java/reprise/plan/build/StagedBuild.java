package reprise.plan.build;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanFolders;
import reprise.plan.format.PlanIndex;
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
  private final Publisher publisher;

  StagedBuild(Env env, Vault vault, StageJob job, Tasks tasks, Progress progress) {
    this.env = env;
    this.vault = vault;
    this.job = job;
    this.tasks = tasks;
    this.progress = progress;
    publisher = new Publisher(env, vault, job, tasks::redo);
  }

  CompletableFuture<Plan> run() {
    return beforeLayout()
        .thenCompose(_ -> publisher.publish(start(Stage.LAYOUT)))
        .exceptionallyCompose(publisher::afterFailure);
  }

  /** Hands the draft over as soon as the planners can serve it, and then goes on quietly. */
  CompletableFuture<Plan> run(Consumer<Plan> drafted) {
    return beforeLayout()
        .thenCompose(_ -> Futures.all(start(Stage.DRAFT)))
        .thenApply(Publisher::chunksOf)
        .thenCompose(
            chunks ->
                vault
                    .put(
                        job.folder(),
                        PlanFolders.INDEX_KEY,
                        PlanIndex.encode(chunks, job.earlierLayout()))
                    .thenRun(
                        () ->
                            drafted.accept(
                                publisher.describe(chunks, CriticalPath.Measure.UNKNOWN))))
        .thenCompose(_ -> publisher.publish(storeDrafts()))
        .exceptionallyCompose(publisher::afterFailure);
  }

  /** Publishes the plan if it has the bytes of the lost one, and otherwise deletes it. */
  CompletableFuture<Plan> repeat(Plan lost) {
    return beforeLayout()
        .thenCompose(_ -> Futures.all(start(Stage.LAYOUT)))
        .thenCompose(results -> publisher.publishIfSame(results, lost))
        .exceptionallyCompose(publisher::afterFailure);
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
}
