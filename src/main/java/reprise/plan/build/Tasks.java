package reprise.plan.build;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Manifest;
import reprise.model.Failure;
import reprise.plan.input.Ranks;
import reprise.plan.stages.Stage;
import reprise.plan.stages.StageJob;
import reprise.plan.stages.Task;
import reprise.runtime.Futures;

/** One job's tasks: what each is given, and what to run again when one finds an input lost. */
final class Tasks {
  private static final Logger LOG = LoggerFactory.getLogger(Tasks.class);
  private static final long BASE_MEMORY = 8 << 20;
  private static final int MAX_LOSSES = 20;

  private final Dispatcher dispatcher;
  private final StageJob job;
  private final Ranks ranks;

  /** The share of the blocks' bytes that is not samples. */
  private final double callShare;

  private final Map<String, Long> survey = new TreeMap<>();
  private final Map<Stage, long[]> loads = new EnumMap<>(Stage.class);
  private final long[] edgeBytes;
  private final Map<Task.Id, CompletableFuture<Task.Result>> redoing = new HashMap<>();

  Tasks(Dispatcher dispatcher, StageJob job, Ranks ranks, Manifest capture) {
    this.dispatcher = dispatcher;
    this.job = job;
    this.ranks = ranks;
    edgeBytes = new long[job.parts()];
    callShare = 1 - capture.rowBytes() / (capture.bytes() + 1.0);
  }

  /** Every task of the earlier stages must have finished. */
  CompletableFuture<Task.Result> run(Task.Id id) {
    return run(id, false, 0)
        .thenApply(
            result -> {
              result.survey().forEach((table, uses) -> survey.merge(table, uses, (a, b) -> a | b));
              loads(id.stage())[id.index()] = result.load();
              for (int part = 0; part < result.edgeBytes().size(); part++) {
                edgeBytes[part] += result.edgeBytes().get(part);
              }
              return result;
            });
  }

  /** Runs a finished task again, because one of its outputs is lost. */
  CompletableFuture<Task.Result> redo(Task.Id id) {
    CompletableFuture<Task.Result> again = redoing.get(id);
    if (again == null || again.isDone()) {
      LOG.debug("an output of {} is lost: running it again", id);
      again = run(id, true, 0);
      redoing.put(id, again);
    }
    return again;
  }

  /** Completes if the planner that ran a finished task falls silent. */
  CompletableFuture<?> whenLost(Task.Id id) {
    return dispatcher.whenLost(id);
  }

  static <T> CompletableFuture<T> unlessHopeless(int losses, Supplier<CompletableFuture<T>> retry) {
    return losses < MAX_LOSSES
        ? retry.get()
        : failedFuture(Failure.failed("the nodes keep losing the plan's data"));
  }

  private CompletableFuture<Task.Result> run(Task.Id id, boolean again, int losses) {
    return dispatcher
        .run(task(id, again))
        .thenCompose(
            result ->
                result.lost().isEmpty()
                    ? completedFuture(result)
                    : Futures.all(result.lost().stream().map(this::redo).toList())
                        .thenCompose(
                            _ -> unlessHopeless(losses, () -> run(id, again, losses + 1))));
  }

  private Task task(Task.Id id, boolean again) {
    Stage stage = id.stage();
    Ranks.Slice slice =
        stage.isByChunk()
            ? ranks.slice(job.chunks().first(id.index()), job.chunks().last(id.index()))
            : null;
    long callBytes = slice == null ? 0 : (long) (slice.bytes() * callShare);
    long requests = job.chunks().requests() / job.chunks().count();
    long memory =
        switch (stage) {
          case ORDER -> 30 * requests + callBytes;
          case SCAN -> 60 * requests + 50 * loads(Stage.ORDER)[id.index()];
          case OBJECTS -> 2 * share(Stage.SCAN);
          case SESSIONS -> 2 * edgeBytes[id.index()] + 4 * share(Stage.OBJECTS);
          case LAYOUT, DRAFT -> 30 * requests + 4 * callBytes + 4 * share(Stage.SESSIONS);
          case SEGMENT -> throw new AssertionError("SegmentChunks makes those");
        };
    return new Task(
        job, id, slice, null, stage == Stage.SCAN ? survey : Map.of(), BASE_MEMORY + memory, again);
  }

  /** The mean of the bytes that a stage left for each task of the next. */
  private long share(Stage stage) {
    return Arrays.stream(loads(stage)).sum() / Stage.values()[stage.ordinal() + 1].tasks(job);
  }

  private long[] loads(Stage stage) {
    return loads.computeIfAbsent(stage, _ -> new long[stage.tasks(job)]);
  }
}
