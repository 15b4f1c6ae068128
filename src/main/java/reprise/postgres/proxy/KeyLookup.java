package reprise.postgres.proxy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reprise.postgres.raw.Hints;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Token;

/**
 * Tells the queries that read one row of one plain table by a unique key, and call nothing. Such a
 * query is brief and has no effect, so it does no harm to run it twice.
 */
final class KeyLookup {
  private static final Set<String> DOES_MORE =
      Tokens.words("( or join union intersect except operator");
  private static final Set<String> AFTER_WHERE = Tokens.words("order limit offset fetch ;");

  private KeyLookup() {}

  static boolean is(Tokens query, Hints hints) {
    int from = query.find(0, Set.of("from"));
    int where = query.find(from, Set.of("where"));
    if (!query.is(0, "select")
        || query.hasAny(DOES_MORE)
        || query.slice(from, where).has(",")
        || callsRoutine(query, hints)) {
      return false;
    }
    var fixed = new HashSet<String>();
    for (Tokens term : query.slice(where + 1, query.find(where, AFTER_WHERE)).split("and")) {
      int column = term.is(1, ".") ? 2 : 0;
      if (term.is(column + 1, "=") && isValue(term.from(column + 2))) {
        fixed.add(term.name(column));
      }
    }
    String table = query.name(from + (query.is(from + 2, ".") ? 3 : 1));
    return hints.keys().getOrDefault(table, List.of()).stream().anyMatch(fixed::containsAll);
  }

  private static boolean isValue(Tokens sql) {
    return (sql.is(0, Token.Kind.PARAMETER)
            || sql.is(0, Token.Kind.NUMBER)
            || sql.is(0, Token.Kind.STRING))
        && (sql.size() == 1 || (sql.size() == 3 && sql.is(1, "::")));
  }

  /** {@code u.total} may stand for {@code total(u)}, and an operator for any function. */
  private static boolean callsRoutine(Tokens query, Hints hints) {
    return query.list().stream()
        .anyMatch(token -> hints.changing().contains(token.isName() ? token.name() : token.text()));
  }
}
