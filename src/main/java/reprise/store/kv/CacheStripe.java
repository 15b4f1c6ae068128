package reprise.store.kv;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A part of a {@link RowCache}: a circular log of row versions, and an index of each key's newest.
 * Neither holds a pointer, so the collector has nothing to trace or copy.
 *
 * <p>A version never changes, and links to the one that it replaced. The log drops its oldest chunk
 * to make room, and a version that is used shortly before that is appended again.
 *
 * <p>Writers lock the stripe. Readers take no lock: they copy a version, and then check that its
 * chunk was not dropped meanwhile.
 */
final class CacheStripe {
  /** A bucket of the index fills one cache line. */
  static final int BUCKET_SLOTS = 8;

  /** Puts the buckets of a large array on cache lines, after its header. */
  static final int FIRST_SLOT = 6;

  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final VarHandle LONG = view(long[].class);
  private static final VarHandle INT = view(int[].class);
  private static final VarHandle SHORT = view(short[].class);

  /** A slot has the top of the key's hash, over its version's position in the log. */
  private static final long POSITION = (1L << 46) - 1;

  // A version is its timestamp, these fields, its key and its value.
  private static final int DISTANCE_TO_OLDER = 8;
  private static final int TABLE = 12;
  private static final int KEY_LENGTH = 16;
  private static final int VALUE_LENGTH = 18;
  private static final int HEADER = 20;

  // In the place of a value's length.
  private static final int NO_ROW = -1;
  private static final int TOO_LARGE = -2;

  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** A snapshot that is further behind a key than this is read from the shards. */
  private static final int MAX_VERSIONS = 64;

  private final long[] index;
  private final int chunkShift;
  private final int chunkBytes;
  private final byte[][] chunks;

  /** The log begins here. Position 0 stands for no version. */
  private volatile long tail;

  /** Versions before this position are dropped soon. */
  private volatile long aging;

  private final Writer writer;

  /** The stripes share one {@code index}, and each uses its own buckets. */
  CacheStripe(long[] index, int logBytes) {
    this.index = index;
    chunkBytes = Integer.highestOneBit(Math.clamp(logBytes / 4, 1, MAX_CHUNK_BYTES));
    chunkShift = Integer.numberOfTrailingZeros(chunkBytes);
    chunks = new byte[logBytes / chunkBytes][];
    tail = chunkBytes;
    writer = new Writer();
  }

  long bytes() {
    synchronized (writer) {
      return writer.end - tail;
    }
  }

  /** As {@link RowCache.Table#read}. The key's {@code bucket} begins at that slot. */
  byte @Nullable [] read(int bucket, long hash, int table, byte[] key, long snapshot) {
    long newest = newest(bucket, hash, table, key);
    long position = newest;
    for (int walked = 0; walked < MAX_VERSIONS && position >= tail; walked++) {
      byte[] chunk = chunkOf(position);
      int at = offsetOf(position);
      boolean visible = (long) LONG.get(chunk, at) <= snapshot;
      long older = olderThan(position);
      byte[] value = visible ? valueAt(chunk, at, key.length) : null;
      if (!isIntact(position)) {
        break;
      } else if (visible) {
        renewIfAging(newest, bucket, hash);
        return value;
      }
      position = older;
    }
    return RowCache.NOT_HELD;
  }

  /** Whether a key with that hash is here. It then stays for a while. */
  boolean keep(int bucket, long hash) {
    for (int slot = bucket; slot < bucket + BUCKET_SLOTS; slot++) {
      long position = positionIfTagged(slot, hash);
      if (position != 0) {
        renewIfAging(position, bucket, hash);
        return true;
      }
    }
    return false;
  }

  /** Adds a key's next version. */
  void push(int bucket, long hash, int table, byte[] key, long since, byte @Nullable [] value) {
    synchronized (writer) {
      writer.add(bucket, newest(bucket, hash, table, key), hash, table, key, since, value);
    }
  }

  /** Adds the version that a key had at a timestamp, unless it may have had a later one. */
  void fill(int bucket, long hash, int table, byte[] key, long at, RowCache.Fetched fetched) {
    synchronized (writer) {
      if (writer.newestEvicted <= at && newest(bucket, hash, table, key) == 0) {
        writer.add(bucket, 0, hash, table, key, fetched.since(), fetched.value());
      }
    }
  }

  private void renewIfAging(long position, int bucket, long hash) {
    if (position < aging) {
      synchronized (writer) {
        writer.renew(position, bucket, hash);
      }
    }
  }

  /** The position of the key's newest version, or 0. */
  private long newest(int bucket, long hash, int table, byte[] key) {
    for (int slot = bucket; slot < bucket + BUCKET_SLOTS; slot++) {
      long position = positionIfTagged(slot, hash);
      if (position != 0 && matches(position, table, key)) {
        return position;
      }
    }
    return 0;
  }

  private long positionIfTagged(int slot, long hash) {
    long entry = (long) SLOTS.getAcquire(index, slot);
    return ((entry ^ hash) & ~POSITION) == 0 && (entry & POSITION) >= tail ? entry & POSITION : 0;
  }

  private boolean matches(long position, int table, byte[] key) {
    byte[] chunk = chunkOf(position);
    int at = offsetOf(position);
    int end = at + HEADER + key.length;
    return (int) INT.get(chunk, at + TABLE) == table
        && (short) SHORT.get(chunk, at + KEY_LENGTH) == key.length
        && end <= chunk.length
        && Arrays.equals(chunk, at + HEADER, end, key, 0, key.length);
  }

