package reprise.store.cluster;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.runtime.Callee;
import reprise.runtime.Cluster;
import reprise.runtime.Node;
import reprise.store.consensus.Voter;
import reprise.store.kv.WriteSet;

/**
 * Where things live on one side's store nodes. The first three are the voters. There is a partition
 * for each node, and it has copies on that node and the next.
 */
record StoreLayout(List<Node> nodes) {
  /** All of an integer key but its last byte, so that a short range lies in one partition. */
  private static final int PLACING_BYTES = 7;

  static StoreLayout of(Cluster cluster, Node.@Nullable Side side) {
    List<Node> nodes = cluster.nodes(Node.Role.STORE, side);
    if (nodes.size() < Voter.COUNT) {
      throw Failure.badInput(
          "a store needs at least 3 nodes on each side, and cluster.toml has " + nodes.size());
    }
    return new StoreLayout(nodes);
  }

  /** As their clients call them, who must agree on where rows live. */
  List<Callee> voters() {
    return nodes.stream()
        .limit(Voter.COUNT)
        .map(node -> new Callee(node.control(), identity(node)))
        .toList();
  }

  /** As they call each other. Votes add up only if they also agree on where each of them is. */
  List<Callee> peers() {
    String places = voters().stream().map(it -> "" + it.address()).collect(joining(", "));
    return voters().stream()
        .map(it -> new Callee(it.address(), it.identity() + " with voters at " + places))
        .toList();
  }

  List<Callee> shards() {
    return nodes.stream().map(node -> new Callee(node.data(), identity(node))).toList();
  }

  private String identity(Node node) {
    return "%s (store node %d of %d)".formatted(node.name(), nodes.indexOf(node) + 1, nodes.size());
  }

  List<Integer> partitions() {
    return IntStream.range(0, nodes.size()).boxed().toList();
  }

  /** The node with copy 0 or 1 of a partition. */
  int holder(int partition, int copy) {
    return (partition + copy) % nodes.size();
  }

  int partitionOf(String table, byte[] key) {
    long prefix = 0;
    for (int i = 0; i < Math.min(key.length, PLACING_BYTES); i++) {
      prefix = prefix << 8 | (key[i] & 0xFF);
    }
    return (int) Math.unsignedMultiplyHigh(Hashes.of(table.hashCode(), prefix), nodes.size());
  }

  WriteSet partOf(WriteSet writes, int partition) {
    return new WriteSet(
        writes.tables().stream()
            .map(
                it ->
                    new WriteSet.TableWrites(
                        it.table(),
                        it.scope(),
                        it.changes().stream()
                            .filter(change -> partitionOf(it.table(), change.key()) == partition)
                            .toList()))
            .toList());
  }

  List<Integer> partitionsOf(String table, byte[] from, byte @Nullable [] to) {
    return to != null && Arrays.mismatch(from, to) >= PLACING_BYTES
        ? List.of(partitionOf(table, from))
        : partitions();
  }
}
