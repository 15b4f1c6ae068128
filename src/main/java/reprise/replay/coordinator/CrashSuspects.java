package reprise.replay.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Finds a request that crashes the test server. A crash takes all that are under way with it, so
 * once one of those has been caught in a second crash, each runs alone.
 */
final class CrashSuspects {
  /** A request is to blame once so many attempts were lost under it, and it ran alone in two. */
  private static final int LOSSES = 3;

  private static final int LOSSES_ALONE = 2;

  private final TreeMap<Long, Integer> losses = new TreeMap<>();
  private final Map<Long, Integer> lossesAlone = new HashMap<>();
  private boolean isolating;

  /** Takes the requests that were under way at a loss, and gives the one that is to blame. */
  OptionalLong note(List<Long> underWay) {
    underWay.forEach(request -> isolating |= losses.merge(request, 1, Integer::sum) > 1);
    if (underWay.size() != 1) {
      return OptionalLong.empty();
    }
    long only = underWay.getFirst();
    return lossesAlone.merge(only, 1, Integer::sum) >= LOSSES_ALONE
            && losses.getOrDefault(only, 0) >= LOSSES
        ? OptionalLong.of(only)
        : OptionalLong.empty();
  }

  /** No step above this position may start. */
  long horizon(long earliestUnfinished) {
    Long next = isolating ? losses.ceilingKey(earliestUnfinished) : null;
    return next == null ? Long.MAX_VALUE : next == earliestUnfinished ? next : next - 1;
  }
}
