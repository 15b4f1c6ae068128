package reprise.postgres.order.doubt;

import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.util.ArrayList;
import java.util.List;
import reprise.model.Touch;
import reprise.postgres.analysis.tables.Table;

/**
 * The part of a table that may differ in a replay: some columns of some rows, or of all. Each cell
 * has the highest {@link TransactionState#number} of those that tainted it.
 */
final class Taint {
  private static final int MAX_ROWS = 10_000;

  /** The rows in which the same columns are tainted. */
  private static final class Part {
    final long columns;
    final Long2LongSortedMap rows = new Long2LongAVLTreeMap();

    /** 0 unless all rows are. */
    long allRows;

    Part(long columns) {
      this.columns = columns;
    }

    boolean reaches(Touch where) {
      if (allRows != 0 || where.isRow()) {
        return allRows != 0 || rows.containsKey(where.low());
      }
      Long2LongSortedMap later = rows.tailMap(where.low());
      return !later.isEmpty() && later.firstLongKey() <= where.high();
    }
  }

  private final Table table;
  private final List<Part> parts = new ArrayList<>(1);

  Taint(Table table) {
    this.table = table;
  }

  /** A unique value in one row decides whether a write to any other fails. */
  void add(Touch where, long columns, long by) {
    Part part = part(columns);
    if (!where.isRow() || part.rows.size() >= MAX_ROWS || (columns & table.uniqueMask()) != 0) {
      part.allRows = Math.max(part.allRows, by);
    } else if (part.allRows != Long.MAX_VALUE) {
      part.rows.mergeLong(where.low(), by, Math::max);
    }
  }

  /**
   * Clears these columns of one row or of all, if only transactions before a number tainted them.
   */
  void remove(Touch where, long columns, long before) {
    for (Part part : List.copyOf(parts)) {
      if ((part.columns & columns) == 0) {
        continue;
      }
      Part rest = part(part.columns & ~columns);
      for (long row : where.isRow() ? new long[] {where.low()} : part.rows.keySet().toLongArray()) {
        if (part.rows.getOrDefault(row, before) < before) {
          rest.rows.mergeLong(row, part.rows.remove(row), Math::max);
        }
      }
      if (where.isWholeTable() && part.allRows < before) {
        rest.allRows = Math.max(rest.allRows, part.allRows);
        part.allRows = 0;
      }
    }
    parts.removeIf(it -> it.columns == 0 || (it.allRows == 0 && it.rows.isEmpty()));
  }

  boolean isEmpty() {
    return parts.isEmpty();
  }

  boolean reaches(Touch where, long columns) {
    for (Part part : parts) {
      if ((part.columns & columns) != 0 && part.reaches(where)) {
        return true;
      }
    }
    return false;
  }

  private Part part(long columns) {
    for (Part part : parts) {
      if (part.columns == columns) {
        return part;
      }
    }
    parts.add(new Part(columns));
    return parts.getLast();
  }
}
