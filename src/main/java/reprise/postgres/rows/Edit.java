package reprise.postgres.rows;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.model.Json;

/**
 * A row change as a replay makes it again. A step holds a list of them as JSON, which the test
 * server reads.
 *
 * @param key finds the row to update or delete
 * @param unique as in {@link RowKeys.Key}
 * @param row the values to write
 */
public record Edit(
    long position,
    String table,
    RowChange.Kind kind,
    Map<String, @Nullable String> key,
    boolean unique,
    Map<String, @Nullable String> row) {
  public static Edit of(RowChange change, RowKeys keys) {
    return new Edit(
        change.position(),
        change.table(),
        change.kind(),
        change.kind() == RowChange.Kind.INSERT ? Map.of() : keys.before(change),
        keys.isUnique(change.table()),
        change.after());
  }

  public static byte[] encode(List<Edit> edits) {
    return Json.MAPPER.writeValueAsBytes(edits);
  }
}
