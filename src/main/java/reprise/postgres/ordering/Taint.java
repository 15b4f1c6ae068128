package reprise.postgres.ordering;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import reprise.model.Touch;
import reprise.postgres.objects.Table;

/** The part of a table that may differ in a replay: some columns of some rows, or of all. */
final class Taint {
  private static final int MAX_ROWS = 10_000;

  private final Table table;
  private final LongSortedSet rows = new LongAVLTreeSet();
  private long inSomeRows;
  private long inAllRows;

  Taint(Table table) {
    this.table = table;
  }

  /** A unique value in one row decides whether a write to any other fails. */
  void add(Touch where, long columns) {
    if (!where.isRow() || rows.size() == MAX_ROWS || (columns & table.uniqueMask()) != 0) {
      inAllRows |= columns;
    } else {
      rows.add(where.low());
      inSomeRows |= columns;
    }
  }

  boolean reaches(Touch where, long columns) {
    if ((inAllRows & columns) != 0) {
      return true;
    }
    LongSortedSet later = rows.tailSet(where.low());
    return (inSomeRows & columns) != 0 && !later.isEmpty() && later.firstLong() <= where.high();
  }
}
