package reprise.postgres.proxy;

import java.util.List;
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

  /** What the other gateways have yet to hear, and what they have told. */
  private final Map<Long, Long> news = new ConcurrentHashMap<>();

  private final Map<Long, Long> heard = new ConcurrentHashMap<>();

  Positions(Map<Long, Hazards.Position> atStart) {
    this.atStart = atStart;
  }

  /** Values that it has given by now. Any of them may be the latest. */
  List<Long> of(long sequence) {
    return List.of(
        seen.getOrDefault(sequence, atStart.getOrDefault(sequence, NONE).last()),
        heard.getOrDefault(sequence, UNKNOWN));
  }

  void note(long sequence, long value) {
    seen.put(sequence, value);
    news.put(sequence, value);
  }

  Map<Long, Long> takeNews() {
    Map<Long, Long> taken = Map.copyOf(news);
    taken.forEach(news::remove);
    return taken;
  }

  void hear(Map<Long, Long> values) {
    heard.putAll(values);
  }

  /** The nearest of these earlier values that leaves room for the draws. Others were set back. */
  long before(long sequence, Probes.Drawn drawn, List<Long> earlier) {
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
