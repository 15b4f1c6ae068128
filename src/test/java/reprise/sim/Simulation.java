package reprise.sim;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Runs node logic on one thread, in simulated time, with every choice drawn from a seed.
 *
 * <pre>{@code
 * var sim = new Simulation(seed);
 * Machine server = sim.machine("server", env -> new RpcServer(env).listen(address));
 * Env client = sim.client("client");
 * sim.after(Duration.ofSeconds(1), server::losePower);
 * var reply = sim.await(new RpcClient(client, address).call(...));
 * }</pre>
 */
public final class Simulation {
  private static final Duration AWAIT_LIMIT = Duration.ofMinutes(10);

  private final long seed;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, Machine> machines = new LinkedHashMap<>();
  private final SplittableRandom testRandom;
  private final SimNetwork network;
  final SplittableRandom random;
  private long now;
  private long lastSequence;
  private long traceHash;

  public Simulation(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    testRandom = random.split();
    network = new SimNetwork(this);
  }

  /**
   * Adds a machine and starts it. {@code boot} runs at each start, and its future must not fail.
   */
  public Machine machine(String host, Function<Env, CompletableFuture<?>> boot) {
    var machine = new Machine(this, host, boot);
    if (machines.putIfAbsent(host, machine) != null) {
      throw new IllegalArgumentException("two machines named " + host);
    }
    machine.start();
    return machine;
  }

  public Machine machine(String host) {
    return Objects.requireNonNull(machines.get(host), () -> "no machine named " + host);
  }

  public List<Machine> machines() {
    return List.copyOf(machines.values());
  }

  /** The loop of a new machine that runs nothing by itself, for the test's own calls. */
  public Env client(String host) {
    return machine(host, _ -> Futures.done()).env();
  }

  public SimNetwork network() {
    return network;
  }

  /** For the test's own choices. */
  public RandomGenerator random() {
    return testRandom;
  }

  /** Simulated time since the start. */
  public Duration elapsed() {
    return Duration.ofNanos(now);
  }

  /** Sums up every event, message and write so far: equal for two runs of one seed. */
  public long traceHash() {
    return traceHash;
  }

  /** Schedules an action of the test, such as a fault. */
  public void after(Duration delay, Runnable action) {
    schedule(delay.toNanos(), null, action);
  }

  /** Runs until the future completes, then does as {@link CompletableFuture#join} does. */
  public <T> T await(CompletableFuture<T> future) {
    return await(future, AWAIT_LIMIT);
  }

  public <T> T await(CompletableFuture<T> future, Duration limit) {
    runUntil(future::isDone, limit);
    return future.join();
  }

  /** Checks the condition after each event, and fails the test if the limit comes first. */
  public void runUntil(BooleanSupplier condition, Duration limit) {
    long deadline = now + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (!step(deadline)) {
        throw failure("still waiting after " + limit, null);
      }
    }
  }

  public void runFor(Duration time) {
    long deadline = now + time.toNanos();
    while (step(deadline)) {}
    now = deadline;
  }

  /** Ends partitions and disk faults, resumes paused machines and starts those that are down. */
  public void healAll() {
    network.heal();
    for (Machine machine : machines()) {
      machine.disk().setFull(false);
      machine.disk().setDelay(Duration.ZERO);
      machine.resume();
      machine.start();
    }
  }

  @Override
  public String toString() {
    return "seed " + seed + " at " + elapsed();
  }

  long now() {
    return now;
  }

  Machine find(String host) {
    return machines.get(host);
  }

  /** An event with an owner waits while the owner is paused, and is dropped if it has died. */
  Event schedule(long delayNanos, SimLoop owner, Runnable task) {
    var event = new Event(now + Math.max(0, delayNanos), ++lastSequence, owner, task);
    events.add(event);
    return event;
  }

  void requeue(List<Event> held) {
    events.addAll(held);
  }

  /** Up to twice {@code typical}, and now and then ten times that. */
  long jitter(long typical) {
    return 1 + random.nextLong(random.nextInt(100) == 0 ? 20 * typical : 2 * typical);
  }

  void trace(long value) {
    traceHash = (traceHash ^ value) * 0x9E3779B97F4A7C15L + 1;
  }

  AssertionError failure(String what, Throwable cause) {
    return new AssertionError(this + ": " + what, cause);
  }

  private boolean step(long deadline) {
    Event event = events.peek();
    if (event == null || event.time > deadline) {
      return false;
    }
    events.remove();
    if (!event.cancelled) {
      now = Math.max(now, event.time);
      trace(now + event.sequence);
      if (event.owner == null) {
        event.task.run();
      } else {
        event.owner.handle(event);
      }
    }
    return true;
  }
}
