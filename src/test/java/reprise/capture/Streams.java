package reprise.capture;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import reprise.capture.block.Block;
import reprise.model.Request;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** Counts the requests of each stream of a capture that is recording. */
public final class Streams {
  private Streams() {}

  /** As many as its gateway has said are confirmed. */
  public static CompletableFuture<Map<String, Long>> confirmed(Vault vault, String folder) {
    return count(
        vault, folder, CaptureLayout.NOTES, note -> Note.CODEC.decode(note).requests(), Math::max);
  }

  /** As many as can be read. */
  public static CompletableFuture<Map<String, Long>> stored(Vault vault, String folder) {
    return count(
        vault,
        folder,
        CaptureLayout.BLOCKS,
        block ->
            Block.decode(block).stream().filter(it -> it.kind() != Request.Kind.AUXILIARY).count(),
        Long::sum);
  }

  private static CompletableFuture<Map<String, Long>> count(
      Vault vault,
      String folder,
      String prefix,
      ToLongFunction<byte[]> ofBlob,
      BinaryOperator<Long> merge) {
    var counts = new TreeMap<String, Long>();
    return vault
        .keys(folder, prefix)
        .thenCompose(
            keys ->
                Futures.forEach(
                    keys,
                    4,
                    key ->
                        vault
                            .get(folder, key)
                            .thenAccept(
                                found ->
                                    found.ifPresent(
                                        blob ->
                                            counts.merge(
                                                CaptureLayout.streamOf(key),
                                                ofBlob.applyAsLong(blob),
                                                merge)))))
        .thenApply(_ -> counts);
  }
}
