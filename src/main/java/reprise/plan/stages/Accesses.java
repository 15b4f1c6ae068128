package reprise.plan.stages;

import it.unimi.dsi.fastutil.longs.LongArrays;
import reprise.plan.format.Step;

/** A chunk's accesses to one group of objects, in ID order. */
final class Accesses {
  /** So many that one group's memo stays in the processor's cache. */
  static final int GROUPS = Step.LANES;

  /**
   * For each: the access, then its request's offset in the chunk, its session's number and whether
   * the request's snapshot node makes it.
   */
  private long[] entries;

  private int size;

  Accesses(int expected) {
    entries = new long[2 * expected];
  }

  static int groupOf(long access) {
    return (int) (((access >>> 32) * GROUPS) >>> 32);
  }

  void add(long access, int offset, int sessionNumber, boolean bySnapshot) {
    entries = LongArrays.grow(entries, 2 * size + 2);
    entries[2 * size] = access;
    entries[2 * size++ + 1] = (long) offset << 32 | sessionNumber << 1 | (bySnapshot ? 1 : 0);
  }

  int size() {
    return size;
  }

  long access(int index) {
    return entries[2 * index];
  }

  int offset(int index) {
    return (int) (entries[2 * index + 1] >>> 32);
  }

  int sessionNumber(int index) {
    return (int) entries[2 * index + 1] >>> 1;
  }

  boolean isBySnapshot(int index) {
    return (entries[2 * index + 1] & 1) != 0;
  }
}
