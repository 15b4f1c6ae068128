package reprise.plan.build;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import reprise.capture.BlockInfo;
import reprise.capture.PublishedSegment;
import reprise.capture.Segments;
import reprise.model.Done;
import reprise.plan.format.Chunks;
import reprise.plan.format.Plan;
import reprise.plan.input.Ranks;
import reprise.plan.stages.Stage;
import reprise.plan.stages.StageJob;
import reprise.plan.stages.Task;

/**
 * Cuts one generation's segments into the chunks of its plan. A chunk lies within one segment, and
 * its bytes depend only on itself and the chunk before, so it can be planned once it is published.
 */
final class SegmentChunks {
  private static final long BASE_MEMORY = 8 << 20;
  private static final long MEMORY_OF_A_REQUEST = 150;

  final int generation;

  /** As in a {@link StageJob}. */
  boolean earlierLayout;

  private final Segments segments;
  private final List<Ranks.Slice> slices = new ArrayList<>();
  private final List<PublishedSegment> read = new ArrayList<>();

  SegmentChunks(Segments segments, int generation) {
    this.segments = segments;
    this.generation = generation;
  }

  /** All chunks of a complete capture. Empty unless it can be planned by segment. */
  static CompletableFuture<Optional<SegmentChunks>> ofComplete(
      Segments segments, int generation, List<BlockInfo> blocks) {
    var chunks = new SegmentChunks(segments, generation);
    return chunks
        .readOn()
        .thenCompose(_ -> chunks.addRest(blocks))
        .thenApply(fits -> fits ? Optional.of(chunks) : Optional.empty());
  }

  /** Takes in the segments that have been published since the last call. */
  CompletableFuture<Done> readOn() {
    return segments
        .list(generation, read.size())
        .thenApply(
            found -> {
              for (PublishedSegment segment : found) {
                add(new Ranks(segment.blocks()), segment.skipped(), segment.last());
                read.add(segment);
              }
              return Done.DONE;
            });
  }

  /**
   * Adds the last segment. Completes with false if the complete capture, which has these blocks,
   * does not begin with published requests.
   */
  CompletableFuture<Boolean> addRest(List<BlockInfo> blocks) {
    if (slices.isEmpty()) {
      return completedFuture(false);
    }
    return segments
        .env()
        .offload(() -> Optional.of(new Ranks(blocks)).filter(all -> begins(all, blocks)))
        .thenApply(
            fitting -> {
              fitting.ifPresent(all -> add(all, 0, all.requests()));
              return fitting.isPresent();
            });
  }

  /** Whether each segment's publisher knew exactly those stored blocks that begin by its end. */
  private boolean begins(Ranks all, List<BlockInfo> blocks) {
    Set<BlockInfo> stored = Set.copyOf(blocks);
    return read.stream()
        .filter(segment -> !segment.isEmpty())
        .allMatch(
            it ->
                stored.containsAll(it.blocks())
                    && all.possiblyUpTo(it.through()) == it.requestsInBlocksSoFar());
  }

  /** Adds the requests up to {@code last}. The ranks count from {@code skipped}. */
  private void add(Ranks ranks, long skipped, long last) {
    long before = requests();
    if (last <= before) {
      return;
    }
    // Of the blocks' bytes, about half are samples, which no stage reads.
    long bytes = ranks.slice(before + 1 - skipped, last - skipped).bytes() / 2;
    long count =
        Math.max(
            Math.ceilDiv(last - before, Planning.CHUNK_REQUESTS),
            Math.ceilDiv(bytes, Planning.CHUNK_BYTES));
    var equal = new Chunks(last - before, (int) Math.min(count, last - before));
    for (int i = 0; i < equal.count(); i++) {
      long from = before + equal.first(i);
      long to = before + equal.last(i);
      Ranks.Slice own = ranks.slice(from - skipped, to - skipped);
      slices.add(new Ranks.Slice(from, to, skipped + own.skipped(), own.blocks()));
    }
  }

  int count() {
    return slices.size();
  }

  Ranks.Slice slice(int chunk) {
    return slices.get(chunk);
  }

  /** The first so many. */
  Chunks first(int count) {
    return Chunks.endingAt(slices.stream().limit(count).map(Ranks.Slice::last).toList());
  }

  /** The time in production up to which the order has been published. */
  Instant until() {
    return read.isEmpty() ? Instant.EPOCH : read.getLast().until();
  }

  Task task(String folder, int chunk, boolean again) {
    Ranks.Slice own = slices.get(chunk);
    Ranks.Slice context = chunk == 0 ? null : slices.get(chunk - 1);
    Chunks both =
        context == null
            ? Chunks.between(0, own.last())
            : Chunks.between(context.first() - 1, context.last(), own.last());
    long memory =
        BASE_MEMORY + MEMORY_OF_A_REQUEST * (own.last() + 1 - both.first(0)) + 2 * own.bytes();
    return new Task(
        new StageJob(
            segments.folder(), folder, both, 1, Plan.Granularity.ROW, false, earlierLayout, chunk),
        new Task.Id(Stage.SEGMENT, chunk),
        own,
        context,
        Map.of(),
        memory,
        again);
  }

  private long requests() {
    return slices.isEmpty() ? 0 : slices.getLast().last();
  }
}
