package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.text.Tokens;

/** A place where a statement names a table, and what the clauses around it say of its rows. */
final class Mention {
  private static final int MAX_KEYS = 1000;
  private static final Set<String> AFTER_WHERE =
      Tokens.words(
          "group having window order limit offset fetch for returning union intersect except"
              + " into on loop ;");
  private static final Set<String> NOT_ALIAS =
      Tokens.words(
          "where set join inner left right full cross natural on using order group limit for"
              + " values select default overriding returning union intersect except offset fetch"
              + " having window from to tablesample into loop with");
  private static final Set<String> BEFORE_STAR = Tokens.words("select distinct all returning , .");
  private static final Set<String> AFTER_STAR = Tokens.words("from into ,");
  private static final Set<String> ROW_VERSIONS = Tokens.words("old new");
  private static final Set<String> STARTS_QUERY = Tokens.words("select insert update delete merge");

  final Table table;
  private final Tokens sql;
  private final int at;
  final String alias;
  private final int afterAlias;
  private final List<Catalog.Column> key;
  private final boolean nested;
  private final @Nullable Table triggeredBy;

  /**
   * @param nested true inside a routine or view, where parameters are not the client's
   * @param triggeredBy the table whose rows NEW and OLD are
   */
  Mention(Table table, Tokens sql, int at, boolean nested, @Nullable Table triggeredBy) {
    this.table = table;
    this.sql = sql;
    this.at = at;
    this.nested = nested;
    this.triggeredBy = triggeredBy;
    boolean bracketed = sql.is(at + 1, ")") && sql.is(sql.lead(at) + 1, "only", "(");
    int afterName = bracketed || sql.is(at + 1, "*") ? at + 2 : at + 1;
    int next = sql.is(afterName, "as") ? afterName + 1 : afterName;
    boolean aliased = !sql.name(next).isEmpty() && !sql.isAny(next, NOT_ALIAS);
    alias = aliased ? sql.name(next) : sql.name(at);
    afterAlias = aliased ? next + 1 : afterName;
    key = sql.name(at).equals(table.name) ? table.key() : List.of();
  }

  /** Whether a WHERE, or nothing, comes next, so that no other table shares its conditions. */
  boolean standsAlone() {
    return afterAlias >= sql.size()
        || sql.is(afterAlias, "where")
        || sql.is(afterAlias, ")")
        || (sql.isAny(afterAlias, AFTER_WHERE) && !sql.is(afterAlias, "on"));
  }

  /** The clauses from here to the end of this query. */
  Tokens rest() {
    return sql.slice(afterAlias, sql.find(afterAlias, Set.of(";", "returning")));
  }

  /** The columns that the statement reads anywhere. */
  long columnsUsed() {
    for (int i = 0; i < sql.size(); i++) {
      boolean star =
          sql.is(i, "*") && (sql.isAny(i - 1, BEFORE_STAR) || sql.isAny(i + 1, AFTER_STAR));
      boolean wholeRow = (i < at || i >= afterAlias) && isWholeRow(sql, i);
      if (star || wholeRow || sql.is(i, "natural") || sql.is(i, "table") || sql.is(i, "copy")) {
        return Table.ALL;
      }
    }
    return columnsIn(sql) | Table.EXISTENCE;
  }

  /** The columns that a part of the statement may name, by their own names or by others. */
  long columnsIn(Tokens part) {
    boolean renamed = hasColumnList() && !sql.isAny(sql.lead(at), Set.of("into", "copy"));
    return renamed || isInNamedJoin() ? Table.ALL : table.mentioned(part);
  }

  /** The columns of a RETURNING clause. */
  long columnsReturned() {
    Tokens returned = sql.from(sql.find(afterAlias, Set.of("returning")));
    return returned.has("*")
            || IntStream.range(0, returned.size()).anyMatch(i -> isWholeRow(returned, i))
        ? Table.ALL
        : table.mentioned(returned);
  }

