package reprise.postgres.changes.logical;

import java.util.ArrayList;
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
  private static final int STEP_CHARACTERS = 256 << 10;

  /**
   * @param first whether no earlier edit of the statement is of the same row
   * @param left finds the row afterwards, or is null if a later edit is of the same row
   * @param steady whether a replay must write the same rows of this table
   * @param open the columns whose values are nondeterministic
   * @param kept those that an update may write and left as they were, with values too large for its
   *     record
   */
  public record Check(
      boolean first,
      @Nullable Map<String, @Nullable String> left,
      boolean steady,
      List<String> open,
      List<String> kept) {}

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
        position,
        table,
        kind,
        key,
        unique,
        row,
        new Check(own.first, null, own.steady, own.open, own.kept));
  }

  /** With those columns open in which other cells differ from its own. */
  public Edit openWhereUnlike(Map<String, @Nullable String> cells) {
    Check own = Objects.requireNonNull(check);
    List<String> unlike =
        cells.keySet().stream().filter(it -> !Objects.equals(cells.get(it), row.get(it))).toList();
    var open = new Check(own.first, own.left, own.steady, unlike, own.kept);
    return new Edit(position, table, kind, key, unique, row, open);
  }

  /** Those of the changes, encoded in lists that one statement can take. */
  public static List<byte[]> inSteps(List<RowChange> changes, RowKeys keys) {
    return batches(changes).stream().map(it -> encode(it, keys)).toList();
  }

  /** Views of the changes, each of which one statement can take. There is at least one. */
  public static List<List<RowChange>> batches(List<RowChange> changes) {
    var batches = new ArrayList<List<RowChange>>();
    int from = 0;
    long size = 0;
    for (int i = 0; i < changes.size(); i++) {
      if (size >= STEP_CHARACTERS) {
        batches.add(changes.subList(from, i));
        from = i;
        size = 0;
      }
      size += changes.get(i).size();
    }
    batches.add(changes.subList(from, changes.size()));
    return batches;
  }

  public static byte[] encode(List<RowChange> changes, RowKeys keys) {
    return encode(changes.stream().map(it -> of(it, keys)).toList());
  }

  public static byte[] encode(List<Edit> edits) {
    return Json.MAPPER.writeValueAsBytes(edits);
  }
}
