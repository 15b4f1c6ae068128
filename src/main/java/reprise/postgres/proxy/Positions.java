package reprise.postgres.proxy;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import reprise.postgres.raw.Hazards;

/**
 * The value that each sequence was last seen to give. Later draws lie beyond it, and to ask the
 * server would lock the sequence. A gateway's workers share it.
 */
final class Positions {
  static final long UNKNOWN = Long.MIN_VALUE;

  private static final Hazards.Position NONE = new Hazards.Position(UNKNOWN, 1);

  private final Map<Long, Hazards.Position> atStart;
  private final Map<Long, Long> seen = new ConcurrentHashMap<>();

  Positions(Map<Long, Hazards.Position> atStart) {
    this.atStart = atStart;
  }

  long of(long sequence) {
    return seen.getOrDefault(sequence, atStart.getOrDefault(sequence, NONE).last());
  }

  void note(long sequence, long value) {
    seen.put(sequence, value);
  }

  /** The nearest of these earlier values that leaves room for the draws. Others were set back. */
  long before(long sequence, Probes.Drawn drawn, long... earlier) {
    long increment = atStart.getOrDefault(sequence, NONE).increment();
    long nearest = UNKNOWN;
    long fewest = Long.MAX_VALUE;
    for (long value : earlier) {
      long steps = (drawn.last() - value) / increment;
      if (value != UNKNOWN && steps >= drawn.count() && steps < fewest) {
        nearest = value;
        fewest = steps;
      }
    }
    return nearest;
  }
}
