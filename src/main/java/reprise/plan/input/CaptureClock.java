package reprise.plan.input;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import reprise.capture.block.BlockReader;

/**
 * When a capture's requests began, from a sample of them.
 *
 * @param ids from the first request to the last
 * @param micros for each of those, and never falling
 */
public record CaptureClock(List<Long> ids, List<Long> micros) {
  private static final int SAMPLES = 512;

  /** Some requests, and about how long production took for them. */
  public record Period(long from, long until, double seconds) {}

  /** The capture must have a request. */
  public static CompletableFuture<CaptureClock> of(RequestLookup requests) {
    long last = requests.ranks().requests();
    List<Long> ids =
        LongStream.rangeClosed(0, SAMPLES)
            .map(i -> 1 + i * (last - 1) / SAMPLES)
            .distinct()
            .boxed()
            .toList();
    return requests
        .read(
            ids,
            BlockReader.Need.CALLS,
            block -> LongStream.of(block.calls(block.heads()).startMicros()).boxed().toList())
        // A request that waited has its place after some that began later.
        .thenApply(times -> new CaptureClock(ids, times.stream().sorted().toList()));
  }

  public Period whole() {
    return between(0, ids.size() - 1);
  }

  /** The one with the most requests, of those that are no longer. It spans at least two samples. */
  public Period busiest(double seconds) {
    Period best = between(0, 0);
    for (int first = 0, last = 1; last < ids.size(); last++) {
      while (first + 1 < last && between(first, last).seconds > seconds) {
        first++;
      }
      Period next = between(first, last);
      if (rate(next, seconds) > rate(best, seconds)) {
        best = next;
      }
    }
    return best;
  }

  private static double rate(Period period, double seconds) {
    return (double) (period.until - period.from) / Math.max(seconds, period.seconds);
  }

  private Period between(int first, int last) {
    return new Period(
        ids.get(first), ids.get(last), (double) (micros.get(last) - micros.get(first)) / 1e6);
  }
}
