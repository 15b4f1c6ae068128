package reprise.plan.build;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.stages.Stage;
import reprise.plan.stages.Task;
import reprise.runtime.Address;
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

  /**
   * Tasks that read at once, and tasks that store. If all shared the loop equally, they would all
   * wait for it together and then all compute together.
   */
  private static final int TRANSFERS = 3;

  private final Env env;
  private final Vault vault;
  private final Spill spill;
  private final BlockSupply blocks;
  private final Address self;
  private final PlannerLinks links;
  private final BuildAllowance memory;
  private final BuildAllowance reading;
  private final BuildAllowance storing;
  private final Map<Key, CompletableFuture<Task.Result>> underWay = new HashMap<>();
  private long tasksRun;

  private Planner(Env env, Vault vault, Node node, boolean besideRecorder) {
    this.env = env;
    this.vault = vault;
    spill = new Spill(env, vault);
    blocks = new BlockSupply(env, vault, spill, !besideRecorder);
    self = node.control();
    links = new PlannerLinks(env);
    // The rest of the heap is slack for the collector, and for estimates that are too low.
    memory = new BuildAllowance(env, Runtime.getRuntime().maxMemory() / 3 * 2);
    reading = new BuildAllowance(env, TRANSFERS);
    storing = new BuildAllowance(env, TRANSFERS);
  }

  /** Adds its handlers to {@code control}, and completes once the node may listen. */
  public static CompletableFuture<Done> start(
      Env env, Cluster cluster, Node node, RpcServer control) {
    Vault vault = Vaults.connect(env, cluster);
    Planner planner = serve(env, cluster, vault, node, control);
    new LivePlanner(
            env,
            cluster,
            vault,
            node,
            task -> planner.accept(new PlannerCalls.Run(task, List.of(), null)))
        .start();
    return Futures.done();
  }

  static Planner serve(Env env, Cluster cluster, Vault vault, Node node, RpcServer control) {
    boolean besideRecorder =
        cluster.nodes(Node.Role.RECORDER).stream().anyMatch(it -> it.host().equals(node.host()));
    var planner = new Planner(env, vault, node, besideRecorder);
    control.on(PlannerCalls.RUN, planner::accept);
    control.answer(PlannerCalls.SILENT, planner.links::avoid);
    control.on(PlannerCalls.COPY, planner.spill::keep);
    control.onLarge(PlannerCalls.READ, planner.spill::size, planner::read);
    control.answer(
        PlannerCalls.HOLDINGS, folder -> new PlannerCalls.Holdings(planner.spill.finished(folder)));
    control.answer(PlannerCalls.CORES, _ -> (long) Runtime.getRuntime().availableProcessors());
    Metrics metrics = env.metrics();
    metrics.counter("plan_tasks_total", "Planning tasks computed", () -> planner.tasksRun);
    metrics.gauge("plan_memory_bytes", "Memory set aside for tasks", planner.memory::inUse);
    metrics.gauge("plan_spilled_bytes", "Intermediates on the disk", planner.spill::bytes);
    return planner;
  }

  private CompletableFuture<Optional<byte[]>> read(PlannerCalls.Name name) {
    int most = name.maxBytes();
    return spill
        .read(name)
        .thenApply(blob -> blob.map(it -> it.length > most ? Arrays.copyOf(it, most) : it));
  }

  /** A task that is sent again, after a lost connection or coordinator, joins its first run. */
  private CompletableFuture<Task.Result> accept(PlannerCalls.Run call) {
    Task task = call.task();
    spill.refuseIfEnded(task.job().folder());
    Optional<Task.Result> earlier = spill.result(task.job().folder(), task.id());
    if (earlier.isPresent() && !task.again()) {
      return completedFuture(earlier.get());
    }
    var key = new Key(task.job().folder(), task.id(), task.again());
    CompletableFuture<Task.Result> result = underWay.get(key);
    if (result == null) {
      result = run(call);
      underWay.put(key, result);
      result.whenComplete((_, _) -> underWay.remove(key));
    }
    return result;
  }

  private CompletableFuture<Task.Result> run(PlannerCalls.Run call) {
    Task task = call.task();
    if (task.memory() > Runtime.getRuntime().maxMemory()) {
      return failedFuture(
          Failure.badInput(
              "a task needs about %d MiB, and the planner has %d: give a higher --chunks"
                  .formatted(task.memory() >> 20, Runtime.getRuntime().maxMemory() >> 20)));
    }
    return (task.id().stage() == Stage.SEGMENT
            ? new SegmentRun(env, vault, task).run(memory)
            : new TaskRun(env, vault, spill, blocks, links, self, call)
                .run(memory, reading, storing))
        .whenComplete(
            (result, error) -> {
              if (error != null) {
                LOG.warn("{} failed: {}", task.id(), Failure.describe(error));
              } else if (result.lost().isEmpty()) {
                tasksRun++;
              }
            });
  }
}
