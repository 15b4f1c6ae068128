package reprise.postgres;

import static java.util.Comparator.comparingDouble;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import reprise.postgres.Script.Option;

/** Runs scripts side by side. Each worker keeps its rig while scripts with its options are left. */
final class ScriptPool implements AutoCloseable {
  /** The most rigs at once, which {@code -Drigs} sets. */
  private static final int RIGS =
      Integer.getInteger("rigs", Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 7));

  /** Starting a rig costs about as much as running a few scripts. */
  private static final int SCRIPTS_WORTH_A_RIG = 8;

  /** The failure is null if the script passed. */
  record Outcome(String name, Throwable failure) {}

  private static final class Group {
    final Queue<Script> scripts = new ArrayDeque<>();
    int workers;
  }

  private final Map<Set<Option>, Group> groups = new LinkedHashMap<>();
  private final BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
  private final ExecutorService workers = Executors.newCachedThreadPool();

  /** Starts the scripts, and gives their outcomes as they come. */
  synchronized Stream<Outcome> start(List<Script> scripts) {
    for (Script script : scripts) {
      groups.computeIfAbsent(script.options(), _ -> new Group()).scripts.add(script);
    }
    for (int i = 0; i < Math.min(RIGS, Math.ceilDiv(scripts.size(), SCRIPTS_WORTH_A_RIG)); i++) {
      workers.execute(this::work);
    }
    return Stream.generate(this::awaitOutcome).limit(scripts.size());
  }

  private Outcome awaitOutcome() {
    try {
      return outcomes.take();
    } catch (InterruptedException interrupted) {
      throw new AssertionError(interrupted);
    }
  }

  private void work() {
    for (var group = joinBusiest(); group.isPresent(); group = joinBusiest()) {
      ScriptRig rig = null;
      for (Script script = next(group.get()); script != null; script = next(group.get())) {
        try {
          if (rig == null) {
            rig = new ScriptRig(script.options());
          }
          new ScriptRun(rig, script).check();
          outcomes.add(new Outcome(script.name(), null));
        } catch (Exception | AssertionError failure) {
          outcomes.add(new Outcome(script.name(), failure));
        }
      }
      if (rig != null) {
        rig.close();
      }
    }
  }

  private synchronized Optional<Group> joinBusiest() {
    Optional<Group> busiest =
        groups.values().stream()
            .filter(group -> group.scripts.size() > group.workers * SCRIPTS_WORTH_A_RIG / 2)
            .max(comparingDouble(group -> group.scripts.size() / (group.workers + 1.0)));
    busiest.ifPresent(group -> group.workers++);
    return busiest;
  }

  private synchronized Script next(Group group) {
    return group.scripts.poll();
  }

  @Override
  public void close() {
    workers.close();
  }
}
