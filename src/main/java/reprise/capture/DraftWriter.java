package reprise.capture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.capture.block.Block;
import reprise.model.Hashes;
import reprise.model.OrderKey;
import reprise.model.Request;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/**
 * Writes a stream that is made from other records, and can be made again. Its blocks and its seal
 * are named for their bytes, so writers that race, or follow a killed one, store each only once.
 */
public final class DraftWriter {
  /** Starts the name of such a stream. It is part of the capture only if the source names it. */
  static final String DRAFT = "draft.";

  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final Env env;
  private final Vault vault;
  private final String folder;
  private final StreamTotals totals = new StreamTotals();

  public DraftWriter(Env env, Vault vault, String folder) {
    this.env = env;
    this.vault = vault;
    this.folder = folder;
  }

  /**
   * Encodes the requests on the caller's thread, as one block unless they are large. Any thread may
   * call it. Completes once they are durable, and fails if two recorders do not take them.
   */
  public CompletableFuture<?> add(List<Request> sorted) {
    var stored = new ArrayList<CompletableFuture<?>>();
    for (int next = 0; next < sorted.size(); ) {
      var batch = new Batch(0);
      while (next < sorted.size() && !batch.isFull()) {
        batch.add(sorted.get(next++));
      }
      Batch.Encoded encoded = batch.encodeToKeep();
      Block block = encoded.block();
      String place =
          CaptureLayout.numbered(CaptureLayout.BLOCKS + DRAFT + "all", block.lowest().major());
      String key = place + "." + hash(block.bytes());
      count(key, encoded);
      stored.add(put(key, block.bytes()));
    }
    return CompletableFuture.allOf(stored.toArray(CompletableFuture<?>[]::new));
  }

  /** The blocks so far whose keys lie from one key up to another. Some may be under way. */
  public synchronized List<BlockInfo> blocks(OrderKey from, OrderKey to) {
    return totals.blocks.stream()
        .filter(it -> it.lowest().compareTo(from) >= 0 && it.lowest().compareTo(to) < 0)
        .toList();
  }

  /** Call it once all additions are complete. Gives the stream's name. */
  public synchronized CompletableFuture<String> seal(long wallMicros) {
    totals.blocks.sort(Comparator.comparing(BlockInfo::lowest));
    byte[] seal =
        totals.seal(totals.note(0, CaptureLayout.instant(wallMicros), List.of()), List.of());
    String name = DRAFT + hash(seal);
    return put(CaptureLayout.SEALS + name, seal).thenApply(_ -> name);
  }

  private synchronized void count(String key, Batch.Encoded encoded) {
    totals.add(key, encoded);
  }

  private CompletableFuture<?> put(String key, byte[] blob) {
    return Futures.done()
        .thenComposeAsync(
            _ -> Futures.retry(env, PATIENCE, () -> vault.put(folder, key, blob)), env);
  }

  private static String hash(byte[] blob) {
    return HexFormat.of().toHexDigits(Hashes.of(blob));
  }
}
