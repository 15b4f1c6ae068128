package reprise.postgres.state.cut;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The stretches that no cut may lie in. Those that overlap are joined. */
final class Pins {
  private final TreeMap<Long, CutIndex.Pin> byFirst = new TreeMap<>();

  void add(CutIndex.Pin added) {
    CutIndex.Pin pin = added;
    for (Map.Entry<Long, CutIndex.Pin> other;
        (other = byFirst.lowerEntry(pin.last())) != null
            && other.getValue().last() > pin.first(); ) {
      pin = pin.and(other.getValue());
      byFirst.remove(other.getKey());
    }
    byFirst.put(pin.first(), pin);
  }

  List<CutIndex.Pin> inOrder() {
    return List.copyOf(byFirst.values());
  }

  void clear() {
    byFirst.clear();
  }
}
