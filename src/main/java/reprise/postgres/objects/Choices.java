package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.text.OrderBy;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;

/** Finds where a statement leaves it to the database which rows count, or in what order. */
final class Choices {
  private static final Pattern GATHERS =
      Pattern.compile(
          "(string|array)_agg|(jsonb?|json_object)_agg(_unique)?(_strict)?|xmlagg"
              + "|json_(array|object)agg|any_value|jsonb_object_agg_strict");

  private static final Set<String> ORDERLESS = Tokens.words("min max sum avg count");
  private static final Set<String> BY_POSITION =
      Tokens.words("row_number ntile lag lead first_value last_value nth_value");
  private static final Set<String> FRAMES = Tokens.words("rows range groups");

  private final Effects effects;
  private final Schema schema;

  Choices(Effects effects, Schema schema) {
    this.effects = effects;
    this.schema = schema;
  }

  /** {@code nested} is true in the database's own code, or in a DO block. */
  void token(Tokens sql, int index, boolean nested) {
    String name = sql.name(index);
    if (sql.is(index, "limit")
        || sql.is(index, "offset")
        || sql.is(index, "fetch", "first")
        || sql.is(index, "fetch", "next")) {
      cut(sql, index, nested);
    } else if (sql.is(index, "distinct", "on") || sql.is(index - 1, "array", "(", "select")) {
      openUnless(around(sql, index + 1).isTotallyOrdered());
    } else if (sql.is(index, "over")) {
      window(sql, index);
    } else if (sql.is(index + 1, "(") && gathers(name)) {
      Tokens arguments = sql.inside(index + 1);
      boolean windowed = sql.is(index + arguments.size() + 3, "over");
      openUnless(
          sortsItself(arguments)
              || (!windowed && around(sql, index).tellsApartInGroup(OrderBy.items(arguments))));
    } else if (sql.is(index, "jsonb_object_agg", "(")) {
      // It sorts its keys, and keeps the last value of each.
      Tokens arguments = sql.inside(index + 1);
      var items = new ArrayList<>(OrderBy.items(arguments));
      items.add(arguments.slice(0, arguments.find(0, Set.of(","))));
      openUnless(around(sql, index).tellsApartInGroup(items));
    } else if (sql.is(index - 2, ")", "with", "ordinality")) {
      openUnless(!around(sql, index).callsSetReturningRoutine());
    } else if (sql.is(index, "current", "of")) {
      openUnless(false);
    }
  }

  /**
   * Code that takes only the first row of its query, or goes over the rows one by one.
   *
   * @param firstRow true in a SQL function that returns only the first row of its query
   */
  void routineStatement(Tokens code, boolean firstRow) {
    // PL/pgSQL's own CASE ends in a later statement.
    int open = code.find(0, Set.of("case"));
    Tokens sql =
        code.from(
            code.find(open + 1, Set.of()) == code.size() && code.is(open, "case") ? open + 1 : 0);
    int select = sql.find(0, Set.of("select"));
    boolean into = sql.find(select, Set.of("into")) < sql.size() && !sql.has("into", "strict");
    boolean iterates = sql.find(select, Set.of("loop")) < sql.size() || sql.is(select - 1, "for");
    boolean feedsWrite = sql.find(0, Set.of("insert")) < select;
    if (sql.is(select, "select") && !feedsWrite && (firstRow || into || iterates)) {
      openUnless(around(sql, select).isTotallyOrdered());
    }
    int loop = sql.find(0, Set.of("in"));
    if (sql.is(loop - 2, "for") && sql.is(loop + 1, "(", "select")) {
      openUnless(around(sql, loop + 2).isTotallyOrdered());
    }
  }

