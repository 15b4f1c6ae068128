package reprise.store.kv;

import java.util.Arrays;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/**
 * The last commit of each row, in a hash table of two flat arrays. A look-up misses the processor's
 * cache once, and the collector has nothing to trace. Rows are dropped only when it is rebuilt.
 */
final class LastWrites {
  private static final int LEAST_SLOTS = 4;
  private static final int LEAST_KEY_BYTES = 32;

  /** Two numbers a slot: the row's hash beside its place in {@link #keys}, then its timestamp. */
  private long[] slots = new long[2 * LEAST_SLOTS];

  /** Each row's table, then its key with its length. */
  private ByteWriter keys = new ByteWriter(LEAST_KEY_BYTES);

  private int rows;
  private long newest;

  interface Visitor {
    void visit(int table, byte[] key, long timestamp);
  }

  /** Zero if it is not known. */
  long get(int hash, int table, byte[] key) {
    return slots[find(hash, table, key) + 1];
  }

  /** Keeps the later timestamp. To make room, it drops the rows up to {@code needless}. */
  void put(int hash, int table, byte[] key, long timestamp, long needless) {
    int slot = find(hash, table, key);
    if (slots[slot + 1] == 0) {
      int mostBytes = key.length + 16;
      if (8 * (rows + 1) > 3 * slots.length || keys.size() + mostBytes > keys.array().length) {
        rebuild(needless, mostBytes);
        slot = freeSlot(hash);
      }
      slots[slot] = (long) hash << 32 | keys.size();
      keys.int32(table).int32(key.length).raw(key);
      rows++;
    }
    slots[slot + 1] = Math.max(slots[slot + 1], timestamp);
    newest = Math.max(newest, timestamp);
  }

  /** Gives the memory back if no row is newer. */
  void forgetIfAllUpTo(long needless) {
    if (rows > 0 && newest <= needless) {
      rebuild(needless, 0);
    }
  }

  void forEachAfter(long needless, Visitor visitor) {
    for (int slot = 0; slot < slots.length; slot += 2) {
      if (slots[slot + 1] > needless) {
        ByteReader in = row(slots[slot]);
        int table = in.int32();
        int length = in.int32();
        int from = in.position();
        visitor.visit(table, Arrays.copyOfRange(in.array(), from, from + length), slots[slot + 1]);
      }
    }
  }

  /** The row's slot, or the free one where it belongs. */
  private int find(int hash, int table, byte[] key) {
    int slot = home(hash);
    while (slots[slot + 1] != 0 && !(hashOf(slots[slot]) == hash && is(slots[slot], table, key))) {
      slot = next(slot);
    }
    return slot;
  }

  private boolean is(long place, int table, byte[] key) {
    ByteReader in = row(place);
    return in.int32() == table
        && in.int32() == key.length
        && Arrays.equals(in.array(), in.position(), in.position() + key.length, key, 0, key.length);
  }

  private void rebuild(long needless, int moreBytes) {
    long[] old = slots;
    int keptBytes = 0;
    rows = 0;
    for (int slot = 0; slot < old.length; slot += 2) {
      if (old[slot + 1] > needless) {
        rows++;
        keptBytes += rowBytes(old[slot]);
      }
    }
    slots = new long[2 * Math.max(LEAST_SLOTS, 4 * Integer.highestOneBit(rows))];
    var kept = new ByteWriter(keptBytes + keptBytes / 2 + moreBytes + LEAST_KEY_BYTES);
    for (int slot = 0; slot < old.length; slot += 2) {
      if (old[slot + 1] > needless) {
        int hash = hashOf(old[slot]);
        int free = freeSlot(hash);
        slots[free] = (long) hash << 32 | kept.size();
        slots[free + 1] = old[slot + 1];
        kept.raw(keys.array(), (int) old[slot], rowBytes(old[slot]));
      }
    }
    keys = kept;
  }

  private int freeSlot(int hash) {
    int slot = home(hash);
    while (slots[slot + 1] != 0) {
      slot = next(slot);
    }
    return slot;
  }

  private int home(int hash) {
    return 2 * hash & (slots.length - 1);
  }

  private int next(int slot) {
    return (slot + 2) & (slots.length - 1);
  }

  private static int hashOf(long place) {
    return (int) (place >> 32);
  }

  private ByteReader row(long place) {
    return new ByteReader(keys.array(), (int) place, keys.size() - (int) place);
  }

  private int rowBytes(long place) {
    return 2 * Integer.BYTES + row(place + Integer.BYTES).int32();
  }
}
