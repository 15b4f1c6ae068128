package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.RpcServer;
import reprise.store.consensus.Entry;
import reprise.store.consensus.Messages;
import reprise.store.consensus.Messages.Ack;
import reprise.store.consensus.Messages.Append;
import reprise.store.kv.LogRecord;
import reprise.store.kv.VersionedRows;

/**
 * Serves reads of one node's two partitions. It has no disk: it builds its rows from the committed
 * log, which the sequencer sends it.
 */
final class Shard {
  private static final Logger LOG = LoggerFactory.getLogger(Shard.class);
  private static final int SCAN_BYTES = 1 << 20;
  private static final int MAX_WAITING = 100_000;

  private final Layout layout;
  private final int node;
  private final Int2ObjectMap<VersionedRows> partitions = new Int2ObjectArrayMap<>();

  /** The reads that are ahead of the log, by timestamp. */
  private final TreeMap<Long, List<CompletableFuture<Done>>> waiting = new TreeMap<>();

  /** While restoring, the records since the origin wait here for its images to be complete. */
  private final List<LogRecord> deferred = new ArrayList<>();

  private int waitingReads;
  private boolean restoring = true;
  private long appliedIndex;
  private long timestamp;
  private long reads;

  Shard(Layout layout, int node) {
    this.layout = layout;
    this.node = node;
  }

  CompletableFuture<Done> listen(Env env) {
    env.metrics().counter("store_reads", "Reads that this shard has taken.", () -> reads);
    env.metrics().gauge("store_shard_timestamp", "The last commit applied here.", () -> timestamp);
    return new RpcServer(env)
        .answer(Messages.APPEND, this::append)
        .on(
            ShardCalls.GET,
            it ->
                once(
                    it.snapshot().timestamp(),
                    () ->
                        new ShardCalls.Values(
                            rows(it.partition()).get(it.snapshot(), it.table(), it.keys()))))
        .on(
            ShardCalls.SCAN,
            it ->
                once(
                    it.snapshot().timestamp(),
                    () ->
                        rows(it.partition())
                            .scan(
                                it.snapshot(),
                                it.table(),
                                it.from(),
                                it.to(),
                                it.limit(),
                                SCAN_BYTES)))
        .on(
            ShardCalls.DIGEST,
            it ->
                once(
                    it.timestamp(),
                    () -> rows(it.partition()).digest(it.timestamp(), it.from(), it.budget())))
        .on(
            ShardCalls.IMAGE,
            it ->
                once(
                    it.timestamp(),
                    () -> rows(it.partition()).image(it.timestamp(), it.from(), it.budget())))
        .on(ShardCalls.REACHED, wanted -> once(wanted, () -> timestamp))
        .listen(layout.shards().get(node));
  }

  private <T> CompletableFuture<T> once(long reached, Supplier<T> read) {
    reads++;
    if (!restoring && reached <= timestamp) {
      return completedFuture(read.get());
    } else if (waitingReads >= MAX_WAITING) {
      throw Failure.unreachable("the shard is catching up");
    }
    var ready = new CompletableFuture<Done>();
    waiting.computeIfAbsent(reached, _ -> new ArrayList<>()).add(ready);
    waitingReads++;
    return ready.thenApply(_ -> read.get());
  }

  private VersionedRows rows(int partition) {
    VersionedRows rows = partitions.get(partition);
    if (rows == null) {
      throw Failure.failed("the store's nodes and their client have different cluster.toml files");
    }
    return rows;
  }

  private Ack append(Append append) {
    if (append.previousIndex() > appliedIndex) {
      if (!append.beginsLog()) {
        return new Ack(0, false, appliedIndex);
      }
      restoring = true;
    }
    for (Entry entry : append.entries()) {
      if (entry.index() > appliedIndex) {
        appliedIndex = entry.index();
        Records.forEach(entry, this::take);
      }
    }
    while (!restoring && !waiting.isEmpty() && waiting.firstKey() <= timestamp) {
      List<CompletableFuture<Done>> ready = waiting.pollFirstEntry().getValue();
      waitingReads -= ready.size();
      ready.forEach(read -> read.complete(Done.DONE));
    }
    return new Ack(0, true, append.endIndex());
  }

  private void apply(LogRecord record) {
    for (VersionedRows rows : partitions.values()) {
      rows.apply(record);
    }
    if (record instanceof LogRecord.Timed timed) {
      timestamp = timed.timestamp();
    }
  }

  private void take(LogRecord record) {
    if (!restoring) {
      apply(record);
      return;
    }
    switch (record) {
      case LogRecord.Origin origin -> {
        emptyPartitions();
        deferred.clear();
        deferred.add(origin);
        if (origin.empty()) {
          finishRestoring();
        }
      }
      case LogRecord.Image image ->
          partitions.values().forEach(rows -> image.pages().forEach(rows::restore));
      case LogRecord.ImagesComplete _ -> finishRestoring();
      case LogRecord.TicketSnapshot _ -> {}
      default -> deferred.add(record);
    }
  }

  private void emptyPartitions() {
    for (int partition : layout.partitions()) {
      if (layout.holder(partition, 0) == node || layout.holder(partition, 1) == node) {
        partitions.put(
            partition,
            new VersionedRows((table, key) -> layout.partitionOf(table, key) == partition));
      }
    }
  }

  private void finishRestoring() {
    deferred.forEach(this::apply);
    deferred.clear();
    restoring = false;
    LOG.info("the shard has its rows as of timestamp {}", timestamp);
  }
}
