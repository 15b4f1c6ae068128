package reprise.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLEngine;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Address;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Halt;
import reprise.runtime.Link;
import reprise.runtime.Metrics;
import reprise.runtime.Network;

/**
 * One loop of a process. It can stall while the others run, and a task from another loop takes a
 * while to arrive. Using its timers or links from another loop fails the simulation. Tasks never
 * overlap, so a race inside one needs a test with real threads.
 */
final class SimLoop implements Env, Network {
  private static final long START_WALL_MICROS = 1_800_000_000_000_000L;

  /** What a turn of the loop costs, so that time passes for logic that yields in a circle. */
  private static final long TURN_NANOS = 1_000;

  private static final long HANDOVER_NANOS = 20_000;
  private static final long OFFLOAD_NANOS = 200_000;
  private static final long PREEMPTION_NANOS = 2_000_000;

  final SimProcess process;

  /** Until its process is resumed. */
  boolean stalled;

  private final Simulation sim;
  private final RandomGenerator random;
  private final Disk disk;
  private final List<Event> held = new ArrayList<>();
  private boolean preempted;
  private long lastHandover;

  SimLoop(Simulation sim, SimProcess process) {
    this.sim = sim;
    this.process = process;
    random = sim.random.split();
    disk = process.machine.disk().seenBy(this);
  }

  boolean isHeld() {
    return process.paused || stalled || preempted;
  }

  void handle(Event event) {
    if (process.alive && isHeld()) {
      held.add(event);
    } else if (process.alive) {
      run(event.task);
      maybePreempt();
    }
  }

  void run(Runnable task) {
    SimLoop outer = process.running;
    process.running = this;
    try {
      task.run();
    } catch (RuntimeException | AssertionError error) {
      if (Halt.in(error) == null) {
        throw sim.failure("an exception escaped a task on " + process.machine, error);
      }
      process.machine.kill();
    } finally {
      process.running = outer;
    }
  }

  void requireOwnThread() {
    if (isCalledByAnotherLoop()) {
      throw new IllegalStateException("one loop uses what belongs to another");
    }
  }

  void resume() {
    stalled = false;
    requeue();
  }

  void end() {
    held.clear();
  }

  private void requeue() {
    sim.requeue(held);
    held.clear();
  }

  private void maybePreempt() {
    int oneIn = process.machine.preemptedOneIn;
    if (oneIn > 0 && random.nextInt(oneIn) == 0) {
      preempted = true;
      sim.schedule(
          sim.jitter(PREEMPTION_NANOS),
          null,
          () -> {
            preempted = false;
            requeue();
          });
    }
  }

  private boolean isCalledByAnotherLoop() {
    return process.running != null && !equals(process.running);
  }

  @Override
  public long nanoTime() {
    return process.nanoOrigin + sim.now();
  }

  @Override
  public long wallMicros() {
    return START_WALL_MICROS + process.machine.clockOffsetMicros + sim.now() / 1000;
  }

  @Override
  public RandomGenerator random() {
    requireOwnThread();
    return random;
  }

  @Override
  public void execute(Runnable task) {
    if (isCalledByAnotherLoop()) {
      lastHandover = Math.max(lastHandover, sim.now() + sim.jitter(HANDOVER_NANOS));
      sim.schedule(lastHandover - sim.now(), this, task);
    } else {
      sim.schedule(TURN_NANOS, this, task);
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    requireOwnThread();
    return sim.schedule(Math.max(0, delay.toNanos()) + TURN_NANOS, this, task);
  }

  @Override
  public <T> CompletableFuture<T> offload(Callable<T> work) {
    requireOwnThread();
    var result = new CompletableFuture<T>();
    long delay = sim.jitter(OFFLOAD_NANOS);
    try {
      T value = work.call();
      sim.schedule(delay, this, () -> result.complete(value));
    } catch (Exception error) {
      sim.schedule(delay, this, () -> result.completeExceptionally(error));
    }
    return result;
  }

  @Override
  public Network network() {
    return this;
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public Metrics metrics() {
    return process;
  }

  @Override
  public long heapBytes() {
    return process.machine.heapBytes;
  }

  @Override
  public long cacheBytes() {
    return Math.min(Env.super.cacheBytes(), process.machine.mostCacheBytes);
  }

  @Override
  public int cores() {
    return process.machine.cores;
  }

  @Override
  public Duration stolenTime() {
    return process.machine.stolenTime();
  }

  @Override
  public Env fork(String name) {
    var fork = new SimLoop(sim, process);
    process.loops.add(fork);
    return fork;
  }

  @Override
  public CompletableFuture<Done> listen(Address address, Trust trust, Consumer<Link> accepted) {
    requireOwnThread();
    var listener = new SimProcess.Listener(this, accepted);
    return process.listeners.putIfAbsent(address.port(), listener) == null
        ? Futures.done()
        : CompletableFuture.failedFuture(Failure.badInput(address + " is in use"));
  }

  @Override
  public CompletableFuture<Link> connect(Address address, Trust trust) {
    requireOwnThread();
    return sim.network().connect(this, address);
  }

  @Override
  public SSLEngine serverTls() {
    return null;
  }
}
