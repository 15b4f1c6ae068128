package reprise.plan.read;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import reprise.model.Done;
import reprise.plan.format.ChunkGraph;
import reprise.plan.format.PlanIndex;
import reprise.plan.input.Prefetch;
import reprise.runtime.Env;

/** Lists a plan's edges by node ID: first those into requests, then those into joins. */
final class EdgeListing {
  private final Env env;
  private final PlanBlobs blobs;
  private final PlanIndex index;
  private final Plans.EdgeConsumer consumer;

  /** The ID of each chain's latest join, which is the only one that a request can follow. */
  private final Long2LongOpenHashMap latestJoins = new Long2LongOpenHashMap();

  private final LongArrayList sources = new LongArrayList();
  private long nextJoinId;

  EdgeListing(Env env, PlanBlobs blobs, PlanIndex index, Plans.EdgeConsumer consumer) {
    this.env = env;
    this.blobs = blobs;
    this.index = index;
    this.consumer = consumer;
  }

  CompletableFuture<Done> run() {
    return pass(_ -> true, this::intoRequests)
        .thenCompose(_ -> pass(index::hasJoins, this::intoJoins));
  }

  private CompletableFuture<Done> pass(IntPredicate wanted, Consumer<ChunkGraph> list) {
    nextJoinId = index.firstJoinId(blobs.plan, 0);
    int[] chunks = IntStream.range(0, blobs.chunks.count()).filter(wanted).toArray();
    return Prefetch.offloaded(env, chunks.length, 2, i -> blobs.graph(chunks[i]), list);
  }

  private void intoRequests(ChunkGraph graph) {
    int joins = 0;
    for (int i = 0; i < graph.size(); i++) {
      long id = graph.first + i;
      for (; joins < graph.joins.size() && graph.joins.get(joins).position() == id; joins++) {
        latestJoins.put(graph.joins.get(joins).chain(), nextJoinId++);
      }
      list(graph.predecessors, graph.pairsAt[i], graph.pairsAt[i + 1], id);
    }
  }

  private void intoJoins(ChunkGraph graph) {
    for (ChunkGraph.Join join : graph.joins) {
      list(join.predecessors(), 0, join.predecessors().length, nextJoinId++);
    }
  }

  private void list(long[] pairs, int from, int to, long target) {
    sources.clear();
    for (int i = from; i < to; i += 2) {
      sources.add(pairs[i] < 0 ? latestJoins.get(pairs[i]) : pairs[i + 1]);
    }
    Arrays.sort(sources.elements(), 0, sources.size());
    for (int i = 0; i < sources.size(); i++) {
      consumer.accept(sources.getLong(i), target);
    }
  }
}
