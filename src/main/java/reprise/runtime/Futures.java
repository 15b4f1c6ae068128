package reprise.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import reprise.model.Done;
import reprise.model.Failure;

/** Control flow over futures that complete on one loop. */
public final class Futures {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  private static final CompletableFuture<Done> DONE = completedFuture(Done.DONE);

  private Futures() {}

  public static CompletableFuture<Done> done() {
    return DONE;
  }

  public static boolean succeeded(CompletableFuture<?> future) {
    return future.isDone() && !future.isCompletedExceptionally();
  }

  /** As {@code thenCompose}, for a future that has usually succeeded. It then makes no other. */
  public static <T, R> CompletableFuture<R> then(
      CompletableFuture<T> future, Function<T, CompletableFuture<R>> next) {
    if (!succeeded(future)) {
      return future.thenCompose(next);
    }
    try {
      return next.apply(future.join());
    } catch (RuntimeException | Error thrown) {
      return failedFuture(thrown);
    }
  }

  public static CompletableFuture<Done> sleep(Env env, Duration delay) {
    var woken = new CompletableFuture<Done>();
    env.schedule(delay, () -> woken.complete(Done.DONE));
    return woken;
  }

  /** Every result, in order, once all have completed. Fails if any did. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Completes on the loop, wherever the future does. */
  public static <T> CompletableFuture<T> back(Env loop, CompletableFuture<T> future) {
    return future.whenCompleteAsync((_, _) -> {}, loop);
  }

  /** Repeats a step while it yields true, without growing the stack. */
  public static CompletableFuture<Done> repeat(Supplier<CompletableFuture<Boolean>> step) {
    var finished = new CompletableFuture<Done>();
    repeat(step, finished);
    return finished;
  }

  private static void repeat(
      Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Done> finished) {
    CompletableFuture<Boolean> next;
    do {
      next = done().thenCompose(_ -> step.get());
    } while (next.state() == CompletableFuture.State.SUCCESS && next.resultNow());
    next.whenComplete(
        (again, error) -> {
          if (error != null) {
            finished.completeExceptionally(error);
          } else if (again) {
            repeat(step, finished);
          } else {
            finished.complete(Done.DONE);
          }
        });
  }

  /** Starts work on each item in order, with at most {@code width} under way. Stops on an error. */
  public static <T> CompletableFuture<Done> forEach(
      Iterable<T> items, int width, Function<T, CompletableFuture<?>> work) {
    Iterator<T> remaining = items.iterator();
    var workers = new ArrayList<CompletableFuture<Done>>();
    for (int i = 0; i < width; i++) {
      workers.add(
          repeat(
              () ->
                  remaining.hasNext()
                          && workers.stream().noneMatch(CompletableFuture::isCompletedExceptionally)
                      ? work.apply(remaining.next()).thenApply(_ -> true)
                      : completedFuture(false)));
    }
    return all(workers).thenApply(_ -> Done.DONE);
  }

  /** Tries again while the work fails as unreachable, for up to {@code patience}. */
  public static <T> CompletableFuture<T> retry(
      Env env, Duration patience, Supplier<CompletableFuture<T>> work) {
    return retry(env, patience, () -> sleep(env, RETRY_PAUSE), work);
  }

  /** The same, with each new try made once {@code pause} has completed. */
  public static <T> CompletableFuture<T> retry(
      Env env,
      Duration patience,
      Supplier<CompletableFuture<Done>> pause,
      Supplier<CompletableFuture<T>> work) {
    long start = env.nanoTime();
    return work.get()
        .exceptionallyCompose(
            error -> {
              Supplier<Duration> left = () -> patience.minusNanos(env.nanoTime() - start);
              return Failure.is(Failure.Kind.UNREACHABLE, error)
                      && left.get().compareTo(RETRY_PAUSE) > 0
                  ? pause.get().thenCompose(_ -> retry(env, left.get(), pause, work))
                  : failedFuture(error);
            });
  }

  /** Runs a task now and then at each interval, for the life of the node. */
  public static void every(Env env, Duration interval, Runnable task) {
    env.schedule(interval, () -> every(env, interval, task));
    task.run();
  }

  /** For a future that nobody waits on: an error in it stops the node instead of vanishing. */
  public static void detach(Env env, CompletableFuture<?> future) {
    future.whenComplete(
        (_, error) -> {
          if (error != null) {
            crash(env, error);
          }
        });
  }

  static void crash(Env env, Throwable error) {
    env.execute(
        () -> {
          throw new IllegalStateException("unhandled error", Failure.unwrap(error));
        });
  }
}
