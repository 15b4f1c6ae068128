package reprise.vault;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;

/** Passes each call on to another vault, for a subclass that changes some. */
public abstract class ForwardingVault implements Vault {
  protected final Vault behind;

  protected ForwardingVault(Vault behind) {
    this.behind = behind;
  }

  @Override
  public CompletableFuture<Done> put(String folder, String key, byte[] bytes) {
    return behind.put(folder, key, bytes);
  }

  @Override
  public CompletableFuture<Done> putRecomputable(String folder, Map<String, byte[]> blobs) {
    return behind.putRecomputable(folder, blobs);
  }

  @Override
  public final CompletableFuture<Optional<byte[]>> get(String folder, String key, int maxBytes) {
    return get(folder, key, 0, maxBytes);
  }

  @Override
  public CompletableFuture<Optional<byte[]>> get(
      String folder, String key, int skip, int maxBytes) {
    return behind.get(folder, key, skip, maxBytes);
  }

  @Override
  public CompletableFuture<List<String>> keys(String folder, String prefix) {
    return behind.keys(folder, prefix);
  }

  @Override
  public CompletableFuture<Set<String>> keysHeldTwice(String folder) {
    return behind.keysHeldTwice(folder);
  }

  @Override
  public CompletableFuture<List<String>> folders(String prefix) {
    return behind.folders(prefix);
  }

  @Override
  public CompletableFuture<Done> delete(String folder) {
    return behind.delete(folder);
  }

  @Override
  public CompletableFuture<List<Copies>> verify(String folder, List<String> keys) {
    return behind.verify(folder, keys);
  }

  @Override
  public boolean isOutOfReach() {
    return behind.isOutOfReach();
  }
}
