package reprise.plan.read;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;
import reprise.plan.format.ChunkGraph;
import reprise.plan.format.Chunks;
import reprise.plan.format.Step;

/**
 * Finds a path from a commit to a later request. It goes back from the request, and keeps for each
 * session its latest node that leads there. Most often the request's own edges end the search.
 * Otherwise such nodes spread over the sessions within moments, and reach the commit's.
 */
final class PathSearch implements GraphSweep.Walker {
  /** A node of a path. It leads to the next by an edge, or in its own session. */
  record Link(long session, long position, @Nullable Link next) {}

  private final long commitSession;
  private final long commit;
  private final long target;
  private final Long2ObjectOpenHashMap<Link> leading = new Long2ObjectOpenHashMap<>();
  private @Nullable Link found;
  private boolean metSnapshot;
  private int wanted;

  PathSearch(Chunks chunks, long commitSession, long commit, Link target) {
    this.commitSession = commitSession;
    this.commit = commit;
    this.target = target.position;
    wanted = chunks.holding(target.position);
    reach(target);
  }

  /** The path, from the commit on, or null if there is none. */
  @Nullable Link path() {
    return found;
  }

  @Override
  public int wants() {
    return wanted;
  }

  @Override
  public void visit(ChunkGraph graph) {
    long id = Math.min(target, graph.first + graph.size() - 1);
    int join = -graph.joinIndex(id + 1, Long.MIN_VALUE) - 2;
    for (; id >= graph.first && id >= commit && found == null; id--) {
      int index = (int) (id - graph.first);
      if (metSnapshot || graph.pairsAt[index] < graph.pairsAt[index + 1]) {
        visitRequest(graph, index);
      }
      for (; join >= 0 && graph.joins.get(join).position() == id; join--) {
        ChunkGraph.Join node = graph.joins.get(join);
        Link link = leading.remove(node.chain());
        if (link != null) {
          follow(link, node.predecessors(), 0, node.predecessors().length);
        }
      }
    }
    wanted = found == null && id >= commit ? wanted - 1 : GraphSweep.FINISHED;
    if (wanted == GraphSweep.FINISHED) {
      leading.clear();
      leading.trim();
    }
  }

  private void visitRequest(ChunkGraph graph, int index) {
    long id = graph.first + index;
    Link node = leading.get(graph.session[index]);
    if (node == null || Step.stepOf(node.position) < id) {
      return;
    }
    if (node.position != Step.snapshotOf(id)) {
      boolean beforeSnapshot = Step.isSnapshot(node.position);
      node = from(id, node);
      if (beforeSnapshot) { // only the request just before a snapshot node has an edge to it
        reach(node);
      }
      if (graph.snapshotIndex(id) >= 0) {
        node = new Link(node.session, Step.snapshotOf(id), node);
      }
    }
    follow(node, graph.predecessors, graph.pairsAt[index], graph.pairsAt[index + 1]);
  }

  private void follow(Link node, long[] pairs, int from, int to) {
    for (int i = from; i < to && found == null; i += 2) {
      Link known = leading.get(pairs[i]);
      if (Step.stepOf(pairs[i + 1]) >= commit
          && (known == null || Step.rank(known.position) < Step.rank(pairs[i + 1]))) {
        reach(new Link(pairs[i], pairs[i + 1], node));
      }
    }
  }

  private void reach(Link link) {
    leading.put(link.session, link);
    if (Step.isSnapshot(link.position)) {
      metSnapshot = true;
    } else if (link.session == commitSession) {
      found = from(commit, link);
      wanted = GraphSweep.FINISHED;
    }
  }

  /** The path from a request of the link's session that is no later than the link. */
  private static Link from(long position, Link link) {
    return position == link.position ? link : new Link(link.session, position, link);
  }
}
