package reprise.postgres.order.doubt;

import java.util.List;
import java.util.Set;
import reprise.postgres.sql.text.TemporaryRoutine;
import reprise.postgres.sql.text.Tokens;

/**
 * What a command that defines something takes from statements that are already under way. Only a
 * lock on a table keeps those out.
 *
 * @param names those of the objects, without their schemas
 */
record Definition(Loss loss, List<String> names) {
  /** Stands for all objects. */
  static final String ANY = "";

  private static final Set<String> ROUTINES = Tokens.words("function procedure routine aggregate");

  /** A change of these waits for their users, or does not bear on them. */
  private static final Set<String> LOCKED =
      Tokens.words(
          "table index view materialized sequence trigger constraint policy rule statistics default"
              + " publication temp temporary recursive");

  private static final Set<String> GRANTED_BY_NAME =
      Tokens.words("table sequence function procedure routine");
  private static final Set<String> GRANTED_AT_LARGE =
      Tokens.words("all database domain foreign language large parameter schema tablespace type");

  enum Loss {
    /** What worked before it does the same after it, or waits for it. */
    NONE,
    RIGHTS,
    CODE
  }

  static Definition of(Tokens sql) {
    if (sql.is(0, "revoke")) {
      return new Definition(Loss.RIGHTS, revoked(sql));
    }
    if (sql.is(0, "reassign") || sql.is(0, "drop", "owned")) {
      return new Definition(Loss.CODE, List.of(ANY));
    }
    int kind = kindAt(sql);
    if (kind < 0 || sql.isAny(kind, LOCKED) || isTemporary(sql) || sql.has("add", "value")) {
      return new Definition(Loss.NONE, List.of());
    }
    if (!sql.isAny(kind, ROUTINES) && !sql.is(0, "drop")) {
      return new Definition(Loss.CODE, List.of(ANY));
    }
    Tokens objects = sql.from(kind + (sql.is(kind + 1, "if", "exists") ? 3 : 1));
    return new Definition(
        Loss.CODE, sql.is(0, "drop") ? namesIn(objects) : List.of(nameOf(objects)));
  }

  /** Whether no statement on rows can have waited for it, or have needed what it gives. */
  static boolean passesRunningStatements(Tokens sql) {
    return sql.is(0, "revoke") || sql.is(0, "comment") || sql.isAny(kindAt(sql), ROUTINES);
  }

  /** No other session sees such a routine. */
  private static boolean isTemporary(Tokens sql) {
    return TemporaryRoutine.areDroppedBy(sql) || TemporaryRoutine.definedBy(sql).isPresent();
  }

  /** Negative unless it alters, drops or replaces something. */
  private static int kindAt(Tokens sql) {
    return sql.is(0, "create", "or", "replace")
        ? 3
        : sql.is(0, "alter") || sql.is(0, "drop") ? 1 : -1;
  }

  private static List<String> revoked(Tokens sql) {
    int first = sql.find(0, Set.of("on")) + 1;
    if (first >= sql.size() || sql.isAny(first, GRANTED_AT_LARGE)) {
      return List.of(ANY);
    }
    return namesIn(
        sql.slice(
            first + (sql.isAny(first, GRANTED_BY_NAME) ? 1 : 0), sql.find(first, Set.of("from"))));
  }

  static List<String> namesIn(Tokens list) {
    return list.split(",").stream().map(Definition::nameOf).toList();
  }

  static String nameOf(Tokens qualified) {
    int last = 0;
    while (qualified.is(last + 1, ".")) {
      last += 2;
    }
    return qualified.name(last);
  }
}
