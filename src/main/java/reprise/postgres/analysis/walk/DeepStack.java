package reprise.postgres.analysis.walk;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import reprise.postgres.connection.OffLoop;

/** Runs a walk of a parse tree, which is as deep as its longest chain of operators. */
public final class DeepStack {
  /** Only the part that is used takes memory. */
  private static final long BYTES = 1L << 30;

  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("analysis-", 1).daemon().stackSize(BYTES).factory());

  private DeepStack() {}

  public static <T> T call(Supplier<T> walk) {
    return OffLoop.await(CompletableFuture.supplyAsync(walk, THREADS));
  }
}
