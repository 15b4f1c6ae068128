package reprise.store.cuts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import reprise.capture.Captures;
import reprise.capture.ChangeBlock;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.replay.RowChanges;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.HeapShare;
import reprise.store.kv.RowPack;

/**
 * Reads a capture's rows in bounded memory and on all cores. A round's blobs are parsed side by
 * side, and then its groups of tables are worked on side by side, so nothing needs a lock.
 */
final class Rounds {
  private static final long LARGEST_ROUND_BYTES = 48 << 20;
  private static final int READS_AT_ONCE = 24;

  private record Blob(String folder, String key, long bytes, BiConsumer<RowBatch, byte[]> parse) {}

  private record Round(List<Blob> blobs, Runnable after) {}

  private final Env env;
  private final Captures captures;
  private final Meter meter;
  private final Share share;
  private final long roundBytes;
  private final ArrayDeque<RowBatch> spare = new ArrayDeque<>();
  private final ArrayDeque<Round> rounds = new ArrayDeque<>();

  Rounds(Env env, Captures captures, Meter meter, Share share) {
    this.env = env;
    this.captures = captures;
    this.meter = meter;
    this.share = share;
    roundBytes = Math.min(LARGEST_ROUND_BYTES, HeapShare.CUT_ROUND.of(env));
  }

  void addBase(Manifest capture) {
    add(
        IntStream.range(0, capture.opening().baseParts())
            .mapToObj(Captures::baseKey)
            .map(key -> new Blob(capture.folder(), key, RowPack.USUAL_BYTES, RowBatch::readBase))
            .toList());
  }

  /** The newest come first, so that most of a row's older versions can be passed over. */
  void addChanges(RowChanges.Index index, long after, long through) {
    add(
        index.blocks().stream()
            .filter(block -> block.overlaps(after, through))
            .sorted(Comparator.comparingLong(ChangeBlock::highest).reversed())
            .map(
                block ->
                    new Blob(
                        index.folder(),
                        block.key(),
                        block.plainBytes(),
                        (batch, bytes) -> batch.readChanges(bytes, after, through)))
            .toList());
  }

  /** Runs once all that was added before has been worked on, and nothing else. */
  void addStep(Runnable step) {
    rounds.add(new Round(List.of(), step));
  }

  /** Reads the next round while the work has this one. The work tells how many keys it keeps. */
  CompletableFuture<Done> run(Function<List<RowBatch>, CompletableFuture<Long>> work) {
    var ahead = new ArrayDeque<CompletableFuture<List<RowBatch>>>();
    return Futures.repeat(
        () -> {
          Round round = rounds.poll();
          if (round == null) {
            return completedFuture(false);
          } else if (round.blobs.isEmpty()) {
            round.after.run();
            return completedFuture(true);
          }
          return (ahead.isEmpty() ? read(round) : ahead.remove())
              .thenCompose(
                  batches -> {
                    rounds.stream()
                        .filter(next -> !next.blobs.isEmpty())
                        .findFirst()
                        .ifPresent(next -> ahead.add(read(next)));
                    return work.apply(batches)
                        .thenAccept(keys -> Share.checkRoom(keys, env.heapBytes()))
                        .thenRun(() -> spare.addAll(batches))
                        .thenApply(_ -> true);
                  });
        });
  }

  /** Gives each of the {@link RowBatch#GROUPS} workers its tables' versions, on other threads. */
  <W, R> CompletableFuture<List<R>> byGroup(
      List<RowBatch> batches, List<W> workers, BiFunction<W, List<RowBatch.Table>, R> work) {
    var results = new ArrayList<CompletableFuture<R>>();
    for (int i = 0; i < workers.size(); i++) {
      int group = i;
      results.add(
          env.offload(
              () -> {
                var tables = new ArrayList<RowBatch.Table>();
                batches.forEach(batch -> tables.addAll(batch.group(group)));
                // One table at a time keeps its keys in the cache.
                tables.sort(Comparator.comparing(table -> table.name));
                return work.apply(workers.get(group), tables);
              }));
    }
    return Futures.all(results);
  }

  private void add(List<Blob> blobs) {
    meter.expect(blobs.size());
    long bytes = 0;
    int first = 0;
    for (int i = 0; i < blobs.size(); i++) {
      bytes += blobs.get(i).bytes;
      if (bytes >= roundBytes || i == blobs.size() - 1) {
        rounds.add(new Round(blobs.subList(first, i + 1), () -> {}));
        first = i + 1;
        bytes = 0;
      }
    }
  }

  private CompletableFuture<List<RowBatch>> read(Round round) {
    var batches = new ArrayList<RowBatch>();
    return Futures.forEach(
            round.blobs,
            READS_AT_ONCE,
            blob -> {
              RowBatch batch = spare.isEmpty() ? new RowBatch(share) : spare.remove();
              batches.add(batch);
              return captures
                  .readBlock(blob.folder, blob.key)
                  .thenCompose(
                      bytes ->
                          env.offload(
                              () -> {
                                blob.parse.accept(batch, bytes);
                                return Done.DONE;
                              }))
                  .thenRun(meter::advance);
            })
        .thenApply(_ -> batches);
  }
}
