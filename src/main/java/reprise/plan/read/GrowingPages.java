package reprise.plan.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import reprise.plan.format.LaidOut;
import reprise.plan.format.Page;
import reprise.plan.format.PageBuilder;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanFolders;
import reprise.plan.format.PlanIndex;

/**
 * The pages of a plan that grows. Every lane ends each chunk with a placeholder, at the position of
 * the next chunk's first request. So a lane with nothing left in the chunks so far waits at a step,
 * like any other. One more placeholder is the lane's last page.
 */
final class GrowingPages {
  /** More than a lane is read ahead. */
  private static final int KEPT_CHUNKS = 128;

  private record Chunk(int[] pages, byte[] placeholder) {}

  private final PlanBlobs blobs;
  private final SequencedMap<Integer, CompletableFuture<Chunk>> chunks =
      new LinkedHashMap<>(16, 0.75f, true);

  GrowingPages(PlanBlobs blobs) {
    this.blobs = blobs;
  }

  /** As {@link Plans#pageSoFar}. */
  CompletableFuture<Optional<Page>> page(
      Plan plan, int lastChunk, int lane, long from, int maxBytes) {
    int number = (int) (from >> 32);
    if (number > lastChunk) {
      return completedFuture(Optional.empty());
    } else if (number >= plan.chunks()) {
      return completedFuture(
          Optional.of(new Page(from, true, PageBuilder.placeholder(plan.requests() + 2))));
    }
    return chunk(number, plan.ends().get(number))
        .thenCompose(
            chunk -> {
              int left = chunk.pages[lane] - (int) from;
              return left < 0
                  ? page(plan, lastChunk, lane, PlanIndex.firstPageOf(number + 1), maxBytes)
                  : (left == 0
                          ? completedFuture(chunk.placeholder)
                          : blobs.page(lane, from, maxBytes))
                      .thenApply(bytes -> Optional.of(new Page(from, false, bytes)));
            });
  }

  private CompletableFuture<Chunk> chunk(int number, long last) {
    CompletableFuture<Chunk> chunk = chunks.get(number);
    if (chunk == null || chunk.isCompletedExceptionally()) {
      chunk =
          blobs.decoded(
              PlanFolders.laidOutKey(number),
              blob ->
                  new Chunk(LaidOut.CODEC.decode(blob).pages(), PageBuilder.placeholder(last + 1)));
      chunks.put(number, chunk);
    }
    if (chunks.size() > KEPT_CHUNKS) {
      chunks.pollFirstEntry();
    }
    return chunk;
  }
}
