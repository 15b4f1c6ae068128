package reprise.store.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.host.TestHosts.on;
import static reprise.store.kv.Model.key;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reprise.harness.LocalCluster;
import reprise.host.Host;
import reprise.host.deploy.ClusterFolder;
import reprise.model.Done;
import reprise.model.TableDigests;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcClient;
import reprise.store.kv.MemoryStore;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreAdmin;
import reprise.store.kv.WriteSet;

/** The store on real processes, sockets and files. */
class StoreIT {

  private final MemoryStore expected = new MemoryStore();
  private Env env;
  private StoreClient store;
  private long nextKey;

  @Test
  void commitsSurviveTheLossOfEachDiskAndOfAllProcesses() {
    try (var cluster = LocalCluster.up("--gateways", "1", "--agents", "1", "--planners", "1");
        var host =
            new Host(
                cluster.folder().resolve("client"),
                new ClusterFolder(cluster.folder()).load().credentials(null),
                Duration.ZERO)) {
      env = host.startLoop("client");
      store = new StoreClient(env, cluster.cluster(), Node.Side.TEST, "");
      List<Node> nodes = cluster.cluster().nodes(Node.Role.STORE, Node.Side.TEST);
      commitAndCompare(Integer.getInteger("store.rows", 100_000));
      for (Node node : nodes) {
        cluster.kill(node.name());
        cluster.wipe(node.name());
        commitAndCompare(1000);
        cluster.restartStopped();
        LocalCluster.awaitUntil(
            "the node has caught up",
            () -> Set.of("follower", "sequencer").contains(standing(node)));
      }
      nodes.forEach(node -> cluster.kill(node.name()));
      cluster.wipe(nodes.getFirst().name());
      cluster.restartStopped();
      commitAndCompare(1000);
    }
  }

  private String standing(Node node) {
    var rpc = new RpcClient(env, node.control());
    return on(
        env,
        () ->
            rpc.call(NodeStatus.DETAIL, Done.DONE, Duration.ofMinutes(1))
                .whenComplete((_, _) -> rpc.close()));
  }

  private void commitAndCompare(int rows) {
    List<WriteSet.Change> changes =
        LongStream.range(nextKey, nextKey + rows)
            .mapToObj(i -> new WriteSet.Change(key(i), new byte[100]))
            .toList();
    nextKey += rows;
    var writes = new WriteSet(List.of(new WriteSet.TableWrites("t", WriteSet.Scope.ROWS, changes)));
    assertThat(commit(store, writes)).isEqualTo(commit(expected, writes));
  }

  private <S extends Storage & StoreAdmin> TableDigests commit(S into, WriteSet writes) {
    return on(
        env,
        () ->
            into.snapshot()
                .thenCompose(snapshot -> into.commit(snapshot, writes))
                .thenCompose(_ -> into.snapshot())
                .thenCompose(into::digests));
  }
}
