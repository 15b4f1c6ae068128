package reprise.capture;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.vault.Vault;

/**
 * A stream outside any capture, for a source that orders its records before it writes the capture.
 *
 * @param blocks the keys of its blocks, in key order
 */
public record SealedStream(List<String> blocks, List<Gap> gaps) {
  /** Empty if the stream has no seal. */
  public static CompletableFuture<Optional<SealedStream>> read(
      Vault vault, String folder, String name) {
    return vault
        .get(folder, Layout.SEALS + name)
        .thenApply(blob -> blob.map(Seal.CODEC::decode).map(SealedStream::of));
  }

  private static SealedStream of(Seal seal) {
    return new SealedStream(
        seal.blocks().stream()
            .sorted(Comparator.comparing(BlockInfo::lowest))
            .map(BlockInfo::key)
            .toList(),
        seal.totals().gaps());
  }
}
