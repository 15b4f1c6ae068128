package reprise.runtime;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * One event loop, and all that logic on it may know of the outside world. Every callback and every
 * future that it hands out runs or completes on the loop, so that logic needs no locks and a
 * simulator can drive it. An exception that escapes a task stops the node.
 */
public interface Env extends Executor {
  /** Monotonic, with an origin that differs between nodes and between restarts. */
  long nanoTime();

  /** Microseconds since 1970. It may jump, so safety must never depend on it. */
  long wallMicros();

  RandomGenerator random();

  /** Runs the task after the input that is ready now has been handled: the way to batch. */
  @Override
  void execute(Runnable task);

  Timer schedule(Duration delay, Runnable task);

  /** Runs CPU-heavy or blocking work off the loop. It must not touch the loop's state. */
  <T> CompletableFuture<T> offload(Callable<T> work);

  Network network();

  /** The node's data folder. */
  Disk disk();

  Metrics metrics();

  /** The most that the node's heap can hold. */
  default long heapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  /** The most that a cache of rows may take of it. */
  default long cacheBytes() {
    return HeapShare.CACHE.of(this);
  }

  /** How many threads of the node can run at once. */
  default int cores() {
    return Runtime.getRuntime().availableProcessors();
  }

  /** How long a core of the machine has been, on average, with others than this node. */
  Duration stolenTime();

  /**
   * Another loop of the same node. It may be given tasks with {@link #execute}, which run in the
   * order in which they were given. Whatever else loops share must be safe for several threads.
   */
  Env fork(String name);

  /** A scheduled task. */
  interface Timer {
    void cancel();
  }
}
