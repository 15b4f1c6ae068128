package reprise.postgres.sql.text;

import java.util.Set;
import java.util.stream.IntStream;

/** Finds the calls that make large objects, which a replay must give production's OIDs. */
public final class NewLargeObject {
  public static final Set<String> FUNCTIONS = Tokens.words("lo_creat lo_create lo_from_bytea");

  private NewLargeObject() {}

  public static boolean isMadeAt(Tokens sql, int index) {
    return sql.isAny(index, FUNCTIONS) && sql.is(index + 1, "(");
  }

  public static long callsIn(Tokens sql) {
    return IntStream.range(0, sql.size()).filter(i -> isMadeAt(sql, i)).count();
  }

  /** The index of the function's name in a query that is only one call, and otherwise -1. */
  public static int loneCallIn(Tokens sql) {
    int first = sql.is(1, "*", "from") ? 3 : 1;
    int name = sql.is(first, "pg_catalog", ".") ? first + 2 : first;
    if (!sql.is(0, "select") || !sql.is(name + 1, "(")) {
      return -1;
    }
    int end = name + 3 + sql.inside(name + 1).size();
    end += sql.is(end, "as") ? 2 : sql.name(end).isEmpty() ? 0 : 1;
    return (end == sql.size() || sql.is(end, ";")) ? name : -1;
  }
}
