package reprise.postgres.sql.text;

import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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

  /** Its later arguments are values. */
  private static final int NAMES_OF_CONNECTBY = 4;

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
      sql.inside(i + 1).split(",").stream()
          .limit(sql.name(i).equals("connectby") ? NAMES_OF_CONNECTBY : Integer.MAX_VALUE)
          .filter(QueryRunners::needsCheck)
          .forEach(
              it -> {
                inserts.put(it.get(0).start(), "reprise.checked(");
                inserts.put(it.list().getLast().end(), ")");
              });
    }
    var out = new StringBuilder(text);
    inserts.descendingMap().forEach((at, words) -> out.insert((int) at, words));
    return out.toString();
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
