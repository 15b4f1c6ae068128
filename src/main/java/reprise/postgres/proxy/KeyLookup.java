package reprise.postgres.proxy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import reprise.postgres.raw.Hints;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Token;

/**
 * Tells the queries that read one row of one plain table by a unique key, and call nothing. Such a
 * query is brief and has no effect, so it does no harm to run it twice. The hints may be out of
 * date, so {@link PlainTables} and the server must agree.
 */
final class KeyLookup {
  private static final Set<String> DOES_MORE =
      Tokens.words("( or join union intersect except operator");
  private static final Set<String> AFTER_WHERE = Tokens.words("order limit offset fetch ;");
  private static final Set<String> BUILT_IN_SYMBOLS =
      Tokens.words(", . ; :: [ ] = < > <= >= <> != + - * / || -> ->>");
  private static final Set<String> BUILT_IN_TYPES =
      Tokens.words(
          "smallint int integer bigint int2 int4 int8 numeric boolean bool text varchar bpchar"
              + " bytea uuid date timestamp timestamptz json jsonb");

  private KeyLookup() {}

  static boolean is(Tokens query, Hints hints) {
    int from = query.find(0, Set.of("from"));
    int where = query.find(from, Set.of("where"));
    if (!query.is(0, "select")
        || query.hasAny(DOES_MORE)
        || query.slice(from, where).has(",")
        || !query.text().chars().allMatch(c -> c < 0x80)
        || IntStream.range(0, query.size()).anyMatch(i -> mayCall(query, i, hints))) {
      return false;
    }
    var fixed = new HashSet<String>();
    for (Tokens term : query.slice(where + 1, query.find(where, AFTER_WHERE)).split("and")) {
      int column = term.is(1, ".") ? 2 : 0;
      if (term.is(column + 1, "=") && isValue(term.from(column + 2))) {
        fixed.add(term.name(column));
      }
    }
    String table = query.name(tableAt(query, from));
    return hints.keys().getOrDefault(table, List.of()).stream().anyMatch(fixed::containsAll);
  }

  /** The index of the table's name, past its schema. */
  static int tableAt(Tokens query, int from) {
    return from + (query.is(from + 2, ".") ? 3 : 1);
  }

  private static boolean isValue(Tokens sql) {
    return (sql.is(0, Token.Kind.PARAMETER)
            || sql.is(0, Token.Kind.NUMBER)
            || sql.is(0, Token.Kind.STRING))
        && (sql.size() == 1 || (sql.size() == 3 && sql.is(1, "::")));
  }

  /** An operator or a cast may stand for any function, and {@code u.total} for {@code total(u)}. */
  private static boolean mayCall(Tokens query, int index, Hints hints) {
    return hints.changing().contains(query.get(index).name())
        || (query.is(index, Token.Kind.SYMBOL) && !query.isAny(index, BUILT_IN_SYMBOLS))
        || (query.is(index - 1, "::") && !query.isAny(index, BUILT_IN_TYPES));
  }
}
