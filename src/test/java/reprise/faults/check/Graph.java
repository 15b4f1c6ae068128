package reprise.faults.check;

import static reprise.faults.check.Promise.GRAPH_IS_SUFFICIENT;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import reprise.faults.check.Fact.Captured;
import reprise.faults.check.Fact.Edge;

/** What must finish before each request: by the plan, and by what production's clients saw. */
final class Graph {
  private final Contents capture;
  private final Map<Long, List<Long>> planned = new HashMap<>();
  private final Map<Long, Long> previousInSession = new HashMap<>();
  private final Map<Long, List<Long>> observed = new HashMap<>();

  /** The request of each snapshot node. */
  private final Map<Long, Long> readers = new HashMap<>();

  Graph(Contents capture, List<Edge> edges) {
    this.capture = capture;
    edges.forEach(edge -> add(planned, edge.from(), edge.to()));
    var last = new HashMap<Long, Long>();
    for (Captured request : capture.requests) {
      if (start(request.id()) != request.id()) {
        readers.put(start(request.id()), request.id());
      }
      Long previous = last.put(request.session(), request.id());
      if (previous != null) {
        previousInSession.put(request.id(), previous);
      }
    }
    capture.snapshots.forEach(
        (work, tries) -> {
          Contents.Taking taking =
              tries.behind(
                  capture.sights(work).stream()
                      .mapToLong(sight -> capture.commits.getOrDefault(sight.saw(), 0L))
                      .max()
                      .orElse(0));
          for (Work.Sight sight : capture.sights(work)) {
            if (capture.commits.containsKey(sight.saw())) {
              add(observed, capture.commits.get(sight.saw()), taking.last());
            }
            if (capture.commits.containsKey(sight.missed())) {
              add(observed, start(taking.first()), capture.commits.get(sight.missed()));
            }
          }
        });
  }

  /** A missing edge is found here even if no replay happens to race across it. */
  void check(Violations found) {
    planned.forEach(
        (to, sources) ->
            found.require(
                Set.copyOf(sources).size() == sources.size()
                    && sources.stream().allMatch(from -> isJoin(from) || isJoin(to) || from < to),
                GRAPH_IS_SUFFICIENT,
                "the edges into %s repeat or point backward: %s",
                to,
                sources));
    observed.forEach(
        (to, sources) ->
            sources.forEach(
                from ->
                    found.require(
                        hasPath(from, to),
                        GRAPH_IS_SUFFICIENT,
                        "clients saw request %s before %s, and no path orders them",
                        from,
                        to)));
  }

  /** A request's snapshot node, which is its only source in the plan, or else the request. */
  long start(long request) {
    List<Long> sources = planned.getOrDefault(request, List.of());
    return capture.request(request).marks().contains(Fact.Mark.SNAPSHOT_NODE) && sources.size() == 1
        ? sources.getFirst()
        : request;
  }

  /** The request whose snapshot this node is, or else the node. */
  long readerOf(long node) {
    return readers.getOrDefault(node, node);
  }

  /** True for snapshot nodes too. */
  boolean isJoin(long node) {
    return node > capture.requests.size();
  }

  /** The node's predecessors in the plan and in its session. */
  List<Long> planned(long node) {
    var all = new ArrayList<>(planned.getOrDefault(node, List.of()));
    if (previousInSession.containsKey(node)) {
      all.add(previousInSession.get(node));
    }
    return all;
  }

  List<Long> observed(long request) {
    return observed.getOrDefault(request, List.of());
  }

  /** Whether this is an edge of the plan, or goes forward in one session. */
  boolean isStep(long from, long to) {
    return planned.getOrDefault(to, List.of()).contains(from)
        || (from < to && !isJoin(to) && isSameSession(from, to));
  }

  private boolean hasPath(long source, long to) {
    long from = readerOf(source);
    var seen = new HashSet<Long>();
    var nearestFirst = new PriorityQueue<>(List.of(to));
    for (Long node; (node = nearestFirst.poll()) != null; ) {
      if (node == source || (node >= from && !isJoin(node) && isSameSession(from, node))) {
        return true;
      }
      planned(node).stream().filter(it -> it >= from && seen.add(it)).forEach(nearestFirst::add);
    }
    return false;
  }

  private boolean isSameSession(long one, long other) {
    return capture.request(one).session() == capture.request(other).session();
  }

  private static void add(Map<Long, List<Long>> edges, long from, long to) {
    edges.computeIfAbsent(to, _ -> new ArrayList<>()).add(from);
  }
}
