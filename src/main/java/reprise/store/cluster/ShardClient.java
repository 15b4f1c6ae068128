package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.RpcClient;
import reprise.store.cluster.ShardCalls.Get;
import reprise.store.cluster.ShardCalls.Scan;
import reprise.store.cluster.ShardCalls.Walk;
import reprise.store.kv.LastWrite;
import reprise.store.kv.Row;
import reprise.store.kv.RowCache;
import reprise.store.kv.RowSizes;
import reprise.store.kv.RowSource;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.VersionedRows.Cursor;
import reprise.store.kv.VersionedRows.Image;
import reprise.store.kv.VersionedRows.Scanned;
import reprise.store.kv.VersionedRows.Step;
import reprise.store.kv.WriteSet;

/** Reads from the shards. When one copy of a partition is slow it turns to the other. */
final class ShardClient {
  private static final Comparator<Row> BY_KEY =
      Comparator.comparing(Row::key, Arrays::compareUnsigned);
  private static final Duration FIRST_TIMEOUT = Duration.ofMillis(100);
  private static final int MAX_DOUBLINGS = 6;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(20);
  private static final Duration HORIZON_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration PROBE_PAUSE = Duration.ofMillis(250);

  /** Keys that share a partition come in runs, so each partition is asked for some extra rows. */
  private static final int EXTRA_ROWS = 1024;

  private final Env env;
  final StoreLayout layout;
  private final List<RpcClient> shards;
  private final KeyLists lists;

  /** A shard that failed a read is avoided until it shows that it keeps up. */
  private final boolean[] avoided;

  private long newestAsked;

  ShardClient(Env env, StoreLayout layout) {
    this.env = env;
    this.layout = layout;
    this.lists = new KeyLists(env);
    this.shards = layout.shards().stream().map(shard -> new RpcClient(env, shard)).toList();
    this.avoided = new boolean[shards.size()];
  }

  CompletableFuture<List<byte @Nullable []>> get(
      StoreSnapshot snapshot, String table, List<byte[]> keys) {
    if (keys.size() == 1) {
      return get(
          new Get(layout.partitionOf(table, keys.getFirst()), snapshot.timestamp(), table, keys));
    }
    return lists.get(
        keys,
        key -> layout.partitionOf(table, key),
        (partition, some) -> get(new Get(partition, snapshot.timestamp(), table, some)));
  }

  private CompletableFuture<List<byte @Nullable []>> get(Get get) {
    return read(get.partition(), get.snapshot(), ShardCalls.GET, get)
        .thenApply(found -> found.values());
  }

  CompletableFuture<LastWrite> lastWrite(StoreSnapshot snapshot, String table, byte[] key) {
    var get = new Get(layout.partitionOf(table, key), snapshot.timestamp(), table, List.of(key));
    return read(get.partition(), get.snapshot(), ShardCalls.LAST_WRITE, get);
  }

  CompletableFuture<List<RowCache.Fetched>> fetch(ShardCalls.Fetch fetch) {
    return read(fetch.partition(), fetch.timestamp(), ShardCalls.FETCH, fetch);
  }

  CompletableFuture<List<Row>> scan(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return scan(snapshot, table, from, to, limit, _ -> false);
  }

  /** See {@link RowSource#scanPage}. */
  CompletableFuture<List<Row>> scanPage(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return scan(snapshot, table, from, to, limit, RowSource::fillPage);
  }

  private CompletableFuture<List<Row>> scan(
      StoreSnapshot snapshot,
      String table,
      byte[] from,
      byte @Nullable [] to,
      int limit,
      Predicate<List<Row>> enough) {
    List<Integer> partitions = layout.partitionsOf(table, from, to);
    var rows = new ArrayList<Row>();
    return Futures.repeat(
            () -> {
              int wanted = limit - rows.size();
              int each = (int) Math.min(wanted, (long) wanted / partitions.size() + EXTRA_ROWS);
              byte[] next = rows.isEmpty() ? from : Row.keyAfter(rows.getLast().key());
              var parts = new ArrayList<CompletableFuture<Scanned>>();
              for (int partition : partitions) {
                var scan = new Scan(partition, snapshot.timestamp(), table, next, to, each);
                parts.add(read(partition, snapshot.timestamp(), ShardCalls.SCAN, scan));
              }
              return Futures.all(parts)
                  .thenApply(scanned -> merge(scanned, rows, limit) && !enough.test(rows));
            })
        .thenApply(_ -> rows);
  }

