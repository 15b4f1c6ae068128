package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.cluster.ShardCalls.TableKey;
import reprise.store.kv.PlantedFault;
import reprise.store.kv.Row;
import reprise.store.kv.RowCache;
import reprise.store.kv.RowCache.Fetched;
import reprise.store.kv.RowCache.Fill;
import reprise.store.kv.Snapshot;

/**
 * One loop's reads through a {@link RowCache}. It fetches what the cache lacks in batches, and
 * leaves to the shards whatever the cache cannot answer.
 */
final class CachedRows {
  /** A read of more keys, or of a wider range, would only push other rows out. */
  private static final int MAX_KEYS = 64;

  private static final int BATCH_KEYS = 512;

  /** How long keys that nobody waits for yet gather in one batch. */
  private static final Duration GATHERING = Duration.ofMillis(1);

  private final Env env;
  private final RowCache cache;
  private final ShardClient shards;
  private Batch batch = new Batch();

  private record Wanted(RowCache.Table table, TableKey key) {}

  private static final class Batch {
    final List<Wanted> wanted = new ArrayList<>();
    final Fill fill = new Fill();
    boolean urgent;
  }

  CachedRows(Env env, RowCache cache, ShardClient shards) {
    this.env = env;
    this.cache = cache;
    this.shards = shards;
  }

  CompletableFuture<List<byte @Nullable []>> get(
      Snapshot snapshot, String table, List<byte[]> keys) {
    List<byte @Nullable []> values = lookUp(snapshot, table, keys);
    return values != null
        ? completedFuture(values)
        : fill(snapshot, table, keys)
            .thenCompose(
                _ -> {
                  List<byte @Nullable []> filled = lookUp(snapshot, table, keys);
                  return filled != null
                      ? completedFuture(filled)
                      : shards.get(snapshot, table, keys);
                });
  }

  /** A short range of integers is a list of keys, of which the cache knows the absent ones too. */
  CompletableFuture<List<Row>> scanIntegers(
      Snapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    List<byte[]> keys = integers(from, to);
    if (keys.isEmpty() || !isCacheable(snapshot, table, keys)) {
      return shards.scan(snapshot, table, from, to, limit);
    }
    return get(snapshot, table, keys)
        .thenApply(
            values -> {
              var rows = new ArrayList<Row>(keys.size());
              for (int i = 0; i < keys.size() && rows.size() < limit; i++) {
                byte[] value = values.get(i);
                if (value != null) {
                  rows.add(new Row(keys.get(i), value));
                }
              }
              return rows;
            });
  }

  void prefetch(String table, byte[] key) {
    want(cache.table(table), table, key);
  }

  void prefetchIntegers(String table, byte[] from, byte @Nullable [] to) {
    RowCache.Table rows = cache.table(table);
    for (byte[] key : integers(from, to)) {
      want(rows, table, key);
    }
  }

  /** Faults are planted in the shards, so a read that one may strike goes there. */
  private static boolean isCacheable(Snapshot snapshot, String table, List<byte[]> keys) {
    PlantedFault fault = snapshot.fault();
    return keys.size() <= MAX_KEYS
        && (fault == null || keys.stream().noneMatch(key -> fault.mayStrike(table, key)));
  }

  /** Null unless the cache has them all. */
  private @Nullable List<byte @Nullable []> lookUp(
      Snapshot snapshot, String table, List<byte[]> keys) {
    if (!isCacheable(snapshot, table, keys)) {
      return null;
    }
    RowCache.Table rows = cache.table(table);
    var values = new ArrayList<byte @Nullable []>(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      byte[] value = rows.read(keys.get(i), snapshot.timestamp());
      if (!RowCache.isHeld(value)) {
        return null;
      }
      values.add(value);
    }
    return values;
  }

  private CompletableFuture<?> fill(Snapshot snapshot, String table, List<byte[]> keys) {
    if (!isCacheable(snapshot, table, keys)) {
      return Futures.done();
    }
    RowCache.Table rows = cache.table(table);
    var fills = new ArrayList<Fill>();
    for (byte[] key : keys) {
      want(rows, table, key);
      Fill filling = rows.filling(key);
      if (filling != null && !fills.contains(filling)) {
        fills.add(filling);
      }
    }
    Batch open = batch;
    if (!open.urgent && fills.contains(open.fill)) {
      open.urgent = true;
      env.execute(() -> send(open));
    }
    // Another loop may be the one that fills a key.
    return fills.isEmpty()
        ? Futures.done()
        : Futures.back(env, Futures.all(fills.stream().map(it -> it.done).toList()));
  }

  private void want(RowCache.Table rows, String table, byte[] key) {
    Batch open = batch;
    if (rows.reserve(key, open.fill)) {
      open.wanted.add(new Wanted(rows, new TableKey(table, key)));
      if (open.wanted.size() == 1) {
        env.schedule(GATHERING, () -> send(open));
      } else if (open.wanted.size() == BATCH_KEYS) {
        send(open);
      }
    }
  }

  private void send(Batch sent) {
    if (!sent.equals(batch)) {
      return;
    }
    batch = new Batch();
    Map<Integer, List<Wanted>> byPartition = new TreeMap<>();
    long timestamp = 0;
    for (Wanted it : sent.wanted) {
      timestamp = Math.max(timestamp, it.table.fillTimestamp());
      byPartition
          .computeIfAbsent(
              shards.layout.partitionOf(it.key.table(), it.key.key()), _ -> new ArrayList<>())
          .add(it);
    }
    var parts = new ArrayList<CompletableFuture<Done>>();
    for (var part : byPartition.entrySet()) {
      parts.add(fetch(part.getKey(), timestamp, part.getValue(), sent.fill));
    }
    Futures.detach(env, Futures.all(parts).thenRun(() -> sent.fill.done.complete(Done.DONE)));
  }

  /** After an error, readers go to the shards themselves, and meet it there. */
  private CompletableFuture<Done> fetch(
      int partition, long timestamp, List<Wanted> wanted, Fill reservation) {
    return shards
        .fetch(
            new ShardCalls.Fetch(partition, timestamp, wanted.stream().map(Wanted::key).toList()))
        .handle(
            (found, error) -> {
              for (int i = 0; i < wanted.size(); i++) {
                Wanted it = wanted.get(i);
                it.table.fill(
                    it.key.key(), reservation, error == null ? found.get(i) : Fetched.NOTHING);
              }
              return Done.DONE;
            });
  }

  /** Every key of eight bytes in a range, or none if there are too many. */
  private static List<byte[]> integers(byte[] from, byte @Nullable [] to) {
    if (from.length != Long.BYTES || to == null || to.length > Long.BYTES) {
      return List.of();
    }
    long first = ByteBuffer.wrap(from).getLong();
    long end = ByteBuffer.wrap(Arrays.copyOf(to, Long.BYTES)).getLong();
    if (Long.compareUnsigned(first, end) >= 0 || Long.compareUnsigned(end - first, MAX_KEYS) > 0) {
      return List.of();
    }
    var keys = new ArrayList<byte[]>((int) (end - first));
    for (long key = first; key != end; key++) {
      keys.add(ByteBuffer.allocate(Long.BYTES).putLong(key).array());
    }
    return keys;
  }
}
