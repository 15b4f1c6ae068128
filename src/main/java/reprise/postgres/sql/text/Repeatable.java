package reprise.postgres.sql.text;

import java.util.Map;
import java.util.Set;
import reprise.sqltext.Token;

/**
 * Points SQL at the test database's stand-ins for the transaction's clock and for {@code nextval},
 * which give back what production got, and takes the name of production's database out of it.
 */
public final class Repeatable {
  /** The functions whose calls it replaces, though the search path may lead to others. */
  public static final Set<String> REPLACED = Set.of("now", "transaction_timestamp", "nextval");

  /** PostgreSQL's pattern for a stand-in. Its two groups together give what was written. */
  static final String STAND_IN =
      "CAST[(]reprise[.]\"[a-z_]+\"[(]/[*]([^*]*)[*]/[)] AS [a-z]+[ ]*(?:[(][ 0-9]*[)])?[)]"
          + "|reprise[.](?:/[*]([^*]*)[*]/[a-z_]+)?";

  private static final Map<String, String> KEYWORD_TYPES =
      Map.of(
          "current_timestamp", "timestamptz",
          "localtimestamp", "timestamp",
          "current_date", "date",
          "current_time", "timetz",
          "localtime", "time");
  private static final Set<String> CLOCKS = Set.of("now", "transaction_timestamp");
  private static final Set<String> BEFORE_NAME = Set.of(".", "as");

  private Repeatable() {}

  /** Whether the token at the index reads the transaction's start time. */
  public static boolean readsClock(Tokens sql, int index) {
    return sql.isAny(index, KEYWORD_TYPES.keySet())
        ? !sql.isAny(index - 1, BEFORE_NAME)
            && !sql.isBareLabel(index)
            && !sql.is(index - 2, "(", "name")
        : CLOCKS.contains(sql.name(index)) && sql.is(index + 1, "(", ")");
  }

  /** Whether the token at the index is the code of a DO block or of a new routine. */
  public static boolean isBody(Tokens sql, int index) {
    return sql.is(index, Token.Kind.STRING)
        && (sql.is(0, "do") || (sql.is(0, "create") && sql.is(index - 1, "as")));
  }

  public static String rewrite(String text) {
    return rewrite(text, DatabaseName.UNKNOWN);
  }

  /** Gives back the same text if there is nothing to change, as after an earlier rewrite. */
  public static String rewrite(String text, DatabaseName database) {
    return rewrite(text, database, true, false);
  }

  /** No stand-in goes into dynamic SQL, since the capture has no values for it. */
  private static String rewrite(
      String text, DatabaseName database, boolean standIns, boolean isCode) {
    Tokens sql = Tokens.of(text);
    var out = new StringBuilder();
    int copied = 0;
    boolean runsNow = !isCode && !sql.is(0, "create") && !sql.is(0, "alter");
    for (int i = 0; i < sql.size(); i++) {
      Token token = sql.get(i);
      int first = i;
      int last = i;
      String replacement;
      if (isBody(sql, i) && database.known() && FencedCode.languageOf(sql).equals("plperl")) {
        String code = FencedCode.ofPerl(sql.string(i));
        replacement = code.equals(sql.string(i)) ? null : dollarQuoted(code);
      } else if (isBody(sql, i) || database.isParsed(sql, i)) {
        String code = rewrite(sql.string(i), database, standIns && isBody(sql, i), true);
        code =
            standIns && isBody(sql, i) && database.known()
                ? FencedCode.of(sql, code, database.borrowsRoles())
                : code;
        code = GivenCommands.isWholeAt(sql, i) ? AmendedCommands.in(code) : code;
        replacement = code.equals(sql.string(i)) ? null : dollarQuoted(code);
      } else if (database.qualifies(sql, i)) {
        last++;
        replacement = "";
      } else if (database.isReindexed(sql, i)) {
        replacement = '"' + database.test().replace("\"", "\"\"") + '"';
      } else if (database.asksForUser(sql, i)) {
        replacement = "reprise.\"session_user\"()";
      } else if (database.dropsRole(sql, i)) {
        replacement = sql.is(i - 1, "role") ? "TO DEFAULT" : "DEFAULT";
      } else if (!standIns) {
        replacement = null;
      } else if (readsClock(sql, i) && KEYWORD_TYPES.containsKey(token.name())) {
        boolean precision = sql.is(i + 1, "(") && sql.is(i + 3, ")");
        last += precision ? 3 : 0;
        replacement =
            "CAST(reprise.\"%s\"(%s) AS %s%s)"
                .formatted(
                    token.name(),
                    isCode ? note(text.substring(token.start(), sql.get(last).end())) : "",
                    KEYWORD_TYPES.get(token.name()),
                    sql.slice(i + 1, last + 1).canonical());
      } else if (readsClock(sql, i)
          || (runsNow && NewLargeObject.isMadeAt(sql, i))
          || (isCode && FreshCalls.CLOCKS.contains(sql.name(i)) && sql.is(i + 1, "(", ")"))
          || (sql.is(i, "nextval", "(") && !sql.namesRelation(i))
          || database.mayChangeUserByName(sql, i)
          || (database.known() && QueryRunners.hasStandInAt(sql, i))
          || (database.known() && sql.is(i, "pg_is_in_recovery", "(", ")"))
          || (database.known() && sql.is(i, "has_database_privilege", "("))) {
        first -= sql.is(i - 2, "pg_catalog", ".") ? 2 : 0;
        String written = text.substring(sql.get(first).start(), token.end());
        String note = isCode && !written.equals(token.name()) ? note(written) : "";
        replacement = sql.is(first - 1, ".") ? null : "reprise." + note + token.name();
      } else {
        replacement = null;
      }
      if (replacement != null && sql.get(first).start() >= copied) {
        out.append(text, copied, sql.get(first).start()).append(replacement);
        copied = sql.get(last).end();
      }
    }
    String rewritten = copied == 0 ? text : out.append(text, copied, text.length()).toString();
    return standIns && database.known() && QueryRunners.areNamedIn(sql)
        ? QueryRunners.withChecks(rewritten)
        : rewritten;
  }

  /** Keeps the words that a stand-in replaces, for {@link #STAND_IN}. */
  private static String note(String written) {
    return "/*" + written.replaceAll("[*/]", "") + "*/";
  }

  static String dollarQuoted(String code) {
    String tag = "$reprise$";
    while (code.contains(tag)) {
      tag = "$_" + tag.substring(1);
    }
    return " " + tag + code + tag;
  }
}
