package reprise.store.cluster;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reprise.runtime.Env;
import reprise.store.kv.OpenSnapshots;
import reprise.store.kv.StoreSnapshot;

/**
 * Repeats on the shards each read that a replay's cache has answered. The cache gets each commit
 * from the log, so it would hide a shard that serves a wrong row.
 */
final class ShardChecks implements CachedRows.Hits {
  /** Each of up to twelve loops holds its rows twice, in what the cache leaves of its share. */
  private static final int CACHE_PARTS = 128;

  private static final int READ_BYTES = 512;
  private static final int KEY_BYTES = 48;

  private final ShardClient shards;
  private final OpenSnapshots open;
  private final long mostBytes;
  private long pendingBytes;

  ShardChecks(Env env, ShardClient shards, OpenSnapshots open) {
    this.shards = shards;
    this.open = open;
    mostBytes = env.cacheBytes() / CACHE_PARTS;
  }

  /** Otherwise the read must wait for the shards. */
  boolean canCheck(StoreSnapshot snapshot) {
    return snapshot.checks() != null && pendingBytes <= mostBytes;
  }

  @Override
  public void answered(
      StoreSnapshot snapshot, String table, List<byte[]> keys, List<byte @Nullable []> values) {
    var cached = new ArrayList<byte @Nullable []>(values);
    long bytes = weigh(keys, cached);
    pendingBytes += bytes;
    open.hold(snapshot.timestamp());
    requireNonNull(snapshot.checks())
        .add(
            shards
                .get(snapshot, table, List.copyOf(keys))
                .whenComplete(
                    (_, _) -> {
                      pendingBytes -= bytes;
                      open.release(snapshot.timestamp());
                    })
                .thenApply(
                    stored ->
                        Arrays.deepEquals(stored.toArray(), cached.toArray())
                            ? Optional.empty()
                            : Optional.of(table)));
  }

  private static long weigh(List<byte[]> keys, List<byte @Nullable []> values) {
    long bytes = READ_BYTES;
    for (int i = 0; i < keys.size(); i++) {
      byte[] value = values.get(i);
      bytes += KEY_BYTES + keys.get(i).length + (value == null ? 0 : value.length);
    }
    return bytes;
  }
}
