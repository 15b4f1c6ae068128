package reprise.postgres.capture.lifecycle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.stored.SegmentManifest;
import reprise.runtime.Futures;
import reprise.vault.ForwardingVault;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/**
 * Keeps the raw blocks and row changes of the last manifests, which ordering reads up to a dozen
 * times. Those that come when it is full are read anew each time.
 */
final class SegmentCache extends ForwardingVault {
  /** A step orders up to the seam before its own, and looks at the neighbours of that. */
  private static final int MANIFESTS = 3;

  private static final int READS_AT_ONCE = 32;

  private record Key(String folder, String key) {}

  private record Entry(int manifest, byte[] blob) {}

  private final String folder;
  private final long mostBytes;
  private final Map<Key, Entry> entries = new HashMap<>();
  private long bytes;
  private int rowParts = -1;

  SegmentCache(Vault vault, String folder, long mostBytes) {
    super(vault);
    this.folder = folder;
    this.mostBytes = mostBytes;
  }

  /** Reads what is new in a manifest, and forgets the old. Call it on the loop. */
  CompletableFuture<Done> take(SegmentManifest manifest) {
    entries
        .values()
        .removeIf(
            it -> it.manifest <= manifest.number() - MANIFESTS || it.manifest >= manifest.number());
    bytes = entries.values().stream().mapToLong(it -> it.blob.length).sum();

    var keys = new ArrayList<Key>();
    String raw = GatewayControl.rawFolder(folder);
    if (manifest.rows() != null) {
      List<String> parts = manifest.rows().keysOfParts();
      if (rowParts >= 0) {
        parts.stream().skip(rowParts).forEach(it -> keys.add(new Key(folder, it)));
      }
      rowParts = parts.size();
    }
    manifest.walParts().forEach(it -> keys.add(new Key(raw, it)));
    manifest.streams().forEach(it -> it.blocks().forEach(key -> keys.add(new Key(raw, key))));
    return Futures.forEach(keys, READS_AT_ONCE, key -> keep(key, manifest.number()));
  }

  @Override
  public CompletableFuture<Optional<byte[]>> get(String folder, String key, int skip, int most) {
    Entry kept = entries.get(new Key(folder, key));
    return kept != null && skip == 0 && most >= kept.blob.length
        ? CompletableFuture.completedFuture(Optional.of(kept.blob))
        : behind.get(folder, key, skip, most);
  }

  /** Whoever needs one that cannot be read asks again, and hears why. */
  private CompletableFuture<?> keep(Key key, int manifest) {
    return bytes >= mostBytes
        ? Futures.done()
        : Refusals.orElse(behind.get(key.folder, key.key), Optional.empty())
            .thenAccept(
                found ->
                    found.ifPresent(
                        blob -> {
                          entries.put(key, new Entry(manifest, blob));
                          bytes += blob.length;
                        }));
  }
}
