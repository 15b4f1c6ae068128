package reprise.postgres.text;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reprise.sqltext.Token;

/** Masks the passwords in code that a replay never runs, and keeps its syntax. */
public final class Credentials {
  /** As an option or a keyword argument. */
  private static final String QUOTED =
      "(password(?:[\\\\'\"]*\\s*[=:]\\s*|\\s+)(?:\\\\*['\"])+)"
          + "((?:[^'\"|\\n\\\\]++|\\\\++(?!['\"]))++)(?=\\\\*['\"])";

  /** With spaces it would be SQL too, so it must then follow another of the string's keywords. */
  private static final String IN_CONNECTION_STRING =
      "(password=|(?=password)(?<=\\b(?:host|port|dbname|user) ?= ?\\S{1,255} )password *="
          + " *+)(?![$%])((?:[^\\s'\"&;$\\\\]++|\\\\++(?!['\"])"
          + " ?|\\$(?!\\w*\\$)|[&;](?=\\w++(?!=)))++)";

  private static final String IN_URL = "(://[^\\s:/@'\"]+:)([^\\s@'\"]+)(?=@)";

  /**
   * Each alternative has two groups: what comes before a password, and the password. That ends
   * before a quote, escaped or not, a dollar quote, or the next parameter.
   */
  private static final Pattern PASSWORD =
      Pattern.compile(
          String.join("|", QUOTED, IN_CONNECTION_STRING, IN_URL), Pattern.CASE_INSENSITIVE);

  /** A string after these is a value by itself, and not a part of a type's constant or a clause. */
  private static final Set<String> BEFORE_VALUE =
      Tokens.words(
          "select distinct case when then else and or not like ilike between from placing"
              + " variadic value returning");

  private static final Set<String> TEXT_TYPES = Tokens.words("text varchar varying name bytea");

  private Credentials() {}

  /** Leaves code that stays within the database as it is, since its values decide its results. */
  public static String maskIfOutgoing(String code) {
    return PASSWORD.matcher(code).find() && Outside.isInCode(code) ? mask(code) : code;
  }

  /**
   * A statement with no comments, and NULL for its strings. Unlike one with empty strings, it can
   * still be prepared. Strings that its syntax needs, as in {@code date '2020-01-02'}, are masked.
   */
  public static String withoutStrings(Tokens sql) {
    var out = new StringBuilder();
    for (int i = 0; i < sql.size(); i++) {
      boolean symbol = sql.is(i - 1, Token.Kind.SYMBOL) || sql.is(i, Token.Kind.SYMBOL);
      out.append(i > 0 && (!symbol || sql.get(i - 1).end() < sql.get(i).start()) ? " " : "");
      String text = sql.get(i).text();
      if (sql.is(i, Token.Kind.PREFIXED) && text.matches("(?is)(n|u&)'.*")) {
        out.append(text, 0, text.indexOf('\'')).append("''");
      } else if (!sql.is(i, Token.Kind.STRING)) {
        out.append(text);
      } else if (mayBeNull(sql, i)) {
        out.append("NULL");
      } else {
        out.append(sql.isAny(i - 1, TEXT_TYPES) ? "''" : mask(text));
      }
    }
    return out.toString();
  }

  /** Keeps the code's length. */
  public static String mask(String code) {
    return PASSWORD
        .matcher(code)
        .replaceAll(
            match -> {
              int group = match.group(1) != null ? 1 : match.group(3) != null ? 3 : 5;
              return Matcher.quoteReplacement(
                  match.group(group) + "x".repeat(match.group(group + 1).length()));
            });
  }

  private static boolean mayBeNull(Tokens sql, int index) {
    boolean isSyntax =
        sql.is(index - 2, "extract", "(")
            || (sql.string(index).contains("$") && sql.has("json_table"));
    return !isSyntax
        && (sql.isAny(index - 1, BEFORE_VALUE)
            || (sql.is(index - 1, Token.Kind.SYMBOL) && !sql.is(index - 1, ")")));
  }
}
