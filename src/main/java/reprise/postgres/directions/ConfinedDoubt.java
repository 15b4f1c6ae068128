package reprise.postgres.directions;

import java.util.List;
import reprise.postgres.raw.Exchange;
import reprise.postgres.result.RowOrder;
import reprise.postgres.result.SteadyColumns;
import reprise.postgres.sql.text.Sums;

/** What can still be compared of a result whose doubts reach only some columns. */
public final class ConfinedDoubt {
  /** The columns of its result to which its doubts are confined, or none if they are not. */
  public List<Integer> doubtedColumns = List.of();

  /** What production's first rows have in the other columns, as {@link SteadyColumns#hashes}. */
  public byte[] steadyRows = RowOrder.NONE;

  /** Production's {@link Exchange#columnSums}, if its doubts are confined. */
  public byte[] columnSums = RowOrder.NONE;

  /** Those of the doubted columns that are {@link Sums} of values in no doubt. */
  public List<Integer> summedColumns = List.of();

  /** If there are such columns, production's sample. */
  public byte[] firstRows = RowOrder.NONE;
}