  /** Of values that are equal and look different, merging keeps whichever comes first or last. */
  void merges(Tokens sql, List<Mention> tables) {
    var labels = new Labels(sql, tables);
    for (int i = 0; i < sql.size(); i++) {
      boolean extreme = sql.isAny(i, Set.of("min", "max")) && sql.is(i + 1, "(");
      boolean groups = sql.is(i, "group", "by");
      boolean distinct = sql.is(i - 1, "select", "distinct") && !sql.is(i + 1, "on");
      boolean combines = sql.isAny(i, Query.SET_OPERATORS) && !sql.is(i, "union", "all");
      openUnless(!combines || tables.stream().noneMatch(it -> it.table.isLoose(it.columnsUsed())));
      if (extreme || groups || distinct) {
        Query query = around(sql, i);
        List<Tokens> merged =
            extreme ? List.of(sql.inside(i + 1)) : groups ? query.groups() : query.selected();
        boolean loose =
            tables.stream()
                .anyMatch(
                    it ->
                        merged.stream()
                            .anyMatch(item -> it.table.isLoose(labels.columnsBehind(item, it))));
        openUnless(!loose || (!extreme && query.tellsApart(merged)));
      }
    }
  }

  /** A call of code whose runs depend on each other. One in FROM runs once. */
  void callForEachRow(Tokens sql, int index) {
    Query query = around(sql, index);
    boolean once = sql.is(sql.lead(index), "from") || !sql.slice(0, index).has("select");
    openUnless(once || !query.mayHaveFrom() || query.tellsApart(query.sorted()));
  }

  /** An UPDATE takes any one of the joined rows that match its own. */
  void joinedUpdate(Tokens sql, Mention target, Tokens conditions) {
    openUnless(
        target.assignments().useOnly(target)
            || new Query(schema, sql, conditions).tellsApart(List.of()));
  }

  void openUnless(boolean settled) {
    if (!settled) {
      effects.doubts.add(Doubt.ARBITRARY);
    }
  }

  /** A LIMIT picks the same rows again only under a total order. */
  private void cut(Tokens sql, int index, boolean nested) {
    Query query = around(sql, index);
    if (sql.is(index, "limit", "all")
        || (query.isDirectlyAround(sql.get(index)) && query.isTotallyOrdered())) {
      return;
    }
    boolean outermost = sql.find(index, Set.of()) == sql.size();
    if (!nested && effects.verb == Verb.QUERY && outermost) {
      effects.anyRows = true;
    } else {
      openUnless(false);
    }
  }

  private void window(Tokens sql, int over) {
    Tokens window = sql.is(over + 1, "(") ? sql.inside(over + 1) : sql.slice(0, 0);
    boolean byPosition = window.has("rows") || (window.size() == 0 && sql.has("rows"));
    for (int i = 0; i < over; i++) {
      byPosition |= sql.isAny(i, BY_POSITION) && i + sql.inside(i + 1).size() + 3 == over;
    }
    Tokens keys = window.slice(0, window.find(0, FRAMES));
    var items = new ArrayList<>(OrderBy.items(keys));
    if (keys.is(0, "partition", "by")) {
      items.addAll(keys.slice(2, keys.find(0, Set.of("order"))).split(","));
    }
    openUnless(!byPosition || around(sql, over).tellsResultsApart(items));
  }

  private boolean gathers(String name) {
    return GATHERS.matcher(name).matches()
        || (!ORDERLESS.contains(name)
            && schema.routines(name).stream().anyMatch(Catalog.Routine::isAggregate));
  }

  /** Whether an aggregate sorts by what it gathers, so that ties cannot show. */
  private static boolean sortsItself(Tokens arguments) {
    Tokens gathered = arguments.from(arguments.is(0, "distinct") ? 1 : 0);
    List<String> sorted = OrderBy.items(arguments).stream().map(Tokens::canonical).toList();
    return !sorted.isEmpty()
        && gathered.slice(0, gathered.find(0, Set.of("order"))).split(",").stream()
            .map(value -> value.slice(0, value.find(0, Set.of("::"))))
            .allMatch(value -> Query.isConstant(value) || sorted.contains(value.canonical()));
  }

  private Query around(Tokens sql, int index) {
    return Query.around(schema, sql, index);
  }
}
