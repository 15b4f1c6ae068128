package reprise.capture;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.concurrent.CompletableFuture;
import reprise.model.Failure;

/** The vault refuses when a folder is deleted, or no good copy of a blob is left. */
final class Refusals {
  private Refusals() {}

  static <T> CompletableFuture<T> orElse(CompletableFuture<T> work, T ifRefused) {
    return work.exceptionallyCompose(
        error ->
            Failure.is(Failure.Kind.REFUSED, error)
                ? completedFuture(ifRefused)
                : failedFuture(error));
  }
}
