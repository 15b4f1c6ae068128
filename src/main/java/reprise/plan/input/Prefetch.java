package reprise.plan.input;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** Loads items ahead of a consumer that needs them in order. */
public final class Prefetch {
  private Prefetch() {}

  /** Holds at most {@code width} items, and consumes one at a time. Stops on an error. */
  private static <T> CompletableFuture<Done> inOrder(
      int count,
      int width,
      IntFunction<CompletableFuture<T>> load,
      Function<T, CompletableFuture<?>> consume) {
    var ahead = new ArrayDeque<CompletableFuture<T>>();
    PrimitiveIterator.OfInt waiting = IntStream.range(0, count).iterator();
    return Futures.repeat(
        () -> {
          while (ahead.size() < width && waiting.hasNext()) {
            ahead.add(load.apply(waiting.nextInt()));
          }
          return ahead.isEmpty()
              ? completedFuture(false)
              : ahead.remove().thenCompose(consume::apply).thenApply(_ -> true);
        });
  }

  /** The same, with a consumer that runs off the loop. */
  public static <T> CompletableFuture<Done> offloaded(
      Env env, int count, int width, IntFunction<CompletableFuture<T>> load, Consumer<T> consume) {
    return inOrder(
        count,
        width,
        load,
        item ->
            env.offload(
                () -> {
                  consume.accept(item);
                  return Done.DONE;
                }));
  }

  /** Every item, in order, with at most {@code width} loads under way. */
  public static <T> CompletableFuture<List<T>> list(
      int count, int width, IntFunction<CompletableFuture<T>> load) {
    var items = new ArrayList<T>(count);
    return inOrder(count, width, load, item -> completedFuture(items.add(item)))
        .thenApply(_ -> items);
  }
}
