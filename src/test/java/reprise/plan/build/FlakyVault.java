package reprise.plan.build;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.vault.MemoryVault;
import reprise.vault.Vault;

/** A vault in memory whose recomputable blobs can be lost, and whose writes can hang. */
public final class FlakyVault implements Vault {
  private final MemoryVault vault = new MemoryVault();
  private final Set<String> lost = new HashSet<>();
  private final Set<String> deleted = new HashSet<>();

  /** Decides, for each recomputable blob that is written, whether it is lost at once. */
  Predicate<String> loses = _ -> false;

  Predicate<String> hangs = _ -> false;

  long blockReads;

  public void lose(String folder, String key) {
    lost.add(folder + key);
  }

  @Override
  public CompletableFuture<Done> putRecomputable(String folder, Map<String, byte[]> blobs) {
    if (deleted.contains(folder)) {
      return CompletableFuture.failedFuture(Failure.refused(folder + " has been deleted"));
    }
    if (blobs.keySet().stream().anyMatch(hangs)) {
      return new CompletableFuture<>();
    }
    for (String key : new TreeSet<>(blobs.keySet())) {
      boolean wasLost = lost.remove(folder + key);
      if (!wasLost && loses.test(key)) {
        lose(folder, key);
      }
    }
    return vault.putRecomputable(folder, blobs);
  }

  @Override
  public CompletableFuture<Optional<byte[]>> get(String folder, String key, int maxBytes) {
    blockReads += folder.contains("/plan-") ? 0 : 1;
    return vault
        .get(folder, key, maxBytes)
        .thenApply(blob -> blob.filter(_ -> !lost.contains(folder + key)));
  }

  /** Lost blobs are listed, as is one whose last copy is damaged. */
  @Override
  public CompletableFuture<List<String>> keys(String folder, String prefix) {
    return vault.keys(folder, prefix);
  }

  @Override
  public CompletableFuture<Set<String>> keysHeldTwice(String folder) {
    return vault
        .keys(folder, "")
        .thenApply(
            keys ->
                keys.stream()
                    .filter(key -> !lost.contains(folder + key))
                    .collect(Collectors.toSet()));
  }

  @Override
  public CompletableFuture<Done> put(String folder, String key, byte[] bytes) {
    return vault.put(folder, key, bytes);
  }

  @Override
  public CompletableFuture<List<String>> folders(String prefix) {
    return vault.folders(prefix);
  }

  @Override
  public CompletableFuture<Done> delete(String folder) {
    deleted.add(folder);
    return vault.delete(folder);
  }

  @Override
  public CompletableFuture<List<Copies>> verify(String folder, List<String> keys) {
    return vault.verify(folder, keys);
  }
}
