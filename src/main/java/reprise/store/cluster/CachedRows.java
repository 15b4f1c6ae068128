package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.cluster.ShardCalls.TableKey;
import reprise.store.kv.Row;
import reprise.store.kv.RowCache;
import reprise.store.kv.StoreSnapshot;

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

  /** So many hints are looked up together. */
  private static final int HINTS = 32;

  private final Env env;
  private final RowCache cache;
  private final ShardClient shards;
  private final Hits hits;
  private Batch batch = new Batch();

  /** The batch that fetches each key, by the key's hash. */
  private final Long2ObjectOpenHashMap<Batch> fetching = new Long2ObjectOpenHashMap<>();

  private final List<Wanted> hints = new ArrayList<>(HINTS);
  private final long[] hintHashes = new long[HINTS];
  private boolean gathering;

  @SuppressWarnings("UnusedVariable") // See RowCache.warm.
  private long warmed;

  /** Hears of each read that the cache answers, before its reader does. */
  interface Hits {
    void answered(
        StoreSnapshot snapshot, String table, List<byte[]> keys, List<byte @Nullable []> values);
  }

  private record Wanted(RowCache.Table rows, String table, byte[] key, long hash) {
    Wanted(RowCache.Table rows, String table, byte[] key) {
      this(rows, table, key, rows.hash(key));
    }
  }

  private static final class Batch {
    final List<Wanted> wanted = new ArrayList<>();
    final CompletableFuture<Done> filled = new CompletableFuture<>();
    boolean urgent;
  }

  CachedRows(Env env, RowCache cache, ShardClient shards, Hits hits) {
    this.hits = hits;
    this.env = env;
    this.cache = cache;
    this.shards = shards;
  }

  CompletableFuture<List<byte @Nullable []>> get(
      StoreSnapshot snapshot, String table, List<byte[]> keys) {
    if (keys.size() > MAX_KEYS) {
      return shards.get(snapshot, table, keys);
    }
    List<byte @Nullable []> values = lookUp(snapshot, table, keys);
    return values != null
        ? completedFuture(values)
        : fill(table, keys)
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
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    List<byte[]> keys = integers(from, to);
    if (keys.isEmpty()) {
      return shards.scanPage(snapshot, table, from, to, limit);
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
    hint(new Wanted(cache.table(table), table, key));
  }

  void prefetchIntegers(String table, byte[] from, byte @Nullable [] to) {
    RowCache.Table rows = cache.table(table);
    for (byte[] key : integers(from, to)) {
      hint(new Wanted(rows, table, key));
    }
  }

  /** Null unless the cache has them all. */
  private @Nullable List<byte @Nullable []> lookUp(
      StoreSnapshot snapshot, String table, List<byte[]> keys) {
    RowCache.Table rows = cache.table(table);
    var values = new ArrayList<byte @Nullable []>(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      byte[] value = rows.read(keys.get(i), snapshot.timestamp());
      if (!RowCache.isHeld(value)) {
        return null;
      }
      values.add(value);
    }
    hits.answered(snapshot, table, keys, values);
    return values;
  }

  private CompletableFuture<?> fill(String table, List<byte[]> keys) {
    RowCache.Table rows = cache.table(table);
    var fills = new ArrayList<Batch>();
    for (byte[] key : keys) {
      Batch filling = want(new Wanted(rows, table, key));
      if (filling != null && !fills.contains(filling)) {
        fills.add(filling);
        if (!filling.urgent) {
          filling.urgent = true;
          env.execute(() -> send(filling));
        }
      }
    }
    return Futures.all(fills.stream().map(it -> it.filled).toList());
  }

  private void hint(Wanted key) {
    hintHashes[hints.size()] = key.hash;
    hints.add(key);
    if (hints.size() == HINTS) {
      takeHints();
    }
    if (!gathering) {
      gathering = true;
      env.schedule(
          GATHERING,
          () -> {
            gathering = false;
            takeHints();
            send(batch);
          });
    }
  }

  private void takeHints() {
    warmed = cache.warm(hintHashes, hints.size());
    for (int i = 0; i < hints.size(); i++) {
      want(hints.get(i));
    }
    hints.clear();
  }

  /** The batch that fetches the key, or null if the cache has it. */
  private @Nullable Batch want(Wanted key) {
    if (cache.keep(key.hash)) {
      return null;
    }
    Batch open = batch;
    Batch earlier = fetching.putIfAbsent(key.hash, open);
    if (earlier != null) {
      return earlier;
    }
    open.wanted.add(key);
    if (open.wanted.size() == BATCH_KEYS) {
      send(open);
    }
    return open;
  }

  private void send(Batch sent) {
    if (!sent.equals(batch) || sent.wanted.isEmpty()) {
      return;
    }
    batch = new Batch();
    sent.urgent = true;
    Map<Integer, List<Wanted>> byPartition = new TreeMap<>();
    long timestamp = 0;
    for (Wanted it : sent.wanted) {
      timestamp = Math.max(timestamp, it.rows.fillTimestamp());
      byPartition
          .computeIfAbsent(shards.layout.partitionOf(it.table, it.key), _ -> new ArrayList<>())
          .add(it);
    }
    var parts = new ArrayList<CompletableFuture<Done>>();
    for (var part : byPartition.entrySet()) {
      parts.add(fetch(part.getKey(), timestamp, part.getValue()));
    }
    Futures.detach(env, Futures.all(parts).thenRun(() -> sent.filled.complete(Done.DONE)));
  }

  /** After an error, readers go to the shards themselves, and meet it there. */
  private CompletableFuture<Done> fetch(int partition, long timestamp, List<Wanted> wanted) {
    var keys = new ArrayList<TableKey>(wanted.size());
    wanted.forEach(it -> keys.add(new TableKey(it.table, it.key)));
    return shards
        .fetch(new ShardCalls.Fetch(partition, timestamp, keys))
        .handle(
            (found, error) -> {
              if (error != null) {
                Failure.expect(error);
                env.metrics()
                    .events("store_failed_fetches", "Batches of rows that no shard gave a cache.")
                    .increment();
              }
              for (int i = 0; i < wanted.size(); i++) {
                Wanted it = wanted.get(i);
                fetching.remove(it.hash);
                if (error == null) {
                  it.rows.fill(it.key, timestamp, found.get(i));
                }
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
