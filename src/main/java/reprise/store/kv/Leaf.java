package reprise.store.kv;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.model.TableDigests.Digest;

/**
 * A run of neighbouring rows with all their versions, packed in one array so that the garbage
 * collector sees a few objects for every 64 rows. A <em>slot</em> is a row's place in key order. A
 * <em>version</em> is an offset in the array, and links to the row's version before it.
 */
final class Leaf {
  static final int MAX_ROWS = 64;
  static final int NONE = -1;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  // A version's fields. The value follows the key, and a deletion's value length is NONE.
  private static final int PREVIOUS = 0;
  private static final int TIMESTAMP = 4;
  private static final int VALUE_LENGTH = 12;
  private static final int KEY_LENGTH = 16;
  private static final int KEY = 20;

  /** Room that is not worth a copy to give back. */
  private static final int SPARE_BYTES = 1024;

  /** No key in this leaf is lower. */
  final byte[] low;

  /** Whether it waits in {@link VersionedRows}' queue of leaves to sweep. */
  boolean queued;

  private final long[] heads = new long[MAX_ROWS];
  private final int[] newest = new int[MAX_ROWS];
  private int rows;
  private byte[] data;
  private int used;

  /** The size of each row's newest version, together. */
  private int newestBytes;

  /** A value where it lies, so that a bulk load copies it once. A deletion's length is negative. */
  record Value(byte[] bytes, int at, int length) {
    private static final Value DELETION = new Value(new byte[0], 0, NONE);

    static Value of(byte @Nullable [] whole) {
      return whole == null ? DELETION : new Value(whole, 0, whole.length);
    }

    boolean exists() {
      return length != NONE;
    }
  }

  Leaf(byte[] low, int capacity) {
    this.low = low;
    this.data = new byte[capacity];
  }

  /** A key's first eight bytes, as a number that orders keys the same way. */
  static long head(byte[] key) {
    if (key.length >= Long.BYTES) {
      return (long) LONG.get(key, 0) ^ Long.MIN_VALUE;
    }
    long head = 0;
    for (int i = 0; i < key.length; i++) {
      head |= (key[i] & 0xFFL) << (56 - 8 * i);
    }
    return head ^ Long.MIN_VALUE;
  }

  static int sizeOf(byte[] key, int valueLength) {
    return KEY + key.length + Math.max(0, valueLength);
  }

  int rows() {
    return rows;
  }

  int bytes() {
    return used;
  }

  int capacity() {
    return data.length;
  }

  /** Whether old versions have made it much larger than its rows need. */
  boolean isBloated() {
    return data.length - SPARE_BYTES > newestBytes + newestBytes / 8 * 3;
  }

  boolean hasRoomFor(int size) {
    return size <= data.length - used;
  }

  /** The key's slot, or the complement of the slot that it would take. */
  int find(byte[] key, long head) {
    int from = 0;
    int to = rows;
    while (from < to) {
      int slot = (from + to) >>> 1;
      int order = heads[slot] != head ? Long.compare(heads[slot], head) : compare(slot, key);
      if (order == 0) {
        return slot;
      } else if (order < 0) {
        from = slot + 1;
      } else {
        to = slot;
      }
    }
    return ~from;
  }

  int compare(int slot, byte[] key) {
    int start = newest[slot] + KEY;
    return Arrays.compareUnsigned(data, start, start + keyLength(newest[slot]), key, 0, key.length);
  }

  byte[] key(int slot) {
    int start = newest[slot] + KEY;
    return Arrays.copyOfRange(data, start, start + keyLength(newest[slot]));
  }

  /** The version that a snapshot sees, or {@link #NONE}. */
  int visible(int slot, long snapshot) {
    int version = newest[slot];
    while (version != NONE && timestamp(version) > snapshot) {
      version = previous(version);
    }
    return version;
  }

  int previous(int version) {
    return (int) INT.get(data, version + PREVIOUS);
  }

  long timestamp(int version) {
    return (long) LONG.get(data, version + TIMESTAMP);
  }

