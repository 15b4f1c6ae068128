package reprise.plan.build;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.stages.Stage;
import reprise.plan.stages.Task;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/**
 * Hands tasks to planners until each has a result. A planner that stops answering loses its tasks
 * to the others, and a task that is slow gets a second copy. It remembers which planners hold each
 * task's intermediates.
 */
final class Dispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
  private static final Duration TASK_TIMEOUT = Duration.ofHours(1);
  private static final long REST_NANOS = Duration.ofSeconds(1).toNanos();

  /** A task is slow once it has taken this long plus three times its stage's mean. */
  private static final long SLOW_NANOS = Duration.ofSeconds(2).toNanos();

  /** With more planners, running a lost one's share again costs less than backups do. */
  private static final int MOST_WITH_BACKUPS = 4;

  /** How long nothing may succeed, while planners or their tasks fail. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(60).toNanos();

  private final class Worker {
    final Node node;
    final RpcClient client;
    final long neighbours;

    /** Its share of its machine's cores, or 0 while it does not answer. */
    int slots;

    int running;
    long restUntil = env.nanoTime();
    boolean pinging;
    boolean tried;
    final CompletableFuture<Done> lost = new CompletableFuture<>();

    Worker(Node node, long neighbours) {
      this.node = node;
      this.neighbours = neighbours;
      client = new RpcClient(env, node.control());
    }

    double loadWithOneMore() {
      return (running + 1.0) / slots;
    }
  }

  private static final class Assignment {
    final Task task;
    final @Nullable Worker home;
    final CompletableFuture<Task.Result> result = new CompletableFuture<>();
    final List<Worker> copies = new ArrayList<>();
    long started;

    Assignment(Task task, @Nullable Worker home) {
      this.task = task;
      this.home = home;
    }
  }

  /** {@code holders} has the latest first, and {@code at} is when that one was heard of. */
  private record Made(Task.Result result, List<Worker> holders, long at) {}

  private final Env env;
  private final int limit;
  private final List<Worker> workers = new ArrayList<>();
  private final ArrayDeque<Assignment> queue = new ArrayDeque<>();
  private final Set<Assignment> active = new LinkedHashSet<>();
  private final Map<Stage, LongSummaryStatistics> durations = new EnumMap<>(Stage.class);
  private final Map<Task.Id, Made> made = new HashMap<>();
  private int running;
  private boolean assignDue;
  private long lastSuccess;
  private @Nullable Throwable ended;

  /** {@code limit} is the number of tasks at once, or 0 for as many as there are cores. */
  Dispatcher(Env env, List<Node> planners, int limit) {
    this.env = env;
    this.limit = limit;
    for (Node node : planners) {
      workers.add(
          new Worker(node, planners.stream().filter(n -> n.host().equals(node.host())).count()));
    }
    lastSuccess = env.nanoTime();
    tick();
  }

  /** Learns what the planners have finished of a build that an earlier command began. */
  CompletableFuture<?> carryOn(String folder) {
    return Futures.all(
        workers.stream()
            .map(
                worker ->
                    worker
                        .client
                        .call(PlannerCalls.HOLDINGS, folder, PlannerCalls.SILENCE)
                        .exceptionally(_ -> new PlannerCalls.Holdings(List.of()))
                        .thenAccept(
                            held -> held.tasks().forEach(t -> note(t.id(), t.result(), worker))))
            .toList());
  }

  CompletableFuture<Task.Result> run(Task task) {
    if (ended != null) {
      return failedFuture(ended);
    }
    Made earlier = made.get(task.id());
    if (earlier != null && !task.again()) {
      return completedFuture(earlier.result);
    }
    var assignment = new Assignment(task, task.again() ? null : home(task.id()));
    if (task.again()) {
      queue.addFirst(assignment);
    } else {
      queue.add(assignment);
    }
    assignSoon();
    return assignment.result;
  }

  /** Completes if the planner that ran a finished task falls silent. */
  CompletableFuture<Done> whenLost(Task.Id id) {
    return holders(id).getFirst().lost;
  }

  /** Fails every task that has no result yet. */
  void close(Throwable why) {
    if (ended == null) {
      ended = why;
      List<Assignment> left = Stream.concat(active.stream(), queue.stream()).toList();
      active.clear();
      queue.clear();
      workers.forEach(worker -> worker.client.close());
      left.forEach(assignment -> assignment.result.completeExceptionally(why));
    }
  }

  private void tick() {
    if (ended == null) {
      env.schedule(PlannerCalls.HEARTBEAT, this::tick);
      workers.stream().filter(worker -> !worker.pinging).forEach(this::ping);
      assign();
    }
  }

  private void ping(Worker worker) {
    worker.pinging = true;
    worker
        .client
        .call(PlannerCalls.CORES, Done.DONE, PlannerCalls.SILENCE)
        .whenComplete(
            (cores, error) -> {
              worker.pinging = false;
              worker.tried = true;
              if (error == null) {
                worker.slots = (int) Math.ceilDiv(cores, worker.neighbours);
                assign();
              } else {
                lose(worker, error);
              }
            });
  }

  private void lose(Worker worker, Throwable error) {
    boolean news = worker.slots > 0;
    worker.slots = 0;
    worker.client.close();
    List<Worker> left = workers.stream().filter(other -> other.slots > 0).toList();
    if (left.isEmpty()) {
      trouble("no planner answers: " + Failure.describe(error));
    } else if (news && ended == null) {
      left.forEach(other -> other.client.tell(PlannerCalls.SILENT, worker.node.control()));
      worker.lost.complete(Done.DONE);
    }
  }

  /** Waits for the rest of a stage's tasks, so that none takes the place of one that is at home. */
  private void assignSoon() {
    if (!assignDue) {
      assignDue = true;
      env.execute(this::assign);
    }
  }

  private void assign() {
    assignDue = false;
    for (Iterator<Assignment> waiting = queue.iterator(); waiting.hasNext(); ) {
      Assignment next = waiting.next();
      Worker worker = next.task.again() ? idlest(next) : next.home;
      if (worker != null && hasRoom(worker)) {
        waiting.remove();
        begin(next, worker);
      }
    }
    while (!queue.isEmpty()) {
      Assignment next = queue.element();
      Worker worker = awaitsHome(next) ? null : idlest(next);
      if (worker == null) {
        return;
      }
      begin(queue.remove(), worker);
    }
    for (Assignment assignment : List.copyOf(active)) {
      Worker worker =
          assignment.copies.size() == 1 && isSlow(assignment) ? idlest(assignment) : null;
      if (worker != null) {
        LOG.debug("{} is slow: {} runs a second copy", assignment.task.id(), worker.node.name());
        send(assignment, worker);
      }
    }
  }

  /** A segment's planner may be at work on it already. */
  private static boolean awaitsHome(Assignment assignment) {
    return assignment.task.id().stage() == Stage.SEGMENT
        && assignment.home != null
        && !assignment.home.tried;
  }

  private boolean isSlow(Assignment assignment) {
    LongSummaryStatistics others = durations.get(assignment.task.id().stage());
    return others != null
        && env.nanoTime() - assignment.started > SLOW_NANOS + 3 * others.getAverage();
  }

  private void begin(Assignment assignment, Worker worker) {
    assignment.started = env.nanoTime();
    active.add(assignment);
    send(assignment, worker);
  }

  private boolean hasRoom(Worker worker) {
    return (limit > 0 ? running < limit && worker.slots > 0 : worker.running < worker.slots)
        && env.nanoTime() - worker.restUntil >= 0;
  }

  /** A task that runs again avoids its last planner, as its readers may be cut off from that. */
  private @Nullable Worker idlest(Assignment assignment) {
    Worker last = lastPlanner(assignment.task.id());
    return workers.stream()
        .filter(worker -> hasRoom(worker) && !assignment.copies.contains(worker))
        .min(
            Comparator.comparing((Worker worker) -> worker == last)
                .thenComparingDouble(Worker::loadWithOneMore))
        .orElse(null);
  }

  /** The planner that last worked on the task's chunk, and so has its stamps, blocks or draft. */
  private @Nullable Worker home(Task.Id id) {
    if (id.stage() == Stage.SEGMENT) {
      return workers.get(id.index() % workers.size());
    }
    return Stream.of(Stage.DRAFT, Stage.SCAN, Stage.ORDER)
        .filter(stage -> id.stage().isByChunk())
        .map(stage -> lastPlanner(new Task.Id(stage, id.index())))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private @Nullable Worker lastPlanner(Task.Id id) {
    return holders(id).stream().findFirst().orElse(null);
  }

  /** The next planner that answers, and one on another machine if there is such a one. */
  private @Nullable Worker backupOf(Worker worker) {
    if (workers.size() > MOST_WITH_BACKUPS) {
      return null;
    }
    var others = new ArrayList<>(workers);
    Collections.rotate(others, -workers.indexOf(worker));
    return others.stream()
        .skip(1)
        .filter(other -> other.slots > 0)
        .min(Comparator.comparing(other -> other.node.host().equals(worker.node.host())))
        .orElse(null);
  }

  private void send(Assignment assignment, Worker worker) {
    running++;
    worker.running++;
    assignment.copies.add(worker);
    long sent = env.nanoTime();
    Worker backup = backupOf(worker);
    var call =
        new PlannerCalls.Run(
            assignment.task,
            assignment.task.producers().stream().map(this::sources).toList(),
            backup == null ? null : backup.node.control());
    worker
        .client
        .call(PlannerCalls.RUN, call, TASK_TIMEOUT)
        .whenCompleteAsync(
            (result, error) -> {
              running--;
              worker.running--;
              assignment.copies.remove(worker);
              if (error == null && result.lost().isEmpty()) {
                Stream.of(backup, worker)
                    .filter(Objects::nonNull)
                    .forEach(holder -> note(assignment.task.id(), result, holder));
              }
              if (active.contains(assignment)) {
                if (error != null) {
                  failed(assignment, worker, error);
                } else if (result.lost().stream().anyMatch(id -> isMadeAfter(id, sent))) {
                  requeue(assignment);
                } else {
                  succeeded(assignment, result);
                }
              }
              assign();
            },
            env);
  }

  private void succeeded(Assignment assignment, Task.Result result) {
    active.remove(assignment);
    lastSuccess = env.nanoTime();
    durations
        .computeIfAbsent(assignment.task.id().stage(), _ -> new LongSummaryStatistics())
        .accept(lastSuccess - assignment.started);
    assignment.result.complete(result);
  }

  private void failed(Assignment assignment, Worker worker, Throwable error) {
    if (Failure.isRejection(error)) {
      close(error);
      return;
    }
    worker.restUntil = env.nanoTime() + REST_NANOS;
    requeue(assignment);
    trouble(assignment.task.id() + " on " + worker.node.name() + ": " + Failure.describe(error));
  }

  private void requeue(Assignment assignment) {
    if (assignment.copies.isEmpty()) {
      active.remove(assignment);
      queue.addFirst(assignment);
    }
  }

  private void note(Task.Id id, Task.Result result, Worker worker) {
    List<Worker> holders =
        Stream.concat(Stream.of(worker), holders(id).stream()).distinct().toList();
    made.put(id, new Made(result, holders, env.nanoTime()));
  }

  private List<Worker> holders(Task.Id id) {
    Made found = made.get(id);
    return found == null ? List.of() : found.holders;
  }

  private List<Address> sources(Task.Id id) {
    return holders(id).stream().filter(w -> w.slots > 0).map(w -> w.node.control()).toList();
  }

  private boolean isMadeAfter(Task.Id id, long time) {
    Made found = made.get(id);
    return found != null && found.at - time > 0;
  }

  private void trouble(String what) {
    LOG.debug("{}", what);
    if (env.nanoTime() - lastSuccess > PATIENCE_NANOS) {
      close(Failure.unreachable("planning has stalled (" + what + "). Run it again to carry on."));
    }
  }
}
