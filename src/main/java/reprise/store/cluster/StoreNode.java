package reprise.store.cluster;

import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;
import reprise.store.consensus.Voter;

/** A store node: a shard on a loop of its own and, on a side's first three nodes, a voter. */
public final class StoreNode {
  private StoreNode() {}

  /** Adds its handlers to {@code control}, and completes once the node may listen. */
  public static CompletableFuture<Done> start(
      Env env, Cluster cluster, Node node, RpcServer control) {
    return start(
        env, cluster, node, control, Tuning.of(env.heapBytes(), node.side() == Node.Side.TEST));
  }

  static CompletableFuture<Done> start(
      Env env, Cluster cluster, Node node, RpcServer control, Tuning tuning) {
    Layout layout = Layout.of(cluster, node.side());
    int number = layout.nodes().indexOf(node);
    Env shardLoop = env.fork("shard");
    return Futures.done()
        .thenComposeAsync(
            _ -> new Shard(shardLoop, layout, number, tuning.historyBytes()).listen(), shardLoop)
        .whenCompleteAsync((_, _) -> {}, env)
        .thenCompose(
            _ ->
                number < Voter.COUNT
                    ? new Replica(env, layout, node.control(), tuning, control).start()
                    : Futures.done());
  }
}
