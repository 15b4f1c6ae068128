package reprise.replay.agent;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.model.Done;
import reprise.runtime.Futures;

/** Counts the {@linkplain reprise.plan.format.Page#weight weight} of an agent node's pages. */
final class PageRoom {
  private final long limit;
  private long held;
  private CompletableFuture<Done> unweighed = Futures.done();

  PageRoom(long limit) {
    this.limit = limit;
  }

  boolean allowsReadAhead() {
    return held < limit;
  }

  /** Large pages may lie far ahead, so they leave half of the room to the others. */
  boolean fitsLarge(long weight) {
    return held + weight <= limit / 2;
  }

  /** Runs the fetches of long pages whose weight is not known yet, one at a time. */
  CompletableFuture<Done> inTurn(Supplier<CompletableFuture<Done>> fetch) {
    unweighed = unweighed.exceptionally(_ -> Done.DONE).thenCompose(_ -> fetch.get());
    return unweighed;
  }

  /** A negative weight gives room back. */
  void take(long weight) {
    held += weight;
  }
}
