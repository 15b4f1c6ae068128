package reprise.postgres.connection;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.runtime.Futures;

/** Work that other threads do in order, and that its producer may be only a little ahead of. */
public final class WorkQueue {
  /** Several times what a common block takes once it is decoded. */
  private static final long HEAP_PER_BLOCK = 64 << 20;

  private final int limit;
  private final ArrayDeque<CompletableFuture<?>> unfinished = new ArrayDeque<>();
  private CompletableFuture<?> latest = Futures.done();

  public WorkQueue(int limit) {
    this.limit = limit;
  }

  /** How many blocks to work on at once, so as to use all cores that the heap allows. */
  public static int ofThisMachine() {
    Runtime machine = Runtime.getRuntime();
    return Math.clamp(machine.maxMemory() / HEAP_PER_BLOCK, 2, machine.availableProcessors() + 2);
  }

  /** {@code next} puts its work after the future that it is given. */
  public void add(Function<CompletableFuture<?>, CompletableFuture<?>> next) {
    if (unfinished.size() == limit) {
      OffLoop.await(unfinished.removeFirst());
    }
    latest = next.apply(latest);
    unfinished.addLast(latest);
  }

  public void await() {
    OffLoop.await(latest);
  }
}
