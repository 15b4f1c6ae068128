package reprise.faults.simulation;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.faults.Witness;
import reprise.faults.check.Fact;
import reprise.model.Failure;
import reprise.node.Roles;
import reprise.plan.build.Planning;
import reprise.plan.format.Plan;
import reprise.replay.coordinator.Replays;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node.Role;
import reprise.runtime.Node.Side;
import reprise.runtime.Progress;
import reprise.sim.Machine;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** Takes one run to its end, through as many {@code replay --resume} commands as that needs. */
final class Replaying {
  /** What the faults may strike. */
  enum Scope {
    NOTHING,
    ONE_AGENT,
    STORE,
    GATE_AND_COMMANDS,
    EVERYTHING
  }

  private final World world;
  private final Mayhem mayhem;
  private final Operator operator;
  private final Manifest capture;
  private final String bug;
  private final Scope scope;
  private final double speed;
  private final boolean asyncCommit;
  private Slice slice;
  private String run;

  Replaying(
      World world, Mayhem mayhem, Operator operator, Manifest capture, String bug, Scope scope) {
    this.world = world;
    this.mayhem = mayhem;
    this.operator = operator;
    this.capture = capture;
    this.bug = bug;
    this.scope = scope;
    speed = scope == Scope.NOTHING ? 0 : world.pick(List.of(0.0, 0.0, 0.3, 1.0, 3.0));
    asyncCommit = world.oneIn(3);
  }

  /** Replays only that much of the capture. */
  Replaying narrowedTo(Slice part) {
    world.tell("narrowing the replay to " + part);
    slice = part;
    return this;
  }

  void run() {
    world.tell(
        "replaying at speed %s with '%s', async commits %s and faults in %s"
            .formatted(speed, bug, asyncCommit, scope));
    long began = world.now();
    if (scope != Scope.NOTHING) {
      drawFaults();
    }
    Fact.Window window = world.history.all(Fact.Window.class).getLast();
    long pacedMicros =
        speed == 0 ? 0 : (long) ((window.stopReturned() - window.startCalled()) / speed);
    RunResult result = operator.insist("replay", pacedMicros, this::command);
    long ended = world.now();
    operator.killAll();
    world.tell(result);
    mayhem.settle();
    operator.insist(
        "mismatches",
        env ->
            new Witness(env, world.cluster, world.observer)
                .run(run, began, ended)
                .thenApply(_ -> run));
    world.count("runs");
    if (slice != null) {
      world.count("slices");
      world.count("slices with further attempts", Math.min(1, result.attempts() - 1));
    }
    world.count("agents taken over", result.takeovers());
    world.count("further attempts", result.attempts() - 1);
    world.count("further attempts with async commits", asyncCommit ? result.attempts() - 1 : 0);
    world.count("mismatches", result.counts().mismatches());
    if (scope == Scope.ONE_AGENT && world.shape.agents() > 1) {
      assertThat(result.longestStallMs()).as("%s: stall by one agent", world.sim).isLessThan(2000);
      assertThat(result.attempts()).as("%s: attempts", world.sim).isOne();
    }
  }

  /** Someone adds a row at any moment, from the restore to the last comparison. */
  void runWithIntruder() {
    var intruder = new Witness(world.sim.client("intruder"), world.cluster, world.observer);
    CompletableFuture<?> intruded =
        Futures.sleep(world.sim.machine("intruder").env(), world.millisBetween(0.5, 500))
            .thenCompose(_ -> intruder.query(Side.TEST, "insert into lists values (-1, '')"));
    RunResult.Verdict verdict =
        operator.insist(
            "replay beside an intruder",
            env ->
                command(env)
                    .thenApply(RunResult::verdict)
                    .exceptionallyCompose(
                        error ->
                            Failure.is(Failure.Kind.REFUSED, error)
                                ? CompletableFuture.completedFuture(RunResult.Verdict.REFUSED)
                                : failedFuture(error)));
    world.sim.runUntil(intruded::isDone, Duration.ofMinutes(5));
    world.count("runs beside an intruder " + verdict);
    assertThat(verdict)
        .as("%s: verdict beside an intruder", world.sim)
        .isNotEqualTo(RunResult.Verdict.REGRESSIONS);
  }

