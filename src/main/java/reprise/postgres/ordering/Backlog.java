package reprise.postgres.ordering;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.postgres.server.OffLoop;
import reprise.runtime.Futures;

/** Work that other threads do in order, and that its producer may be only a little ahead of. */
public final class Backlog {
  private final int limit;
  private final ArrayDeque<CompletableFuture<?>> unfinished = new ArrayDeque<>();
  private CompletableFuture<?> latest = Futures.done();

  public Backlog(int limit) {
    this.limit = limit;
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
