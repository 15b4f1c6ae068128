package reprise.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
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

/** One start of a machine. Its forks are itself: one thread interleaves them all anyway. */
final class SimProcess implements Env, Network, Metrics {
  private static final long START_WALL_MICROS = 1_800_000_000_000_000L;

  /** What a turn of the loop costs, so that time passes for logic that yields in a circle. */
  private static final long TURN_NANOS = 1_000;

  private static final long OFFLOAD_NANOS = 200_000;

  final Machine machine;
  final Map<Integer, Consumer<Link>> listeners = new HashMap<>();
  final Set<SimLink> links = new LinkedHashSet<>();
  boolean alive = true;
  boolean paused;
  private final Simulation sim;
  private final RandomGenerator random;
  private final long nanoOrigin;
  private final Disk disk;
  private final List<Event> held = new ArrayList<>();
  private final Map<String, List<LongSupplier>> metrics = new HashMap<>();

  SimProcess(Simulation sim, Machine machine) {
    this.sim = sim;
    this.machine = machine;
    random = sim.random.split();
    nanoOrigin = sim.random.nextLong(-1L << 50, 1L << 50);
    disk = machine.disk().seenBy(this);
  }

  void handle(Event event) {
    if (alive && paused) {
      held.add(event);
    } else if (alive) {
      run(event.task);
    }
  }

  void run(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | AssertionError error) {
      if (Halt.in(error) == null) {
        throw sim.failure("an exception escaped a task on " + machine, error);
      }
      machine.kill();
    }
  }

  void resume() {
    paused = false;
    sim.requeue(held);
    held.clear();
  }

  void end(boolean silently) {
    alive = false;
    held.clear();
    List.copyOf(links).forEach(link -> link.abandon(silently));
  }

  long metric(String name) {
    Objects.requireNonNull(metrics.get(name), () -> "no metric named " + name);
    return sum(name);
  }

  /** Zero for a metric that it does not have. */
  long sum(String name) {
    return metrics.getOrDefault(name, List.of()).stream().mapToLong(LongSupplier::getAsLong).sum();
  }

  @Override
  public long nanoTime() {
    return nanoOrigin + sim.now();
  }

  @Override
  public long wallMicros() {
    return START_WALL_MICROS + machine.clockOffsetMicros + sim.now() / 1000;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    sim.schedule(TURN_NANOS, this, task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return sim.schedule(Math.max(0, delay.toNanos()) + TURN_NANOS, this, task);
  }

  @Override
  public <T> CompletableFuture<T> offload(Callable<T> work) {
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
    return this;
  }

  @Override
  public long heapBytes() {
    return machine.heapBytes;
  }

  @Override
  public int cores() {
    return 6;
  }

  @Override
  public Env fork(String name) {
    return this;
  }

  @Override
  public CompletableFuture<Done> listen(Address address, Trust trust, Consumer<Link> accepted) {
    return listeners.putIfAbsent(address.port(), accepted) == null
        ? Futures.done()
        : CompletableFuture.failedFuture(Failure.badInput(address + " is in use"));
  }

  @Override
  public CompletableFuture<Link> connect(Address address, Trust trust) {
    return sim.network().connect(this, address);
  }

  @Override
  public SSLEngine serverTls() {
    return null;
  }

  @Override
  public void counter(String name, String help, LongSupplier value) {
    gauge(name, help, value);
  }

  @Override
  public void gauge(String name, String help, LongSupplier value) {
    metrics.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }
}