  boolean exists(int version) {
    return version != NONE && valueLength(version) != NONE;
  }

  byte @Nullable [] value(int version) {
    return exists(version)
        ? Arrays.copyOfRange(data, version + KEY + keyLength(version), version + size(version))
        : null;
  }

  /** Covers the key and the value. */
  private long hash(int version) {
    return Hashes.of(data, version + KEY_LENGTH, size(version) - KEY_LENGTH);
  }

  /** Of the rows from a slot on. */
  Digest digest(int fromSlot, long snapshot) {
    long count = 0;
    long sum = 0;
    for (int slot = fromSlot; slot < rows; slot++) {
      int version = visible(slot, snapshot);
      if (exists(version)) {
        count++;
        sum += hash(version);
      }
    }
    return new Digest(count, sum);
  }

  /** The size of the version that a put at what {@link #find} returned would replace. */
  int replacedBytes(int found) {
    return found < 0 ? 0 : size(newest[found]);
  }

  /** What {@link RowSizes} counts for the row at what {@link #find} returned. */
  long liveBytes(int found) {
    return found < 0 || !exists(newest[found])
        ? 0
        : RowSizes.of(keyLength(newest[found]), valueLength(newest[found]));
  }

  /** Adds a row's newest version at what {@link #find} returned. There must be room. */
  void put(int found, byte[] key, long timestamp, Value value) {
    newestBytes += sizeOf(key, value.length) - replacedBytes(found);
    int slot = found < 0 ? ~found : found;
    if (found < 0) {
      System.arraycopy(heads, slot, heads, slot + 1, rows - slot);
      System.arraycopy(newest, slot, newest, slot + 1, rows - slot);
      heads[slot] = head(key);
      newest[slot] = NONE;
      rows++;
    }
    INT.set(data, used + PREVIOUS, newest[slot]);
    LONG.set(data, used + TIMESTAMP, timestamp);
    INT.set(data, used + VALUE_LENGTH, value.length);
    INT.set(data, used + KEY_LENGTH, key.length);
    System.arraycopy(key, 0, data, used + KEY, key.length);
    if (value.exists()) {
      System.arraycopy(value.bytes, value.at, data, used + KEY + key.length, value.length);
    }
    newest[slot] = used;
    used += sizeOf(key, value.length);
  }

  /** Takes over the rows of the leaf that follows it. */
  void absorb(Leaf upper) {
    data = Arrays.copyOf(data, used + upper.used);
    System.arraycopy(upper.data, 0, data, used, upper.used);
    for (int slot = 0; slot < upper.rows; slot++) {
      heads[rows] = upper.heads[slot];
      newest[rows++] = used + upper.newest[slot];
      for (int at = upper.newest[slot]; upper.previous(at) != NONE; at = upper.previous(at)) {
        INT.set(data, used + at + PREVIOUS, used + upper.previous(at));
      }
    }
    used += upper.used;
    newestBytes += upper.newestBytes;
  }

  /** Moves the upper half of the rows to a new leaf. */
  Leaf split(Retention retention, byte[] scratch) {
    int kept = rows / 2;
    var upper = new Leaf(key(kept), 0);
    upper.rows = rows - kept;
    System.arraycopy(heads, kept, upper.heads, 0, upper.rows);
    System.arraycopy(newest, kept, upper.newest, 0, upper.rows);
    upper.pack(this, retention, 0, scratch);
    rows = kept;
    pack(this, retention, 0, scratch);
    return upper;
  }

  /**
   * Drops what no snapshot can see, and makes room for {@code extra} bytes.
   *
   * @return whether anything is left that a later horizon would drop
   */
  boolean collect(Retention retention, int extra, byte[] scratch) {
    return pack(this, retention, extra, scratch);
  }

