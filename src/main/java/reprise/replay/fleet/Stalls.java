package reprise.replay.fleet;

import java.util.HashMap;
import java.util.Map;

/**
 * Times the stalls that no try sees by itself: a slice's from one try to the next, and the run's
 * while no slice moves. Times are in milliseconds.
 */
final class Stalls {
  private final Map<Integer, Front> fronts = new HashMap<>();
  private long moved = -1;

  /** The furthest that any try has come in a slice. */
  private record Front(Try by, long replayed, long time) {}

  boolean hasBegun() {
    return !fronts.isEmpty();
  }

  /** Returns for how long the slice stood still, if this try has just passed another. */
  long advance(Try one, long now) {
    Front last = fronts.get(one.slice);
    if (one.replayed() <= (last == null ? 0 : last.replayed)) {
      return 0;
    }
    fronts.put(one.slice, new Front(one, one.replayed(), now));
    moved = now;
    return last == null || last.by.equals(one) ? 0 : now - last.time;
  }

  /** Returns for how long the run has stood still. */
  long observe(long now, boolean asPlanned) {
    if (asPlanned || moved < 0) {
      moved = now;
    }
    return now - moved;
  }
}
