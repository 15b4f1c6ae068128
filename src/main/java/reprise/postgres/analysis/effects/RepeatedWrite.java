package reprise.postgres.analysis.effects;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.tables.Table;

/**
 * One of a routine's writes, as far as that decides whether several runs which meet the same row
 * leave the same in any order. Expressions are compared by their spellings.
 *
 * @param owner set if no two rows of a trigger's table lead it to the same row
 * @param tested the columns that decide whether it writes a row, or that its values come from
 * @param chosen whether it picks rows by a variable that it does not equate with a column
 * @param pinned for a DELETE, what it equates columns with
 * @param variables for an INSERT, those that it uses
 */
public record RepeatedWrite(
    Table table,
    Kind kind,
    @Nullable Owner owner,
    long tested,
    boolean chosen,
    boolean returns,
    Map<String, Value> values,
    Set<String> pinned,
    Set<String> variables) {
  public enum Kind {
    INSERT,
    /** It does nothing with a row that is there. */
    SKIPPING_INSERT,
    /** The first half of an upsert, whose other half is an update. */
    UPSERT,
    UPDATE,
    DELETE
  }

  /** The columns of the written rows that hold a unique key of that table's row. */
  public record Owner(Table table, Set<String> columns) {}

  /**
   * What a column is given.
   *
   * @param settled its expression, if the written row decides that, whichever run writes it
   * @param added what it adds to the column's value, if that is all it does and nothing is rounded
   */
  public record Value(@Nullable String settled, @Nullable String added) {}

  public boolean is(Kind other) {
    return kind == other;
  }
}
