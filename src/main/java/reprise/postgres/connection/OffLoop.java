package reprise.postgres.connection;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Agreement;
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
    await(startPut(vault, folder, key, blob));
  }

  public CompletableFuture<Done> startPut(Vault vault, String folder, String key, byte[] blob) {
    return start(() -> Futures.retry(env, PATIENCE, () -> vault.put(folder, key, blob)));
  }

  /** The one value of a key, however many commands race. It does the work if there is none yet. */
  public <T> T once(Vault vault, String folder, String key, Codec<T> codec, Supplier<T> work) {
    Optional<byte[]> chosen = call(() -> Agreement.chosen(vault, folder, key));
    if (chosen.isPresent()) {
      // Its command may have been killed with only one copy written.
      put(vault, folder, key, chosen.get());
      return codec.decode(chosen.get());
    }
    byte[] proposal = codec.encode(work.get());
    return codec.decode(
        call(
            () ->
                Futures.retry(
                    env, PATIENCE, () -> Agreement.decide(env, vault, folder, key, proposal))));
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
