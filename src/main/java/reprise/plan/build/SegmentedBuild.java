package reprise.plan.build;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.format.Chunks;
import reprise.plan.format.LaidOut;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanIndex;
import reprise.plan.stages.Stage;
import reprise.plan.stages.StageJob;
import reprise.plan.stages.Task;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/** Has the planners plan a generation's chunks into one folder, unless someone has done so. */
final class SegmentedBuild {
  private static final int READS_AT_ONCE = 16;

  private final Env env;
  private final List<Node> planners;
  private final Vault vault;
  private final String capture;
  private final String folder;
  private final SegmentChunks chunks;
  private final int workers;
  private final List<Task.Result> planned = new ArrayList<>();
  private final CriticalPath path = new CriticalPath(CriticalPath.SEGMENT_BITS);
  private CompletableFuture<?> measuring = Futures.done();

  SegmentedBuild(
      Env env,
      Cluster cluster,
      Vault vault,
      String capture,
      String folder,
      SegmentChunks chunks,
      int workers) {
    this.env = env;
    planners = Planning.planners(cluster);
    this.vault = vault;
    this.capture = capture;
    this.folder = folder;
    this.chunks = chunks;
    this.workers = workers;
  }

  /** How many chunks it knows to be planned. */
  int planned() {
    return planned.size();
  }

  /** Gets the first {@code count} chunks planned. One call at a time. */
  CompletableFuture<Done> extendTo(int count, Progress progress) {
    List<Integer> wanted = IntStream.range(planned.size(), count).boxed().toList();
    var results = new TreeMap<Integer, Task.Result>();
    BiConsumer<Integer, Task.Result> note =
        (chunk, result) -> {
          results.put(chunk, result);
          progress.update(Stage.SEGMENT.activity, results.size(), wanted.size(), "");
        };
    return Futures.forEach(
            wanted,
            READS_AT_ONCE,
            chunk ->
                SegmentRun.find(vault, folder, chunk)
                    .thenAccept(
                        found -> found.ifPresent(it -> note.accept(chunk, Task.Result.of(it)))))
        .thenCompose(
            _ -> run(wanted.stream().filter(it -> !results.containsKey(it)).toList(), false, note))
        .thenApply(
            _ -> {
              planned.addAll(results.values());
              return Done.DONE;
            });
  }

  /** Has the critical path follow the chunks so far. What fails is left to the next, or the end. */
  void measureAhead() {
    if (measuring.isDone()) {
      measuring = publisher().extend(path).exceptionally(_ -> path);
    }
  }

  Plan soFar() {
    List<LaidOut> laidOut = Publisher.chunksOf(planned);
    Chunks known = chunks.first(planned.size());
    return new Plan(
        folder,
        capture,
        Plan.Granularity.ROW,
        known.count(),
        Plan.GROWING,
        known.requests(),
        0,
        0,
        Publisher.lanesOf(laidOut),
        known.ends());
  }

  /** For chunks that are all there. With a {@code lost} plan, it publishes only that one's twin. */
  CompletableFuture<Plan> finish(@Nullable Plan lost, Progress progress) {
    return extendTo(chunks.count(), progress)
        .thenCompose(_ -> measuring)
        .thenCompose(
            _ ->
                lost != null
                    ? publisher().publishIfSame(planned, lost)
                    : publisher()
                        .publish(
                            planned.stream().map(CompletableFuture::completedFuture).toList(),
                            path))
        .exceptionallyCompose(error -> publisher().afterFailure(error));
  }

  /** Plans again those of the chunks so far of which the recorders have lost a blob. */
  CompletableFuture<Done> mend() {
    return publisher().replaceLost(index(), 0);
  }

  PlanIndex index() {
    return PlanIndex.decode(PlanIndex.encode(Publisher.chunksOf(planned), false));
  }

  private Publisher publisher() {
    var job =
        new StageJob(
            capture, folder, chunks.first(planned.size()), 1, Plan.Granularity.ROW, false, false);
    return new Publisher(env, vault, job, this::redo);
  }

  private CompletableFuture<Task.Result> redo(Task.Id id) {
    return run(List.of(id.index()), true, (_, _) -> {}).thenApply(_ -> planned.get(id.index()));
  }

  private CompletableFuture<?> run(
      List<Integer> numbers, boolean again, BiConsumer<Integer, Task.Result> onResult) {
    if (numbers.isEmpty()) {
      return Futures.done();
    }
    var dispatcher = new Dispatcher(env, planners, workers);
    return Futures.all(
            numbers.stream()
                .map(
                    chunk ->
                        dispatcher
                            .run(chunks.task(folder, chunk, again))
                            .thenAccept(result -> onResult.accept(chunk, result)))
                .toList())
        .whenComplete((_, _) -> dispatcher.close(Failure.failed("planning has ended")));
  }
}
