package reprise.host;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.random.RandomGenerator;
import reprise.model.Done;
import reprise.runtime.Disk;
import reprise.runtime.Env;
import reprise.runtime.Metrics;
import reprise.runtime.Network;

/**
 * A real event loop. Each turn handles the ready input and timers, then the tasks that those
 * queued, then flushes every link that was written to.
 */
final class Loop implements Env {
  private static final long LONGEST_SLEEP_NANOS = Duration.ofSeconds(1).toNanos();

  /** Input is handed to receivers in this array. */
  final byte[] input = new byte[256 << 10];

  final Host host;
  private final Thread thread;
  private final ManualIoEventLoop io;
  private final Network network;
  private final Disk disk;
  private final RandomGenerator random = Secrets.generator();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<NettyLink> unflushed = new ArrayDeque<>();
  private volatile boolean stopped;

  Loop(Host host, String name) {
    this.host = host;
    thread = new FastThreadLocalThread(this::run, name);
    io = new ManualIoEventLoop(thread, NettyNetwork.ioHandler());
    network = new NettyNetwork(this, host.credentials);
    disk = new FolderDisk(this, host);
  }

  void start() {
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler((_, error) -> host.crashed().complete(error));
    thread.start();
  }

  void stop() {
    stopped = true;
    io.shutdownGracefully(0, 0, NANOSECONDS);
  }

  void awaitStopped() {
    io.terminationFuture().awaitUninterruptibly(LONGEST_SLEEP_NANOS, NANOSECONDS);
  }

  EventLoop netty() {
    return io;
  }

  private void run() {
    var polling = new Polling(host.polling);
    while (!io.isTerminated()) {
      int handled = polling.isOn() || !tasks.isEmpty() ? io.runNow() : io.run(LONGEST_SLEEP_NANOS);
      long now = System.nanoTime();
      if (finishTurn() || handled > 0) {
        polling.busy(now);
      } else {
        polling.idle(now);
      }
    }
  }

  private boolean finishTurn() {
    int queued = tasks.size();
    for (int i = 0; i < queued; i++) {
      guard(tasks.remove());
    }
    while (!unflushed.isEmpty()) {
      unflushed.remove().flush();
    }
    return queued > 0;
  }

  void flushAfterTurn(NettyLink link) {
    unflushed.add(link);
  }

  /** Runs node logic. Netty would only log an exception from it, which must stop the node. */
  void guard(Runnable logic) {
    if (!stopped && !host.crashed().isDone()) {
      try {
        logic.run();
      } catch (Throwable error) {
        host.crashed().complete(error);
      }
    }
  }

  /** Runs work on another thread, and completes on the loop. */
  <T> CompletableFuture<T> runOn(Executor executor, Callable<T> work) {
    var result = new CompletableFuture<T>();
    executor.execute(
        () -> {
          try {
            T value = work.call();
            post(() -> result.complete(value));
          } catch (Exception error) {
            post(() -> result.completeExceptionally(error));
          }
        });
    return result;
  }

  CompletableFuture<Done> outcome(io.netty.util.concurrent.Future<?> attempt) {
    var result = new CompletableFuture<Done>();
    attempt.addListener(
        _ ->
            execute(
                () -> {
                  if (attempt.isSuccess()) {
                    result.complete(Done.DONE);
                  } else {
                    result.completeExceptionally(attempt.cause());
                  }
                }));
    return result;
  }

  private void post(Runnable task) {
    try {
      io.execute(() -> guard(task));
    } catch (RejectedExecutionException _) {
      // The host is closed, and nothing waits for the task.
    }
  }

  @Override
  public void execute(Runnable task) {
    if (io.inEventLoop()) {
      tasks.add(task);
    } else {
      post(task);
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    Future<?> timer = io.schedule(() -> guard(task), NANOSECONDS.convert(delay), NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public <T> CompletableFuture<T> offload(Callable<T> work) {
    return runOn(host.workers, work);
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long wallMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.get(ChronoField.MICRO_OF_SECOND);
  }

  @Override
  public Duration stolenTime() {
    return StolenTime.perCore();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Network network() {
    return network;
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public Metrics metrics() {
    return host.figures;
  }

  @Override
  public Env fork(String name) {
    return host.startLoop(name);
  }
}