  /** Takes rows as far as every part has been read, and returns whether more are needed. */
  private static boolean merge(List<Scanned> parts, List<Row> rows, int limit) {
    var merged = new ArrayList<Row>();
    Row bound = null;
    for (Scanned part : parts) {
      merged.addAll(part.rows());
      if (part.cut() && !part.rows().isEmpty()) {
        Row last = part.rows().getLast();
        bound = bound == null || BY_KEY.compare(last, bound) < 0 ? last : bound;
      }
    }
    merged.sort(BY_KEY);
    int known = bound == null ? merged.size() : Collections.binarySearch(merged, bound, BY_KEY) + 1;
    rows.addAll(merged.subList(0, Math.min(known, limit - rows.size())));
    return bound != null && rows.size() < limit;
  }

  /** Goes through every partition, {@code width} at a time, and waits for each step's use. */
  <T> CompletableFuture<Done> walk(
      Method<Walk, Step<T>> method,
      long timestamp,
      int budget,
      int width,
      Function<T, CompletableFuture<Done>> use) {
    return Futures.forEach(
        layout.partitions(),
        width,
        partition -> {
          Cursor[] at = {Cursor.START};
          return Futures.repeat(
              () ->
                  read(partition, timestamp, method, new Walk(partition, timestamp, budget, at[0]))
                      .thenCompose(
                          step -> {
                            Cursor next = step.next();
                            at[0] = next == null ? at[0] : next;
                            return use.apply(step.found()).thenApply(_ -> next != null);
                          }));
        });
  }

  CompletableFuture<Step<Image>> image(Walk step) {
    return read(step.partition(), step.timestamp(), ShardCalls.IMAGE, step);
  }

  /** The sizes of each partition, from that timestamp on. */
  CompletableFuture<List<RowSizes>> measure(long timestamp, WriteSet writes) {
    return Futures.all(
        layout.partitions().stream()
            .map(
                partition ->
                    read(
                        partition,
                        timestamp,
                        ShardCalls.MEASURE,
                        new ShardCalls.Measure(
                            partition, timestamp, layout.partOf(writes, partition))))
            .toList());
  }

  /** Hands over the answer of each shard that gives one. */
  void askKept(Consumer<ShardCalls.Kept> use) {
    for (RpcClient shard : shards) {
      Futures.detach(
          env,
          shard
              .call(ShardCalls.KEPT, Done.DONE, HORIZON_TIMEOUT)
              .exceptionally(_ -> new ShardCalls.Kept(0, false))
              .thenAccept(use));
    }
  }

  private <Q, R> CompletableFuture<R> read(
      int partition, long timestamp, Method<Q, R> method, Q request) {
    newestAsked = Math.max(newestAsked, timestamp);
    int copy = avoided[layout.holder(partition, 0)] ? 1 : 0;
    return read(partition, method, request, copy, 0, env.nanoTime());
  }

  private <Q, R> CompletableFuture<R> read(
      int partition, Method<Q, R> method, Q request, int copy, int tries, long start) {
    int node = layout.holder(partition, copy);
    Duration timeout = FIRST_TIMEOUT.multipliedBy(1L << Math.min(tries / 2, MAX_DOUBLINGS));
    return shards
        .get(node)
        .call(method, request, timeout)
        .exceptionallyCompose(
            error -> {
              if (!Failure.is(Failure.Kind.UNREACHABLE, error)
                  || env.nanoTime() - start > StoreClient.PATIENCE.toNanos()) {
                return failedFuture(error);
              }
              avoid(node);
              return (tries == 0 ? completedFuture(Done.DONE) : Futures.sleep(env, RETRY_PAUSE))
                  .thenCompose(_ -> read(partition, method, request, 1 - copy, tries + 1, start));
            });
  }

  void avoid(int node) {
    if (!avoided[node]) {
      avoided[node] = true;
      env.schedule(PROBE_PAUSE, () -> probe(node));
    }
  }

  private void probe(int node) {
    shards
        .get(node)
        .call(ShardCalls.REACHED, newestAsked, FIRST_TIMEOUT)
        .whenComplete(
            (_, error) -> {
              avoided[node] = false;
              if (error != null) {
                avoid(node);
              }
            });
  }
}
