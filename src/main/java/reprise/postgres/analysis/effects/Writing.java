package reprise.postgres.analysis.effects;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reprise.postgres.analysis.tables.Table;

/** How a statement goes through the rows that it writes. */
public final class Writing {
  /** It may have an effect though its row count is 0. */
  public boolean indirect;

  /** How many rows its own INSERT lists. */
  public int listedRows;

  /** It may write several rows, in the order in which it finds them. */
  public boolean manyRows;

  /** It handles its rows in the order of its text or its input. */
  public boolean fixedOrder;

  /** Its own write may break a unique key, or fire triggers, differently in another row order. */
  public boolean orderMatters;

  /** Its code loops over rows in no fixed order, which matters only to an error. */
  public boolean hasOrderlessLoop;

  /** The tables in which that holds only if it has changed no row twice. */
  public final Set<Table> updatedOnce = new HashSet<>(0);

  /** The lists that its writes join, and take values from. */
  public final List<Batch> batches = new ArrayList<>(0);

  /** Its own INSERT skips the rows that are there already. */
  public boolean skipsConflicts;

  /** The tables in which a row may be skipped after it has got its values. */
  public final Set<Table> mayDropRows = new HashSet<>(0);

  /** It meets a constraint or a trigger that can be deferred. */
  public boolean defersChecks;
}
