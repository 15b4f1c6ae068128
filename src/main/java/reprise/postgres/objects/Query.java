package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.postgres.text.OrderBy;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Token;

/**
 * One SELECT, and what can be proved of the order of its rows. A key fixes its table's row, which
 * may fix the key of a joined table, and so on. Any form that is not known proves nothing.
 */
final class Query {
  private static final Set<String> AFTER_LIST =
      Tokens.words("from into where group having window order limit offset fetch for");
  private static final Set<String> AFTER_CLAUSE =
      Tokens.words("where group having window order limit offset fetch for into returning");
  private static final Set<String> AFTER_SOURCE = Tokens.words(", join");
  private static final Set<String> JOIN_KINDS = Tokens.words("inner left cross natural");
  static final Set<String> SET_OPERATORS = Tokens.words("union intersect except");
  private static final Set<String> AGGREGATES =
      Tokens.words(
          "count sum avg min max bool_and bool_or string_agg array_agg json_agg jsonb_agg"
              + " json_object_agg jsonb_object_agg");

  /** A table of the FROM clause. {@code terms} are the conditions that all its rows meet. */
  private record Source(Mention mention, List<Tokens> terms) {}

  private final Schema schema;
  private final Tokens statement;
  private final Tokens sql;

  /** {@code sql} begins with its SELECT or its FROM, or is empty. */
  Query(Schema schema, Tokens statement, Tokens sql) {
    this.schema = schema;
    this.statement = statement;
    this.sql = sql;
  }

  /** The SELECT whose clauses hold the token at the index. */
  static Query around(Schema schema, Tokens sql, int index) {
    int start = index;
    for (int depth = 0;
        start >= 0 && !(depth == 0 && sql.is(start, "select") && !sql.isLabel(start));
        start--) {
      depth += sql.is(start, ")") && start < index ? 1 : 0;
      depth -= sql.is(start, "(") && depth > 0 ? 1 : 0;
    }
    Tokens query = sql.slice(start, sql.find(Math.max(start, 0), Set.of(";", "loop")));
    boolean combined =
        query.find(0, SET_OPERATORS) < query.size()
            || sql.isAny(start - (sql.is(start - 1, "all") ? 2 : 1), SET_OPERATORS);
    return new Query(schema, sql, start < 0 || combined ? sql.slice(0, 0) : query);
  }

  /** Whether the token is outside all of its brackets. */
  boolean isDirectlyAround(Token token) {
    int index = sql.list().indexOf(token);
    return index >= 0 && sql.find(index, Set.of()) == sql.size();
  }

  /** Whether its result has one order only, but for rows that are the same. */
  boolean isTotallyOrdered() {
    if (sql.size() == 0) {
      return false;
    }
    List<Tokens> sorted = sorted();
    List<Tokens> grouped = groups();
    if (!grouped.isEmpty()) {
      return covers(sorted, grouped) || tellsApart(sorted);
    }
    List<Tokens> shown = selected().stream().filter(item -> !isConstant(item)).toList();
    boolean tiesAreAlike = !sql.locksRows() && !sql.is(1, "into") && covers(sorted, shown);
    return tiesAreAlike || isAggregate() || tellsApart(sorted);
  }

  /** Whether the rows that an aggregate or a window goes over differ in these expressions. */
  boolean tellsApartInGroup(List<Tokens> items) {
    return tellsApart(Stream.concat(items.stream(), groups().stream()).toList());
  }

  /** Whether its groups, or else its rows, differ in these expressions. */
  boolean tellsResultsApart(List<Tokens> items) {
    return (!groups().isEmpty() && covers(items, groups())) || tellsApart(items);
  }

  /** Whether any two rows of its FROM clause differ in these expressions. */
  boolean tellsApart(List<Tokens> items) {
    Tokens from = clause("from");
    if (from.size() == 0 || (listsItsRows(from) && groups().isEmpty())) {
      return sql.size() > 0 && !callsSetReturningRoutine();
    }
    List<Source> open = sources(from);
    if (open.isEmpty()) {
      return false;
    }
    while (open.removeAll(open.stream().filter(it -> isFixed(it, items, open)).toList())) {
      // Each table that is fixed may fix others.
    }
    return open.isEmpty();
  }

  /** Whether it names one of the database's own functions that return rows, in any order. */
  boolean callsSetReturningRoutine() {
    return IntStream.range(0, sql.size())
        .anyMatch(
            i ->
                sql.is(i + 1, "(")
                    && schema.routines(sql.name(i)).stream()
                        .anyMatch(Catalog.Routine::mayReturnRows));
  }

  /** Whether the clause is just VALUES or a built-in function, whose rows come in one order. */
  private boolean listsItsRows(Tokens from) {
    boolean function = from.is(1, "(") && schema.routines(from.name(0)).isEmpty();
    return from.find(0, AFTER_SOURCE) == from.size()
        && ((function && !from.is(0, "lateral")) || from.is(0, "(", "values"));
  }

