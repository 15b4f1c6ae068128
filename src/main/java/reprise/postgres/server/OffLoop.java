package reprise.postgres.server;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** Lets blocking control work, which runs off the loop, call what lives on the loop. */
public record OffLoop(Env env) {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** Starts work on the loop, and returns at once. */
  public <T> CompletableFuture<T> start(Supplier<CompletableFuture<T>> work) {
    return CompletableFuture.supplyAsync(work, env).thenCompose(started -> started);
  }

  public <T> T call(Supplier<CompletableFuture<T>> work) {
    return await(start(work));
  }

  public void put(Vault vault, String folder, String key, byte[] blob) {
    call(() -> Futures.retry(env, PATIENCE, () -> vault.put(folder, key, blob)));
  }

  /** Refused if the blob is not there. */
  public byte[] require(Vault vault, String folder, String key) {
    return call(() -> Futures.retry(env, PATIENCE, () -> vault.get(folder, key)))
        .orElseThrow(() -> Failure.refused("no copy is left of " + folder + "/" + key));
  }

  /** Waits, and throws a {@link Failure} as itself. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException error) {
      throw error.getCause() instanceof Failure failure ? failure : error;
    }
  }
}
