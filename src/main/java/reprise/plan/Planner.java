package reprise.plan;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Metrics;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** A node that runs planning tasks, as many at once as it is sent and has memory for. */
public final class Planner {
  private static final Logger LOG = LoggerFactory.getLogger(Planner.class);

  private record Key(String folder, Task.Id id, boolean again) {}

  private record Waiting(long memory, CompletableFuture<Done> admitted) {}

  private final Env env;
  private final Vault vault;

  /** The rest of the heap is slack for the collector, and for estimates that are too low. */
  private final long budget = Runtime.getRuntime().maxMemory() / 3 * 2;

  private final Map<Key, CompletableFuture<Task.Result>> underWay = new HashMap<>();
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private long memoryInUse;
  private long tasksRun;

  private Planner(Env env, Vault vault) {
    this.env = env;
    this.vault = vault;
  }

  /** Adds its handlers to {@code control}, and completes once the node may listen. */
  public static CompletableFuture<Done> start(
      Env env, Cluster cluster, Node node, RpcServer control) {
    serve(env, Vaults.connect(env, cluster), control);
    return Futures.done();
  }

  static void serve(Env env, Vault vault, RpcServer control) {
    var planner = new Planner(env, vault);
    control.on(Task.RUN, planner::accept);
    control.answer(Task.CORES, _ -> (long) Runtime.getRuntime().availableProcessors());
    Metrics metrics = env.metrics();
    metrics.counter("plan_tasks_total", "Planning tasks computed", () -> planner.tasksRun);
    metrics.gauge("plan_memory_bytes", "Memory set aside for tasks", () -> planner.memoryInUse);
  }

  /** A task that is sent again, after a lost connection or coordinator, joins its first run. */
  private CompletableFuture<Task.Result> accept(Task task) {
    var key = new Key(task.job().folder(), task.id(), task.again());
    CompletableFuture<Task.Result> result = underWay.get(key);
    if (result == null) {
      var run = new TaskRun(env, vault, task);
      result =
          run.earlierResult()
              .thenCompose(
                  earlier -> earlier.isPresent() ? completedFuture(earlier.get()) : run(task, run));
      underWay.put(key, result);
      result.whenComplete((_, _) -> underWay.remove(key));
    }
    return result;
  }

  private CompletableFuture<Task.Result> run(Task task, TaskRun run) {
    if (task.memory() > Runtime.getRuntime().maxMemory()) {
      return failedFuture(
          Failure.badInput(
              "a task needs about %d MiB, and the planner has %d: give a higher --chunks"
                  .formatted(task.memory() >> 20, Runtime.getRuntime().maxMemory() >> 20)));
    }
    var admitted = new CompletableFuture<Done>();
    waiting.add(new Waiting(task.memory(), admitted));
    admit();
    return admitted
        .thenCompose(_ -> run.run())
        .whenComplete(
            (result, error) -> {
              if (error != null) {
                LOG.warn("{} failed: {}", task.id(), Failure.describe(error));
              } else if (result.lost().isEmpty()) {
                tasksRun++;
              }
              memoryInUse -= task.memory();
              env.execute(this::admit);
            });
  }

  private void admit() {
    while (!waiting.isEmpty()
        && (memoryInUse == 0 || memoryInUse + waiting.element().memory <= budget)) {
      Waiting next = waiting.remove();
      memoryInUse += next.memory;
      next.admitted.complete(Done.DONE);
    }
  }
}