  /** A function of a row can be called as if it were a column. */
  private boolean isWholeRow(Tokens part, int index) {
    if (part.isAny(index, ROW_VERSIONS) && !part.is(index + 1, ".") && sql.has("returning")) {
      return true;
    }
    return part.name(index).equals(alias)
        && !part.is(index - 1, "of")
        && !(part.is(index + 1, ".") && table.hasColumn(part.name(index + 2)));
  }

  /**
   * As in {@code (t JOIN u ON true) j}, whose name stands for whole rows and may rename columns.
   */
  private boolean isInNamedJoin() {
    for (int i = at - 1, depth = 0; i >= 0 && !(depth == 0 && sql.isAny(i, STARTS_QUERY)); i--) {
      if (depth == 0 && sql.is(i, "(")) {
        int next = sql.find(i + 1, Set.of()) + 1;
        if (sql.inside(i).has("join") && !sql.name(next).isEmpty() && !sql.isAny(next, NOT_ALIAS)) {
          return true;
        }
      } else {
        depth += sql.is(i, ")") ? 1 : sql.is(i, "(") ? -1 : 0;
      }
    }
    return false;
  }

  /** What an UPDATE sets. */
  Assignments assignments() {
    return new Assignments(sql.slice(afterAlias + 1, sql.find(afterAlias, Set.of(";"))));
  }

  /** The WHERE clause of an UPDATE, or all that follows its assignments if it joins. */
  Tokens updateConditions() {
    int end = sql.find(afterAlias, Assignments.AFTER);
    return sql.slice(end, sql.find(end, Set.of(";", "returning")));
  }

  /** The rows that the WHERE at the start of these clauses confines a lone table to. */
  Rows selected(Tokens clauses) {
    if (key.isEmpty() || !clauses.is(0, "where")) {
      return Rows.ANY;
    }
    List<Tokens> terms = conjuncts(clauses.slice(1, clauses.find(1, AFTER_WHERE)).unwrapped());
    List<List<Rows.Value>> keys = List.of(List.of());
    for (Catalog.Column column : key) {
      List<Rows.Value> values = allowed(terms, column);
      if (values.isEmpty() || keys.size() * values.size() > MAX_KEYS) {
        return range(terms);
      }
      keys =
          keys.stream()
              .flatMap(
                  head ->
                      values.stream().map(v -> Stream.concat(head.stream(), Stream.of(v)).toList()))
              .toList();
    }
    return new Rows.Keys(keys);
  }

  /** Whether the WHERE at the start of these clauses fixes a primary or unique key. */
  boolean selectsOneRow(Tokens clauses) {
    Tokens where = clauses.slice(1, clauses.find(1, AFTER_WHERE)).unwrapped();
    if (!clauses.is(0, "where")) {
      return false;
    }
    List<Tokens> terms = conjuncts(where);
    List<String> fixed =
        table.all(Catalog.Relation::columns).stream()
            .filter(column -> allowed(terms, column).size() == 1)
            .map(Catalog.Column::name)
            .toList();
    return table.uniqueKeys().stream().anyMatch(fixed::containsAll);
  }

  /** The columns that an INSERT or COPY names, or all of them in their order. */
  List<String> insertedColumns() {
    if (hasColumnList()) {
      return sql.inside(afterAlias).split(",").stream().map(column -> column.name(0)).toList();
    }
    return table.all(Catalog.Relation::columns).stream().map(Catalog.Column::name).toList();
  }

  /** An INSERT's rows of expressions. Empty if they come from a query or from COPY. */
  List<List<Tokens>> insertedRows() {
    int values = hasColumnList() ? sql.find(afterAlias + 1, Set.of()) + 1 : afterAlias;
    values += sql.is(values, "overriding", "system") ? 3 : 0;
    if (sql.is(values, "default", "values")) {
      return List.of(List.of());
    }
    if (!sql.is(values, "values")) {
      return List.of();
    }
    Tokens rows = sql.slice(values + 1, sql.find(values, Set.of("on", "returning", ";")));
    List<Tokens> tuples = rows.split(",");
    return tuples.stream().allMatch(row -> row.is(0, "(") && row.inside(0).size() == row.size() - 2)
        ? tuples.stream().map(row -> row.inside(0).split(",")).toList()
        : List.of();
  }

