package reprise.postgres.source;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.capture.block.Block;
import reprise.model.Failure;
import reprise.postgres.ordering.Ordering;
import reprise.postgres.raw.Exchange;
import reprise.postgres.server.OffLoop;
import reprise.vault.Vault;

/** A gateway's sealed raw stream, read one block ahead. */
final class RawStream {
  private final OffLoop loop;
  private final Vault vault;
  private final String folder;
  private final List<String> blocks;
  private final Iterator<String> keys;
  private @Nullable CompletableFuture<List<Exchange>> next;
  private long horizon;

  RawStream(OffLoop loop, Vault vault, String folder, List<String> blocks) {
    this.loop = loop;
    this.vault = vault;
    this.folder = folder;
    this.blocks = blocks;
    keys = blocks.iterator();
    fetch();
  }

  /** Always reads on from the stream that is furthest behind, until all are past the end. */
  static void merge(List<RawStream> streams, Ordering ordering, long end) {
    var behind = new PriorityQueue<RawStream>(Comparator.comparingLong(stream -> stream.horizon));
    behind.addAll(streams);
    while (!behind.isEmpty()) {
      RawStream stream = behind.remove();
      CompletableFuture<List<Exchange>> block = stream.next;
      if (block != null && stream.horizon <= end) {
        ordering.advance(stream.horizon);
        stream.fetch();
        for (Exchange record : OffLoop.await(block)) {
          ordering.add(record);
          stream.horizon = record.horizon;
        }
        behind.add(stream);
      }
    }
  }

  /** The text of every statement, from a pass of its own over the streams. */
  static Set<String> statements(List<RawStream> streams) {
    var texts = new HashSet<String>();
    for (RawStream stream : streams) {
      for (String key : stream.blocks) {
        OffLoop.await(stream.read(key)).forEach(record -> texts.add(record.statement.text()));
      }
    }
    return texts;
  }

  private void fetch() {
    next = keys.hasNext() ? read(keys.next()) : null;
  }

  private CompletableFuture<List<Exchange>> read(String key) {
    return loop.start(() -> vault.get(folder, key))
        .thenApplyAsync(
            blob ->
                Block.decode(blob.orElseThrow(() -> Failure.refused("no copy is left of " + key)))
                    .stream()
                    .map(Exchange::of)
                    .toList());
  }
}
