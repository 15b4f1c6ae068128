package reprise.store.kv;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;

/**
 * Recently used rows with their latest versions, absent rows included. One thread keeps it exact by
 * {@link #apply applying} the log, and any thread may read and fill it.
 *
 * <p>A key's versions have no holes, from the oldest one kept up to the last commit applied. Every
 * write adds its version. So a key that is not here has not changed since the latest version that
 * was evicted, and only a fetch from that timestamp on may fill it in.
 */
@SuppressWarnings("ReferenceEquality") // The marker is told by identity.
public final class RowCache {
  /** Larger rows are always read from the shards. */
  public static final int MAX_ROW_BYTES = 8 << 10;

  /** Stands for a value that is not held. */
  public static final byte[] NOT_HELD = {};

  /** A commit of more rows than this empties the table's cache, which takes no time. */
  private static final int BULK_ROWS = 1024;

  /** Of the budget. By default that holds under a quarter of the reference workloads' rows. */
  private static final double LOG_SHARE = 17 / 32.0;

  private static final int BYTES_PER_BUCKET = 1024;
  private static final int BYTES_PER_STRIPE = 8 << 20;
  private static final int MAX_STRIPES = 64;
  private static final long MAX_BUDGET = 64L << 30;

  /** After so many new tables it begins afresh, and so forgets those that were dropped. */
  private static final int MOST_NEW_TABLES = 10_000;

  /** So many neighbouring integers have neighbouring buckets. */
  private static final int RUN = 8;

  private final long[] index;
  private final int bucketMask;
  private final CacheStripe[] stripes;
  private final AtomicInteger tableNumbers = new AtomicInteger();

  private volatile Tables tables;
  private final Progress progress = new Progress();

  /** It changes with each commit, so it is kept off the cache line that every read needs. */
  private static final class Progress {
    volatile long committed;
    long applied;
    int newTables;
  }

  private record Tables(long since, Map<String, Table> byName) {
    Tables(long since) {
      this(since, new ConcurrentHashMap<>());
    }
  }

  /** What a shard says of a key: it has had this value from a timestamp on. */
  public record Fetched(long since, byte @Nullable [] value) {
    public static final Fetched NOTHING = new Fetched(0, NOT_HELD);
  }

  /** Starts empty, after the commit at {@code timestamp}. */
  public RowCache(long timestamp, long budgetBytes) {
    long budget = Math.min(budgetBytes, MAX_BUDGET);
    int buckets = powerOfTwo(budget / BYTES_PER_BUCKET, RUN, Integer.MAX_VALUE);
    bucketMask = buckets - 1;
    index = new long[CacheStripe.FIRST_SLOT + buckets * CacheStripe.BUCKET_SLOTS];
    stripes = new CacheStripe[powerOfTwo(budget / BYTES_PER_STRIPE, 1, MAX_STRIPES)];
    Arrays.setAll(
        stripes, _ -> new CacheStripe(index, (int) (budget * LOG_SHARE / stripes.length)));
    progress.applied = timestamp;
    tables = new Tables(timestamp);
  }

  public static boolean isHeld(byte @Nullable [] value) {
    return value != NOT_HELD;
  }

  /** What its rows take, without the index. */
  public long bytes() {
    return Arrays.stream(stripes).mapToLong(CacheStripe::bytes).sum();
  }

  /** Take it only after the snapshot that it is to serve. */
  public Table table(String name) {
    Tables current = tables;
    Table table = current.byName.get(name);
    return table != null
        ? table
        : current.byName.computeIfAbsent(name.intern(), _ -> new Table(current.since));
  }

  /** Takes each record before any snapshot can see it. */
  public void apply(LogRecord record) {
    if (record instanceof LogRecord.Committed commit) {
      progress.applied = commit.timestamp();
      commit.writes().tables().forEach(this::write);
      if (progress.newTables > MOST_NEW_TABLES) {
        progress.newTables = 0;
        tables = new Tables(progress.applied);
      }
    } else if (record instanceof LogRecord.Timed other && other.timestamp() > progress.applied) {
      progress.applied = other.timestamp();
      tables = new Tables(progress.applied);
    }
  }

  /** The log is committed up to this timestamp, so the shards will have it. */
  public void committedThrough(long timestamp) {
    progress.committed = timestamp;
  }

  /** Whether a key with that {@link Table#hash} seems to be here. It then stays for a while. */
  public boolean keep(long hash) {
    return stripeOf(hash).keep(bucketOf(hash), hash);
  }

  /**
   * Loads the keys' buckets together, so that the waits for memory overlap. The caller must store
   * the result, or the compiler drops the loads.
   */
  public long warm(long[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += index[bucketOf(hashes[i])];
    }
    return sum;
  }

  private void write(WriteSet.TableWrites writes) {
    if (writes.scope() == WriteSet.Scope.CLEAR || writes.changes().size() > BULK_ROWS) {
      Table cleared = new Table(progress.applied);
      progress.newTables += tables.byName.put(writes.table().intern(), cleared) == null ? 1 : 0;
      return;
    }
    Table table = table(writes.table());
    for (WriteSet.Change change : writes.changes()) {
      long hash = table.hash(change.key());
      stripeOf(hash)
          .push(bucketOf(hash), hash, table.number, change.key(), progress.applied, change.value());
    }
  }

  private int bucketOf(long hash) {
    return CacheStripe.FIRST_SLOT + ((int) hash & bucketMask) * CacheStripe.BUCKET_SLOTS;
  }

  /** It follows from the bucket, since there are far more buckets than stripes. */
  private CacheStripe stripeOf(long hash) {
    return stripes[(int) (hash >>> Integer.numberOfTrailingZeros(RUN)) & (stripes.length - 1)];
  }

  private static int powerOfTwo(long wanted, int least, int most) {
    return Integer.highestOneBit(Math.clamp(wanted, least, most));
  }

  /** One table's rows, for the snapshots since it was last emptied. */
  public final class Table {
    private final long since;
    private final int number = tableNumbers.incrementAndGet();
    private final long seed = HashCommon.murmurHash3((long) number);

    private Table(long since) {
      this.since = since;
    }

    public long hash(byte[] key) {
      long head = key.length == Long.BYTES ? Leaf.head(key) : Hashes.of(key);
      return HashCommon.murmurHash3((head & -RUN) + seed) ^ (head & (RUN - 1));
    }

    /** A key's value at a snapshot, null if it has no row, or {@link #NOT_HELD}. */
    public byte @Nullable [] read(byte[] key, long snapshot) {
      long hash = hash(key);
      return snapshot < since
          ? NOT_HELD
          : stripeOf(hash).read(bucketOf(hash), hash, number, key, snapshot);
    }

    /** Keys must be fetched at this timestamp, or later. */
    public long fillTimestamp() {
      return Math.max(since, progress.committed);
    }

    /** Offers what a key had at a timestamp. */
    public void fill(byte[] key, long timestamp, Fetched fetched) {
      long hash = hash(key);
      stripeOf(hash).fill(bucketOf(hash), hash, number, key, timestamp, fetched);
    }
  }
}
