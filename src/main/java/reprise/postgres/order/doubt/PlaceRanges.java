package reprise.postgres.order.doubt;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reprise.capture.Uncertainty.Range;

/** A set of places, as a bounded list of ranges. Past the bound, the last range covers more. */
final class PlaceRanges {
  static final int MAX_RANGES = 1000;

  private final TreeMap<Long, Long> lastByFirst = new TreeMap<>();

  /** Places may come in any order. */
  void add(long place) {
    Map.Entry<Long, Long> before = lastByFirst.floorEntry(place);
    Long after = lastByFirst.remove(place + 1);
    long first = before != null && before.getValue() >= place - 1 ? before.getKey() : place;
    lastByFirst.merge(first, after == null ? place : after, Math::max);
    if (lastByFirst.size() > MAX_RANGES) {
      long last = lastByFirst.pollLastEntry().getValue();
      lastByFirst.put(lastByFirst.lastKey(), last);
    }
  }

  List<Range> ranges() {
    return lastByFirst.entrySet().stream()
        .map(it -> new Range(it.getKey(), it.getValue()))
        .toList();
  }
}
