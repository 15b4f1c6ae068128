package reprise.postgres.objects;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.model.Outcome;
import reprise.model.Statement;
import reprise.postgres.server.Database;
import reprise.postgres.text.Tokens;

/**
 * Whether a statement may fail on some rows, and leaves it to the plan and the rows' order whether
 * it comes to those.
 */
public final class BadRows {
  private static final Pattern ERRORS = Pattern.compile("(21|22|P0).*");
  private static final Set<String> STOPS_EARLY = Tokens.words("limit fetch into");
  private static final Set<String> SHIELDS = Tokens.words("and or having min max");
  private static final Set<String> BEFORE_CONDITIONS = Tokens.words("from where using");
  private static final Set<String> AFTER_CONDITIONS = Tokens.words("group order returning");

  /** The rows on which it does something that may fail. */
  private enum Reach {
    NONE,
    SEVERAL_ROWS,
    /** Also rows that it has no use for. */
    SPARE_ROWS;

    Reach or(Reach other) {
      return compareTo(other) < 0 ? other : this;
    }
  }

  private Reach reach = Reach.NONE;

  /** What it adds to that if it has a float parameter, to which numeric columns are cast. */
  private Reach besideFloats = Reach.NONE;

  /** Whether a plan can spare it rows. One condition on one table meets every row. */
  private boolean shields;

  /** Whether it is an error that a row's values can cause in a query. */
  public static boolean mayCause(Outcome outcome) {
    return outcome.failed() && ERRORS.matcher(outcome.sqlState()).matches();
  }

  /** Whether another plan or order of rows may decide if it fails, or with which error. */
  public boolean mayDecide(Statement statement, Outcome captured) {
    Reach all =
        besideFloats != Reach.NONE && Table.hasFloat(statement.parameterTypes())
            ? reach.or(besideFloats)
            : reach;
    return captured.failed()
        ? all != Reach.NONE && mayCause(captured)
        : all == Reach.SPARE_ROWS && shields;
  }

  boolean mayFail() {
    return reach != Reach.NONE;
  }

  /** {@code nested} is true in the database's own code, which a plan may merge with its caller. */
  void statement(Schema schema, Tokens sql, List<Mention> tables, boolean nested) {
    boolean query = sql.is(0, "select") || sql.is(0, "with");
    boolean stops = query && (nested || sql.hasAny(STOPS_EARLY));
    shields |= stops || sql.hasAny(SHIELDS) || sql.has("(", "select");
    if (tables.isEmpty() || (tables.size() == 1 && sql.has("insert", "into"))) {
      return;
    }
    boolean keyed =
        tables.size() == 1
            && tables.getFirst().selectsOneRow(sql.from(sql.find(0, Set.of("where"))));
    var computations = new Computations(schema, sql, tables);
    int conditions = sql.find(0, BEFORE_CONDITIONS);
    int afterConditions = sql.find(conditions, AFTER_CONDITIONS);
    int innerUntil = 0;
    for (int i = 0; i < sql.size(); i++) {
      boolean inner = i > 0 && sql.is(i, "select");
      innerUntil = inner && i >= innerUntil ? sql.find(i, Set.of()) : innerUntil;
      boolean spare = stops || i < innerUntil || (i > conditions && i < afterConditions);
      Reach here = spare ? Reach.SPARE_ROWS : Reach.SEVERAL_ROWS;
      boolean column = computations.isColumn(i);
      boolean fails = column ? computations.mayFail(i) : computations.isOneValueQuery(i);
      // A scan tests cheaper conditions first, and a pattern alone costs no more than a key.
      if (column && computations.isSpecifier(i)) {
        reach = reach.or(here);
      } else if ((fails || (column && computations.isNumeric(i)))
          && !keyed
          && !Query.around(schema, sql, i).tellsApart(List.of())) {
        reach = fails ? reach.or(here) : reach;
        besideFloats = besideFloats.or(here);
      }
    }
  }

  /** A table's policies are conditions of each statement on it. */
  void policies(Schema schema, Table table, String policies) {
    for (Tokens policy : Tokens.of(policies).split(";")) {
      Tokens sql =
          Tokens.of("SELECT FROM %s WHERE %s".formatted(Database.quote(table.name), policy.text()));
      statement(schema, sql, List.of(new Mention(table, sql, 2, true, null)), true);
    }
  }

  /** Once all of the statement has been followed. */
  void judge(int accesses) {
    shields |= accesses > 1;
  }
}
