package reprise.postgres.objects;

import java.util.Set;
import java.util.stream.IntStream;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;

/** Tells from the words around a name whether it stands for a table. */
record TableNames(Schema schema) {
  private static final Set<String> BEFORE_TABLE = Tokens.words("from join into update table copy");
  private static final Set<String> BEFORE_KNOWN_TABLE = Tokens.words(", ( using");
  private static final Set<String> BEFORE_SOURCES = Tokens.words("from join using table");
  private static final Set<String> BEFORE_VALUES = Tokens.words("select into where returning");

  boolean isTable(Tokens sql, int index, int lead) {
    if (sql.is(lead, "update")) {
      return !sql.isAny(lead - 1, Set.of("for", "do", "key", "then"))
          || (sql.is(lead - 1, "then") && !sql.is(index, "set"));
    }
    if (sql.is(lead, "into")) {
      return sql.isAny(lead - 1, Verb.CHANGES);
    }
    return (sql.isAny(lead, BEFORE_TABLE) && !sql.is(index, "stdin"))
        || (sql.isAny(lead, BEFORE_KNOWN_TABLE)
            && schema.hasTable(sql.name(index))
            && mayBeSource(sql, index));
  }

  /** False in a list of columns or values, where a name only looks like a table's. */
  private static boolean mayBeSource(Tokens sql, int index) {
    for (int at = index - 1, depth = 0; at >= 0; at--) {
      depth += sql.is(at, ")") ? 1 : sql.is(at, "(") && depth > 0 ? -1 : 0;
      if (depth == 0 && (sql.isAny(at, BEFORE_VALUES) || sql.isAny(at, BEFORE_SOURCES))) {
        return sql.isAny(at, BEFORE_SOURCES);
      }
    }
    return true;
  }

  boolean readsTables(Tokens sql) {
    return IntStream.range(0, sql.size())
        .anyMatch(
            i -> sql.isAny(sql.lead(i), Set.of("from", "join")) && schema.hasTable(sql.name(i)));
  }
}
