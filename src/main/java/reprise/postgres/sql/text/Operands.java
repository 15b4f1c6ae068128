package reprise.postgres.sql.text;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.sqltext.Token;

/** Finds the column, routine or type from which each parameter most likely gets its type. */
public final class Operands {
  private static final Set<String> OPERATORS =
      Tokens.words("in any all some not like ilike between array");
  private static final Set<String> CLAUSES =
      Tokens.words("select values where and or on having when then else");
  private static final Set<String> OPENING = Set.of("(", "[");
  private static final Set<String> CLOSING = Set.of(")", "]");

  private Operands() {}

  /**
   * Their names, by the parameters' numbers. It is empty for one that stands beside no name.
   *
   * @param tables the columns of some, in their order
   */
  public static Map<Integer, String> ofParameters(Tokens sql, Map<String, List<String>> tables) {
    var found = new HashMap<Integer, String>();
    for (int i = 0; i < sql.size(); i++) {
      if (sql.is(i + 1, "(") && sql.is(sql.lead(i), "into")) {
        Tokens columns = sql.inside(i + 1);
        List<String> names = columns.split(",").stream().map(it -> it.name(0)).toList();
        addInserted(names, sql.from(i + columns.size() + 3), found);
      } else if (sql.is(i + 1, "values") && sql.is(sql.lead(i), "into")) {
        addInserted(tables.getOrDefault(sql.name(i), List.of()), sql.from(i + 1), found);
      } else if (sql.is(i, Token.Kind.PARAMETER)) {
        found.putIfAbsent(sql.get(i).parameterNumber(), beside(sql, i));
      }
    }
    return found;
  }

  private static void addInserted(List<String> columns, Tokens rows, Map<Integer, String> found) {
    for (int at = 1; rows.is(at - 1, at == 1 ? "values" : ",", "("); ) {
      Tokens row = rows.inside(at);
      List<Tokens> values = row.split(",");
      for (int i = 0; i < Math.min(columns.size(), values.size()); i++) {
        if (values.get(i).size() == 1 && values.get(i).is(0, Token.Kind.PARAMETER)) {
          found.putIfAbsent(values.get(i).get(0).parameterNumber(), columns.get(i));
        }
      }
      at += row.size() + 3;
    }
  }

  /** The item before it then says nothing of its type. */
  private static boolean beginsSelectItem(Tokens sql, int parameter) {
    int depth = 0;
    for (int i = parameter - 1; sql.is(parameter - 1, ",") && i >= 0 && depth >= 0; i--) {
      if (depth == 0 && sql.is(i, "select")) {
        return true;
      }
      depth += sql.isAny(i, CLOSING) ? 1 : sql.isAny(i, OPENING) ? -1 : 0;
    }
    return false;
  }

  private static String beside(Tokens sql, int parameter) {
    int before = parameter - 1;
    while (before >= 0 && (sql.name(before).isEmpty() || sql.isAny(before, OPERATORS))) {
      before--;
    }
    if (!sql.is(parameter + 1, "::")
        && !sql.isAny(before, CLAUSES)
        && !beginsSelectItem(sql, parameter)) {
      return sql.name(before);
    }
    int after = parameter + 2;
    while (sql.is(after + 1, ".")) {
      after += 2;
    }
    boolean joined =
        sql.is(parameter + 1, Token.Kind.SYMBOL) && !sql.isAny(parameter + 1, Set.of(",", ")"));
    return joined ? sql.name(after) : "";
  }
}
