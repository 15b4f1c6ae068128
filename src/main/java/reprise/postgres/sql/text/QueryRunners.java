package reprise.postgres.sql.text;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.sqltext.Token;

/** The compiled functions that run the SQL in their arguments. */
public final class QueryRunners {
  /** The server's own, which have stand-ins in a replay. */
  private static final Set<String> BUILT_IN =
      Tokens.words("query_to_xml query_to_xmlschema query_to_xml_and_xmlschema ts_stat ts_rewrite");

  /** Those of tablefunc and xml2. No stand-in could return their callers' own row types. */
  private static final Set<String> OF_EXTENSIONS =
      Tokens.words("crosstab crosstab2 crosstab3 crosstab4 connectby xpath_table");

  private static final Set<String> BEFORE_NO_CALL =
      Tokens.words(
          ") as into table references with recursive function procedure routine exists view copy");

  private static final Set<String> BEGIN_A_QUERY = Tokens.words("select values with table (");

  /** How many first arguments these join with more SQL. The rest of connectby's are values. */
  private static final Map<String, Integer> PIECES = Map.of("connectby", 4, "xpath_table", 3);

  private static final Pattern PLAIN_PIECE = Pattern.compile("[^'\"$;/\\\\-]*");

  private QueryRunners() {}

  /** As alternatives of a regular expression. */
  public static String builtIn() {
    return String.join("|", new TreeSet<>(BUILT_IN));
  }

  public static String ofExtensions() {
    return String.join("|", new TreeSet<>(OF_EXTENSIONS));
  }

  public static boolean areNamedIn(Tokens sql) {
    return IntStream.range(0, sql.size()).anyMatch(i -> sql.is(i + 1, "(") && isOne(sql.name(i)));
  }

  static boolean isOne(String name) {
    return BUILT_IN.contains(name) || OF_EXTENSIONS.contains(name);
  }

  static boolean hasStandInAt(Tokens sql, int index) {
    return sql.is(index + 1, "(")
        && BUILT_IN.contains(sql.name(index))
        && !sql.namesRelation(index)
        && !sql.is(index - 1, "function");
  }

  static boolean isOfAnExtensionAt(Tokens sql, int index) {
    if (!sql.is(index + 1, "(") || !OF_EXTENSIONS.contains(sql.name(index))) {
      return false;
    }
    int after = index + sql.inside(index + 1).size() + 3;
    return !sql.isAny(sql.lead(index), BEFORE_NO_CALL)
        && !(sql.is(after, "as", "(") && sql.isAny(after + 2, BEGIN_A_QUERY));
  }

  /** Leads the SQL that is computed for an extension's function past the fence. */
  static String withChecks(String text) {
    Tokens sql = Tokens.of(text);
    var inserts = new TreeMap<Integer, String>();
    for (int i = 0; i < sql.size(); i++) {
      if (!isOfAnExtensionAt(sql, i)) {
        continue;
      }
      List<Tokens> arguments = sql.inside(i + 1).split(",");
      int pieces = PIECES.getOrDefault(sql.name(i), 0);
      for (int n = 0; n < (sql.name(i).equals("connectby") ? pieces : arguments.size()); n++) {
        Tokens it = n < arguments.size() ? arguments.get(n) : Tokens.of("");
        boolean joined = n < pieces && mayReachOn(it);
        if (joined || needsCheck(it)) {
          inserts.put(it.get(0).start(), "reprise.checked(" + (joined ? "reprise.piece(" : ""));
          inserts.put(it.list().getLast().end(), joined ? "))" : ")");
        }
      }
    }
    var out = new StringBuilder(text);
    inserts.descendingMap().forEach((at, words) -> out.insert((int) at, words));
    return out.toString();
  }

  private static boolean mayReachOn(Tokens argument) {
    if (argument.is(0, Token.Kind.STRING) && !needsCheck(argument)) {
      String piece = argument.string(0).replaceAll("\"\\w*\"|'\\w*'", "");
      return !PLAIN_PIECE.matcher(piece).matches();
    }
    return argument.size() > 0
        && (needsCheck(argument)
            || (argument.is(0, "reprise", ".", "checked", "(")
                && !(argument.is(4, "reprise", ".", "piece", "(")
                    && argument.inside(7).size() + 10 == argument.size())));
  }

  private static boolean needsCheck(Tokens argument) {
    int end = argument.size() - (argument.is(argument.size() - 2, "::", "text") ? 2 : 0);
    return end > 0
        && !(end == 1 && (argument.is(0, Token.Kind.STRING) || argument.is(0, Token.Kind.NUMBER)))
        && !(argument.is(0, "reprise", ".", "checked", "(")
            && argument.inside(3).size() + 5 == end);
  }

  /** The strings among the arguments, if the token calls one. */
  static Stream<String> stringsAt(Tokens sql, int index) {
    if (!sql.is(index + 1, "(") || !isOne(sql.name(index))) {
      return Stream.empty();
    }
    Tokens given = sql.inside(index + 1);
    return IntStream.range(0, given.size())
        .filter(i -> given.is(i, Token.Kind.STRING))
        .mapToObj(given::string);
  }
}
