package reprise.store.kv;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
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
public final class RowCache {
  /** Larger rows are always read from the shards. */
  public static final int MAX_ROW_BYTES = 8 << 10;

  /** Stands for a value that is not held. */
  public static final byte[] NOT_HELD = {};

  /** A commit of more rows than this empties the table's cache, which takes no time. */
  private static final int BULK_ROWS = 1024;

  /** What a key and a version take in the heap, beside their bytes. */
  private static final int KEY_BYTES = 88;

  private static final int VERSION_BYTES = 56;
  private static final int MAX_VERSIONS = 64;

  /** A version that was replaced this many commits ago is seldom read. */
  private static final int RECENT_COMMITS = 1024;

  private static final int MAX_EVICTION_STEPS = 256;

  private final long budget;
  private final AtomicLong bytes = new AtomicLong();

  /** Every key, in the order in which eviction gives each a second chance. */
  private final Queue<Key> clock = new ConcurrentLinkedQueue<>();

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
    applied = timestamp;
    tables = new Tables(timestamp);
  }

  @SuppressWarnings("ReferenceEquality") // The marker is told from an empty value by identity.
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
        : current.byName.computeIfAbsent(name, _ -> new Table(current.since));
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
      tables.byName.put(writes.table(), new Table(applied));
      return;
    }
    Table table = table(writes.table());
    for (WriteSet.Change change : writes.changes()) {
      byte[] value = change.value();
      table.push(
          change.key(), applied, value != null && value.length > MAX_ROW_BYTES ? NOT_HELD : value);
    }
  }

  private void grow(long by) {
    long total = bytes.addAndGet(by);
    for (int step = 0; total > budget && step < MAX_EVICTION_STEPS; step++) {
      Key key = clock.poll();
      if (key == null) {
        return;
      }
      Version newest = Objects.requireNonNull(key.table.rows.get(key));
      if (newest.used || newest.since > committed || !key.table.rows.remove(key, newest)) {
        newest.used = false;
        clock.add(key);
      } else {
        total = bytes.addAndGet(-key.weight() - newest.weight);
      }
    }
  }

  /** One table's rows, for the snapshots since it was last emptied. */
  public final class Table {
    private final long since;
    private final ConcurrentHashMap<Key, Version> rows = new ConcurrentHashMap<>();

    private Table(long since) {
      this.since = since;
    }

    /** A key's value at a snapshot, null if it has no row, or {@link #NOT_HELD}. */
    public byte @Nullable [] read(byte[] key, long snapshot) {
      Version version = snapshot < since ? null : rows.get(new Key(this, key));
      for (; version != null; version = version.older) {
        if (version.since <= snapshot) {
          version.markUsed();
          return version.value;
        }
      }
      return NOT_HELD;
    }

    /**
     * Reserves a place for a key that is not here. The caller must then {@link #fill} it, and after
     * that complete {@code filled}.
     */
    public boolean reserve(byte[] bytes, Fill filled) {
      var key = new Key(this, bytes);
      Version newest = rows.get(key);
      if (newest == null) {
        var place = new Version(0, NOT_HELD, filled, null);
        newest = rows.putIfAbsent(key, place);
        if (newest == null) {
          clock.add(key);
          grow(key.weight() + place.weight);
          return true;
        }
      }
      newest.markUsed();
      return false;
    }

    /** The key's fill, if one is under way. */
    public @Nullable Fill filling(byte[] key) {
      Version newest = rows.get(new Key(this, key));
      return newest == null ? null : newest.filled;
    }

    /** Keys that were reserved before this call must be fetched at this timestamp, or later. */
    public long fillTimestamp() {
      return Math.max(since, committed);
    }

    public void fill(byte[] bytes, Fill reservation, Fetched fetched) {
      var key = new Key(this, bytes);
      while (true) {
        Version before = rows.get(key);
        if (before == null || !reservation.equals(before.filled)) {
          return;
        }
        Version after = before.endingIn(fetched);
        if (rows.replace(key, before, after)) {
          grow(after.weight - before.weight);
          return;
        }
      }
    }

    private void push(byte[] bytes, long at, byte @Nullable [] value) {
      var key = new Key(this, bytes);
      while (true) {
        Version before = rows.get(key);
        var after = new Version(at, value, null, before == null ? null : before.worthKeeping(at));
        if (before == null && rows.putIfAbsent(key, after) == null) {
          clock.add(key);
          grow(key.weight() + after.weight);
          return;
        } else if (before != null && rows.replace(key, before, after)) {
          after.used = true;
          grow(after.weight - before.weight);
          return;
        }
      }
    }
  }

  /** A key of eight bytes, as every integer's is, needs no array. */
  private static final class Key {
    final Table table;
    private final long head;
    private final byte @Nullable [] bytes;

    Key(Table table, byte[] key) {
      this.table = table;
      bytes = key.length == Long.BYTES ? null : key;
      head = bytes == null ? Leaf.head(key) : Hashes.of(key);
    }

    int weight() {
      return KEY_BYTES + (bytes == null ? 0 : bytes.length);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && head == key.head && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
      return Long.hashCode(head);
    }
  }

  /** A key's value from a timestamp on, and through {@code older} its values before that. */
  private static final class Version {
    final long since;
    final byte @Nullable [] value;
    final @Nullable Version older;

    /** Set while the oldest of these versions is a place that waits for its fill. */
    final @Nullable Fill filled;

    final int count;
    final int weight;

    /** A hint for eviction, so races on it do no harm. */
    boolean used;

    Version(long since, byte @Nullable [] value, @Nullable Fill filled, @Nullable Version older) {
      this.since = since;
      this.value = value;
      this.older = older;
      this.filled = older == null ? filled : older.filled;
      count = 1 + (older == null ? 0 : older.count);
      weight =
          VERSION_BYTES + (value == null ? 0 : value.length) + (older == null ? 0 : older.weight);
    }

    void markUsed() {
      if (!used && isHeld(value)) {
        used = true;
      }
    }

    Version worthKeeping(long now) {
      return newest(since < now - RECENT_COMMITS ? 1 : count < MAX_VERSIONS ? count : count / 2);
    }

    private Version newest(int kept) {
      return older == null || kept >= count
          ? this
          : new Version(since, value, null, kept == 1 ? null : older.newest(kept - 1));
    }

    Version endingIn(Fetched fetched) {
      return older == null
          ? new Version(fetched.since, fetched.value, null, null)
          : new Version(since, value, null, older.endingIn(fetched));
    }
  }
}
