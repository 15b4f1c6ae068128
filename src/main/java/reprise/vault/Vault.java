package reprise.vault;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;

/**
 * Immutable blobs in folders. A key is written once, or again with the same bytes, and a deleted
 * folder's name is never used again. Calls ride out the loss of one recorder without a pause. With
 * too few recorders they fail as unreachable after some seconds, and may be repeated.
 */
public interface Vault {
  /** Completes once two recorders have synced the blob. The third gets it too, in time. */
  CompletableFuture<Done> put(String folder, String key, byte[] bytes);

  /** For data that can be computed again: two copies, not synced and not repaired. */
  CompletableFuture<Done> putRecomputable(String folder, Map<String, byte[]> blobs);

  /** A verified copy, or empty if it is proven that no confirmed blob has this key. */
  default CompletableFuture<Optional<byte[]>> get(String folder, String key) {
    return get(folder, key, Integer.MAX_VALUE);
  }

  /** The same, cut off after {@code maxBytes}. The recorder still verifies the whole copy. */
  CompletableFuture<Optional<byte[]>> get(String folder, String key, int maxBytes);

  /** The same, without the first {@code skip} of those bytes. */
  default CompletableFuture<Optional<byte[]>> get(
      String folder, String key, int skip, int maxBytes) {
    return get(folder, key, maxBytes)
        .thenApply(found -> found.map(bytes -> Protocol.part(bytes, skip, maxBytes)));
  }

  /** Sorted. Every confirmed key is there, and unconfirmed ones may be. */
  CompletableFuture<List<String>> keys(String folder, String prefix);

  /** The keys that two recorders list. A recorder lists a damaged copy until it has read it. */
  CompletableFuture<Set<String>> keysHeldTwice(String folder);

  /** Sorted, on the same terms as {@link #keys}. */
  CompletableFuture<List<String>> folders(String prefix);

  /** Later writes to the folder are refused. */
  CompletableFuture<Done> delete(String folder);

  /**
   * Has the recorders read their copies of blobs that were {@link #put}, and replaces those that
   * are missing or damaged from a good one. Answers in the order of the keys.
   */
  CompletableFuture<List<Copies>> verify(String folder, List<String> keys);

  /** The keys, but for those that were verified earlier and that two recorders still list. */
  default CompletableFuture<List<String>> stillToVerify(
      String folder, List<String> keys, Set<String> verified) {
    return verified.isEmpty()
        ? CompletableFuture.completedFuture(keys)
        : keysHeldTwice(folder)
            .thenApply(
                held ->
                    keys.stream()
                        .filter(key -> !verified.contains(key) || !held.contains(key))
                        .toList());
  }

  /** Whether calls are waiting because most recorders say nothing at all, not even to a ping. */
  default boolean isOutOfReach() {
    return false;
  }

  /**
   * @param good the verified copies, after repair. Under two only if every copy is lost.
   * @param repaired how many of them had been damaged or missing
   */
  record Copies(String key, int good, int repaired) {}
}
