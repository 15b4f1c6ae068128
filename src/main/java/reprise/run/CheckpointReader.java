package reprise.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.model.Codec;

/**
 * Reads a run's checkpoints one after another, with the likely next ones already on their way. A
 * run saves two a second, so a round trip for each would take minutes.
 */
final class CheckpointReader {
  private final RunFolder folder;
  private final List<String> keys;
  private final int ahead;
  private final int mostBytes;
  private final Map<Integer, CompletableFuture<Optional<byte[]>>> asked = new HashMap<>();

  /** It holds the first {@code mostBytes} of so many of the keys. */
  CheckpointReader(RunFolder folder, List<String> keys, int ahead, int mostBytes) {
    this.folder = folder;
    this.keys = keys;
    this.ahead = ahead;
    this.mostBytes = mostBytes;
  }

  /** That of the key with this index. The indexes rise from call to call. */
  CompletableFuture<Checkpoint> read(int index) {
    return start(index)
        .thenCompose(
            start ->
                start.length < mostBytes
                    ? completedFuture(start)
                    : folder.getBytes(keys.get(index)))
        .thenApply(bytes -> folder.decode(bytes, RunFolder.Entry.CODEC).checkpoint());
  }

  /** Likewise, its parent's key. */
  CompletableFuture<String> parent(int index) {
    return start(index).thenApply(bytes -> folder.decode(bytes, Codec.STRING));
  }

  private CompletableFuture<byte[]> start(int index) {
    CompletableFuture<Optional<byte[]>> own = ask(index);
    asked.keySet().removeIf(it -> it <= index);
    for (int next = index + 1; next < Math.min(keys.size(), index + ahead); next++) {
      var _ = ask(next);
    }
    return own.thenCompose(
        found ->
            found.isPresent() ? completedFuture(found.get()) : folder.getBytes(keys.get(index)));
  }

  private CompletableFuture<Optional<byte[]>> ask(int index) {
    return asked.computeIfAbsent(index, _ -> folder.peek(keys.get(index), mostBytes));
  }
}