  /** Whether an INSERT may leave a column to its default. */
  boolean mayOmit(Catalog.Column column) {
    int index = insertedColumns().indexOf(column.name());
    List<List<Tokens>> rows = insertedRows();
    if (index < 0 || sql.has("overriding", "user") || sql.has("merge")) {
      return true;
    }
    return rows.isEmpty()
        ? !hasColumnList() && !sql.is(0, "copy")
        : rows.stream().anyMatch(row -> index >= row.size() || row.get(index).is(0, "default"));
  }

  /** Whether some of an INSERT's rows give a column a value. */
  boolean givesSometimes(Catalog.Column column) {
    int index = insertedColumns().indexOf(column.name());
    return index >= 0
        && insertedRows().stream()
            .anyMatch(row -> index < row.size() && !row.get(index).is(0, "default"));
  }

  Rows insertedKeys() {
    return inserted(key.stream().map(Catalog.Column::name).toList(), key);
  }

  /** The values that an INSERT gives some of its columns, as keys of the given types. */
  Rows inserted(List<String> names, List<Catalog.Column> types) {
    List<List<Tokens>> rows = insertedRows();
    if (names.isEmpty()
        || rows.isEmpty()
        || table.root().isEmpty()
        || !sql.name(at).equals(table.name)) {
      return Rows.ANY;
    }
    List<String> given = insertedColumns();
    var keys = new ArrayList<List<Rows.Value>>();
    for (List<Tokens> row : rows) {
      var values = new ArrayList<Rows.Value>();
      for (int i = 0; i < names.size(); i++) {
        int index = given.indexOf(names.get(i));
        boolean omitted = index < 0 || index >= row.size() || row.get(index).is(0, "default");
        values.add(omitted ? fill(names.get(i)) : constant(row.get(index), types.get(i)));
      }
      keys.add(values);
    }
    return new Rows.Keys(keys);
  }

  private Rows.Value fill(String column) {
    return table.all(Catalog.Relation::columns).stream()
        .filter(candidate -> candidate.name().equals(column))
        .map(candidate -> Writes.sequenceOf(candidate.fill()))
        .filter(sequence -> !sequence.isEmpty())
        .<Rows.Value>map(Rows.Drawn::new)
        .findFirst()
        .orElse(Rows.Value.UNKNOWN);
  }

  boolean hasColumnList() {
    return sql.is(afterAlias, "(")
        && !sql.isAny(afterAlias + 1, Set.of("select", "with", "values"));
  }

  /** Splits at each AND but those of BETWEEN. Beside an OR, no term need hold. */
  static List<Tokens> conjuncts(Tokens where) {
    var terms = new ArrayList<Tokens>();
    if (where.find(0, Set.of("or")) < where.size()) {
      return terms;
    }
    for (int from = 0; from < where.size(); ) {
      int end = where.find(from, Set.of("and", "between"));
      if (where.is(end, "between")) {
        end = where.find(where.find(end, Set.of("and")) + 1, Set.of("and"));
      }
      terms.add(where.slice(from, end));
      from = end + 1;
    }
    return terms;
  }

  /** The values that a term confines a column to, or none. */
  private List<Rows.Value> allowed(List<Tokens> terms, Catalog.Column column) {
    for (Tokens whole : terms) {
      Tokens term = whole.unwrapped();
      int operator = term.find(0, Set.of("=", "in"));
      if (!columnAt(term, operator).equals(column.name())) {
        continue;
      }
      Tokens right = term.from(operator + 1);
      List<Tokens> operands =
          term.is(operator, "=")
              ? List.of(right)
              : right.inside(0).size() == right.size() - 2 ? right.inside(0).split(",") : List.of();
      if (!operands.isEmpty() && operands.stream().allMatch(this::isOneValue)) {
        return operands.stream().map(operand -> constant(operand, column)).toList();
      }
    }
    return List.of();
  }

