package reprise.postgres.gateway.statement;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.raw.Hints;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * A query that reads a few plain tables and calls only built-in code with no effect, so that it
 * does no harm to run it twice. The hints may be out of date, so {@link PlainNames} and the server
 * must agree.
 *
 * @param tables as it spells them
 * @param schemas that of each table, or none if it names no schema
 * @param names those of its tables and functions
 * @param byKey true if it reads one row by a unique key, and so is brief
 */
public record PlainQuery(
    List<byte[]> tables, List<byte[]> schemas, List<String> names, boolean byKey) {
  public static final int MOST_TABLES = 6;
  public static final Set<String> FUNCTIONS =
      Tokens.words(
          "count sum min max avg bool_and bool_or array_agg string_agg lower upper length abs"
              + " round");
  static final Set<String> OPERATORS = Tokens.words("= < > <= >= <> != + - * / % || -> ->> @>");

  private static final int MOST_TOKENS = 4096;
  private static final Set<String> DOES_MORE =
      Tokens.words("with table values only lateral tablesample operator");
  private static final Set<String> BEFORE_A_BRACKET =
      Tokens.words(
          "select distinct where having on using and or not in any all exists by when then else"
              + " limit offset cast coalesce nullif greatest least");
  private static final Set<String> AFTER_A_SOURCE =
      Tokens.words(", where group having order limit offset fetch union intersect except ;");
  private static final Set<String> READS_MORE = Tokens.words("or select");
  private static final Set<String> AFTER_WHERE = Tokens.words("order limit offset fetch ;");
  private static final Set<String> PUNCTUATION = Tokens.words(", . ; :: ( ) [ ]");
  private static final Set<String> BUILT_IN_TYPES =
      Tokens.words(
          "smallint int integer bigint int2 int4 int8 numeric boolean bool text varchar bpchar"
              + " bytea uuid date timestamp timestamptz json jsonb");

  /** {@code columns} are those of each plain table. */
  static @Nullable PlainQuery of(Tokens query, Hints hints, Map<String, Set<String>> columns) {
    if (!query.is(0, "select")
        || query.size() > MOST_TOKENS
        || query.hasAny(DOES_MORE)
        || !query.text().chars().allMatch(c -> c < 0x80)) {
      return null;
    }
    List<Integer> tables = tablesIn(query);
    var names = new HashSet<String>();
    var known = new HashSet<String>();
    for (int table : tables) {
      Set<String> its = columns.get(query.name(table));
      if (its == null
          || query.is(table + 1, "(")
          || query.is(table + 1, ".")
          || (query.is(table - 1, ".") && query.name(table - 2).isEmpty())) {
        return null;
      }
      names.add(query.name(table));
      known.addAll(its);
    }
    for (int i = 0; i < query.size(); i++) {
      // u.total stands for total(u) unless it is a column.
      boolean field = query.is(i - 1, ".") && !query.is(i, "*") && !tables.contains(i);
      if (mayCall(query, i, hints) || (field && !known.contains(query.name(i)))) {
        return null;
      }
      if (query.isAny(i, FUNCTIONS)) {
        names.add(query.name(i));
      }
    }
    var spelt = new LinkedHashMap<String, String>();
    tables.forEach(
        it ->
            spelt.put(
                spelling(query, it),
                query.is(it - 1, ".") ? query.get(it - 2).text() : "pg_catalog"));
    boolean qualified = tables.stream().anyMatch(it -> query.is(it - 1, "."));
    return spelt.isEmpty() || spelt.size() > MOST_TABLES
        ? null
        : new PlainQuery(
            bytes(spelt.keySet()),
            qualified ? bytes(spelt.values()) : List.of(),
            List.copyOf(names),
            tables.size() == 1 && isByKey(query, query.name(tables.getFirst()), hints));
  }

  private static List<byte[]> bytes(Collection<String> names) {
    return names.stream().map(it -> it.getBytes(US_ASCII)).toList();
  }

  /** The index of each source of rows, past its schema. */
  private static List<Integer> tablesIn(Tokens query) {
    var found = new ArrayList<Integer>();
    for (int i = 0; i < query.size(); i++) {
      if ((query.is(i, "join") || query.is(i, "from"))
          && !query.isComparison(i)
          && !query.isLabel(i)) {
        int lead = i;
        do {
          found.add(lead + (query.is(lead + 2, ".") ? 3 : 1));
          lead = query.find(lead + 1, AFTER_A_SOURCE);
        } while (query.is(i, "from") && query.is(lead, ","));
      }
    }
    return found;
  }

  private static String spelling(Tokens query, int table) {
    String schema = query.is(table - 1, ".") ? query.get(table - 2).text() + "." : "";
    return schema + query.get(table).text();
  }

  private static boolean isByKey(Tokens query, String table, Hints hints) {
    int where = query.find(0, Set.of("where"));
    var fixed = new HashSet<String>();
    addFixed(query.slice(where + 1, query.find(where, AFTER_WHERE)), fixed, 0);
    return !query.from(1).hasAny(READS_MORE)
        && hints.keys().getOrDefault(table, List.of()).stream().anyMatch(fixed::containsAll);
  }

  private static void addFixed(Tokens condition, Set<String> fixed, int depth) {
    Tokens bare = condition.unwrapped();
    List<Tokens> terms = bare.split("and");
    int column = bare.is(1, ".") ? 2 : 0;
    if (terms.size() > 1 && depth < 8) {
      terms.forEach(term -> addFixed(term, fixed, depth + 1));
    } else if (bare.is(column + 1, "=") && isValue(bare.from(column + 2).unwrapped())) {
      fixed.add(bare.name(column));
    }
  }

  private static boolean isValue(Tokens sql) {
    return (sql.is(0, Token.Kind.PARAMETER)
            || sql.is(0, Token.Kind.NUMBER)
            || sql.is(0, Token.Kind.STRING))
        && (sql.size() == 1 || (sql.size() == 3 && sql.is(1, "::")));
  }

  /** An operator or a cast may stand for any function. */
  private static boolean mayCall(Tokens query, int index, Hints hints) {
    String name = query.get(index).name();
    boolean builtIn =
        !query.is(index - 1, ".")
            && (query.isAny(index, BEFORE_A_BRACKET) || query.isAny(index, FUNCTIONS))
            && !hints.atomic().contains(name);
    return hints.changing().contains(name)
        || query.is(index, Token.Kind.PREFIXED)
        || (query.get(index).isName() && query.is(index + 1, "(") && !builtIn)
        || (query.is(index, Token.Kind.SYMBOL)
            && !query.isAny(index, PUNCTUATION)
            && !query.isAny(index, OPERATORS))
        || (query.is(index, "::") && !isBuiltInType(query, index + 1))
        || (query.is(index, "cast", "(")
            && !isBuiltInType(query, query.find(index + 2, Set.of("as")) + 1));
  }

  private static boolean isBuiltInType(Tokens query, int index) {
    return query.isAny(index, BUILT_IN_TYPES) && !query.is(index + 1, ".");
  }
}
