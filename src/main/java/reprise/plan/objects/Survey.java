package reprise.plan.objects;

import reprise.model.Touch;

/**
 * What the whole capture does to each table, as bits. It lets the scan leave out every object that
 * could make no edge. The low bits are the levels of cells that are scanned, and the high bits
 * those of cells that are amended.
 */
public final class Survey {
  /** A range up to this wide is read as its rows. */
  public static final int MAX_ROWS = 32;

  /** Each level's cells are 2 to this power times as wide as the last one's. Level 0 is rows. */
  static final int LEVEL_BITS = 3;

  /** The level whose one cell is the whole table. */
  static final int WHOLE = 22;

  static final int CELL_LEVELS = (2 << WHOLE) - 2;
  static final int ROWS_WRITTEN = 1 << 23;
  static final int AMENDED = 1 << 24;
  static final int REPLACED = 1 << 25;

  /** The bit for amended cells of level 0. The whole table's is {@link #AMENDED}. */
  static final int FIRST_AMENDED = 32;

  public static final long COMMITTED =
      ROWS_WRITTEN | AMENDED | REPLACED | ((1L << WHOLE) - 1) << FIRST_AMENDED;

  private Survey() {}

  public static long bitOf(Touch.Mode mode, long low, long high) {
    return switch (mode) {
      case READ -> 1L << level(low, high);
      case WRITE -> low == high ? ROWS_WRITTEN : REPLACED;
      case AMEND ->
          level(low, high) == WHOLE
              ? AMENDED
              : ROWS_WRITTEN | 1L << (FIRST_AMENDED + level(low, high));
    };
  }

  /** The highest level whose cells are no wider than the range, so nine of them cover it. */
  public static int level(long low, long high) {
    long width = high - low + 1;
    if (width == 0) {
      return WHOLE;
    }
    return Long.compareUnsigned(width, MAX_ROWS) <= 0
        ? 0
        : (Long.SIZE - 1 - Long.numberOfLeadingZeros(width)) / LEVEL_BITS;
  }

  static long cell(long position, int level) {
    return level == WHOLE ? 0 : position >> (level * LEVEL_BITS);
  }

  /** The rows or cells that cover a range. */
  public static int cells(long low, long high, int level) {
    return (int) (cell(high, level) - cell(low, level)) + 1;
  }
}
