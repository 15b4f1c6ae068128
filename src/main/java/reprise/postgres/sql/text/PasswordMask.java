package reprise.postgres.sql.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reprise.sqltext.Token;

/** Masks the passwords in code that a replay never runs, and keeps its syntax. */
public final class PasswordMask {
  /** As an option or a keyword argument. */
  private static final String QUOTED =
      "(password(?:[\\\\'\"]*\\s*[=:]\\s*|\\s+)(?:\\\\*['\"])+)"
          + "((?:[^'\"|\\n\\\\]++|\\\\++(?!['\"]))++)(?=\\\\*['\"])";

  /** Where a format, a statement or Perl puts a value in. */
  private static final String PLACEHOLDER =
      "(?:%(?:\\d+\\$|\\(\\w+\\))?(?-i:[sLI])|\\$\\d++|\\$_\\[\\d]|\\$\\w*\\{\\w+})";

  /** With spaces it would be SQL too, so it must then follow another of the string's keywords. */
  private static final String IN_CONNECTION_STRING =
      "(password=|\\b(?:passwd|pwd)=|(?=password)(?<=\\b(?:host|port|dbname|user) ?= ?\\S{1,255}"
          + " )password *= *+)(?!"
          + PLACEHOLDER
          + "(?![^\\s'\"\\\\&;$,):|]))((?:[^\\s'\"&;$\\\\]++|\\\\++(?!['\"]) ?|\\$(?!\\w*\\$)"
          + "|&(?!\\w+=)|;(?=[^\\s'\"$])(?!\\w+=))++)";

  /** Within a string, where only a blank ends it. */
  private static final Pattern UP_TO_A_BLANK =
      Pattern.compile(
          "(?is)(?<!\\S)password=(?!" + PLACEHOLDER + "(?![^\\s'\"]))((?:[^\\s'\\\\]++|\\\\.)++)");

  private static final Pattern STARTS_WITH_A_KEYWORD = Pattern.compile("\\s*\\w+ ?=");

  /** A string to which {@code ||} or a format adds the password. */
  private static final Pattern AWAITS_ONE =
      Pattern.compile(
          "(?i)\\b(password|passwd|pwd)[ =]+'?($|%1$s)|://[^\\s:/@]+:%1$s@".formatted(PLACEHOLDER));

  private static final String IN_URL = "(://[^\\s:/@'\"]+:)([^\\s@'\"]+)(?=@)";

  /** As ODBC quotes it. */
  private static final String IN_BRACES = "(\\b(?:pwd|password)=\\{)((?:[^}']|}})++)(?=})";

  /** The name of an option whose whole value is one. */
  public static final String SECRET_OPTION = "(password|passwd|pwd|passphrase|secret|token|key)$";

  private static final Pattern SECRET_NAME =
      Pattern.compile(SECRET_OPTION, Pattern.CASE_INSENSITIVE);
  private static final Pattern HINT = Pattern.compile("(?i)passw|pwd|://|options");
  private static final Set<String> BEFORE_TABLE = Tokens.words("table exists into .");
  private static final Set<String> JOIN_TEXT = Tokens.words("format concat");
  private static final Set<String> AFTER_OPERANDS = Tokens.words("; from into ,");
  private static final Set<String> ASSIGNS = Tokens.words("= := => : to");

  /**
   * Each alternative has two groups: what comes before a password, and the password. That ends
   * before a quote, escaped or not, a dollar quote, or the next parameter.
   */
  private static final Pattern PASSWORD =
      Pattern.compile(
          String.join("|", IN_BRACES, QUOTED, IN_CONNECTION_STRING, IN_URL),
          Pattern.CASE_INSENSITIVE);

  /** A string after these is a value by itself, and not a part of a type's constant or a clause. */
  private static final Set<String> BEFORE_VALUE =
      Tokens.words(
          "select distinct case when then else and or not like ilike between from placing"
              + " variadic value returning");

  private static final Set<String> TEXT_TYPES = Tokens.words("text varchar varying name bytea");

  private static final Pattern OF_A_SERVER =
      Pattern.compile("\\b(host|hostaddr|dbname) ?=|^postgres(ql)?://");

  /** The start of one in any quoting. A result may have only a part of a statement. */
  private static final Pattern BEGUN =
      Pattern.compile(
          "(?i)(password|[(,]\\s*+((add|set)\\s++)?\"?\\w*(passwd|pwd|passphrase|secret|token|key))"
              + "\"?\\s*+((e|u&)?\\\\*+'|\\$\\w*+\\$)");

  private static final Pattern MASK = Pattern.compile("x+");

  private PasswordMask() {}

  /** Leaves code that stays within the database as it is, since its values decide its results. */
  public static String maskIfOutgoing(String code) {
    return mayBeIn(code) && Outside.isInCode(code) ? mask(code) : code;
  }

  static boolean mayBeIn(String code) {
    return HINT.matcher(code).find();
  }

