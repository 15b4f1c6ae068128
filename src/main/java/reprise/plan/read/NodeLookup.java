package reprise.plan.read;

import reprise.plan.format.ChunkGraph;
import reprise.plan.format.Chunks;
import reprise.plan.format.Step;

/** Finds a node's ID and statement in the graph and, if asked, where its transaction began. */
final class NodeLookup implements GraphSweep.Walker {
  final long session;
  final long position;

  /** For a join or a snapshot node, its index among those of its chunk. */
  int index;

  String statement = "";

  /** The request that opened the transaction, or the node itself if its session has opened none. */
  long opener;

  /** The transaction's first request with a stamp, which took its snapshot. */
  long snapshot;

  private final boolean withTransaction;
  private int wanted;

  NodeLookup(Chunks chunks, long session, long position, boolean withTransaction) {
    this.session = session;
    this.position = position;
    this.withTransaction = withTransaction;
    opener = position;
    snapshot = position;
    wanted = chunks.holding(Step.stepOf(position));
  }

  @Override
  public int wants() {
    return wanted;
  }

  @Override
  public void visit(ChunkGraph graph) {
    int from = (int) Math.min(position - graph.first, graph.size() - 1);
    if (session < 0) {
      index = graph.joinIndex(position, session);
    } else if (Step.isSnapshot(position)) {
      index = graph.snapshotIndex(Step.stepOf(position));
    } else if (graph.first + from == position) {
      statement = graph.statements.get(graph.statement[from]);
    }
    wanted = withTransaction && !findOpener(graph, from) ? wanted - 1 : GraphSweep.FINISHED;
  }

  private boolean findOpener(ChunkGraph graph, int from) {
    for (int i = from; i >= 0; i--) {
      if (graph.session[i] == session) {
        snapshot = graph.has(i, ChunkGraph.STAMPED) ? graph.first + i : snapshot;
        if (graph.has(i, ChunkGraph.OPENS)) {
          opener = graph.first + i;
          return true;
        }
      }
    }
    return false;
  }
}
