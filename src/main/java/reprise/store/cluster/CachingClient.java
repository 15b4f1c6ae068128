package reprise.store.cluster;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.runtime.Env;
import reprise.store.cluster.SequencerCalls.Followed;
import reprise.store.kv.CommitResult;
import reprise.store.kv.LogRecord;
import reprise.store.kv.Row;
import reprise.store.kv.RowCache;
import reprise.store.kv.SentCommit;
import reprise.store.kv.Snapshot;
import reprise.store.kv.Storage;
import reprise.store.kv.Ticket;
import reprise.store.kv.WriteSet;

/**
 * The store for a gateway's clients, with a cache of rows. Each snapshot comes with the commits
 * before it, which keep the cache exact. If any is missing, a new cache begins.
 */
public final class CachingClient implements Storage {
  private final Env env;
  private final StoreClient store;
  private RowCache cache;
  private CachedRows rows;
  private long applied;

  public CachingClient(Env env, StoreClient store) {
    this.env = env;
    this.store = store;
    beginAfter(0);
    env.metrics()
        .gauge("gateway_cache_bytes", "Rows that the gateway caches.", () -> cache.bytes());
  }

  @Override
  public CompletableFuture<Snapshot> snapshot(@Nullable Ticket ticket) {
    if (ticket != null) {
      throw new UnsupportedOperationException("a replay runs beside the sequencer");
    }
    return store.sequencer.follow(applied).thenApply(this::catchUp);
  }

  private Snapshot catchUp(Followed answer) {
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
    rows = new CachedRows(env, cache, store.shards);
  }

  @Override
  public void release(Snapshot snapshot) {
    store.release(snapshot);
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> get(
      Snapshot snapshot, String table, List<byte[]> keys) {
    return rows.get(snapshot, table, keys);
  }

  @Override
  public CompletableFuture<List<Row>> scan(
      Snapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return store.scan(snapshot, table, from, to, limit);
  }

  @Override
  public CompletableFuture<List<Row>> scanIntegers(
      Snapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return rows.scanIntegers(snapshot, table, from, to, limit);
  }

  @Override
  public CompletableFuture<CommitResult> commit(
      Snapshot snapshot, WriteSet writes, @Nullable Ticket ticket) {
    return store.commit(snapshot, writes, ticket);
  }

  @Override
  public SentCommit send(Snapshot snapshot, WriteSet writes) {
    return store.send(snapshot, writes);
  }

  @Override
  public CompletableFuture<Long> nextValues(String sequence, int count) {
    return store.nextValues(sequence, count);
  }
}
