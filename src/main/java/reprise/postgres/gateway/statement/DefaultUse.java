package reprise.postgres.gateway.statement;

import java.util.List;
import java.util.Set;
import reprise.postgres.raw.Hazards;
import reprise.postgres.sql.text.Tokens;

/** Tells from a statement's words whether it may use a column's default. In doubt it may. */
final class DefaultUse {
  private static final Set<String> NO_ITEM =
      Tokens.words(
          "all from where group having window order limit offset fetch on returning"
              + " union intersect except for ; )");

  private final Tokens sql;
  private final boolean asked;

  DefaultUse(Tokens sql) {
    this.sql = sql;
    asked = sql.has("default") || sql.has("overriding", "user");
  }

  /** For some of the columns of the table that is named at the index. */
  boolean mayFill(int table, List<Hazards.Drawing> columns) {
    int lead = sql.lead(table);
    boolean copy = sql.is(lead, "copy") || sql.is(lead - 1, "copy", "binary");
    if (asked || !(copy || sql.is(lead - 1, "insert", "into"))) {
      return asked || sql.is(lead, "into");
    }
    int next = table + (sql.is(table + 1, "as") ? 3 : 1);
    if (sql.is(next, "(")) {
      List<Tokens> listed = sql.inside(next).split(",");
      return listed.stream().anyMatch(item -> item.size() > 1)
          || !columns.stream().allMatch(column -> lists(listed, column.name()));
    }
    next += sql.is(next, "overriding") ? 3 : 0;
    int given = copy ? Integer.MAX_VALUE : leastValues(next);
    return columns.stream().anyMatch(column -> column.position() > given);
  }

  private static boolean lists(List<Tokens> items, String column) {
    return items.stream().anyMatch(item -> item.name(0).equals(column));
  }

  /** How many leading columns the rows that start at the index fill, at least. */
  private int leastValues(int source) {
    if (sql.is(source, "values", "(")) {
      return sql.inside(source + 1).split(",").size();
    }
    boolean hasItem = source + 1 < sql.size() && !sql.isAny(source + 1, NO_ITEM);
    return sql.is(source, "select") && hasItem ? 1 : 0;
  }
}