  /** None unless each is a table that the catalog knows. */
  private List<Source> sources(Tokens from) {
    var everywhere = new ArrayList<>(Mention.conjuncts(clause("where").unwrapped()));
    var sources = new ArrayList<Source>();
    if (from.find(0, Set.of("right", "full")) < from.size()) {
      return sources;
    }
    for (int start = 0; start < from.size(); start = from.find(start, AFTER_SOURCE) + 1) {
      Tokens source = from.slice(start, from.find(start, AFTER_SOURCE));
      int at = source.is(1, ".") ? 2 : 0;
      String name = source.name(at);
      var mention = new Mention(schema.table(name), source, at, false, null);
      if (!mention.table.name.equals(name)
          || mention.table.root().isEmpty()
          || mention.hasColumnList()
          || isWithQuery(name)) {
        return new ArrayList<>();
      }
      int on = source.find(0, Set.of("on"));
      List<Tokens> terms =
          Mention.conjuncts(source.slice(on + 1, source.find(on, JOIN_KINDS)).unwrapped());
      boolean outer = from.is(start - 2, "left") || from.is(start - 2, "outer");
      everywhere.addAll(outer ? List.of() : terms);
      sources.add(new Source(mention, terms));
    }
    sources.forEach(source -> source.terms.addAll(everywhere));
    return sources;
  }

  private boolean isWithQuery(String name) {
    return IntStream.range(0, statement.size())
        .anyMatch(
            i ->
                statement.name(i).equals(name)
                    && statement.isAny(i - 1, Set.of("with", "recursive", ","))
                    && (statement.is(i + 1, "(")
                        || (statement.is(i + 1, "as")
                            && statement.isAny(i + 2, Set.of("(", "materialized", "not")))));
  }

  /** Only a primary key fixes a row by sorting, since a unique one may be NULL many times. */
  private boolean isFixed(Source source, List<Tokens> items, List<Source> open) {
    Mention mention = source.mention;
    var equal = new ArrayList<String>();
    for (Tokens whole : source.terms) {
      List<Tokens> sides = whole.unwrapped().split("=");
      for (int i = 0; sides.size() == 2 && i < 2; i++) {
        if (isKnown(sides.get(1 - i), open)) {
          equal.add(mention.columnOf(sides.get(i)));
        }
      }
    }
    var known = new ArrayList<>(equal);
    items.forEach(item -> known.add(mention.columnOf(item)));
    List<String> key = mention.table.root().orElseThrow().key();
    return (!key.isEmpty() && known.containsAll(key))
        || mention.table.uniqueKeys().stream().anyMatch(equal::containsAll);
  }

  /** Whether an operand is a constant, a variable, or a column of none of the open tables. */
  private static boolean isKnown(Tokens operand, List<Source> open) {
    Tokens value = operand.unwrapped();
    if (value.is(value.size() - 2, "::")) {
      return isKnown(value.slice(0, value.size() - 2), open);
    }
    return (value.size() == 1 || (value.size() == 3 && value.is(1, ".")))
        && open.stream().noneMatch(it -> it.mention.table.hasColumn(it.mention.columnOf(value)));
  }

  static boolean isConstant(Tokens item) {
    return item.size() == 1 && !item.is(0, Token.Kind.SYMBOL) && item.name(0).isEmpty();
  }

  private boolean isAggregate() {
    Tokens list = selectList();
    return !list.has("select")
        && !list.has("over")
        && IntStream.range(0, list.size())
            .anyMatch(i -> list.isAny(i, AGGREGATES) && list.is(i + 1, "("));
  }

  boolean mayHaveFrom() {
    return sql.size() == 0 || clause("from").size() > 0;
  }

  List<Tokens> sorted() {
    return resolved(OrderBy.items(sql));
  }

  List<Tokens> groups() {
    return resolved(clause("group").from(1).split(","));
  }

  private Tokens selectList() {
    return sql.slice(sql.is(1, "distinct") ? 2 : 1, sql.find(0, AFTER_LIST));
  }

  /** The expressions of the select list, without their names. */
  List<Tokens> selected() {
    return selectList().split(",").stream()
        .map(item -> item.slice(0, item.find(0, Set.of("as"))))
        .toList();
  }

  /** Items, with the select list's expression in place of its position or its name. */
  private List<Tokens> resolved(List<Tokens> items) {
    List<Tokens> named = selectList().split(",");
    List<Tokens> expressions = selected();
    boolean starred = named.stream().anyMatch(item -> item.is(item.size() - 1, "*"));
    return items.stream()
        .map(
            item ->
                IntStream.range(0, item.size() == 1 ? named.size() : 0)
                    .filter(
                        i ->
                            (item.text().equals(Integer.toString(i + 1)) && !starred)
                                || (!item.name(0).isEmpty()
                                    && item.name(0)
                                        .equals(named.get(i).name(named.get(i).size() - 1))))
                    .mapToObj(expressions::get)
                    .findFirst()
                    .orElse(item))
        .toList();
  }

  private Tokens clause(String word) {
    int start = sql.find(0, Set.of(word));
    while (sql.isComparison(start) || sql.is(start - 1, "within", "group")) {
      start = sql.find(start + 1, Set.of(word));
    }
    return sql.slice(start + 1, sql.find(start + 1, AFTER_CLAUSE));
  }

  private static boolean covers(List<Tokens> items, List<Tokens> wanted) {
    List<String> texts = items.stream().map(item -> item.unwrapped().canonical()).toList();
    return wanted.stream().allMatch(item -> texts.contains(item.unwrapped().canonical()));
  }
}
