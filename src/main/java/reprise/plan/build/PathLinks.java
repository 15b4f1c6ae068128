package reprise.plan.build;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import reprise.plan.format.PathSample.Link;

/**
 * Samples every chain at once, since the longest is known only at the end. A request whose depth is
 * sampled gets a link, which leads back to the last one on its chain. Greater depths are sampled
 * ever more thinly, and so are later requests. The longest chain's links are then thinned to its
 * last rate.
 *
 * <p>Depths are sampled in runs, whose requests lie in few blocks of the capture.
 */
final class PathLinks {
  static final int BITS = 21;
  static final int NONE = 0;
  static final int WANTED = 2048;

  private static final int RUN = 32;
  private static final int MOST = 1 << BITS;

  /** Its multiples spread evenly, and follow no period of the workload's. */
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final LongArrayList requests = LongArrayList.of(0);
  private final LongArrayList sources = LongArrayList.of(0);
  private final LongArrayList depths = LongArrayList.of(0);
  private final IntArrayList earlier = IntArrayList.of(NONE);

  private long thinnedAt;

  boolean wants(long depth, long request) {
    return isSampled(depth, depth, request) && requests.size() < MOST;
  }

  /** To thin them again before the requests have doubled would free too few. */
  boolean isDueToThin(long request) {
    return requests.size() == MOST && request >= 2 * thinnedAt;
  }

  /**
   * Drops the links that a plan with so many requests would not keep. Gives each link's new number,
   * or for a dropped one that of the last before it on its chain.
   */
  int[] thin(long request) {
    thinnedAt = request;
    var numbers = new int[requests.size()];
    int kept = 1;
    for (int link = 1; link < numbers.length; link++) {
      long depth = depths.getLong(link);
      numbers[link] = numbers[earlier.getInt(link)];
      if (isSampled(depth, depth, request)) {
        requests.set(kept, requests.getLong(link));
        sources.set(kept, sources.getLong(link));
        depths.set(kept, depth);
        earlier.set(kept, numbers[link]);
        numbers[link] = kept++;
      }
    }
    requests.size(kept);
    sources.size(kept);
    depths.size(kept);
    earlier.size(kept);
    return numbers;
  }

  int add(int before, long depth, long request, long source) {
    requests.add(request);
    sources.add(source);
    depths.add(depth);
    earlier.add(before);
    return requests.size() - 1;
  }

  List<Link> chain(int last, long length, long allRequests) {
    var chain = new ArrayList<Link>();
    long later = Long.MAX_VALUE;
    for (int link = last; link != NONE; link = earlier.getInt(link)) {
      long depth = depths.getLong(link);
      // A chain through a snapshot node leads to its read, which is as deep and no part of it.
      if (depth < later && isSampled(depth, length, allRequests)) {
        chain.add(new Link(requests.getLong(link), sources.getLong(link)));
      }
      later = depth;
    }
    return chain.reversed();
  }

  private static boolean isSampled(long depth, long length, long requests) {
    // It keeps the links of a wide graph within bounds.
    double leastSpacing = 2.0 * (double) requests / MOST;
    double rank = (double) (((depth - 1) / RUN * GOLDEN_RATIO) >>> 11) * 0x1p-53;
    return rank * Math.max((double) length / WANTED, leastSpacing) < 1;
  }
}
