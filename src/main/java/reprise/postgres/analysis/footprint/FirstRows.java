package reprise.postgres.analysis.footprint;

import java.util.List;
import java.util.Set;
import reprise.model.Touch;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * A query of one table that sorts by its integer key, and fills its LIMIT, depends on no row beyond
 * its last.
 */
final class FirstRows {
  private FirstRows() {}

  /**
   * A read of the keys up to that row, or else of the table.
   *
   * @param returned reads of all its rows
   */
  static Touch of(Footprint query, Table table, List<Touch> returned) {
    Touch all = Touch.wholeTable(Touch.Mode.READ, table.name);
    if (table.key().size() != 1
        || !KeyValues.Family.INTEGER.has(table.key().getFirst().type())
        || returned.isEmpty()
        || !Touch.areRows(returned)) {
      return all;
    }
    String key = table.key().getFirst().name();
    Tokens sql = query.effects.command;
    int from = sql.find(0, Set.of("from"));
    int order = sql.find(from, Set.of("order"));
    int column = order + (sql.is(order + 3, ".") ? 4 : 2);
    int limit = column + (sql.isAny(column + 1, Set.of("asc", "desc")) ? 2 : 1);
    if (!sql.is(0, "select")
        || !sql.name(column).equals(key)
        || !sql.is(limit, "limit")
        || !sql.is(limit + 2, "for")
        || !isOneTable(sql.slice(from + 1, sql.find(from, Set.of("where", "order"))))
        || !sql.slice(1, from).split(",").stream().allMatch(it -> keepsName(it, key))
        || !hasValue(query, table, sql.get(limit + 1), returned.size())) {
      return all;
    }
    var keys = returned.stream().mapToLong(Touch::low).summaryStatistics();
    return sql.is(column + 1, "desc")
        ? new Touch(Touch.Mode.READ, table.name, keys.getMin(), Long.MAX_VALUE)
        : new Touch(Touch.Mode.READ, table.name, Long.MIN_VALUE, keys.getMax());
  }

  /** With perhaps an alias, which renames no column. */
  private static boolean isOneTable(Tokens source) {
    int alias = source.is(1, ".") ? 3 : 1;
    return source.size() <= alias + (source.is(alias, "as") ? 2 : 1) && !source.has("(");
  }

  /** ORDER BY prefers an item's name to a column's. A cast or a CASE can pass one on. */
  private static boolean keepsName(Tokens item, String key) {
    int column = item.is(1, ".") ? 2 : 0;
    int label = column + (item.is(column + 1, "as") ? 2 : 1);
    if (item.name(column).equals(key) && item.size() <= label + 1) {
      return true;
    }
    for (int i = 0; i < item.size(); i++) {
      if (item.name(i).equals(key) || item.is(i, ")", ".", "*")) {
        return false;
      }
    }
    return true;
  }

  /** An integer key lies at its value, so the key's layout reads any form of a number. */
  private static boolean hasValue(Footprint query, Table table, Token number, long value) {
    RowReach.Value given =
        switch (number.kind()) {
          case PARAMETER -> query.effects.parameter(number.parameterNumber());
          case NUMBER -> new RowReach.Literal(number.text());
          default -> RowReach.Value.UNKNOWN;
        };
    return query
        .values
        .rows(table, new RowReach.Keys(List.of(List.of(given))))
        .equals(List.of(Touch.row(Touch.Mode.READ, table.name, value)));
  }
}
