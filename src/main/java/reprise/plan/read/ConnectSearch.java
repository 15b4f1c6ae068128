package reprise.plan.read;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import reprise.plan.format.ChunkGraph;
import reprise.runtime.Env;

/** Finds the steps with which sessions connected, going back from a request of each. */
final class ConnectSearch implements GraphSweep.Walker {
  private static final String CONNECT = "connect";

  /** By the chunk at which their search begins. */
  private final TreeMap<Integer, Set<Long>> waiting = new TreeMap<>();

  private final Set<Long> open = new HashSet<>();
  private final Map<Long, Long> found;
  private int chunk;

  private ConnectSearch(Map<Long, Long> found) {
    this.found = found;
  }

  /** Takes a request's ID for each session, and gives a step's for each that has one. */
  static CompletableFuture<Map<Long, Long>> run(
      Env env, PlanBlobs blobs, Map<Long, Long> requestBySession) {
    var found = new HashMap<Long, Long>();
    var sweep = new GraphSweep(env, blobs);
    // A pool's sessions are there from the start, and need no walk through the whole plan.
    var atStart = new ConnectSearch(found);
    requestBySession.keySet().forEach(session -> atStart.add(session, 0));
    return sweep
        .run(List.of(atStart))
        .thenCompose(
            _ -> {
              var rest = new ConnectSearch(found);
              requestBySession.forEach(
                  (session, id) -> rest.add(session, blobs.chunks.holding(id)));
              return sweep.run(List.of(rest));
            })
        .thenApply(_ -> found);
  }

  private void add(long session, int from) {
    if (!found.containsKey(session)) {
      waiting.computeIfAbsent(from, _ -> new HashSet<>()).add(session);
    }
  }

  @Override
  public int wants() {
    if (!open.isEmpty()) {
      return chunk - 1;
    }
    return waiting.isEmpty() ? GraphSweep.FINISHED : waiting.lastKey();
  }

  @Override
  public void visit(ChunkGraph graph) {
    chunk = wants();
    open.addAll(waiting.getOrDefault(chunk, Set.of()));
    waiting.remove(chunk);
    for (int i = 0; i < graph.size() && !open.isEmpty(); i++) {
      if (graph.statements.get(graph.statement[i]).equals(CONNECT)
          && open.remove(graph.session[i])) {
        found.put(graph.session[i], graph.first + i);
      }
    }
  }
}
