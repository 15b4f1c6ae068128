package reprise.postgres.changes.logical;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds how far the slot's reader may report the WAL as flushed. A reload can make it a synchronous
 * standby at any moment, and its report then confirms every commit up to that position, in every
 * database. So it reports only positions before which no commit can still wait for a standby.
 */
final class SettledPosition {
  /**
   * The statements that may have logged a commit and may still wait for a standby. A commit that
   * was logged while no standby was asked for needs none.
   */
  static final String COMMITTING =
      """
      SELECT * FROM (
        SELECT concat(backend_xid, ' ', query_start) FROM pg_stat_activity
        WHERE backend_xid IS NOT NULL AND backend_type IS DISTINCT FROM 'autovacuum worker'
          AND (state ^@ 'idle') IS NOT TRUE
        UNION ALL SELECT concat(transaction) FROM pg_prepared_xacts) AS statements
      WHERE current_setting('synchronous_standby_names') <> ''
      """;

  /** For each such statement, a position that its commit lies beyond. */
  private Map<String, Long> floors = Map.of();

  private long previous;

  /**
   * @param logged a position that was logged before {@code committing} was read
   * @param committing the answer to {@link #COMMITTING}
   */
  long advance(long logged, List<String> committing) {
    var next = new HashMap<String, Long>();
    committing.forEach(statement -> next.put(statement, floors.getOrDefault(statement, previous)));
    floors = next;
    previous = logged;
    return next.values().stream().reduce(logged, Math::min);
  }
}
