package reprise.plan.build;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.model.Done;
import reprise.runtime.Env;

/** A limited amount of something, lent first come, first served. */
final class BuildAllowance {
  private record Waiting(long amount, CompletableFuture<Done> admitted) {}

  private final Env env;
  private final long limit;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private long inUse;

  BuildAllowance(Env env, long limit) {
    this.env = env;
    this.limit = limit;
  }

  /** Holds the amount until the work is done. Work that needs more than the limit runs alone. */
  <T> CompletableFuture<T> with(long amount, Supplier<CompletableFuture<T>> work) {
    var admitted = new CompletableFuture<Done>();
    waiting.add(new Waiting(amount, admitted));
    admit();
    return admitted
        .thenCompose(_ -> work.get())
        .whenComplete(
            (_, _) -> {
              inUse -= amount;
              env.execute(this::admit);
            });
  }

  long inUse() {
    return inUse;
  }

  private void admit() {
    while (!waiting.isEmpty() && (inUse == 0 || inUse + waiting.element().amount <= limit)) {
      Waiting next = waiting.remove();
      inUse += next.amount;
      next.admitted.complete(Done.DONE);
    }
  }
}
