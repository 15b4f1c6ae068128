package reprise.store.cluster;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcServer;
import reprise.store.consensus.Voter;

/** A store node: a shard on a loop of its own and, on a side's first three nodes, a voter. */
public final class StoreNode {
  private final StoreLayout layout;
  private final @Nullable Replica replica;
  private final Map<Env, Clients> clientsOfLoop = new ConcurrentHashMap<>();

  private record Clients(ShardClient shards, SequencerClient voters) {}

  private StoreNode(StoreLayout layout, @Nullable Replica replica) {
    this.layout = layout;
    this.replica = replica;
  }

  /** Adds its handlers to {@code control}, and completes once the node may listen. */
  public static CompletableFuture<StoreNode> start(
      Env env, Cluster cluster, Node node, RpcServer control) {
    return start(
        env, cluster, node, control, Tuning.of(env.heapBytes(), node.side() == Node.Side.TEST));
  }

  static CompletableFuture<StoreNode> start(
      Env env, Cluster cluster, Node node, RpcServer control, Tuning tuning) {
    StoreLayout layout = StoreLayout.of(cluster, node.side());
    int number = layout.nodes().indexOf(node);
    if (number >= Voter.COUNT && Voter.hasLog(env.disk())) {
      throw Failure.badInput(
          node.name()
              + " holds a voter's log, and cluster.toml no longer has it among its side's first"
              + " three store nodes: put their order back");
    }
    Env shardLoop = env.fork("shard");
    return Futures.back(
            env,
            Futures.done()
                .thenComposeAsync(
                    _ -> new Shard(shardLoop, layout, number, tuning).listen(), shardLoop))
        .thenCompose(
            _ -> {
              if (number >= Voter.COUNT) {
                control.answer(NodeStatus.JOINING, _ -> new NodeStatus.Joining(true, ""));
                return CompletableFuture.completedFuture(new StoreNode(layout, null));
              }
              var replica = new Replica(env, layout, number, tuning, control);
              return replica.start().thenApply(_ -> new StoreNode(layout, replica));
            });
  }

  /** Whether this node is the sequencer, and an attempt at a replay has begun under it. */
  public boolean hasAttempt() {
    LocalAttempt local = localAttempt();
    return local != null && local.serves();
  }

  /** Call it on the loop that is to use the store. Refused unless the attempt is this node's. */
  public LocalStore join(long attempt, Env loop, boolean asyncCommit) {
    LocalAttempt local = localAttempt();
    if (local == null || local.attempt.number() != attempt) {
      throw LocalAttempt.isOver(attempt);
    }
    Clients clients =
        clientsOfLoop.computeIfAbsent(
            loop,
            _ -> {
              var shards = new ShardClient(loop, layout);
              return new Clients(shards, new SequencerClient(loop, layout, "", shards::avoid));
            });
    return new LocalStore(loop, local, clients.shards, clients.voters, asyncCommit);
  }

  private @Nullable LocalAttempt localAttempt() {
    return replica == null ? null : replica.localAttempt();
  }
}
