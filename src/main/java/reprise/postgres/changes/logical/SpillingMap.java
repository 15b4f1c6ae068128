package reprise.postgres.changes.logical;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;

/**
 * Maps pairs of a hash and any number to numbers. A large one lies in a temporary file, and takes
 * no heap. Several threads may read it once it no longer changes.
 */
public final class SpillingMap {
  private static final int SLOT_BYTES = 3 * Long.BYTES;
  private static final int VALUE_AT = 2 * Long.BYTES;

  /**
   * Each has a hash with its lowest bit set, or 0 if it is free, the rest of its key, and the
   * value.
   */
  private MemorySegment slots = SpillSpace.allocate(64 * SLOT_BYTES);

  private long size;

  public long get(long hash, long rest, long absent) {
    long at = find(hash | 1, rest);
    return slots.get(JAVA_LONG, at) == 0 ? absent : slots.get(JAVA_LONG, at + VALUE_AT);
  }

  public void put(long hash, long rest, long value) {
    if (store(hash | 1, rest, value) && ++size * SLOT_BYTES > slots.byteSize() / 4 * 3) {
      MemorySegment old = slots;
      slots = SpillSpace.allocate(old.byteSize() * 2);
      for (long at = 0; at < old.byteSize(); at += SLOT_BYTES) {
        if (old.get(JAVA_LONG, at) != 0) {
          store(
              old.get(JAVA_LONG, at),
              old.get(JAVA_LONG, at + Long.BYTES),
              old.get(JAVA_LONG, at + VALUE_AT));
        }
      }
    }
  }

  /** Returns whether the key is new. */
  private boolean store(long hash, long rest, long value) {
    long at = find(hash, rest);
    boolean isNew = slots.get(JAVA_LONG, at) == 0;
    slots.set(JAVA_LONG, at, hash);
    slots.set(JAVA_LONG, at + Long.BYTES, rest);
    slots.set(JAVA_LONG, at + VALUE_AT, value);
    return isNew;
  }

  private long find(long hash, long rest) {
    long mask = slots.byteSize() / SLOT_BYTES - 1;
    for (long slot = hash >>> 1; ; slot++) {
      long at = (slot & mask) * SLOT_BYTES;
      long found = slots.get(JAVA_LONG, at);
      if (found == 0 || (found == hash && slots.get(JAVA_LONG, at + Long.BYTES) == rest)) {
        return at;
      }
    }
  }
}
