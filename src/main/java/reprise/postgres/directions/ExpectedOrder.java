package reprise.postgres.directions;

import java.util.List;
import reprise.postgres.result.RowOrder;

/** What is known of the order of production's rows. */
public final class ExpectedOrder {
  public List<Integer> sortColumns = List.of();

  /** Production's {@link RowOrder}, if the sort columns do not show all of it. */
  public byte[] rows = RowOrder.NONE;

  /** A hash of production's order of rows, if the query may promise one and has no ORDER BY. */
  public long hash;

  /** Production's rows as a {@link RowOrder}, if a LIMIT may have left their choice open. */
  public byte[] chosenRows = RowOrder.NONE;
}
