package reprise.model;

import java.util.List;

/**
 * An access to an interval of a table's key line. {@link KeyLine} places rows on the line, so a row
 * is a point, a key range is an interval and a scan is the whole line.
 *
 * @param table the table's name, or {@link #EVERY_TABLE}
 */
public record Touch(Mode mode, String table, long low, long high) {
  public static final String EVERY_TABLE = "*";

  /** How the interval is accessed. */
  public enum Mode {
    /** Depends on the rows, present or not. Any interval. */
    READ,
    /** Commits a change to one row, or to a whole table as a schema change does. */
    WRITE,
    /** Commits changes to unknown rows of an interval. It is unordered against row writes. */
    AMEND
  }

  public Touch {
    boolean whole = low == Long.MIN_VALUE && high == Long.MAX_VALUE;
    boolean valid =
        switch (mode) {
          case READ, AMEND -> low <= high;
          case WRITE -> low == high;
        };
    if (!whole && (!valid || table.equals(EVERY_TABLE))) {
      throw new IllegalArgumentException(mode + " of " + table + " from " + low + " to " + high);
    }
  }

  public static Touch row(Mode mode, String table, long position) {
    return new Touch(mode, table, position, position);
  }

  public static Touch wholeTable(Mode mode, String table) {
    return new Touch(mode, table, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  public static boolean areRows(List<Touch> touches) {
    for (Touch touch : touches) {
      if (!touch.isRow()) {
        return false;
      }
    }
    return true;
  }

  public boolean isWholeTable() {
    return low == Long.MIN_VALUE && high == Long.MAX_VALUE;
  }

  public boolean isRow() {
    return low == high;
  }

  public Touch asRead() {
    return mode == Mode.READ ? this : new Touch(Mode.READ, table, low, high);
  }

  /** Whether two requests that make these touches must be replayed in their captured order. */
  public boolean conflictsWith(Touch other) {
    boolean overlap =
        (table.equals(other.table) || table.equals(EVERY_TABLE) || other.table.equals(EVERY_TABLE))
            && low <= other.high
            && other.low <= high;
    if (!overlap || mode == other.mode) {
      return overlap && mode == Mode.WRITE;
    }
    Touch write = mode == Mode.WRITE ? this : other;
    return mode == Mode.READ || other.mode == Mode.READ || write.isWholeTable();
  }
}
