package reprise.postgres.ordering;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.postgres.server.OffLoop;
import reprise.runtime.Futures;

/** Work that other threads do in order, and that its producer may be only a little ahead of. */
public final class Backlog {
  private static final int LIMIT = 8;

  private final ArrayDeque<CompletableFuture<?>> unfinished = new ArrayDeque<>();
  private CompletableFuture<?> latest = Futures.done();

  /** {@code next} puts its work after the future that it is given. */
  public void add(Function<CompletableFuture<?>, CompletableFuture<?>> next) {
    if (unfinished.size() == LIMIT) {
      OffLoop.await(unfinished.removeFirst());
    }
    latest = next.apply(latest);
    unfinished.addLast(latest);
  }

  public void await() {
    OffLoop.await(latest);
  }
}
