package reprise.postgres.replay.execute;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import reprise.postgres.connection.Database;

/**
 * A session's wait for a lock on the test server.
 *
 * @param lock in words
 * @param holder the server process at the head of the queue
 * @param request that process's latest, 0 if it is no session of the replay, or {@link #UNKNOWN}
 */
record LockWait(String lock, int holder, long request) {
  /** A gateway did not answer, so the holder may be one of its sessions. */
  static final long UNKNOWN = -1;

  /**
   * The first waiter for a row holds its tuple lock, and waits for the holder's transaction. One
   * that follows the row to a newer version holds none, so only its tables are known.
   */
  private static final String ALL =
      """
      WITH waiters AS (
        SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'
      ), locks AS MATERIALIZED (
        SELECT * FROM pg_locks WHERE EXISTS (TABLE waiters) AND pid IN (TABLE waiters))
      SELECT pid, coalesce((pg_blocking_pids(pid))[1], 0), CASE
        WHEN locktype IN ('tuple', 'transactionid') THEN concat('a row lock', ' in ' || coalesce(
          (SELECT min(relation::regclass::text) FROM locks WHERE pid = l.pid AND locktype = 'tuple'),
          (SELECT string_agg(DISTINCT relation::regclass::text, ' or ') FROM locks JOIN pg_class c ON c.oid = relation
            WHERE pid = l.pid AND mode ^@ 'Row' AND relkind = 'r' AND relation::regclass::text !~ '^reprise[.]')))
        WHEN locktype = 'relation' THEN format('a lock on %s (%s)', relation::regclass, mode)
        WHEN locktype = 'advisory' THEN format('the advisory lock %s/%s', classid, objid)
        ELSE format('a lock of type %s', locktype) END
      FROM locks l WHERE NOT granted
      """;

  /** Those in the database, by their processes. Their requests are not known yet. */
  static Map<Integer, LockWait> all(Database database) {
    var direct = new HashMap<Integer, LockWait>();
    for (List<String> row : database.rows(ALL)) {
      direct.put(
          Integer.valueOf(row.get(0)), new LockWait(row.get(2), Integer.parseInt(row.get(1)), 0));
    }
    var waits = new HashMap<Integer, LockWait>();
    direct.forEach(
        (process, wait) -> {
          var passed = new HashSet<>(List.of(process));
          int holder = wait.holder;
          for (LockWait ahead; (ahead = direct.get(holder)) != null && passed.add(holder); ) {
            holder = ahead.holder;
          }
          waits.put(process, new LockWait(wait.lock, holder, 0));
        });
    return waits;
  }

  boolean isWithinReplay() {
    return request != 0;
  }

  boolean isSurelyWithinReplay() {
    return request > 0;
  }

  @Override
  public String toString() {
    if (request == UNKNOWN) {
      return "%s, held by server process %d".formatted(lock, holder);
    }
    return isWithinReplay()
        ? "%s, held by the session of request %d".formatted(lock, request)
        : "%s, held by server process %d, which is no session of the replay"
            .formatted(lock, holder);
  }
}
