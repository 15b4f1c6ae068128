package reprise.plan.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.plan.format.ChunkGraph;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** Moves many walkers backward through a plan's graph, and loads each chunk once for them all. */
final class GraphSweep {
  static final int FINISHED = -1;
  private static final int CACHED_CHUNKS = 4;
  private static final int CHUNKS_AHEAD = 2;

  /** Runs off the loop. */
  interface Walker {
    /** The chunk that it needs next, which never rises, or {@link #FINISHED}. */
    int wants();

    void visit(ChunkGraph graph);
  }

  private final Env env;
  private final PlanBlobs blobs;
  private final SequencedMap<Integer, CompletableFuture<ChunkGraph>> cache =
      new LinkedHashMap<>(16, 0.75f, true);

  GraphSweep(Env env, PlanBlobs blobs) {
    this.env = env;
    this.blobs = blobs;
  }

  CompletableFuture<Done> run(Collection<? extends Walker> walkers) {
    var waiting = new TreeMap<Integer, List<Walker>>(Comparator.reverseOrder());
    enlist(walkers, waiting);
    return Futures.repeat(
        () -> {
          Map.Entry<Integer, List<Walker>> next = waiting.pollFirstEntry();
          if (next == null) {
            return completedFuture(false);
          }
          CompletableFuture<ChunkGraph> loaded = graph(next.getKey());
          waiting.keySet().stream().limit(CHUNKS_AHEAD).forEach(this::graph);
          return loaded.thenCompose(
              graph ->
                  env.offload(
                      () -> {
                        next.getValue().forEach(walker -> walker.visit(graph));
                        enlist(next.getValue(), waiting);
                        return true;
                      }));
        });
  }

  private static void enlist(
      Collection<? extends Walker> walkers, Map<Integer, List<Walker>> waiting) {
    for (Walker walker : walkers) {
      if (walker.wants() != FINISHED) {
        waiting.computeIfAbsent(walker.wants(), _ -> new ArrayList<>()).add(walker);
      }
    }
  }

  private CompletableFuture<ChunkGraph> graph(int chunk) {
    CompletableFuture<ChunkGraph> graph = cache.computeIfAbsent(chunk, blobs::graph);
    if (cache.size() > CACHED_CHUNKS) {
      cache.pollFirstEntry();
    }
    return graph;
  }
}