  /** Some faults fall by the clock, in the restore too, and some while requests are under way. */
  private void drawFaults() {
    List<Machine> agent = List.of(world.pick(world.machines(Role.AGENT, null)));
    if (scope == Scope.ONE_AGENT) {
      mayhem.settle();
    }
    Supplier<List<Machine>> targets = scope == Scope.ONE_AGENT ? () -> agent : this::targets;
    mayhem.spread(2, Duration.ofSeconds(2), targets);
    int[] left = {world.random.nextInt(1, 7)};
    int oneIn = (int) (slice == null ? capture.requests() : slice.length()) / left[0] + 1;
    boolean wakesEarly = world.oneIn(2);
    world.onRequest =
        () -> {
          if (left[0] > 0 && world.oneIn(oneIn)) {
            left[0]--;
            mayhem.strikeAfter(world.millisBetween(0.001, 2), targets);
          } else if (wakesEarly && world.oneIn(oneIn)) {
            mayhem.mendOneNow();
          }
        };
  }

  private List<Machine> targets() {
    var targets = new ArrayList<>(world.sequencers(Side.TEST));
    targets.addAll(world.sequencers(Side.TEST));
    targets.add(world.pick(world.machines(Role.GATEWAY, Side.TEST)));
    if (scope != Scope.GATE_AND_COMMANDS) {
      targets.addAll(world.machines(Role.STORE, Side.TEST));
    }
    if (scope == Scope.EVERYTHING) {
      targets.addAll(world.machines(Role.AGENT, null));
      targets.addAll(mayhem.recorders.members);
      targets.add(world.pick(world.machines(Role.PLANNER, null)));
    }
    for (int weight = 0; weight < 3 && scope != Scope.STORE; weight++) {
      targets.addAll(operator.running());
    }
    return targets;
  }

  /** Resumes the run if it is listed, and otherwise starts one, as the command line does. */
  private CompletableFuture<RunResult> command(Env env) {
    Vault vault = Vaults.connect(env, world.cluster);
    var runs = new Runs(env, vault);
    var replays =
        new Replays(
            env, world.cluster, vault, Roles.testDatabase(env, world.cluster), Progress.NONE);
    return new Captures(env, vault)
        .requireComplete(capture.name())
        .thenCompose(_ -> runs.list())
        .thenCompose(
            listed ->
                listed.stream().anyMatch(info -> info.run().equals(run))
                    ? resume(replays)
                    : start(env, vault, replays, runs))
        .thenApply(Replaying::requireFinished);
  }

  /** Two runs at once spoil each other, so an earlier command that began none is killed. */
  private CompletableFuture<RunResult> start(Env env, Vault vault, Replays replays, Runs runs) {
    List<Machine> commands = operator.running();
    commands.stream().filter(it -> !it.env().equals(env)).forEach(Machine::kill);
    boolean stopsEarly = scope == Scope.EVERYTHING && world.oneIn(8);
    long until = stopsEarly ? world.random.nextLong(1, capture.requests() + 2) : Long.MAX_VALUE;
    return Planning.findOrBuild(env, world.cluster, vault, capture, Progress.NONE)
        .thenCompose(plan -> replays.start(capture, newRun(env, runs, plan), until))
        .thenCompose(
            result ->
                stopsEarly && !result.finished()
                    ? resume(replays)
                    : CompletableFuture.completedFuture(result));
  }

  private RunInfo newRun(Env env, Runs runs, Plan plan) {
    Instant now = Instant.ofEpochMilli(env.wallMicros() / 1000);
    run = runs.newName(now);
    boolean skipIdle = world.oneIn(4);
    var whole =
        new RunInfo(run, capture.name(), plan, now, true, speed, skipIdle, false, bug, 0)
            .withAsyncCommit(asyncCommit);
    return slice == null ? whole : whole.withSlice(slice);
  }

  private CompletableFuture<RunResult> resume(Replays replays) {
    world.count("resumes");
    return replays
        .resumable(capture)
        .thenCompose(
            info -> {
              run = info.run();
              return replays.resume(capture, info, Long.MAX_VALUE);
            });
  }

  private static RunResult requireFinished(RunResult result) {
    if (!result.finished()) {
      throw Failure.failed(result.reason());
    }
    return result;
  }
}
