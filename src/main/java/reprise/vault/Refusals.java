package reprise.vault;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.model.Failure;

/** Carries on after a refusal, as the vault's for a deleted folder or a blob with no good copy. */
public final class Refusals {
  private Refusals() {}

  public static <T> CompletableFuture<T> orElse(CompletableFuture<T> work, T ifRefused) {
    return recover(work, _ -> completedFuture(ifRefused));
  }

  /**
   * Whether a write failed for a recorder's disk, as when it is full. A delete still frees that.
   */
  public static boolean isDiskFailure(Throwable error) {
    return Failure.describe(error).contains("cannot write to its disk");
  }

  /** {@code instead} gets the refusal's message. */
  public static <T> CompletableFuture<T> recover(
      CompletableFuture<T> work, Function<String, CompletableFuture<T>> instead) {
    return work.exceptionallyCompose(
        error ->
            Failure.is(Failure.Kind.REFUSED, error)
                ? instead.apply(Failure.describe(error))
                : failedFuture(error));
  }
}
