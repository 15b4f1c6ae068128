package reprise.plan.format;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Cuts the request IDs up to {@code requests} into ranges.
 *
 * @param bounds the ID before the first range, and then each one's last. With none, the ranges are
 *     equal and begin at 1.
 */
public record Chunks(long requests, int count, long[] bounds) {
  public Chunks(long requests, int count) {
    this(requests, count, new long[0]);
  }

  public static Chunks between(long... bounds) {
    return new Chunks(bounds[bounds.length - 1], bounds.length - 1, bounds);
  }

  public static Chunks of(Plan plan) {
    return plan.bySegment() ? endingAt(plan.ends()) : new Chunks(plan.requests(), plan.chunks());
  }

  public static Chunks endingAt(List<Long> ends) {
    return between(
        LongStream.concat(LongStream.of(0), ends.stream().mapToLong(it -> it)).toArray());
  }

  /** As {@link Plan#ends}. */
  public List<Long> ends() {
    return Arrays.stream(bounds).skip(1).boxed().toList();
  }

  public long first(int chunk) {
    return 1 + (bounds.length == 0 ? chunk * requests / count : bounds[chunk]);
  }

  public long last(int chunk) {
    return first(chunk + 1) - 1;
  }

  public int size(int chunk) {
    return Math.toIntExact(first(chunk + 1) - first(chunk));
  }

  public int holding(long id) {
    if (bounds.length == 0) {
      return (int) ((id * count - 1) / requests);
    }
    int at = Arrays.binarySearch(bounds, id);
    return Math.max(0, (at >= 0 ? at : -at - 1) - 1);
  }
}
