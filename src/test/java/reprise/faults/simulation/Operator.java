package reprise.faults.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.sim.Machine;

/**
 * The person at the terminal. Each command is a process that faults can strike. One that dies or
 * fails is typed again, and one that seems stuck may be typed again beside itself.
 */
final class Operator {
  /** Once the cluster has been whole for this long, a new command must succeed. */
  private static final long RECOVERY_MICROS = 40_000_000;

  /** Once it has been whole for this long, every command must have ended. */
  private static final long HANG_MICROS = 300_000_000;

  private final World world;
  private final Mayhem mayhem;
  private final List<Machine> commands = new ArrayList<>();
  private Duration clockError = Duration.ZERO;
  private int typed;

  private record Typed<T>(Machine process, long at, boolean alone, CompletableFuture<T> result) {
    boolean hasEnded() {
      return result.isDone() || !process.isUp();
    }
  }

  Operator(World world, Mayhem mayhem) {
    this.world = world;
    this.mayhem = mayhem;
  }

  List<Machine> running() {
    commands.removeIf(command -> !command.isUp());
    return List.copyOf(commands);
  }

  void killAll() {
    running().forEach(Machine::kill);
  }

  /** Sets the clock of the operator's machine wrong, for all later commands. */
  void jumpClock() {
    clockError = mayhem.jump();
    world.tell("the operator's clock is off by " + clockError);
  }

  /** Types the command until it succeeds. Copies of it that were given up may still be running. */
  <T> T insist(String name, Function<Env, CompletableFuture<T>> command) {
    return insist(name, 0, command);
  }

  /** For a command that is meant to take up to {@code dueMicros}. */
  <T> T insist(String name, long dueMicros, Function<Env, CompletableFuture<T>> command) {
    long began = world.now();
    while (true) {
      Typed<T> latest = type(name, command);
      long impatientAt =
          world.oneIn(4)
              ? Long.MAX_VALUE
              : latest.at + world.millisBetween(5, 5000).toNanos() / 1000;
      world.sim.runUntil(
          () ->
              latest.hasEnded()
                  || (latest.process.isPaused() && world.now() > impatientAt)
                  || world.now() - HANG_MICROS - dueMicros > Math.max(began, mayhem.calmSince()),
          Duration.ofHours(1));
      if (latest.result.isCompletedExceptionally()) {
        acceptFailure(name, latest);
      } else if (latest.result.isDone()) {
        world.tell(name + " succeeded");
        return latest.result.join();
      } else if (!latest.process.isUp() || latest.process.isPaused()) {
        world.count(name + (latest.process.isUp() ? " typed beside a paused one" : " killed"));
      } else {
        throw new AssertionError(world.sim + ": " + name + " hangs in a whole cluster");
      }
      world.sim.runFor(world.millisBetween(1, 3000));
    }
  }

  private void acceptFailure(String name, Typed<?> failed) {
    Throwable error = Failure.unwrap(failed.result.exceptionNow());
    world.tell(name + " failed: " + error);
    world.count(name + " failed");
    if (!(error instanceof Failure)) {
      throw new AssertionError(world.sim + ": " + name + " ends with a stack trace", error);
    }
    if (failed.alone && failed.at - RECOVERY_MICROS > mayhem.calmSince()) {
      throw new AssertionError(world.sim + ": " + name + " fails in a whole cluster", error);
    }
  }

  private <T> Typed<T> type(String name, Function<Env, CompletableFuture<T>> command) {
    Machine process = world.sim.machine("command-" + ++typed, _ -> Futures.done());
    process.jumpClock(clockError);
    commands.add(process);
    world.tell(process + " is " + name);
    var result = new CompletableFuture<T>();
    Env env = process.env();
    env.execute(
        () ->
            Futures.done()
                .thenCompose(_ -> command.apply(env))
                .whenComplete(
                    (value, error) ->
                        env.execute(
                            () -> {
                              process.kill();
                              if (error == null) {
                                result.complete(value);
                              } else {
                                result.completeExceptionally(error);
                              }
                            })));
    return new Typed<>(process, world.now(), running().size() == 1, result);
  }
}
