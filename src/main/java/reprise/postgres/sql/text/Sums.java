package reprise.postgres.sql.text;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import reprise.sqltext.Token;

/**
 * The columns of a query that only rise, or only fall, with one sum or average, and a query for how
 * far the order of its rows can move them.
 */
public final class Sums {
  /** The functions that such a column may call, which must be the server's own. */
  public static final Set<String> CALLED = Tokens.words("sum avg round trunc");

  /** How many columns {@link #boundsQuery} adds for each. */
  public static final int ADDED = 3;

  private static final Set<String> AGGREGATES = Tokens.words("sum avg");
  private static final Set<String> BEFORE = Tokens.words("( + - * cast coalesce round trunc");
  private static final Set<String> AFTER =
      Tokens.words(
          "( ) , + - * / :: as numeric decimal real double precision float float4 float8 int"
              + " integer bigint");

  private record Sum(String before, String name, String addend, String filter, String after) {
    String call() {
      return "%s(%s) %s".formatted(name, addend, filter);
    }

    String type() {
      return "pg_catalog.pg_typeof(%s)::pg_catalog.oid".formatted(call());
    }

    /**
     * In any order, a sum of n values is off by at most n times the unit roundoff times the sum of
     * their sizes. It is moved by four times what two such sums can differ by, and keeps its type.
     */
    String moved(String sign) {
      String slack =
          """
          (pg_catalog.%1$s(pg_catalog.abs((%2$s)::pg_catalog.float8)) %3$s
            * pg_catalog.count(%2$s) %3$s * CASE %4$s WHEN 700 THEN 4.8e-7 ELSE 9e-16 END
          )::pg_catalog.float4\
          """
              .formatted(name, addend, filter, type());
      return "%s (%s %s %s) %s".formatted(before, call(), sign, slack, after);
    }
  }

  private Sums() {}

  /**
   * Those of the columns that are such, in a result with {@code width} of them. There are none if
   * the text does not list them, as that of an EXECUTE does not.
   */
  public static List<Integer> among(Tokens sql, List<Integer> columns, int width) {
    List<Tokens> items = OrderBy.selectList(OrderBy.query(sql));
    return items.size() != width || items.stream().anyMatch(it -> it.is(it.size() - 1, "*"))
        ? List.of()
        : columns.stream().filter(i -> i < width && read(items.get(i)).isPresent()).toList();
  }

  /** The query with more columns for each of those: its two bounds, and whether it sums floats. */
  public static String boundsQuery(Tokens sql, List<Integer> columns) {
    Tokens query = OrderBy.query(sql);
    List<Tokens> items = OrderBy.selectList(query);
    int end = OrderBy.endOfSelectList(query);
    var text = new StringBuilder(query.slice(0, end).text());
    for (int column : columns) {
      Sum sum = read(items.get(column)).orElseThrow();
      for (String added : List.of(sum.moved("-"), sum.moved("+"), sum.type() + " IN (700, 701)")) {
        text.append(", ").append(added).append(" AS reprise_bound");
      }
    }
    return text + " " + query.from(end).text();
  }

  private static Optional<Sum> read(Tokens labelled) {
    Tokens item = withoutLabel(labelled);
    int name = 0;
    while (isConstantOr(item, name, BEFORE)) {
      name++;
    }
    if (!item.isAny(name, AGGREGATES) || !item.is(name + 1, "(")) {
      return Optional.empty();
    }
    Tokens addend = item.inside(name + 1);
    int filter = name + addend.size() + 3;
    int end = item.is(filter, "filter", "(") ? filter + item.inside(filter + 1).size() + 3 : filter;
    boolean plain =
        !addend.isAny(0, Set.of("distinct", "all"))
            && addend.find(0, Set.of("order", ",")) == addend.size()
            && IntStream.range(end, item.size()).allMatch(i -> isConstantOr(item, i, AFTER));
    var sum =
        new Sum(
            item.slice(0, name).text(),
            item.name(name),
            addend.text(),
            item.slice(filter, end).text(),
            item.from(end).text());
    return Optional.of(sum).filter(_ -> plain);
  }

  private static Tokens withoutLabel(Tokens item) {
    int last = item.size() - 1;
    if (item.is(last - 1, "as")) {
      return item.slice(0, last - 1);
    }
    return item.is(last - 1, ")") && !item.name(last).isEmpty() ? item.slice(0, last) : item;
  }

  private static boolean isConstantOr(Tokens sql, int index, Set<String> words) {
    return sql.is(index, Token.Kind.NUMBER)
        || sql.is(index, Token.Kind.PARAMETER)
        || sql.isAny(index, words);
  }
}
