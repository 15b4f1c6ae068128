package reprise.postgres.order.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import reprise.model.Request;
import reprise.postgres.order.model.TouchSet;

/** The conflicts among a short order's requests, found pair by pair. */
final class StepGraph {
  /** A request that a client sent, by its number among those of its session. */
  record Name(long session, int number) {}

  final Map<Name, Integer> places = new LinkedHashMap<>();
  private final List<Request> requests;
  private final List<BitSet> ancestors = new ArrayList<>();
  private final int[] depths;

  StepGraph(List<Request> requests) {
    this.requests = requests;
    depths = new int[requests.size()];
    var counts = new HashMap<Long, Integer>();
    for (int i = 0; i < requests.size(); i++) {
      Request request = requests.get(i);
      if (request.kind() != Request.Kind.AUXILIARY) {
        places.put(
            new Name(request.session(), counts.merge(request.session(), 1, Integer::sum)), i);
      }
      var before = new BitSet();
      for (int j = before.previousClearBit(i - 1); j >= 0; j = before.previousClearBit(j - 1)) {
        if (request.session() == requests.get(j).session() || conflict(j, i)) {
          before.set(j);
          before.or(ancestors.get(j));
          depths[i] = Math.max(depths[i], depths[j] + 1);
        }
      }
      ancestors.add(before);
    }
  }

  int criticalPath() {
    return Arrays.stream(depths).max().orElse(0) + 1;
  }

  Map<Name, Request.Check> checks() {
    return places.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, it -> requests.get(it.getValue()).check()));
  }

  /** Its pairs of conflicting requests that have no path between them in another order. */
  List<String> conflictsLeftOpenBy(StepGraph other) {
    var open = new ArrayList<String>();
    places.forEach(
        (one, earlier) ->
            places.forEach(
                (two, later) -> {
                  if (earlier < later
                      && !other.areOrdered(other.places.get(one), other.places.get(two))
                      && conflict(earlier, later)) {
                    open.add(
                        requests.get(earlier).call().statement().text()
                            + " / "
                            + requests.get(later).call().statement().text());
                  }
                }));
    return open;
  }

  boolean conflict(int one, int other) {
    return TouchSet.conflict(requests.get(one).touches(), requests.get(other).touches());
  }

  boolean areOrdered(int one, int other) {
    return ancestors.get(Math.max(one, other)).get(Math.min(one, other));
  }
}
