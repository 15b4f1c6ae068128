package reprise.postgres.changes.logical;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One change to one row. Values are as their types print them.
 *
 * @param position where the WAL has it
 * @param table the qualified name of the table or partition. A TRUNCATE may list several.
 * @param before the old row's replica identity, without its nulls. An update may lack it if that
 *     stayed the same.
 * @param after the new row, without the large values that an update left as they were
 */
public record RowChange(
    long position,
    String table,
    Kind kind,
    Map<String, @Nullable String> before,
    Map<String, @Nullable String> after) {
  static final String PREFIX = "table ";

  /** What was done. */
  public enum Kind {
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE
  }

  public List<String> truncated() {
    return kind == Kind.TRUNCATE ? List.of(table.split(", ", -1)) : List.of();
  }

  /** About how many characters it takes to write out. */
  public int size() {
    return table.length() + size(before) + size(after);
  }

  private static int size(Map<String, @Nullable String> row) {
    int size = 0;
    for (Map.Entry<String, @Nullable String> cell : row.entrySet()) {
      size += cell.getKey().length() + String.valueOf(cell.getValue()).length();
    }
    return size;
  }

  /** Reads a line of the {@code test_decoding} plugin. */
  public static RowChange parse(long position, String line) {
    return new ChangeParser().parse(position, line);
  }
}