  private long olderThan(long position) {
    int distance = (int) INT.get(chunkOf(position), offsetOf(position) + DISTANCE_TO_OLDER);
    return distance == 0 ? 0 : position - distance;
  }

  /** The length may be garbage, if the chunk is being overwritten. */
  private static byte @Nullable [] valueAt(byte[] chunk, int at, int keyLength) {
    int length = (short) SHORT.get(chunk, at + VALUE_LENGTH);
    int from = at + HEADER + keyLength;
    if (length == NO_ROW) {
      return null;
    }
    return length < 0 || from + length > chunk.length
        ? RowCache.NOT_HELD
        : Arrays.copyOfRange(chunk, from, from + length);
  }

  /** Whether all that was read of a version so far is what was written there. */
  private boolean isIntact(long position) {
    VarHandle.loadLoadFence();
    return position >= tail;
  }

  private int chunkNumber(long position) {
    return (int) ((position >>> chunkShift) % chunks.length);
  }

  private byte[] chunkOf(long position) {
    return chunks[chunkNumber(position)];
  }

  private int offsetOf(long position) {
    return (int) position & (chunkBytes - 1);
  }

  private static VarHandle view(Class<?> type) {
    return MethodHandles.byteArrayViewVarHandle(type, ByteOrder.nativeOrder());
  }

  /** What changes with each write, apart from what readers need. It is also the lock. */
  private final class Writer {
    /** The latest timestamp in each chunk, or a later one. */
    final long[] newestIn = new long[chunks.length];

    /** No version that has left the stripe is later than this. */
    long newestEvicted;

    long head = tail;

    /** That of the chunk that is being filled. */
    long end = tail;

    /**
     * {@code older} is the key's newest version, or 0. A key that fits in no chunk is never held.
     */
    void add(
        int bucket,
        long older,
        long hash,
        int table,
        byte[] key,
        long since,
        byte @Nullable [] value) {
      int bare = HEADER + key.length;
      if (bare > chunkBytes || key.length > Short.MAX_VALUE) {
        return;
      }
      int length = value == null ? NO_ROW : value.length;
      if (!RowCache.isHeld(value) || length > Math.min(RowCache.MAX_ROW_BYTES, chunkBytes - bare)) {
        length = TOO_LARGE;
      }
      long position = allocate(bare + Math.max(0, length));
      byte[] chunk = chunkOf(position);
      int at = offsetOf(position);
      LONG.set(chunk, at, since);
      INT.set(chunk, at + TABLE, table);
      SHORT.set(chunk, at + KEY_LENGTH, (short) key.length);
      SHORT.set(chunk, at + VALUE_LENGTH, (short) length);
      System.arraycopy(key, 0, chunk, at + HEADER, key.length);
      if (value != null && length > 0) {
        System.arraycopy(value, 0, chunk, at + bare, length);
      }
      publish(position, older, older == 0 ? vacate(bucket) : slotOf(older, bucket), hash);
    }

    /** Appends a version again, if it is still its key's newest. */
    void renew(long old, int bucket, long hash) {
      int slot = slotOf(old, bucket);
      if (slot < 0 || old < tail) {
        return;
      }
      byte[] chunk = chunkOf(old);
      int at = offsetOf(old);
      int size =
          HEADER
              + (short) SHORT.get(chunk, at + KEY_LENGTH)
              + Math.max(0, (short) SHORT.get(chunk, at + VALUE_LENGTH));
      long older = olderThan(old);
      // This may drop the old chunk, but leaves its bytes.
      long position = allocate(size);
      System.arraycopy(chunk, at, chunkOf(position), offsetOf(position), size);
      publish(position, older, slot, hash);
    }

    private int slotOf(long position, int bucket) {
      for (int slot = bucket; slot < bucket + BUCKET_SLOTS; slot++) {
        if ((index[slot] & POSITION) == position) {
          return slot;
        }
      }
      return -1;
    }

    private void publish(long position, long older, int slot, long hash) {
      int number = chunkNumber(position);
      int at = offsetOf(position);
      INT.set(chunks[number], at + DISTANCE_TO_OLDER, older < tail ? 0 : (int) (position - older));
      newestIn[number] = Math.max(newestIn[number], (long) LONG.get(chunks[number], at));
      SLOTS.setRelease(index, slot, (hash & ~POSITION) | position);
    }

    /** The bucket's slot with the oldest version, which is usually long gone. */
    private int vacate(int bucket) {
      int oldest = bucket;
      for (int slot = bucket + 1; slot < bucket + BUCKET_SLOTS; slot++) {
        oldest = (index[slot] & POSITION) < (index[oldest] & POSITION) ? slot : oldest;
      }
      if ((index[oldest] & POSITION) >= tail) {
        evicted(index[oldest] & POSITION);
      }
      return oldest;
    }

    private long allocate(int size) {
      if (head + size > end) {
        head = end;
        end += chunkBytes;
        long capacity = (long) chunks.length * chunkBytes;
        if (end - tail > capacity) {
          evicted(tail);
          tail = end - capacity;
          VarHandle.storeStoreFence();
        } else {
          chunks[chunkNumber(head)] = new byte[chunkBytes];
        }
        aging = end - capacity + capacity / 4;
      }
      head += size;
      return head - size;
    }

    private void evicted(long position) {
      newestEvicted = Math.max(newestEvicted, newestIn[chunkNumber(position)]);
    }
  }
}