  /** The first later horizon that would free an eighth of the leaf, or all that any can. */
  long sweepDue(long horizon) {
    // Each has how long after the horizon a version becomes garbage, and then its size.
    var garbage = new LongArrayList();
    for (int slot = 0; slot < rows; slot++) {
      for (int at = newest[slot]; at != NONE && timestamp(at) > horizon; at = previous(at)) {
        int freed = (previous(at) == NONE ? 0 : size(previous(at))) + (exists(at) ? 0 : size(at));
        if (freed > 0) {
          garbage.add(Math.min(timestamp(at) - horizon, Integer.MAX_VALUE) << 32 | freed);
        }
      }
    }
    garbage.unstableSort(null);
    long due = horizon + 1;
    for (int i = 0, freed = 0; i < garbage.size() && freed < used / 8; i++) {
      due = horizon + (garbage.getLong(i) >>> 32);
      freed += (int) garbage.getLong(i);
    }
    return due;
  }

  /** Copies this leaf's live versions, which lie in {@code source}'s array, to its own. */
  private boolean pack(Leaf source, Retention retention, int extra, byte[] scratch) {
    boolean large = source.used > scratch.length;
    byte[] packed =
        large
            ? new byte[withSlack(keptBytes(source, retention) + extra, source.newestBytes)]
            : scratch;
    int size = 0;
    int keptRows = 0;
    newestBytes = 0;
    boolean collectable = false;
    for (int slot = 0; slot < rows; slot++) {
      int version = newest[slot];
      int kept = source.versionsToKeep(version, retention);
      if (kept == 0) {
        continue;
      }
      collectable |=
          source.timestamp(version) > retention.horizon() && (kept > 1 || !source.exists(version));
      newestBytes += source.size(version);
      heads[keptRows] = heads[slot];
      newest[keptRows++] = size;
      for (; kept > 0; kept--, version = source.previous(version)) {
        int length = source.size(version);
        System.arraycopy(source.data, version, packed, size, length);
        INT.set(packed, size + PREVIOUS, kept == 1 ? NONE : size + length);
        size += length;
      }
    }
    int needed = Math.addExact(size, extra);
    if (large) {
      data = packed;
    } else {
      // The slack of a few rows would not hold another version.
      int wanted = extra == 0 && keptRows < 4 ? needed : withSlack(needed, newestBytes + extra);
      if (data.length < Math.min(wanted, needed + needed / 8)
          || data.length / 2 > needed
          || (extra == 0 && data.length - SPARE_BYTES > wanted)) {
        data = new byte[wanted];
      }
      System.arraycopy(packed, 0, data, 0, size);
    }
    rows = keptRows;
    used = size;
    return collectable;
  }

  private int keptBytes(Leaf source, Retention retention) {
    int bytes = 0;
    for (int slot = 0; slot < rows; slot++) {
      int version = newest[slot];
      for (int left = source.versionsToKeep(version, retention); left > 0; left--) {
        bytes += source.size(version);
        version = source.previous(version);
      }
    }
    return bytes;
  }

  /** How many of a row's versions, from its newest on, a snapshot may still read. */
  private int versionsToKeep(int version, Retention retention) {
    if (!exists(version) && timestamp(version) <= retention.horizon() && !retention.oneMore()) {
      return 0;
    }
    int kept = 0;
    int oldToKeep = retention.oneMore() ? 2 : 1;
    for (int at = version; at != NONE && oldToKeep > 0; at = previous(at)) {
      kept++;
      oldToKeep -= timestamp(at) <= retention.horizon() ? 1 : 0;
    }
    return kept;
  }

  static int withSlack(int bytes) {
    return withSlack(bytes, bytes);
  }

  /** The rows' share of the heap has room for slack, and that of old versions has not. */
  private static int withSlack(int bytes, int ofLatestRows) {
    return Math.addExact(bytes, Math.max(Math.min(bytes, ofLatestRows) / 4, bytes / 8));
  }

  private int keyLength(int version) {
    return (int) INT.get(data, version + KEY_LENGTH);
  }

  int valueLength(int version) {
    return (int) INT.get(data, version + VALUE_LENGTH);
  }

  private int size(int version) {
    return KEY + keyLength(version) + Math.max(0, valueLength(version));
  }
}
