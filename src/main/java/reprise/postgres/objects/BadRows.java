package reprise.postgres.objects;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.model.Outcome;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Token;

/**
 * Finds the statements that may fail on some rows, and leave it to the plan and the rows' order
 * whether they come to those. Whatever is done with a column may fail, unless it is known not to.
 */
public final class BadRows {
  private static final Pattern ERRORS = Pattern.compile("(21|22|P0).*");
  private static final Set<String> SAFE_SYMBOLS =
      Tokens.words("= <> != < <= > >= ( ) [ ] , . ; || -> ->> @> <@ &&");
  private static final Set<String> SAFE_CASTS = Tokens.words("text varchar character bpchar");
  private static final Set<String> SAFE_CALLS =
      Tokens.words(
          "select distinct where having on using by and or not when then else between row"
              + " over filter values returning count sum avg min max coalesce nullif greatest least"
              + " lower upper conflict");
  private static final Set<String> TAKE_MANY_ROWS =
      Tokens.words("in exists any all some from join as materialized lateral array union");
  private static final Set<String> STOPS_EARLY = Tokens.words("limit fetch into");
  private static final Set<String> SHIELDS = Tokens.words("and or having min max");
  private static final Set<String> BEFORE_CONDITIONS = Tokens.words("from where using");
  private static final Set<String> AFTER_CONDITIONS = Tokens.words("group order returning");

  private final Effects effects;
  private final Schema schema;
  private boolean computesOnSpareRows;
  private boolean shields;

  BadRows(Effects effects, Schema schema) {
    this.effects = effects;
    this.schema = schema;
  }

  /** Whether it is an error that a row's values can cause in a query. */
  public static boolean mayCause(Outcome outcome) {
    return outcome.failed() && ERRORS.matcher(outcome.sqlState()).matches();
  }

  /** {@code nested} is true in the database's own code, which a plan may merge with its caller. */
  void statement(Tokens sql, List<Mention> tables, boolean nested) {
    boolean query = sql.is(0, "select") || sql.is(0, "with");
    boolean stops = query && (nested || sql.hasAny(STOPS_EARLY));
    shields |= stops || sql.hasAny(SHIELDS) || sql.has("(", "select");
    if (tables.isEmpty() || (tables.size() == 1 && searchesNoRows(sql, tables.getFirst()))) {
      return;
    }
    int conditions = sql.find(0, BEFORE_CONDITIONS);
    int afterConditions = sql.find(conditions, AFTER_CONDITIONS);
    int innerUntil = 0;
    for (int i = 0; i < sql.size(); i++) {
      boolean inner = i > 0 && sql.is(i, "select");
      innerUntil = inner && i >= innerUntil ? sql.find(i, Set.of()) : innerUntil;
      boolean oneValue = inner && sql.is(i - 1, "(") && !sql.isAny(i - 2, TAKE_MANY_ROWS);
      if ((oneValue || (isColumn(sql, i, tables) && isComputedOn(sql, i)))
          && !Query.around(schema, sql, i).tellsApart(List.of())) {
        effects.computesOnRows = true;
        computesOnSpareRows |= stops || i < innerUntil || (i > conditions && i < afterConditions);
      }
    }
  }

  /** Once all of the statement has been followed. One condition on one table meets every row. */
  void judge() {
    effects.maySkipBadRows = computesOnSpareRows && (shields || effects.accesses.size() > 1);
  }

  private static boolean searchesNoRows(Tokens sql, Mention only) {
    return sql.has("insert", "into") || only.selectsOneRow(sql.from(sql.find(0, Set.of("where"))));
  }

  private static boolean isColumn(Tokens sql, int index, List<Mention> tables) {
    String name = sql.name(index);
    return !name.isEmpty()
        && !sql.is(index + 1, "(")
        && !sql.is(index + 1, ".")
        && !sql.is(index - 1, "::")
        && (sql.has("as", name)
            || tables.stream()
                .anyMatch(it -> it.table.parts.isEmpty() || it.table.hasColumn(name)));
  }

  /** Whether an operator, a cast or a function takes the column, or brackets that hold it. */
  private static boolean isComputedOn(Tokens sql, int column) {
    int before = sql.lead(column);
    int after = column + 1;
    while (!mayFail(sql, before) && !mayFail(sql, after)) {
      int open = openerOf(sql, before);
      if (open < 0 || sql.is(open + 1, "select")) {
        return false;
      }
      boolean named = !sql.name(open - 1).isEmpty();
      if (named && !sql.isAny(open - 1, SAFE_CALLS) && !sql.isAny(open - 1, TAKE_MANY_ROWS)) {
        return !sql.isAny(sql.lead(open - 1), Set.of("into", "copy"));
      }
      before = named ? open - 2 : open - 1;
      after = sql.find(open + 1, Set.of()) + 1;
    }
    return true;
  }

  private static boolean mayFail(Tokens sql, int index) {
    boolean star =
        sql.is(index, "*")
            && (sql.isAny(index - 1, Set.of("select", "returning", ",", "."))
                || sql.is(index + 1, "from"));
    return sql.is(index, Token.Kind.SYMBOL)
        && !star
        && !sql.isAny(index, SAFE_SYMBOLS)
        && !(sql.is(index, "::") && sql.isAny(index + 1, SAFE_CASTS));
  }

  /** The bracket that is open just after the index, or -1. */
  private static int openerOf(Tokens sql, int index) {
    int at = index;
    for (int depth = 0; at >= 0 && !(depth == 0 && sql.is(at, "(")); at--) {
      depth += sql.is(at, ")") ? 1 : sql.is(at, "(") ? -1 : 0;
    }
    return at;
  }
}
