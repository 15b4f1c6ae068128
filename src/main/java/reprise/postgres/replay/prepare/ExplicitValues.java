package reprise.postgres.replay.prepare;

import java.util.Set;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.sql.text.Tokens;

/** Finds code that gives a column values of its own, which an ALWAYS identity would refuse. */
final class ExplicitValues {
  private static final Set<String> AFTER_SET = Tokens.words("from where returning when");
  private static final Set<String> BEFORE_ROWS = Tokens.words("( values select with table default");

  private ExplicitValues() {}

  static boolean areIn(Tokens code, String table, String column) {
    for (int i = 0; i < code.size(); i++) {
      if (Repeatable.isBody(code, i) && areIn(Tokens.of(code.string(i)), table, column)) {
        return true;
      }
      if (code.name(i).equals(table) && code.isAny(code.lead(i), Set.of("into", "update"))) {
        Tokens rest = code.slice(i + 1, code.find(i, Set.of(";")));
        if (sets(rest, column) || (code.is(code.lead(i) - 1, "insert") && inserts(rest, column))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean inserts(Tokens rest, String column) {
    int rows = rest.find(0, BEFORE_ROWS);
    boolean listed = !rest.is(rows, "(") || names(rest.inside(rows), column);
    return listed && !rest.has("overriding") && !rest.has("default");
  }

  private static boolean sets(Tokens rest, String column) {
    int set = rest.find(0, Set.of("set"));
    return rest.slice(set + 1, rest.find(set, AFTER_SET)).split(",").stream()
        .anyMatch(it -> !it.has("default") && names(it.slice(0, it.find(0, Set.of("="))), column));
  }

  private static boolean names(Tokens sql, String column) {
    return sql.list().stream().anyMatch(it -> it.isName() && it.name().equals(column));
  }
}
