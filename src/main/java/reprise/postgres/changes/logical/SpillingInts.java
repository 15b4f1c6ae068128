package reprise.postgres.changes.logical;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import it.unimi.dsi.fastutil.ints.AbstractIntList;
import java.lang.foreign.MemorySegment;

/** A list in {@link SpillSpace}. Several threads may read it once it no longer changes. */
final class SpillingInts extends AbstractIntList {
  private MemorySegment values = SpillSpace.allocate(1024);
  private int size;

  @Override
  public int getInt(int index) {
    return values.getAtIndex(JAVA_INT, index);
  }

  @Override
  public int size() {
    return size;
  }

  /** Drops so many from its head, or all. */
  void dropFirst(int count) {
    int left = Math.max(0, size - count);
    MemorySegment.copy(
        values, (long) (size - left) * Integer.BYTES, values, 0, (long) left * Integer.BYTES);
    values
        .asSlice((long) left * Integer.BYTES, (long) (size - left) * Integer.BYTES)
        .fill((byte) 0);
    size = left;
  }

  /** Sets a value if it is 0. The list first grows with zeros as far as it must. */
  void setIfZero(int index, int value) {
    while (index >= values.byteSize() / Integer.BYTES) {
      values = SpillSpace.allocate(2 * values.byteSize()).copyFrom(values);
    }
    size = Math.max(size, index + 1);
    if (getInt(index) == 0) {
      values.setAtIndex(JAVA_INT, index, value);
    }
  }
}
