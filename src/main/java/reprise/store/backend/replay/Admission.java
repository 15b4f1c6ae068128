package reprise.store.backend.replay;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Futures;
import reprise.store.kv.ReplayAllowance;
import reprise.store.kv.ReplayStorage;

/**
 * Follows an attempt's {@link ReplayAllowance} in a gateway, and holds back the requests beyond it.
 */
final class Admission {
  private final PriorityQueue<Waiting> waiting =
      new PriorityQueue<>(Comparator.comparingLong(Waiting::position));
  private ReplayAllowance allowance = ReplayAllowance.NONE;
  private boolean closed;

  private record Waiting(long position, CompletableFuture<Done> admitted) {}

  Admission(ReplayStorage storage, long attempt) {
    Futures.repeat(() -> storage.allowance(attempt, allowance).handle(this::follow));
  }

  boolean admits(long position) {
    return position <= allowance.limit();
  }

  /** Whether an earlier attempt's result for the request is saved. */
  boolean isSaved(long position) {
    return position <= allowance.saved();
  }

  CompletableFuture<Done> await(long position) {
    var admitted = new CompletableFuture<Done>();
    waiting.add(new Waiting(position, admitted));
    return admitted;
  }

  void close() {
    closed = true;
    waiting.clear();
  }

  /** Returns whether to ask again. */
  private boolean follow(ReplayAllowance next, @Nullable Throwable error) {
    if (error != null && Failure.is(Failure.Kind.UNREACHABLE, error)) {
      while (!waiting.isEmpty()) {
        waiting.remove().admitted.completeExceptionally(error);
      }
    } else {
      // The tickets of an attempt that is over are refused anyway.
      allowance = error == null ? next : ReplayAllowance.ALL;
      while (!waiting.isEmpty() && admits(waiting.element().position)) {
        waiting.remove().admitted.complete(Done.DONE);
      }
    }
    return !closed && !admits(Long.MAX_VALUE);
  }
}
