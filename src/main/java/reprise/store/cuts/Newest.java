package reprise.store.cuts;

import java.util.function.IntConsumer;

/**
 * For each key of one table, its newest commit so far and a hash of that row. Keys are known by
 * their hashes: a collision gives a state that fails its digest.
 *
 * <p>The three lie side by side in one array, so that a look-up misses the cache once.
 */
final class Newest {
  /** What {@link #claim} answers for a version that is not the newest. */
  static final int OUTDATED = -1;

  /** At most, just after it has grown. */
  static final int BYTES_PER_KEY = 48;

  private static final int COMMIT = 0;
  private static final int KEY = 1;
  private static final int ROW = 2;
  private static final int WIDTH = 3;

  /** Commits are stored plus one, so that zero marks a free slot. */
  private long[] slots = new long[16 * WIDTH];

  private int size;

  /** Makes the commit the key's newest and returns its slot, which holds until the next claim. */
  int claim(long key, long commit) {
    if (4L * WIDTH * size > 3L * slots.length) {
      grow();
    }
    int slot = find(key);
    if (slots[slot + COMMIT] > commit) {
      return OUTDATED;
    }
    size += slots[slot + COMMIT] == 0 ? 1 : 0;
    slots[slot + COMMIT] = commit + 1;
    slots[slot + KEY] = key;
    return slot;
  }

  int size() {
    return size;
  }

  boolean isNewest(long key, long commit) {
    return slots[find(key) + COMMIT] == commit + 1;
  }

  /** Returns the hash that it replaces. Zero stands for no row. */
  long replaceRow(int slot, long hash) {
    long old = slots[slot + ROW];
    slots[slot + ROW] = hash;
    return old;
  }

  /** Gives the slots of the keys that were last written before a commit. */
  void forEachBefore(long commit, IntConsumer action) {
    for (int slot = 0; slot < slots.length; slot += WIDTH) {
      if (slots[slot + COMMIT] != 0 && slots[slot + COMMIT] <= commit) {
        action.accept(slot);
      }
    }
  }

  private int find(long key) {
    int slot = WIDTH * (int) Math.unsignedMultiplyHigh(key, slots.length / WIDTH);
    while (slots[slot + COMMIT] != 0 && slots[slot + KEY] != key) {
      slot = slot + WIDTH == slots.length ? 0 : slot + WIDTH;
    }
    return slot;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[Math.multiplyExact(old.length / WIDTH / 2, 3 * WIDTH)];
    for (int slot = 0; slot < old.length; slot += WIDTH) {
      if (old[slot + COMMIT] != 0) {
        System.arraycopy(old, slot, slots, find(old[slot + KEY]), WIDTH);
      }
    }
  }
}
