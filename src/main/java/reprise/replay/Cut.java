package reprise.replay;

import java.util.SortedMap;
import reprise.model.TableDigests;

/**
 * Production's state before a request: the base and every commit with a lower ID.
 *
 * @param position that request's ID, or one more than the last
 * @param lastCommit the number, among the {@link RowChanges}, up to which commits are in it
 * @param digests of each table's rows, and under {@link #SCHEMA} of the tables' definitions. None
 *     where each slice works them out for itself.
 * @param emptied for each table that was emptied or dropped before the cut, the number of the last
 *     commit that did so
 * @param comparedAt the position at which a slice that ends here has its rows compared
 */
public record Cut(
    long position,
    long lastCommit,
    TableDigests digests,
    SortedMap<String, Long> emptied,
    long comparedAt) {
  public static final String SCHEMA = "(the schema)";

  public Cut(
      long position, long lastCommit, TableDigests digests, SortedMap<String, Long> emptied) {
    this(position, lastCommit, digests, emptied, position);
  }
}
