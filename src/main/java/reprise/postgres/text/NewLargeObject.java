package reprise.postgres.text;

import java.util.Set;

/** A query that only makes a large object, so that its result is the OID that a replay must use. */
public final class NewLargeObject {
  private static final Set<String> FUNCTIONS = Tokens.words("lo_creat lo_create lo_from_bytea");

  private NewLargeObject() {}

  /** The index of its function's name, or -1 for any other statement. */
  public static int callIn(Tokens sql) {
    int name = sql.is(1, "pg_catalog", ".") ? 3 : 1;
    if (!sql.is(0, "select") || !sql.isAny(name, FUNCTIONS) || !sql.is(name + 1, "(")) {
      return -1;
    }
    int end = name + 3 + sql.inside(name + 1).size();
    end += sql.is(end, "as") ? 2 : 0;
    return (end == sql.size() || sql.is(end, ";")) ? name : -1;
  }
}
