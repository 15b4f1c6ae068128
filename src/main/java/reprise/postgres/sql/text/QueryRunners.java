package reprise.postgres.sql.text;

import java.util.Set;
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
