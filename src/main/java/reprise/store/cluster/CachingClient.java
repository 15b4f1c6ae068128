package reprise.store.cluster;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.runtime.Env;
import reprise.store.cluster.SequencerCalls.Followed;
import reprise.store.kv.LogRecord;
import reprise.store.kv.Row;
import reprise.store.kv.RowCache;
import reprise.store.kv.SentCommit;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.WriteSet;

/**
 * The store for a gateway's clients, with a cache of rows. Each snapshot comes with the commits
 * before it, which keep the cache exact. If any is missing, a new cache begins.
 *
 * <p>Only the shards answer for an older snapshot, since they know whether the store has given it
 * up. Otherwise a capture could hold a read that needs more history than a test store keeps.
 */
public final class CachingClient implements Storage {
  /** The cache serves a snapshot for one to two periods. A shard may hear of its end as late. */
  private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();

  private final Env env;
  private final StoreClient store;
  private RowCache cache;
  private CachedRows rows;
  private long applied;

  // The first snapshots of the last two periods.
  private Latest newer;
  private Latest older;

  /** The store had confirmed no later timestamp at that time. */
  private record Latest(long timestamp, long nanos) {
    boolean vouchesFor(StoreSnapshot snapshot, long now) {
      return snapshot.timestamp() >= timestamp && now - nanos < 2 * PERIOD_NANOS;
    }
  }

  public CachingClient(Env env, StoreClient store) {
    this.env = env;
    this.store = store;
    newer = new Latest(Long.MAX_VALUE, env.nanoTime() - PERIOD_NANOS);
    older = newer;
    beginAfter(0);
    env.metrics()
        .gauge("gateway_cache_bytes", "Rows that the gateway caches.", () -> cache.bytes());
  }

  @Override
  public CompletableFuture<StoreSnapshot> snapshot() {
    long asked = env.nanoTime();
    return store.sequencer.follow(applied).thenApply(answer -> catchUp(answer, asked));
  }

  private StoreSnapshot catchUp(Followed answer, long asked) {
    if (asked - newer.nanos() >= PERIOD_NANOS) {
      older = newer;
      newer = new Latest(answer.snapshot().timestamp(), asked);
    }
    for (LogRecord.Committed commit : answer.commits()) {
      reach(commit.timestamp() - 1);
      if (commit.timestamp() > applied) {
        applied = commit.timestamp();
        cache.committedThrough(applied);
        cache.apply(commit);
      }
    }
    reach(answer.snapshot().timestamp());
    return answer.snapshot();
  }

  private void reach(long timestamp) {
    if (applied < timestamp) {
      beginAfter(timestamp);
    }
  }

  /** Reads that are under way finish with the old cache, which is exact for their snapshots. */
  private void beginAfter(long timestamp) {
    applied = timestamp;
    cache = new RowCache(timestamp, env.cacheBytes());
    rows = new CachedRows(env, cache, store.shards, (_, _, _, _) -> {});
  }

  private boolean isRecent(StoreSnapshot snapshot) {
    long now = env.nanoTime();
    return newer.vouchesFor(snapshot, now) || older.vouchesFor(snapshot, now);
  }

  @Override
  public void release(StoreSnapshot snapshot) {
    store.release(snapshot);
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> get(
      StoreSnapshot snapshot, String table, List<byte[]> keys) {
    return isRecent(snapshot) ? rows.get(snapshot, table, keys) : store.get(snapshot, table, keys);
  }

  @Override
  public CompletableFuture<List<Row>> scan(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return store.scan(snapshot, table, from, to, limit);
  }

  @Override
  public CompletableFuture<List<Row>> scanPage(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return store.scanPage(snapshot, table, from, to, limit);
  }

  @Override
  public CompletableFuture<List<Row>> scanIntegers(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return isRecent(snapshot)
        ? rows.scanIntegers(snapshot, table, from, to, limit)
        : scanPage(snapshot, table, from, to, limit);
  }

  @Override
  public SentCommit send(StoreSnapshot snapshot, WriteSet writes) {
    return store.send(snapshot, writes);
  }

  @Override
  public CompletableFuture<Long> nextValues(String sequence, int count, long snapshot) {
    return store.nextValues(sequence, count, snapshot);
  }
}
