package reprise.postgres.analysis.effects;

import java.util.regex.Pattern;
import reprise.model.Outcome;
import reprise.model.Statement;
import reprise.postgres.analysis.tables.Table;

/**
 * Whether a statement may fail on some rows, and leaves it to the plan and the rows' order whether
 * it comes to those. Anything may fail on some value, unless it is known not to.
 */
public final class BadRows {
  private static final Pattern ERRORS = Pattern.compile("(21|22|P0).*");

  /** The rows on which it does something that may fail. */
  private enum Reach {
    NONE,
    SEVERAL_ROWS,
    /** Also rows that it has no use for. */
    SPARE_ROWS;

    static Reach of(boolean spare) {
      return spare ? SPARE_ROWS : SEVERAL_ROWS;
    }

    Reach or(Reach other) {
      return compareTo(other) < 0 ? other : this;
    }
  }

  /** What may fail on the rows of one level of a statement. */
  public static final class Risk {
    private Reach reach = Reach.NONE;

    /** What it adds to that if it has a float parameter, to which numeric columns are cast. */
    private Reach besideFloats = Reach.NONE;

    /** What counts even if a key picks its row, since a scan tests cheaper conditions first. */
    private Reach beforeKeys = Reach.NONE;

    public void mayFail(boolean spare) {
      reach = reach.or(Reach.of(spare));
    }

    public void mayFailBesideFloats(boolean spare) {
      besideFloats = besideFloats.or(Reach.of(spare));
    }

    public void mayFailBeforeKeys(boolean spare) {
      beforeKeys = beforeKeys.or(Reach.of(spare));
    }
  }

  private final Risk all = new Risk();

  /** Whether a plan can spare it rows. One condition on one table meets every row. */
  private boolean shields;

  /** Whether it is an error that a row's values can cause in a query. */
  public static boolean mayCause(Outcome outcome) {
    return outcome.failed() && ERRORS.matcher(outcome.sqlState()).matches();
  }

  /** Whether another plan or order of rows may decide if it fails, or with which error. */
  public boolean mayDecide(Statement statement, Outcome captured) {
    Reach reach =
        Table.hasFloat(statement.parameterTypes()) ? all.reach.or(all.besideFloats) : all.reach;
    return captured.failed()
        ? reach != Reach.NONE && mayCause(captured)
        : reach == Reach.SPARE_ROWS && shields;
  }

  public boolean mayFail() {
    return all.reach != Reach.NONE;
  }

  /** Notes code that raises messages for as many rows as the server runs it on. */
  public void raisesOnSpareRows() {
    all.mayFail(true);
    shields = true;
  }

  public void shield() {
    shields = true;
  }

  /** Once all of the statement has been followed. */
  public void judge(int accesses) {
    shields |= accesses > 1;
  }

  /** Takes a whole level. Returns whether that may fail on several rows. */
  public boolean include(Risk level, boolean hasOneOrder) {
    all.reach = all.reach.or(level.beforeKeys);
    if (hasOneOrder) {
      return false;
    }
    all.reach = all.reach.or(level.reach);
    all.besideFloats = all.besideFloats.or(level.besideFloats);
    return level.reach != Reach.NONE;
  }
}