  /** Whether a routine's result is a connection string with a password, for others to use. */
  static boolean isReturnedAt(Tokens code, int index) {
    return (code.is(index - 1, "return") || code.is(index - 1, "select"))
        && (index + 1 == code.size()
            || code.is(index + 1, ";")
            || code.is(index + 1, "::", "text", ";")
            || (code.is(index + 1, "::") && index + 3 == code.size()))
        && OF_A_SERVER.matcher(code.string(index)).find()
        && PASSWORD.matcher(code.string(index)).find();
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

  /** Whether a statement gives a role a password, or a foreign option one. */
  static boolean areGivenAt(Tokens sql, int index) {
    if (sql.is(index, "options", "(") && !sql.isAny(index - 1, BEFORE_TABLE)) {
      String options = sql.inside(index + 1).text();
      return !mask(options).equals(options);
    }
    return sql.is(index, "password") && isString(sql, index + 1);
  }

  /** Whether any text, code or not, has what looks like a password. */
  public static boolean areIn(String text) {
    return PASSWORD.matcher(text).find() || BEGUN.matcher(text).find();
  }

  /** Keeps the code's length. */
  public static String mask(String code) {
    return PASSWORD
        .matcher(maskStrings(code))
        .replaceAll(
            match -> {
              int group = 1;
              while (match.group(group) == null) {
                group += 2;
              }
              String value = match.group(group + 1);
              return Matcher.quoteReplacement(
                  match.group(group)
                      + (isVariable(value, code) ? value : "x".repeat(value.length())));
            });
  }

  private static boolean isVariable(String value, String perl) {
    return value.matches("\\$\\w+")
        && Pattern.compile("\\bmy\\b[^=;]*\\" + value + "\\b").matcher(perl).find();
  }

  /** What was masked in a text, given the result. */
  public static List<String> maskedParts(String plain, String masked) {
    return MASK.matcher(masked)
        .results()
        .map(part -> plain.substring(part.start(), part.end()))
        .filter(MASK.asMatchPredicate().negate())
        .toList();
  }

  /** Masks the strings that are passwords as a whole, also in the code within other strings. */
  private static String maskStrings(String code) {
    Tokens sql = Tokens.of(code);
    var out = new StringBuilder(code);
    BitSet added = addedToOthers(sql);
    for (int i = 0; i < sql.size(); i++) {
      if (!isString(sql, i)) {
        continue;
      }
      Token token = sql.get(i);
      boolean dollars = code.charAt(token.start()) == '$';
      int from = code.indexOf(dollars ? '$' : '\'', token.start() + (dollars ? 1 : 0)) + 1;
      int to = token.end() - (dollars ? from - token.start() : 1);
      boolean escapes = Character.toLowerCase(code.charAt(token.start())) == 'e';
      var value = new StringBuilder();
      var starts = new ArrayList<Integer>();
      for (int at = from; at < to; at++) {
        starts.add(at);
        boolean pair =
            (!dollars && code.charAt(at) == '\'') || (escapes && code.charAt(at) == '\\');
        at += pair ? 1 : 0;
        value.append(code.charAt(at));
      }
      starts.add(to);
      boolean whole = isPassword(sql, i) || added.get(i);
      String masked = whole ? "" : maskStrings(maskKeywords(value.toString()));
      for (int n = 0; n < value.length(); n++) {
        if (whole || masked.charAt(n) != value.charAt(n)) {
          IntStream.range(starts.get(n), starts.get(n + 1)).forEach(at -> out.setCharAt(at, 'x'));
        }
      }
    }
    return out.toString();
  }

  private static String maskKeywords(String value) {
    return STARTS_WITH_A_KEYWORD.matcher(value).lookingAt()
        ? UP_TO_A_BLANK
            .matcher(value)
            .replaceAll(
                it -> value.substring(it.start(), it.start(1)) + "x".repeat(it.group(1).length()))
        : value;
  }

  /** The strings that may complete another's password, directly or as a variable's value. */
  private static BitSet addedToOthers(Tokens sql) {
    var added = new BitSet();
    var variables = new HashSet<String>();
    for (int i = 0, joinedUpTo = 0; i < sql.size(); i++) {
      joinedUpTo =
          JOIN_TEXT.contains(sql.name(i)) && sql.is(i + 1, "(")
              ? Math.max(joinedUpTo, sql.find(i + 2, Set.of()))
              : joinedUpTo;
      if ((i < joinedUpTo || sql.is(i + 1, "||")) && AWAITS_ONE.matcher(sql.string(i)).find()) {
        int end = sql.find(i, sql.is(i + 1, "||") ? AFTER_OPERANDS : Set.of());
        added.set(i + 1, end);
        IntStream.range(i + 1, end)
            .mapToObj(sql::name)
            .filter(it -> !it.isEmpty())
            .forEach(variables::add);
      }
    }
    for (int i = 0; i < sql.size() && !added.isEmpty(); i++) {
      if (variables.contains(sql.name(i))
          && (sql.is(i - 1, "declare") || sql.isAny(i - 1, Tokens.BEFORE_COMMAND))) {
        added.set(sql.find(i, Set.of("=", "default", ";")) + 1);
      }
      // A constant of another type would no longer be valid.
      if (sql.is(i + 1, "::")
          && !TEXT_TYPES.contains(sql.name(i + 2))
          && !sql.is(i + 2, "character")) {
        added.clear(i);
      }
    }
    return added;
  }

  private static boolean isString(Tokens sql, int index) {
    return sql.is(index, Token.Kind.STRING)
        || (sql.is(index, Token.Kind.PREFIXED) && sql.get(index).text().endsWith("'"));
  }

  /** Whether a string in this place is a password as a whole. */
  public static boolean isPassword(Tokens sql, int index) {
    return sql.isAny(index - 1, ASSIGNS)
        ? sql.name(index - 2).matches("(?i).*(password|passwd|pwd)")
        : SECRET_NAME.matcher(sql.name(index - 1)).find();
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
