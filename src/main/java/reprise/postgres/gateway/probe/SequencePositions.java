package reprise.postgres.gateway.probe;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import reprise.postgres.raw.Hazards;

/**
 * The value that each sequence was last seen to give. Later draws lie beyond it until a sequence is
 * set back, and to ask the server would lock the sequence. A gateway's workers share it.
 */
public final class SequencePositions {
  public static final long UNKNOWN = Long.MIN_VALUE;

  private static final Hazards.Position NONE = new Hazards.Position(UNKNOWN, 1);

  /** In the news, it stands for a set-back. No sequence has this OID. */
  private static final long SET_BACK = 0;

  private final Map<Long, Hazards.Position> atStart;
  private final Map<Long, Long> seen = new ConcurrentHashMap<>();

  /** What the other gateways have yet to hear, and what they have told. */
  private final Map<Long, Long> news = new ConcurrentHashMap<>();

  private final Map<Long, Long> heard = new ConcurrentHashMap<>();

  private long setBacks;

  public SequencePositions(Map<Long, Hazards.Position> atStart) {
    this.atStart = atStart;
    atStart.forEach((sequence, position) -> seen.put(sequence, position.last()));
  }

  /** Values from before a change of this count are no bounds. */
  public synchronized long setBacks() {
    return setBacks;
  }

  /** A client may have set any sequence back. */
  public synchronized void setBack() {
    forget();
    news.put(SET_BACK, setBacks);
  }

  /** Values that it has given by now. Any of them may be the latest. */
  public List<Long> of(long sequence) {
    return List.of(seen.getOrDefault(sequence, UNKNOWN), heard.getOrDefault(sequence, UNKNOWN));
  }

  /** {@code earlier} is what {@link #setBacks} gave ahead of the draw. */
  public synchronized void note(long sequence, long value, long earlier) {
    if (earlier == setBacks) {
      seen.put(sequence, value);
      news.put(sequence, value);
    }
  }

  public synchronized Map<Long, Long> takeNews() {
    Map<Long, Long> taken = Map.copyOf(news);
    news.clear();
    return taken;
  }

  public synchronized void hear(Map<Long, Long> values) {
    if (values.containsKey(SET_BACK)) {
      forget();
    }
    heard.putAll(values);
  }

  /** The nearest of these earlier values that leaves room for the draws. Others were set back. */
  public long before(long sequence, Probes.Drawn drawn, List<Long> earlier) {
    long increment = atStart.getOrDefault(sequence, NONE).increment();
    long nearest = UNKNOWN;
    long fewest = Long.MAX_VALUE;
    for (long value : earlier) {
      long steps = (drawn.last() - value) / increment;
      long needed = drawn.count() + (gaveBetween(sequence, value, drawn.last()) ? 1 : 0);
      if (value != UNKNOWN && steps >= needed && steps < fewest) {
        nearest = value;
        fewest = steps;
      }
    }
    // With no bound, the draws that end at their count pass for the sequence's first.
    boolean wentBack =
        nearest == UNKNOWN
            && drawn.last() == drawn.count() * increment
            && earlier.stream().anyMatch(value -> value != UNKNOWN);
    return wentBack ? drawn.last() : nearest;
  }

  /** Whether another statement has just drawn a value between these two, and so needs room too. */
  private boolean gaveBetween(long sequence, long before, long last) {
    for (long value : of(sequence)) {
      if (value > Math.min(before, last) && value < Math.max(before, last)) {
        return true;
      }
    }
    return false;
  }

  public synchronized void forget() {
    seen.clear();
    heard.clear();
    news.keySet().retainAll(List.of(SET_BACK));
    setBacks++;
  }
}
