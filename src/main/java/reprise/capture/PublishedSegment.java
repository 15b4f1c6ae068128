package reprise.capture;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import reprise.model.Codec;
import reprise.model.OrderKey;

/**
 * A stretch of a capture's order that is final, though the capture may still be recording: the
 * requests from {@code first} to {@code last}. It has none if {@code last} is below {@code first}.
 *
 * @param generation the order that it belongs to, from 0
 * @param number its place in that order, from 0 and without a hole
 * @param skipped the requests below {@code first} that are in none of these blocks
 * @param blocks hold its requests, and maybe others on either side. Sorted by lowest key.
 * @param through its requests and the earlier ones are all that have keys up to this. None of its
 *     blocks begins above it.
 * @param until about the time in production up to which the order is final with it
 */
public record PublishedSegment(
    int generation,
    int number,
    long first,
    long last,
    long skipped,
    List<BlockInfo> blocks,
    OrderKey through,
    Instant until) {
  static final Codec<PublishedSegment> CODEC =
      CaptureLayout.versioned(
          new Codec<>(
              (it, out) ->
                  out.varint(it.generation)
                      .varint(it.number)
                      .varint(it.first)
                      .varint(it.last)
                      .varint(it.skipped)
                      .list(it.blocks, Seal.BLOCK)
                      .value(it.through, Seal.KEY)
                      .signed(it.until.toEpochMilli()),
              in ->
                  new PublishedSegment(
                      in.smallVarint(),
                      in.smallVarint(),
                      in.varint(),
                      in.varint(),
                      in.varint(),
                      in.list(Seal.BLOCK),
                      in.value(Seal.KEY),
                      Instant.ofEpochMilli(in.signed()))));

  /** What comes before a generation's first segment. It is never published. */
  public static PublishedSegment before(int generation) {
    return new PublishedSegment(
        generation, -1, 1, 0, 0, List.of(), new OrderKey(Long.MIN_VALUE, 0), Instant.EPOCH);
  }

  /** The next segment: all requests of these blocks, whose keys are above all earlier ones. */
  public PublishedSegment next(List<BlockInfo> whole, Instant nextUntil) {
    return new PublishedSegment(
        generation,
        number + 1,
        last + 1,
        last + whole.stream().mapToLong(BlockInfo::requests).sum(),
        last,
        whole.stream().sorted(Comparator.comparing(BlockInfo::lowest)).toList(),
        whole.stream().map(BlockInfo::highest).max(Comparator.naturalOrder()).orElse(through),
        nextUntil);
  }

  /** How many requests the capture has in blocks that begin at or below {@link #through}. */
  public long requestsInBlocksSoFar() {
    return skipped + blocks.stream().mapToLong(BlockInfo::requests).sum();
  }

  public boolean isEmpty() {
    return last < first;
  }
}
