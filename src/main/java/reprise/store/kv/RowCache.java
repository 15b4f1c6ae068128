package reprise.store.kv;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Hashes;

/**
 * Recently used rows with their latest versions, absent rows included. One thread keeps it exact by
 * {@link #apply applying} the log, and any thread may read and fill it.
 *
 * <p>A key's versions have no holes, from the oldest one kept up to the last commit applied. Every
 * write adds its version, and none is evicted before the shards can have it. So a key that is not
 * here has not changed since {@link Table#fillTimestamp}, and a fill goes behind whatever versions
 * overtook it.
 */
@SuppressWarnings("ReferenceEquality") // Versions, tables and the marker are told by identity.
public final class RowCache {
  /** Larger rows are always read from the shards. */
  public static final int MAX_ROW_BYTES = 8 << 10;

  /** Stands for a value that is not held. */
  public static final byte[] NOT_HELD = {};

  /** A commit of more rows than this empties the table's cache, which takes no time. */
  private static final int BULK_ROWS = 1024;

  /** What a version takes in the heap, beside its key and value. */
  private static final int VERSION_BYTES = 80;

  private static final int BYTES_PER_BUCKET = 128;
  private static final int MAX_VERSIONS = 64;

  /** A version that was replaced this many commits ago is seldom read. */
  private static final int RECENT_COMMITS = 1024;

  private static final int SWEEP_BUCKETS = 64;
  private static final int MAX_SWEEPS = 64;

  private final long budget;
  private final AtomicLong bytes = new AtomicLong();

  private final AtomicReferenceArray<@Nullable Version> buckets;
  private final AtomicInteger hand = new AtomicInteger();

  private volatile Tables tables;
  private volatile long committed;
  private long applied;

  private record Tables(long since, Map<String, Table> byName) {
    Tables(long since) {
      this(since, new ConcurrentHashMap<>());
    }
  }

  /** What a shard says of a key: it has had this value from a timestamp on. */
  public record Fetched(long since, byte @Nullable [] value) {
    public static final Fetched NOTHING = new Fetched(0, NOT_HELD);
  }

  /** A fetch of some keys. Its future completes once they have been filled in. */
  public static final class Fill {
    public final CompletableFuture<Done> done = new CompletableFuture<>();
  }

  /** Starts empty, after the commit at {@code timestamp}. */
  public RowCache(long timestamp, long budgetBytes) {
    budget = budgetBytes;
    buckets =
        new AtomicReferenceArray<>(
            Integer.highestOneBit(Math.clamp(budget / BYTES_PER_BUCKET, SWEEP_BUCKETS, 1 << 28)));
    applied = timestamp;
    tables = new Tables(timestamp);
  }

  public static boolean isHeld(byte @Nullable [] value) {
    return value != NOT_HELD;
  }

  public long bytes() {
    return bytes.get();
  }

  /** Take it only after the snapshot that it is to serve. */
  public Table table(String name) {
    Tables current = tables;
    Table table = current.byName.get(name);
    return table != null
        ? table
        : current.byName.computeIfAbsent(name, _ -> new Table(name, current.since));
  }

  /** Takes each record before any snapshot can see it. */
  public void apply(LogRecord record) {
    if (record instanceof LogRecord.Committed commit) {
      applied = commit.timestamp();
      commit.writes().tables().forEach(this::write);
    } else if (record instanceof LogRecord.Timed other && other.timestamp() > applied) {
      applied = other.timestamp();
      tables = new Tables(applied);
    }
  }

  /** The log is committed up to this timestamp, so the shards will have it. */
  public void committedThrough(long timestamp) {
    committed = timestamp;
  }

  private void write(WriteSet.TableWrites writes) {
    if (writes.scope() == WriteSet.Scope.CLEAR || writes.changes().size() > BULK_ROWS) {
      tables.byName.put(writes.table(), new Table(writes.table(), applied));
      return;
    }
    Table table = table(writes.table());
    for (WriteSet.Change change : writes.changes()) {
      byte[] value = change.value();
      table.push(
          change.key(), applied, value != null && value.length > MAX_ROW_BYTES ? NOT_HELD : value);
    }
  }

  /** Replaces a bucket's chain, unless another thread has changed it. */
  private boolean swap(int bucket, @Nullable Version before, @Nullable Version after, long growth) {
    if (!buckets.compareAndSet(bucket, before, after)) {
      return false;
    }
    if (bytes.addAndGet(growth) > budget && growth > 0) {
      evict();
    }
    return true;
  }

  /** Goes round the buckets, and spares what has been used since the last round. */
  private void evict() {
    for (int steps = 0; bytes.get() > budget && steps < MAX_SWEEPS; steps++) {
      int first = hand.getAndAdd(SWEEP_BUCKETS);
      for (int i = 0; i < SWEEP_BUCKETS; i++) {
        int bucket = (first + i) & (buckets.length() - 1);
        for (Version it = buckets.get(bucket); it != null; it = it.next) {
          if (it.used || it.since > committed) {
            it.used = false;
          } else {
            Version chain = buckets.get(bucket);
            if (chain != null && chain.find(it.table, it.head, it.key) == it) {
              swap(bucket, chain, chain.without(it), -it.weight);
            }
          }
        }
      }
    }
  }

  /** One table's rows, for the snapshots since it was last emptied. */
  public final class Table {
    private final long since;
    private final int offset;

    private Table(String name, long since) {
      this.since = since;
      offset = HashCommon.murmurHash3(name.hashCode());
    }

