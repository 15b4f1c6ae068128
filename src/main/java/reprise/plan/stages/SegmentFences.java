package reprise.plan.stages;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;
import reprise.plan.format.Step;

/**
 * Orders a chunk of a plan by segment after all but its neighbour, with which it has exact edges.
 * Each chunk but the first ends with two joins, which follow the chunk before and its joins. The
 * next chunk follows those. So they have a whole chunk's time to finish in.
 *
 * <p>The {@linkplain Step#FENCE fence} follows the requests that have a stamp, and of a slow read
 * only its snapshot node. The {@linkplain Step#SCHEMA_FENCE schema fence} follows the rest of those
 * reads, and only schema changes follow it.
 */
final class SegmentFences {
  private final boolean context;

  /** The position of the joins that the context ends with, or 0 if it is the first chunk. */
  private final long earlier;

  /** The position of this job's joins, which come just before its last request. */
  private final long own;

  /** By session: the node that follows or is followed by each fence. */
  private final Long2LongLinkedOpenHashMap atFence = new Long2LongLinkedOpenHashMap();

  private final Long2LongLinkedOpenHashMap atSchemaFence = new Long2LongLinkedOpenHashMap();

  private SegmentFences(StageJob job, int chunk) {
    context = job.isContext(chunk);
    earlier = job.numberInPlan(chunk) > 1 ? job.chunks().last(0) : 0;
    own = job.chunks().requests();
  }

  /** Null if the job has no fences. */
  static @Nullable SegmentFences of(StageJob job, int chunk) {
    return job.isContext(0) ? new SegmentFences(job, chunk) : null;
  }

  /** Takes the chunk's next request that has a stamp. */
  void add(long session, long id, boolean split, boolean changesSchema) {
    if (context) {
      atFence.put(session, split ? Step.snapshotOf(id) : id);
      if (split) {
        atSchemaFence.put(session, id);
      }
    } else {
      atFence.putIfAbsent(session, id);
      if (changesSchema) {
        atSchemaFence.putIfAbsent(session, id);
      }
    }
  }

  void addEdges(EdgeSink edges) {
    addEdges(Step.FENCE, atFence, edges);
    addEdges(Step.SCHEMA_FENCE, atSchemaFence, edges);
  }

  private void addEdges(long chain, Long2LongLinkedOpenHashMap nodes, EdgeSink edges) {
    if (context) {
      // The join must exist even if it follows nothing.
      edges.edge(chain, own, chain, earlier > 0 ? earlier : SessionSeam.ENDING);
      nodes.forEach((session, node) -> edges.edge(chain, own, session, node));
    } else if (earlier > 0) {
      // Readers of the graph take a request to follow its chain's latest join.
      nodes.forEach((session, id) -> edges.edge(session, id, chain, id == own ? own : earlier));
    }
  }
}
