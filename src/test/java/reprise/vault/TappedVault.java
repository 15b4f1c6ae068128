package reprise.vault;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;

/** Passes calls on, shows what they read, and deletes nothing. */
public record TappedVault(Vault vault, Listener listener) implements Vault {
  /** Hears of each blob that is read, and of each that is listed, which has no bytes. */
  public interface Listener {
    void saw(String folder, String key, byte[] bytes);
  }

  @Override
  public CompletableFuture<Optional<byte[]>> get(String folder, String key, int maxBytes) {
    return vault
        .get(folder, key, maxBytes)
        .thenApply(
            blob -> {
              blob.ifPresent(bytes -> listener.saw(folder, key, bytes));
              return blob;
            });
  }

  @Override
  public CompletableFuture<List<String>> keys(String folder, String prefix) {
    return vault
        .keys(folder, prefix)
        .thenApply(
            keys -> {
              keys.forEach(key -> listener.saw(folder, key, new byte[0]));
              return keys;
            });
  }

  @Override
  public CompletableFuture<Done> delete(String folder) {
    return CompletableFuture.completedFuture(Done.DONE);
  }

  @Override
  public CompletableFuture<Done> put(String folder, String key, byte[] bytes) {
    return vault.put(folder, key, bytes);
  }

  @Override
  public CompletableFuture<Done> putRecomputable(String folder, Map<String, byte[]> blobs) {
    return vault.putRecomputable(folder, blobs);
  }

  @Override
  public CompletableFuture<Set<String>> keysHeldTwice(String folder) {
    return vault.keysHeldTwice(folder);
  }

  @Override
  public CompletableFuture<List<String>> folders(String prefix) {
    return vault.folders(prefix);
  }

  @Override
  public CompletableFuture<List<Copies>> verify(String folder, List<String> keys) {
    return vault.verify(folder, keys);
  }
}
