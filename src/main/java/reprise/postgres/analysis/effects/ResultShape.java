package reprise.postgres.analysis.effects;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.postgres.analysis.tables.Scale;
import reprise.postgres.analysis.tables.Table;

/** What a statement's text decides about the rows that it returns. */
public final class ResultShape {
  public boolean oneRow;

  /** Only the number of its rows is defined. */
  public boolean anyRows;

  /** Whether its result is one row, or has one order only. */
  public boolean totallyOrdered;

  /** It is proved to promise no order. */
  public boolean orderOpen;

  /**
   * Whether it has one row at most, or lists its rows, so that a row limit always does the same.
   */
  public boolean leavesNoChoice;

  /** Null unless it is a query whose columns have no say in which rows it has. */
  public @Nullable ResultParts parts;

  /** It adds values up, which for floating-point ones depends on their order. */
  public boolean sums;

  /** Some of those have unknown types. Otherwise only a parameter can make them floats. */
  public boolean sumsUntyped;

  /** It depends on the order of rows in an execution whose arguments make one of these mixed. */
  public final Set<Scale> scales = new HashSet<>(0);

  /** It may call a routine of the database's own that has the name of sum, round or the like. */
  public boolean overloadsSums;

  /** Whether an execution's types show that the values which it adds up may be floats. */
  public boolean maySumFloats(Statement statement) {
    return Table.hasFloat(statement.columnTypes())
        && (sumsUntyped || Table.hasFloat(statement.parameterTypes()));
  }
}
