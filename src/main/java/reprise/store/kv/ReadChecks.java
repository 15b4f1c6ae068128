package reprise.store.kv;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the checks of one replayed session's cached reads. Each gives the read's table if its
 * shard answers otherwise than the cache did.
 */
public final class ReadChecks {
  private @Nullable CompletableFuture<Optional<String>> pending;

  public void add(CompletableFuture<Optional<String>> check) {
    pending =
        pending == null ? check : pending.thenCombine(check, (first, next) -> first.or(() -> next));
  }

  /** The checks since the last call, as one. Null if there are none. */
  public @Nullable CompletableFuture<Optional<String>> take() {
    CompletableFuture<Optional<String>> taken = pending;
    pending = null;
    return taken;
  }
}
