package reprise.plan;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.vault.Vault;

/** Reads finished plans. Keep one for a whole replay: it remembers where a plan's pages are. */
@SuppressWarnings("unused")
public final class Plans {
  /** Takes a plan's edges. Join nodes have IDs above the last request's. */
  public interface EdgeConsumer {
    void accept(long from, long to);
  }

  public Plans(Env env, Vault vault) {}

  /** The capture's plan that was built last. */
  public CompletableFuture<Optional<Plan>> find(Manifest capture) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** The lane's first page whose number is at least {@code fromNumber}. */
  public CompletableFuture<Page> page(Plan plan, int lane, long fromNumber) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Hands over a trace for each ID, in order, on the loop. */
  public CompletableFuture<Done> trace(
      Plan plan, Manifest capture, long[] sortedIds, Consumer<Trace> consumer) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Hands over every edge, by target and then source, off the loop and one at a time. */
  public CompletableFuture<Done> edges(Plan plan, EdgeConsumer consumer) {
    throw new UnsupportedOperationException("not built yet");
  }
}
