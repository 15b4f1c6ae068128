package reprise.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.faults.ListClient;
import reprise.faults.Witness;
import reprise.faults.check.Checker;
import reprise.faults.check.Fact;
import reprise.faults.check.Violations;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.plan.build.Planning;
import reprise.plan.format.Plan;
import reprise.run.Slice;
import reprise.runtime.Env;
import reprise.runtime.Node.Role;
import reprise.runtime.Node.Side;
import reprise.runtime.Progress;
import reprise.sim.Machine;
import reprise.store.backend.RandomClient;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** One seed: capture, plan and replay on a whole cluster under faults, and then the checker. */
final class Trial {
  private static final List<Integer> WORKERS = List.of(1, 3, 8, 32);
  private static final List<String> BUGS =
      List.of("", "", "", "stale-read", "lost-write", "phantom");

  final World world;
  private final Mayhem mayhem;
  private final Operator operator;

  Trial(long seed) {
    world = new World(seed);
    mayhem = new Mayhem(world);
    operator = new Operator(world, mayhem);
  }

  void run() {
    world.tell(world.shape);
    mayhem.settle();
    look(witness -> witness.query(Side.PRODUCTION, ListClient.SCHEMA + "; " + RandomClient.SCHEMA));
    if (world.smallHeaps) {
      look(witness -> witness.query(Side.PRODUCTION, BigRows.SCHEMA));
    }
    Manifest capture = capture("a", world.pick(List.of(0, 1, 1, 2, 2)));
    if (capture.state() == Manifest.State.GAP) {
      capture = capture("b", world.random.nextInt(2));
    }
    if (capture.state() == Manifest.State.COMPLETE) {
      planAndReplay(capture);
    }
    mayhem.settle();
    for (Fact.Window window : world.history.all(Fact.Window.class)) {
      look(witness -> witness.capture(window.capture(), true));
    }
    look(Witness::productionRows);
    world.saveHistory();
    Violations found = Checker.check(world.history, 0);
    assertThat(found.broken()).withFailMessage("%s:%n%s", world.sim, found).isEmpty();
    countHistory();
  }

  private Manifest capture(String name, int scope) {
    Manifest capture =
        new Capturing(world, mayhem, operator, name, Capturing.Scope.values()[scope]).run();
    world.count(capture.gaps().isEmpty() ? "complete captures" : "captures with a gap");
    if (!capture.gaps().isEmpty()) {
      tryOn(name, "plan", env -> build(env, capture, 0, 0));
      tryOn(name, "replay", env -> new Captures(env, vault(env)).requireComplete(name));
    }
    return capture;
  }

  private void tryOn(String capture, String command, Function<Env, CompletableFuture<?>> work) {
    boolean refused =
        operator.insist(
            command + " of a gap",
            env ->
                work.apply(env)
                    .thenApply(_ -> false)
                    .exceptionallyCompose(
                        error ->
                            Failure.is(Failure.Kind.REFUSED, error)
                                ? CompletableFuture.completedFuture(true)
                                : CompletableFuture.failedFuture(error)));
    world.observer.record(new Fact.Tried(capture, command, refused));
  }

  /** The plan and the run without faults are what those with faults must equal. */
  private void planAndReplay(Manifest capture) {
    int chunks = world.pick(List.of(1, 2, 3, 5, 7, 12));
    String bug = world.pick(BUGS);
    mayhem.spread(4, Duration.ofMillis(20L * chunks), this::planningMachines);
    plan(capture, chunks, false);
    mayhem.cease();
    boolean calmFirst = world.oneIn(3);
    if (calmFirst) {
      replayCalmly(capture, bug);
      if (world.oneIn(4)) {
        operator.jumpClock();
      }
    }
    var scope = Replaying.Scope.values()[world.pick(List.of(1, 2, 2, 3, 3, 4, 4, 4, 4))];
    new Replaying(world, mayhem, operator, capture, bug, scope).run();
    plan(capture, chunks, true);
    if (world.oneIn(2)) {
      plan(capture, chunks == 1 ? 4 : 1, false);
    }
    if (!calmFirst && !bug.isEmpty()) {
      replayCalmly(capture, bug);
    } else if (world.oneIn(3)) {
      new Replaying(world, mayhem, operator, capture, "", Replaying.Scope.NOTHING)
          .runWithIntruder();
    }
    if (capture.requests() > 0 && world.oneIn(2)) {
      replaySlice(capture, bug, scope);
    }
  }

  /** A short slice is mostly its two cuts. */
  private void replaySlice(Manifest capture, String bug, Replaying.Scope scope) {
    long from = world.random.nextLong(1, capture.requests() + 1);
    long longest = world.oneIn(2) ? 20 : capture.requests();
    var slice =
        new Slice(from, Math.min(capture.requests(), from + world.random.nextLong(longest)));
    new Replaying(world, mayhem, operator, capture, bug, scope).narrowedTo(slice).run();
    if (!bug.isEmpty()) {
      mayhem.settle();
      new Replaying(world, mayhem, operator, capture, bug, Replaying.Scope.NOTHING)
          .narrowedTo(slice)
          .run();
    }
  }

  private void replayCalmly(Manifest capture, String bug) {
    mayhem.settle();
    new Replaying(world, mayhem, operator, capture, bug, Replaying.Scope.NOTHING).run();
  }

  private void plan(Manifest capture, int chunks, boolean recordEdges) {
    operator.insist(
        "plan",
        env -> {
          int workers = world.pick(WORKERS);
          return build(env, capture, workers, chunks)
              .thenCompose(plan -> witness(env).plan(capture.name(), plan, workers, recordEdges))
              .thenApply(_ -> Done.DONE);
        });
  }

  private CompletableFuture<Plan> build(Env env, Manifest capture, int workers, int chunks) {
    var options = new Planning.Options(workers, chunks, Plan.Granularity.ROW);
    return Planning.build(env, world.cluster, vault(env), capture, options, Progress.NONE);
  }

  private List<Machine> planningMachines() {
    var targets = new ArrayList<>(world.machines(Role.PLANNER, null));
    targets.addAll(mayhem.recorders.members);
    targets.addAll(operator.running());
    targets.addAll(operator.running());
    return targets;
  }

  private void look(Function<Witness, CompletableFuture<?>> at) {
    operator.insist("look", env -> at.apply(witness(env)).thenApply(_ -> Done.DONE));
  }

  private Witness witness(Env env) {
    return new Witness(env, world.cluster, world.observer);
  }

  private Vault vault(Env env) {
    return Vaults.connect(env, world.cluster);
  }

  private void countHistory() {
    world
        .history
        .all(Fact.Transaction.class)
        .forEach(it -> world.count("transactions " + it.end()));
    List<Fact.Captured> captured = world.history.all(Fact.Captured.class);
    world.count("requests captured", captured.size());
    world.count(
        "requests interrupted",
        captured.stream().filter(it -> it.is(Fact.Mark.INTERRUPTED)).count());
    world.count(
        "commits captured as changed rows",
        captured.stream().filter(it -> it.opens() && it.kind().equals("commit")).count());
    world.count(
        "statements with too old a snapshot",
        world.history.all(Fact.Transaction.class).stream()
            .flatMap(it -> it.statements().stream())
            .filter(it -> it.sqlState().equals(ListClient.TOO_OLD))
            .count());
    world.count(
        "seeds with a checkpoint",
        world.machines(Role.STORE, Side.PRODUCTION).getFirst().metric("store_log_start") > 1
            ? 1
            : 0);
    world.count("requests replayed", world.history.all(Fact.Started.class).size());
    world.count("simulated seconds", world.sim.elapsed().toSeconds());
  }
}
