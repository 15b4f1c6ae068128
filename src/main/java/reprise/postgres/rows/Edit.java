package reprise.postgres.rows;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reprise.model.Json;

/**
 * A row change as a replay makes it again. A step holds a list of them as JSON, which the test
 * server reads.
 *
 * @param key finds the row to update or delete
 * @param unique as in {@link RowKeys.Key}
 * @param row the values to write
 * @param check null unless a statement is run first, whose own writes are compared with it
 */
public record Edit(
    long position,
    String table,
    RowChange.Kind kind,
    Map<String, @Nullable String> key,
    boolean unique,
    Map<String, @Nullable String> row,
    @Nullable Check check) {
  /**
   * @param first whether no earlier edit of the statement is of the same row
   * @param left finds the row afterwards, or is null if a later edit is of the same row
   * @param steady whether nothing that the statement does to this table is in doubt
   * @param open the columns whose values are in doubt
   */
  public record Check(
      boolean first,
      @Nullable Map<String, @Nullable String> left,
      boolean steady,
      List<String> open) {}

  public static Edit of(RowChange change, RowKeys keys) {
    return of(change, keys, change.after(), null);
  }

  public static Edit of(
      RowChange change, RowKeys keys, Map<String, @Nullable String> row, @Nullable Check check) {
    return new Edit(
        change.position(),
        change.table(),
        change.kind(),
        change.kind() == RowChange.Kind.INSERT ? Map.of() : keys.before(change),
        keys.isUnique(change.table()),
        row,
        check);
  }

  public Edit superseded() {
    Check own = Objects.requireNonNull(check);
    return new Edit(
        position, table, kind, key, unique, row, new Check(own.first, null, own.steady, own.open));
  }

  /** Whether a replay can find the row by which to judge all in it that is in no doubt. */
  public boolean canBeCompared() {
    Check own = Objects.requireNonNull(check);
    return own.left == null
        || (!own.steady && own.open.size() == row.size())
        || (unique && Collections.disjoint(own.open, own.left.keySet()));
  }

  public static byte[] encode(List<Edit> edits) {
    return Json.MAPPER.writeValueAsBytes(edits);
  }
}
