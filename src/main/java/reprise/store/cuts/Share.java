package reprise.store.cuts;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.HeapShare;

/**
 * The keys that one pass deals with: those whose hashes end in the same bits. A pass that meets
 * more keys than its node can remember is given up for two that have half each.
 *
 * @param count a power of two
 */
record Share(long index, long count) {
  private static final Share ALL = new Share(0, 1);

  private static final class TooLarge extends RuntimeException {
    TooLarge() {
      super(null, null, false, false);
    }
  }

  /** Runs passes one after another until every key has been in one. */
  static CompletableFuture<Done> cover(Function<Share, CompletableFuture<?>> pass) {
    return ALL.run(pass);
  }

  /** Gives the pass up if its keys take more than their share of the heap. */
  static void checkRoom(long keys, long heapBytes) {
    if (keys * Newest.BYTES_PER_KEY > HeapShare.CUT_KEYS.of(heapBytes)) {
      throw new TooLarge();
    }
  }

  boolean holds(long key) {
    return (key & (count - 1)) == index;
  }

  private CompletableFuture<Done> run(Function<Share, CompletableFuture<?>> pass) {
    return pass.apply(this)
        .thenApply(_ -> Done.DONE)
        .exceptionallyCompose(
            error ->
                Failure.unwrap(error) instanceof TooLarge
                    ? new Share(index, 2 * count)
                        .run(pass)
                        .thenCompose(_ -> new Share(index + count, 2 * count).run(pass))
                    : CompletableFuture.failedFuture(error));
  }
}