    /** A key's value at a snapshot, null if it has no row, or {@link #NOT_HELD}. */
    public byte @Nullable [] read(byte[] key, long snapshot) {
      for (Version it = snapshot < since ? null : newest(key); it != null; it = it.older) {
        if (it.since <= snapshot) {
          it.markUsed();
          return it.value;
        }
      }
      return NOT_HELD;
    }

    /**
     * Reserves a place for a key, unless it is here. If it did, the caller must {@link #fill} the
     * place, and then complete {@code fill}.
     */
    public boolean reserve(byte[] key, Fill fill) {
      Version known = newest(key);
      if (known != null) {
        known.markUsed();
        return false;
      }
      return update(key, old -> old != null ? null : version(key, 0, NOT_HELD, fill, null));
    }

    /** The key's fill, if one is under way. */
    public @Nullable Fill filling(byte[] key) {
      Version known = newest(key);
      return known == null ? null : known.fill;
    }

    /** Keys that were reserved before this call must be fetched at this timestamp, or later. */
    public long fillTimestamp() {
      return Math.max(since, committed);
    }

    public void fill(byte[] key, Fill fill, Fetched fetched) {
      update(key, old -> old == null || old.fill != fill ? null : old.endingIn(fetched));
    }

    private void push(byte[] key, long at, byte @Nullable [] value) {
      update(key, old -> version(key, at, value, null, old == null ? null : old.worthKeeping(at)));
    }

    private @Nullable Version newest(byte[] key) {
      long head = headOf(key);
      Version chain = buckets.get(bucketOf(head));
      return chain == null ? null : chain.find(this, head, key);
    }

    /** Replaces a key's versions, unless {@code change} gives null. Returns whether it did. */
    private boolean update(byte[] key, UnaryOperator<@Nullable Version> change) {
      long head = headOf(key);
      int bucket = bucketOf(head);
      while (true) {
        Version chain = buckets.get(bucket);
        Version old = chain == null ? null : chain.find(this, head, key);
        Version changed = change.apply(old);
        if (changed == null) {
          return false;
        }
        changed.used = true;
        changed.next = chain == null || old == null ? chain : chain.without(old);
        if (swap(bucket, chain, changed, changed.weight - (old == null ? 0 : old.weight))) {
          return true;
        }
      }
    }

    /** Neighbouring integers have neighbouring buckets, in runs of sixteen. */
    private int bucketOf(long head) {
      return ((int) HashCommon.mix(head >>> 4) * 16 + ((int) head & 15) + offset)
          & (buckets.length() - 1);
    }

    private Version version(
        byte[] key,
        long at,
        byte @Nullable [] value,
        @Nullable Fill fill,
        @Nullable Version older) {
      return new Version(
          this, headOf(key), key.length == Long.BYTES ? null : key, at, value, fill, older);
    }
  }

  /** A key of eight bytes, as every integer's is, is its own head, and needs no array. */
  private static long headOf(byte[] key) {
    return key.length == Long.BYTES ? Leaf.head(key) : Hashes.of(key);
  }

  /**
   * A key's value from a timestamp on, and through {@code older} its values before that. A key's
   * newest version is also its link in a bucket's chain. So a row is two objects for the collector.
   */
  private static final class Version {
    final Table table;
    final long head;
    final byte @Nullable [] key;
    final long since;
    final byte @Nullable [] value;
    final @Nullable Version older;

    /** Set while the oldest of these versions is a place that waits for it. */
    final @Nullable Fill fill;

    final int weight;
    final byte count;

    /** The bucket's next key. It does not change once this is in the bucket. */
    @Nullable Version next;

    /** A hint for eviction, so races on it do no harm. */
    boolean used;

    Version(
        Table table,
        long head,
        byte @Nullable [] key,
        long since,
        byte @Nullable [] value,
        @Nullable Fill fill,
        @Nullable Version older) {
      this.table = table;
      this.head = head;
      this.key = key;
      this.since = since;
      this.value = value;
      this.older = older;
      this.fill = older == null ? fill : older.fill;
      count = (byte) (1 + (older == null ? 0 : older.count));
      weight = VERSION_BYTES + length(key) + length(value) + (older == null ? 0 : older.weight);
    }

    private static int length(byte @Nullable [] bytes) {
      return bytes == null ? 0 : bytes.length;
    }

    @Nullable Version find(Table ofTable, long withHead, byte @Nullable [] bytes) {
      for (Version it = this; it != null; it = it.next) {
        if (it.head == withHead
            && it.table == ofTable
            && (it.key == null
                ? bytes == null || bytes.length == Long.BYTES
                : Arrays.equals(it.key, bytes))) {
          return it;
        }
      }
      return null;
    }

    /** This chain but for one of its links. */
    @Nullable Version without(Version link) {
      if (this == link) {
        return next;
      }
      Version copy = over(older);
      copy.used = used;
      copy.next = Objects.requireNonNull(next).without(link);
      return copy;
    }

    void markUsed() {
      if (!used && isHeld(value)) {
        used = true;
      }
    }

    /** Copied, so that an old version does not keep an old chain alive. */
    Version worthKeeping(long now) {
      int kept = since < now - RECENT_COMMITS ? 1 : count < MAX_VERSIONS ? count : count / 2;
      return kept < count ? newest(kept) : over(older);
    }

    private Version newest(int kept) {
      return older == null
          ? over(null)
          : kept > 1
              ? over(older.newest(kept - 1))
              : new Version(table, head, key, since, value, null, null);
    }

    Version endingIn(Fetched fetched) {
      return older == null
          ? new Version(table, head, key, fetched.since, fetched.value, null, null)
          : over(older.endingIn(fetched));
    }

    private Version over(@Nullable Version others) {
      return new Version(table, head, key, since, value, fill, others);
    }
  }
}
