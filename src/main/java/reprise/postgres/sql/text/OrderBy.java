package reprise.postgres.sql.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reprise.pgwire.Backend;
import reprise.sqltext.Token;

/**
 * What a result shows of the values that its outermost ORDER BY sorts on.
 *
 * @param shown column indexes, for as many leading items as the result shows
 * @param hides true if there may be more items than those
 */
public record OrderBy(List<Integer> shown, boolean hides) {
  private static final Set<String> AFTER_ORDER = Tokens.words("limit offset fetch for ;");
  private static final Set<String> DIRECTION = Tokens.words("asc desc nulls");

  /** Types whose values look the same whenever they sort as equal. */
  private static final Set<Integer> PLAIN_TYPES =
      Set.of(16, 17, 19, 20, 21, 23, 26, 1082, 1083, 1114, 1184, 2950);

  private static final Set<Integer> TEXT_TYPES = Set.of(25, 1043);
  private static final int NUMERIC = 1700;

  /** {@code plainText} is false if a collation may count different strings as equal. */
  public static OrderBy of(Tokens sql, List<Backend.Column> columns, boolean plainText) {
    Tokens query = query(sql);
    List<Tokens> items = items(query);
    var shown = new ArrayList<Integer>();
    for (Tokens item : items) {
      int index = indexOf(item, query, columns);
      if (index < 0 || index >= columns.size() || !isPlain(columns.get(index), plainText)) {
        break;
      }
      shown.add(index);
    }
    return new OrderBy(shown, shown.size() < items.size());
  }

  /** Whether the statement has no ORDER BY of its own, so that its order may come from anywhere. */
  public boolean isAbsent() {
    return shown.isEmpty() && !hides;
  }

  /** Whether an item calls a function, itself or through a column that it names. */
  public static boolean sortsOnCalls(Tokens sql, ComputedColumns computed) {
    Tokens query = query(sql);
    List<Tokens> items = items(query);
    Predicate<Tokens> calls = computed.usersIn(query).or(it -> !SteadySql.is(it, Set.of()));
    return items.stream().anyMatch(calls)
        || query.slice(1, endOfSelectList(query)).split(",").stream()
            .filter(calls)
            .anyMatch(column -> items.stream().anyMatch(item -> mayName(item, column)));
  }

  private static boolean mayName(Tokens item, Tokens column) {
    return item.size() == 1
        && (item.name(0).isEmpty()
            || column.list().stream()
                .anyMatch(token -> token.isName() && token.name().equals(item.name(0))));
  }

  /** The direction of its first item. Empty if there is none, or if an operator gives it. */
  public static Optional<Boolean> descendsFirst(Tokens sql) {
    return directedItems(query(sql)).stream()
        .findFirst()
        .filter(it -> !it.has("using"))
        .map(it -> it.from(undirected(it).size()).has("desc"));
  }

  /** The items of the outermost ORDER BY, without their directions. */
  public static List<Tokens> items(Tokens sql) {
    return directedItems(query(sql)).stream().map(OrderBy::undirected).toList();
  }

  /**
   * A query for the length of each run of rows that tie, in the order of the result. There is none
   * for COPY, or without an ORDER BY of its own.
   */
  public static Optional<String> tieQuery(Tokens sql, List<Backend.Column> columns) {
    Tokens query = query(sql);
    List<Tokens> items = directedItems(query);
    if (items.isEmpty() || columns.isEmpty()) {
      return Optional.empty();
    }
    var added = new StringBuilder();
    var keys = new ArrayList<String>();
    var order = new ArrayList<String>();
    int width = columns.size();
    for (Tokens item : items) {
      int index = indexOf(undirected(item), query, columns);
      if (index < 0) {
        added.append(", ").append(undirected(item).text()).append(" AS reprise_key");
        index = width++;
      }
      keys.add("c" + index);
      order.add("c" + index + " " + item.from(item.find(0, DIRECTION)).text());
    }
    int end = endOfSelectList(query);
    return Optional.of(
        "SELECT pg_catalog.count(*) FROM (%s%s %s) AS sorted (%s) GROUP BY %s ORDER BY %s"
            .formatted(
                query.slice(0, end).text(),
                added,
                query.from(end).text(),
                IntStream.range(0, width).mapToObj(i -> "c" + i).collect(Collectors.joining(", ")),
                String.join(", ", keys),
                String.join(", ", order)));
  }

  /** The query without the COPY or the brackets around it. */
  static Tokens query(Tokens sql) {
    return sql.is(0, "copy", "(")
        ? sql.inside(1).unwrapped()
        : sql.slice(0, sql.find(0, Set.of(";"))).unwrapped();
  }

  private static List<Tokens> directedItems(Tokens query) {
    int order = query.find(0, Set.of("order"));
    return query.is(order, "order", "by") && !query.isAny(0, Set.of("insert", "create", "declare"))
        ? query.slice(order + 2, query.find(order, AFTER_ORDER)).split(",")
        : List.of();
  }

  private static Tokens undirected(Tokens item) {
    return item.slice(0, item.find(0, DIRECTION)).unwrapped();
  }

  /** None unless a SELECT outside brackets has them. */
  static List<Tokens> selectList(Tokens query) {
    return query.slice(query.find(0, Set.of("select")) + 1, endOfSelectList(query)).split(",");
  }

  static int endOfSelectList(Tokens query) {
    int end = query.find(0, Set.of("from", "order"));
    while (query.isComparison(end)) {
      end = query.find(end + 1, Set.of("from", "order"));
    }
    return end;
  }

  private static boolean isPlain(Backend.Column column, boolean plainText) {
    return PLAIN_TYPES.contains(column.type())
        || (plainText && TEXT_TYPES.contains(column.type()))
        || (column.type() == NUMERIC && column.modifier() >= 0);
  }

  private static int indexOf(Tokens item, Tokens sql, List<Backend.Column> columns) {
    String text = spelling(item);
    if (text.matches("[0-9]{1,4}")) {
      return Integer.parseInt(text) - 1;
    }
    List<String> names = columns.stream().map(Backend.Column::name).toList();
    int named = names.indexOf(item.name(item.size() - 1));
    if (item.size() == 1 && named >= 0) {
      return named;
    }
    List<String> selected =
        sql.slice(sql.is(1, "distinct") ? 2 : 1, endOfSelectList(sql)).split(",").stream()
            .map(OrderBy::spelling)
            .toList();
    boolean starred =
        selected.contains(quoted(item.name(0)) + " . *")
            || (selected.contains("*") && !sql.has("using") && !sql.has("natural"));
    if (item.size() == 3 && item.is(1, ".") && starred) {
      return named == names.lastIndexOf(item.name(2)) ? named : -1;
    }
    boolean oneToOne =
        sql.is(0, "select")
            && selected.size() == columns.size()
            && selected.stream().noneMatch(expression -> expression.endsWith("*"));
    return oneToOne ? selected.indexOf(text) : -1;
  }

  /** The same only for expressions that are. A quoted name is never a keyword or a number. */
  private static String spelling(Tokens sql) {
    return IntStream.range(0, sql.size())
        .mapToObj(
            i -> {
              Token token = sql.get(i);
              if (!token.isName()) {
                return token.text();
              }
              boolean dotted = sql.is(i - 1, ".") || sql.is(i + 1, ".");
              return dotted || token.kind() == Token.Kind.QUOTED_NAME
                  ? quoted(token.name())
                  : token.name();
            })
        .collect(Collectors.joining(" "));
  }

  private static String quoted(String name) {
    return '"' + name + '"';
  }
}
