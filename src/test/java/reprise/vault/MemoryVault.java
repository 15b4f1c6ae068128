package reprise.vault;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import reprise.model.Done;
import reprise.model.Failure;

/** A vault with no recorders behind it. */
public final class MemoryVault implements Vault {
  private final SortedMap<String, SortedMap<String, byte[]>> folders = new TreeMap<>();
  private final Set<List<String>> damaged = new HashSet<>();

  /** Leaves a blob listed, with no good copy. */
  public void damage(String folder, String key) {
    damaged.add(List.of(folder, key));
  }

  /** Changes a blob unnoticed, as a bug in its writer would. */
  public void alter(String folder, String key, UnaryOperator<byte[]> change) {
    blobs(folder).compute(key, (_, bytes) -> change.apply(bytes));
  }

  @Override
  public CompletableFuture<Done> put(String folder, String key, byte[] bytes) {
    byte[] earlier = folders.computeIfAbsent(folder, _ -> new TreeMap<>()).putIfAbsent(key, bytes);
    if (earlier != null && !Arrays.equals(earlier, bytes)) {
      throw new AssertionError(folder + " " + key + " was written again with other bytes");
    }
    return completedFuture(Done.DONE);
  }

  @Override
  public CompletableFuture<Done> putRecomputable(String folder, Map<String, byte[]> blobs) {
    blobs.forEach((key, bytes) -> put(folder, key, bytes));
    return completedFuture(Done.DONE);
  }

  @Override
  public CompletableFuture<Optional<byte[]>> get(String folder, String key, int maxBytes) {
    if (damaged.contains(List.of(folder, key))) {
      return CompletableFuture.failedFuture(Failure.refused("no good copy is left of " + key));
    }
    return completedFuture(
        Optional.ofNullable(blobs(folder).get(key))
            .map(blob -> blob.length > maxBytes ? Arrays.copyOf(blob, maxBytes) : blob));
  }

  @Override
  public CompletableFuture<List<String>> keys(String folder, String prefix) {
    return startingWith(blobs(folder).keySet(), prefix);
  }

  @Override
  public CompletableFuture<Set<String>> keysHeldTwice(String folder) {
    return keys(folder, "").thenApply(Set::copyOf);
  }

  @Override
  public CompletableFuture<List<String>> folders(String prefix) {
    return startingWith(folders.keySet(), prefix);
  }

  @Override
  public CompletableFuture<Done> delete(String folder) {
    folders.remove(folder);
    return completedFuture(Done.DONE);
  }

  @Override
  public CompletableFuture<List<Copies>> verify(String folder, List<String> keys) {
    return completedFuture(
        keys.stream()
            .map(key -> new Copies(key, blobs(folder).containsKey(key) ? 3 : 0, 0))
            .toList());
  }

  private Map<String, byte[]> blobs(String folder) {
    return folders.getOrDefault(folder, Collections.emptySortedMap());
  }

  private static CompletableFuture<List<String>> startingWith(Set<String> names, String prefix) {
    return completedFuture(names.stream().filter(name -> name.startsWith(prefix)).toList());
  }
}
