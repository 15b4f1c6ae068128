package reprise.postgres.changes.logical;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;

/**
 * Maps hashes to numbers. A large one lies in a temporary file, and takes no heap. Several threads
 * may read it once it no longer changes.
 */
public final class SpillingMap {
  private static final int SLOT_BYTES = 2 * Long.BYTES;

  /** Each has a hash with its lowest bit set, or 0 if it is free, and then the value. */
  private MemorySegment slots = SpillSpace.allocate(64 * SLOT_BYTES);

  private long size;

  public long get(long hash, long absent) {
    long at = find(hash | 1);
    return slots.get(JAVA_LONG, at) == 0 ? absent : slots.get(JAVA_LONG, at + Long.BYTES);
  }

  public void put(long hash, long value) {
    if (store(hash | 1, value) && ++size * SLOT_BYTES > slots.byteSize() / 4 * 3) {
      MemorySegment old = slots;
      slots = SpillSpace.allocate(old.byteSize() * 2);
      for (long at = 0; at < old.byteSize(); at += SLOT_BYTES) {
        if (old.get(JAVA_LONG, at) != 0) {
          store(old.get(JAVA_LONG, at), old.get(JAVA_LONG, at + Long.BYTES));
        }
      }
    }
  }

  /** Returns whether the key is new. */
  private boolean store(long key, long value) {
    long at = find(key);
    boolean isNew = slots.get(JAVA_LONG, at) == 0;
    slots.set(JAVA_LONG, at, key);
    slots.set(JAVA_LONG, at + Long.BYTES, value);
    return isNew;
  }

  private long find(long key) {
    long mask = slots.byteSize() - SLOT_BYTES;
    long at = key & mask;
    while (slots.get(JAVA_LONG, at) != 0 && slots.get(JAVA_LONG, at) != key) {
      at = (at + SLOT_BYTES) & mask;
    }
    return at;
  }
}
