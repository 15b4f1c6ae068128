package reprise.plan.read;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import reprise.model.Done;
import reprise.plan.format.ChunkGraph;
import reprise.plan.format.PlanIndex;
import reprise.plan.format.Step;
import reprise.plan.input.Prefetch;
import reprise.runtime.Env;

/** Lists a plan's edges by node ID: those into requests, into joins and into snapshot nodes. */
final class EdgeListing {
  private final Env env;
  private final PlanBlobs blobs;
  private final PlanIndex index;
  private final Plans.EdgeConsumer consumer;

  /** The ID of each chain's latest join, which is the only one that a request can follow. */
  private final Long2LongOpenHashMap latestJoins = new Long2LongOpenHashMap();

  /** The IDs of the requests that have a snapshot node. */
  private final LongArrayList split = new LongArrayList();

  /** The ID of each live session's latest request. */
  private final Long2LongOpenHashMap latestRequests = new Long2LongOpenHashMap();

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
        .thenCompose(_ -> pass(index::hasJoins, this::intoJoins))
        .thenCompose(_ -> pass(_ -> !split.isEmpty(), this::intoSnapshots));
  }

  private CompletableFuture<Done> pass(IntPredicate wanted, Consumer<ChunkGraph> list) {
    nextJoinId = index.firstJoinId(blobs.plan, 0);
    int[] chunks = IntStream.range(0, blobs.chunks.count()).filter(wanted).toArray();
    return Prefetch.offloaded(env, chunks.length, 2, i -> blobs.graph(chunks[i]), list);
  }

  private void intoRequests(ChunkGraph graph) {
    forEachRequest(
        graph,
        i -> {
          long id = graph.first + i;
          if (graph.snapshotIndex(id) >= 0) {
            split.add(id);
            sources.add(snapshotId(id));
          } else {
            add(graph.predecessors, graph.pairsAt[i], graph.pairsAt[i + 1]);
          }
          list(id);
        });
  }

  private void intoJoins(ChunkGraph graph) {
    for (ChunkGraph.Join join : graph.joins) {
      add(join.predecessors(), 0, join.predecessors().length);
      latestJoins.put(join.chain(), nextJoinId);
      list(nextJoinId++);
    }
  }

  /** A reader cannot tell a snapshot node's session, so its place there is listed as an edge. */
  private void intoSnapshots(ChunkGraph graph) {
    forEachRequest(
        graph,
        i -> {
          long id = graph.first + i;
          long before =
              graph.has(i, ChunkGraph.LAST_OF_SESSION)
                  ? latestRequests.remove(graph.session[i])
                  : latestRequests.put(graph.session[i], id);
          if (graph.snapshotIndex(id) >= 0) {
            add(graph.predecessors, graph.pairsAt[i], graph.pairsAt[i + 1]);
            if (before != 0) {
              sources.add(before);
            }
            list(snapshotId(id));
          }
        });
  }

  /** Numbers the joins on the way. */
  private void forEachRequest(ChunkGraph graph, IntConsumer visit) {
    int joins = 0;
    for (int i = 0; i < graph.size(); i++) {
      long id = graph.first + i;
      for (; joins < graph.joins.size() && graph.joins.get(joins).position() == id; joins++) {
        latestJoins.put(graph.joins.get(joins).chain(), nextJoinId++);
      }
      visit.accept(i);
    }
  }

  private void add(long[] pairs, int from, int to) {
    for (int i = from; i < to; i += 2) {
      long position = pairs[i + 1];
      if (pairs[i] < 0) {
        sources.add(latestJoins.get(pairs[i]));
      } else {
        sources.add(Step.isSnapshot(position) ? snapshotId(Step.stepOf(position)) : position);
      }
    }
  }

  private long snapshotId(long request) {
    return index.firstSnapshotId(blobs.plan, 0)
        + Arrays.binarySearch(split.elements(), 0, split.size(), request);
  }

  private void list(long target) {
    Arrays.sort(sources.elements(), 0, sources.size());
    for (int i = 0; i < sources.size(); i++) {
      consumer.accept(sources.getLong(i), target);
    }
    sources.clear();
  }
}
