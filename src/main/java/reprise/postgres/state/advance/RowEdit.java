package reprise.postgres.state.advance;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A row change, with its values in the text form of COPY. A tab comes before each.
 *
 * @param oldKey null for an insert
 * @param newKey null for a delete, and in a table that has no key
 * @param cells the new row, or null for a delete. {@link #KEPT} stands for a large value that an
 *     update left as it was.
 */
record RowEdit(
    TableLoad table, @Nullable String oldKey, @Nullable String newKey, @Nullable String cells) {
  static final String NULL = "\\N";

  /** No value of PostgreSQL has this character. */
  static final String KEPT = "\0";

  private static final int OVERHEAD_BYTES = 160;

  static RowEdit emptying(TableLoad table) {
    return new RowEdit(table, null, null, null);
  }

  boolean empties() {
    return oldKey == null && cells == null;
  }

  /** About what it takes in memory. */
  int bytes() {
    return OVERHEAD_BYTES + length(oldKey) + length(newKey) + length(cells);
  }

  static int length(@Nullable String text) {
    return text == null ? 0 : text.length();
  }

  /** Each column's value from the first row that has it, or else {@code absent}. */
  static String join(
      List<String> columns,
      Map<String, @Nullable String> row,
      Map<String, @Nullable String> older,
      String absent) {
    var out = new StringBuilder();
    for (String column : columns) {
      String value = row.get(column);
      if (value == null && !row.containsKey(column)) {
        value = older.get(column);
      }
      out.append('\t');
      if (value == null) {
        out.append(row.containsKey(column) ? NULL : absent);
      } else {
        out.append(
            value
                .replace("\\", "\\\\")
                .replace("\t", "\\t")
                .replace("\n", "\\n")
                .replace("\r", "\\r"));
      }
    }
    return out.toString();
  }
}
