package reprise.postgres.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reprise.pgwire.Backend;

/** Finds the columns of a result that its ORDER BY sorts on. */
public final class SortColumns {
  private static final Set<String> AFTER_ORDER = Tokens.words("limit offset fetch for ;");
  private static final Set<String> DIRECTION = Tokens.words("asc desc nulls");

  /** Types whose values look the same whenever they sort as equal. */
  private static final Set<Integer> PLAIN_TYPES =
      Set.of(16, 17, 19, 20, 21, 23, 25, 26, 1043, 1082, 1083, 1114, 1184, 2950);

  private static final int NUMERIC = 1700;

  private SortColumns() {}

  /** The items of the outermost ORDER BY, without their directions. */
  public static List<Tokens> items(Tokens sql) {
    int order = sql.find(0, Set.of("order"));
    if (!sql.is(order, "order", "by")) {
      return List.of();
    }
    return sql.slice(order + 2, sql.find(order, AFTER_ORDER)).split(",").stream()
        .map(item -> item.slice(0, item.find(0, DIRECTION)))
        .toList();
  }

  /** Column indexes, for as many leading items of the ORDER BY as the result shows. */
  public static List<Integer> of(Tokens sql, List<Backend.Column> columns) {
    var sorted = new ArrayList<Integer>();
    for (Tokens item : items(sql)) {
      int index = indexOf(item, sql, columns);
      if (index < 0 || index >= columns.size() || !isPlain(columns.get(index))) {
        break;
      }
      sorted.add(index);
    }
    return sorted;
  }

  private static boolean isPlain(Backend.Column column) {
    return PLAIN_TYPES.contains(column.type())
        || (column.type() == NUMERIC && column.modifier() >= 0);
  }

  private static int indexOf(Tokens item, Tokens sql, List<Backend.Column> columns) {
    String text = item.canonical();
    if (text.matches("[0-9]{1,4}")) {
      return Integer.parseInt(text) - 1;
    }
    List<String> names = columns.stream().map(Backend.Column::name).toList();
    int named = names.indexOf(item.name(item.size() - 1));
    if (item.size() == 1 && named >= 0) {
      return named;
    }
    List<String> selected =
        sql.slice(sql.is(1, "distinct") ? 2 : 1, sql.find(0, Set.of("from"))).split(",").stream()
            .map(Tokens::canonical)
            .toList();
    boolean starred =
        selected.contains(item.name(0) + " . *")
            || (selected.contains("*") && !sql.has("using") && !sql.has("natural"));
    if (item.size() == 3 && item.is(1, ".") && starred) {
      return named == names.lastIndexOf(item.name(2)) ? named : -1;
    }
    boolean oneToOne =
        sql.is(0, "select")
            && selected.size() == columns.size()
            && selected.stream().noneMatch(expression -> expression.endsWith("*"));
    return oneToOne ? selected.indexOf(text) : -1;
  }
}
