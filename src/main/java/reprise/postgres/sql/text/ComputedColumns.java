package reprise.postgres.sql.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds the columns of views and subqueries that more than {@link SteadySql} computes.
 *
 * @param ofViews their names, for each view that has any
 */
public record ComputedColumns(Map<String, Set<String>> ofViews) {
  public static final ComputedColumns NONE = new ComputedColumns(Map.of());

  /** Stands for all of them, where columns go by their places or come from a function. */
  private static final String ANY = "*";

  private static final Set<String> BY_PLACE = Tokens.words("union intersect except values");
  private static final Set<String> BEFORE_SOURCE = Tokens.words("from join lateral ,");
  private static final Set<String> AFTER_FROM =
      Tokens.words("where group having window order select");

  /** Takes the definitions by the views' names. */
  public static ComputedColumns of(Map<String, String> views) {
    var found = new ComputedColumns(new TreeMap<>());
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Map.Entry<String, String> view : views.entrySet()) {
        Set<String> columns = found.in(Tokens.of(view.getValue()), -1);
        grew |= !columns.isEmpty() && !columns.equals(found.ofViews.put(view.getKey(), columns));
      }
    }
    return found;
  }

  /** Tells the expressions that may use one which a query's views or subqueries give. */
  Predicate<Tokens> usersIn(Tokens query) {
    Set<String> computed = in(query, query.find(0, Set.of("select")));
    return expression -> computed.contains(ANY) || names(expression, computed);
  }

  /** {@code skipped} is the index of a SELECT whose own list does not count. */
  private Set<String> in(Tokens sql, int skipped) {
    var computed = new TreeSet<String>();
    var items = new ArrayList<Tokens>();
    boolean byPlace = sql.hasAny(BY_PLACE);
    for (int i = 0, listEnd = -1; i < sql.size(); i++) {
      computed.addAll(ofViews.getOrDefault(sql.name(i), Set.of()));
      byPlace |= hasColumnList(sql, i);
      if (sql.is(i, "values")) {
        items.add(sql.inside(i));
      } else if (sql.is(i, "select") && i > listEnd) {
        Tokens select = sql.slice(i + 1, sql.find(i + 1, AFTER_FROM));
        int from = OrderBy.endOfSelectList(select);
        items.addAll(i == skipped ? List.of() : select.slice(0, from).split(","));
        if (hasFunction(select.from(from))) {
          computed.add(ANY);
        }
        // A subquery in its list counts as a part of that item.
        listEnd = i + from;
      }
    }
    for (int known = -1; known < computed.size(); ) {
      known = computed.size();
      for (Tokens item : items) {
        if (!SteadySql.is(item, Set.of()) || names(item, computed)) {
          boolean labelled = item.is(item.size() - 2, "as") || item.lead(item.size() - 1) < 0;
          computed.add(labelled && !byPlace ? item.lastName() : ANY);
        }
      }
    }
    return computed;
  }

  private static boolean hasColumnList(Tokens sql, int name) {
    return sql.is(name + 1, "(")
        && !sql.name(name + 2).isEmpty()
        && (sql.is(name + 3, ",") || sql.is(name + 3, ")"))
        && !sql.is(name, "using")
        && sql.namesRelation(name);
  }

  private static boolean hasFunction(Tokens from) {
    return IntStream.range(0, from.size())
        .filter(i -> from.is(i + 1, "(") && !from.name(i).isEmpty())
        .filter(
            i ->
                from.isAny(from.lead(i), BEFORE_SOURCE)
                    || (from.is(from.lead(i), "(") && !from.slice(0, i).has("on")))
        .anyMatch(i -> !SteadySql.is(from.slice(i, i + 3 + from.inside(i + 1).size()), Set.of()));
  }

  private static boolean names(Tokens expression, Set<String> columns) {
    return expression.list().stream().anyMatch(it -> it.isName() && columns.contains(it.name()));
  }
}
