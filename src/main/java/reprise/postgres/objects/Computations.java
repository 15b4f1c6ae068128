package reprise.postgres.objects;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Token;

/**
 * What a statement does with its columns' values. Anything may fail on some value, unless it is
 * known not to.
 */
final class Computations {
  private static final long BIGINT = 20;
  private static final long OID = 26;
  private static final long JSON = 114;
  private static final long MACADDR8 = 774;
  private static final long INT_ARRAY = 1007;
  private static final long NUMERIC = 1700;
  private static final Set<Long> TIMES = Set.of(1082L, 1114L, 1184L);
  private static final Set<Long> ADD_UP_TO_A_LIMIT = Set.of(700L, 701L, 790L, 1186L);

  private static final Set<String> COMPARISONS = Tokens.words("= <> != < <= > >= ( ) [ ] , . ;");
  private static final Set<String> SAFE_CASTS = Tokens.words("text varchar character bpchar");
  private static final Set<String> SAFE_CALLS =
      Tokens.words(
          "select distinct where having on using by and or not when then else between row"
              + " over filter values returning count sum avg min max coalesce nullif greatest least"
              + " lower upper conflict");
  private static final Set<String> TAKE_MANY_ROWS =
      Tokens.words("in exists any all some from join as materialized lateral array union");
  private static final Set<String> WORD_OPERATORS = Tokens.words("at overlaps");
  private static final Set<String> TAKE_SPECIFIERS =
      Tokens.words("like ilike similar escape zone limit offset fetch ~ ~* !~ !~* ~~ ~~* !~~ !~~*");
  private static final Set<String> BEFORE_TERM =
      Tokens.words("select where on having and or when then else by set returning");
  private static final Set<String> GIVE_ONE_TYPE =
      Tokens.words("coalesce greatest least nullif case union intersect except array in");
  private static final Set<String> MAKE_TIMES =
      Tokens.words("now current_timestamp localtimestamp timestamp timestamptz");

  private final Schema schema;
  private final Tokens sql;
  private final List<Mention> tables;
  private final Set<Long> types;

  Computations(Schema schema, Tokens sql, List<Mention> tables) {
    this.schema = schema;
    this.sql = sql;
    this.tables = tables;
    types =
        IntStream.range(0, sql.size())
            .mapToObj(this::columnsAt)
            .flatMap(List::stream)
            .map(Catalog.Column::type)
            .collect(Collectors.toSet());
  }

  /** Whether a subquery that must not return two rows begins here. */
  boolean isOneValueQuery(int index) {
    return sql.is(index - 1, "(", "select") && !sql.isAny(index - 2, TAKE_MANY_ROWS);
  }

  boolean isColumn(int index) {
    String name = sql.name(index);
    return !name.isEmpty()
        && !sql.is(index + 1, "(")
        && !sql.is(index + 1, ".")
        && !sql.is(index - 1, "::")
        && (sql.has("as", name)
            || tables.stream()
                .anyMatch(it -> it.table.parts.isEmpty() || it.table.hasColumn(name)));
  }

  /** Whether a float parameter beside the column would have it cast. */
  boolean isNumeric(int column) {
    return has(column, NUMERIC);
  }

  /** Whether the column is part of a pattern, a time zone or a count of rows. */
  boolean isSpecifier(int column) {
    int at = column;
    while (at >= 0 && !sql.isAny(at, BEFORE_TERM) && !sql.isAny(at, TAKE_SPECIFIERS)) {
      at--;
    }
    return sql.isAny(at, TAKE_SPECIFIERS);
  }

  boolean mayFail(int column) {
    return isComputedOn(column) || columnsAt(column).stream().anyMatch(this::isComputedUnseen);
  }

  /** The implicit casts that reject some values, and columns that are computed as they are read. */
  private boolean isComputedUnseen(Catalog.Column column) {
    long type = column.type();
    if (type == NUMERIC) {
      return types.stream().anyMatch(Table.FLOATS::contains)
          || sql.hasAny(Builtins.MAKE_FLOATS)
          || (!column.deterministic() && IntStream.range(0, sql.size()).anyMatch(this::isCall))
          || column.derived();
    }
    boolean mixed =
        TIMES.contains(type)
            ? types.stream().filter(TIMES::contains).count() > 1
                || (type != 1184 && sql.hasAny(MAKE_TIMES))
            : type == MACADDR8;
    return column.derived()
        || (type == BIGINT && (types.contains(OID) || sql.has("oid")))
        || (mixed && sql.hasAny(GIVE_ONE_TYPE));
  }

  /** Whether an operator, a cast or a function takes the column, or brackets that hold it. */
  private boolean isComputedOn(int column) {
    int before = sql.lead(column);
    int after = column + 1;
    while (!isOperator(before, column) && !isOperator(after, column)) {
      int open = openerOf(before);
      if (open < 0 || sql.is(open + 1, "select")) {
        return false;
      }
      if (isCall(open - 1)) {
        return !sql.isAny(sql.lead(open - 1), Set.of("into", "copy"));
      }
      if (sql.isAny(open - 1, Set.of("sum", "avg"))
          && ADD_UP_TO_A_LIMIT.stream().anyMatch(type -> has(column, type))) {
        return true;
      }
      before = sql.name(open - 1).isEmpty() ? open - 1 : open - 2;
      after = sql.find(open + 1, Set.of()) + 1;
    }
    return true;
  }

  private boolean isCall(int index) {
    return !sql.name(index).isEmpty()
        && sql.is(index + 1, "(")
        && !sql.isAny(index, SAFE_CALLS)
        && !sql.isAny(index, TAKE_MANY_ROWS);
  }

  /** Whether the token is an operator that may fail on a value of the column. */
  private boolean isOperator(int index, int column) {
    if (!sql.is(index, Token.Kind.SYMBOL)) {
      return index > column && sql.isAny(index, WORD_OPERATORS);
    }
    String symbol = sql.get(index).text();
    return !schema.routines(symbol).isEmpty()
        || switch (symbol) {
          case "*" ->
              !sql.isAny(index - 1, Set.of("select", "returning", ",", "."))
                  && !sql.is(index + 1, "from");
          case "::" -> !sql.isAny(index + 1, SAFE_CASTS);
          case "||" -> !columnsAt(column).stream().allMatch(KeyValues::canPlace);
          case "->", "->>" -> has(column, JSON);
          case "@>", "<@", "&&" -> has(column, INT_ARRAY);
          default -> !COMPARISONS.contains(symbol);
        };
  }

  private boolean has(int column, long type) {
    return columnsAt(column).stream().anyMatch(it -> it.type() == type);
  }

  private List<Catalog.Column> columnsAt(int index) {
    String name = sql.name(index);
    return tables.stream()
        .filter(it -> it.table.hasColumn(name))
        .flatMap(it -> it.table.parts.stream())
        .flatMap(part -> part.columns().stream())
        .filter(column -> column.name().equals(name))
        .toList();
  }

  /** The bracket that is open just after the index, or -1. */
  private int openerOf(int index) {
    int at = index;
    for (int depth = 0; at >= 0 && !(depth == 0 && sql.is(at, "(")); at--) {
      depth += sql.is(at, ")") ? 1 : sql.is(at, "(") ? -1 : 0;
    }
    return at;
  }
}
