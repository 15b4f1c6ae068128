package reprise.postgres.result;

import java.util.List;
import reprise.model.Hashes;
import reprise.pgwire.Backend;

/** What a capture keeps of a result's columns. Its statements have the types. */
public final class ResultColumns {
  /** For a statement that has no result, or whose result nobody described. */
  public static final int UNKNOWN = 0;

  /** That of a column with no length or precision. */
  public static final int NO_MODIFIER = -1;

  private ResultColumns() {}

  /** Their type modifiers, or an empty list if none has one. */
  public static List<Integer> modifiers(List<Backend.Column> columns) {
    return columns.stream().allMatch(column -> column.modifier() == NO_MODIFIER)
        ? List.of()
        : columns.stream().map(Backend.Column::modifier).toList();
  }

  public static int hashOfNames(List<Backend.Column> columns) {
    long hash = UNKNOWN;
    for (Backend.Column column : columns) {
      hash = Hashes.of(hash, Hashes.of(column.name()));
    }
    return (int) hash;
  }
}
