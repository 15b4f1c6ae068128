package reprise.vault;

import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  CompletableFuture<Optional<byte[]>> get(String folder, String key);

  /** Sorted. Every confirmed key is there, and unconfirmed ones may be. */
  CompletableFuture<List<String>> keys(String folder, String prefix);

  /** Sorted, on the same terms as {@link #keys}. */
  CompletableFuture<List<String>> folders(String prefix);

  CompletableFuture<Done> delete(String folder);
}