  private Rows range(List<Tokens> terms) {
    Catalog.Column head = key.getFirst();
    List<Rows.Value> equal = allowed(terms, head);
    if (equal.size() == 1) {
      return new Rows.Range(equal.getFirst(), equal.getFirst());
    }
    if (KeyValues.Family.of(head).orElseThrow() != KeyValues.Family.INTEGER) {
      return Rows.ANY;
    }
    Rows.Value low = new Rows.Literal(Long.toString(Long.MIN_VALUE));
    Rows.Value high = new Rows.Literal(Long.toString(Long.MAX_VALUE));
    for (Tokens term : terms) {
      int operator = term.find(0, Set.of("between", ">", ">=", "<", "<="));
      if (columnAt(term, operator).equals(head.name())) {
        Tokens right = term.from(operator + 1);
        int and = right.find(0, Set.of("and"));
        if (term.is(operator, "between")) {
          return new Rows.Range(
              constant(right.slice(0, and), head), constant(right.from(and + 1), head));
        } else if (term.isAny(operator, Set.of(">", ">="))) {
          low = constant(right, head);
        } else {
          high = constant(right, head);
        }
      }
    }
    return new Rows.Range(low, high);
  }

  /** The column of this table that an expression may be, or empty. */
  String columnOf(Tokens expression) {
    Tokens plain = expression.unwrapped();
    return columnAt(plain, plain.size());
  }

  /** The column of this table that the first {@code length} tokens are, or empty. */
  private String columnAt(Tokens term, int length) {
    boolean qualified = length == 3 && term.name(0).equals(alias) && term.is(1, ".");
    return length == 1 || qualified ? term.name(length - 1) : "";
  }

  /** Whether an operand is the same for every row: a constant, a parameter or a variable. */
  private boolean isOneValue(Tokens operand) {
    Tokens value = operand.slice(0, operand.find(0, Set.of("::"))).unwrapped();
    boolean castOnly = operand.size() - operand.find(0, Set.of("::")) <= 2;
    if (value.size() == 3 && value.is(1, ".")) {
      return castOnly && nested && isTriggerRow(value);
    }
    if (value.size() == 3 && value.is(1, "::")) {
      return castOnly && isOneValue(value);
    }
    boolean variable =
        nested && !table.hasColumn(value.name(0)) && sql.find(0, Set.of("select")) < 2;
    return castOnly && value.size() == 1 && (value.name(0).isEmpty() || variable);
  }

  private Rows.Value constant(Tokens operand, Catalog.Column column) {
    Set<String> casts = KeyValues.Family.of(column).map(KeyValues.Family::casts).orElse(Set.of());
    Tokens value = operand.unwrapped();
    if (value.is(value.size() - 2, "::") && value.isAny(value.size() - 1, casts)) {
      return constant(value.slice(0, value.size() - 2), column);
    }
    if (value.size() == 3 && isTriggerRow(value)) {
      return new Rows.Unknown(vouchesFor(value.name(2)));
    }
    if (value.size() != 1) {
      return Rows.Value.UNKNOWN;
    }
    return switch (value.get(0).kind()) {
      case PARAMETER ->
          nested ? Rows.Value.UNKNOWN : new Rows.Parameter(value.get(0).parameterNumber() - 1);
      case NUMBER, STRING -> new Rows.Literal(value.get(0).text());
      default -> Rows.Value.UNKNOWN;
    };
  }

  private boolean isTriggerRow(Tokens value) {
    return triggeredBy != null && value.isAny(0, Set.of("new", "old")) && value.is(1, ".");
  }

  private boolean vouchesFor(String column) {
    return triggeredBy != null
        && triggeredBy.all(Catalog.Relation::foreignKeys).stream()
            .anyMatch(key -> key.parent().equals(table.name) && key.columns().contains(column));
  }
}
