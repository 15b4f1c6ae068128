package reprise.postgres.state.advance;

import java.util.List;
import reprise.postgres.connection.Database;
import reprise.postgres.state.describe.RecoveryPoint;

/**
 * Finds whether a clone may have committed edits that its statistics have not counted. A delete
 * leaves no other trace that SQL can read, but it does use a transaction ID.
 *
 * @param horizon the ID from which on the statistics have counted every write, or only Reprise has
 *     written
 */
record UnwatchedCommits(long horizon) {
  /** Before 15, a database has a time of reset from its first use on. */
  private static final String COUNTS =
      """
      SELECT FROM pg_stat_database WHERE datname = current_database() AND current_setting('track_counts')::bool
        AND (stats_reset IS NULL OR current_setting('server_version_num')::int < 150000)
      """;

  /** Only a recovery from an archive sets that time, and a crash or a restart forgets it. */
  private static final String RUNS_SINCE_ITS_RECOVERY =
      "SELECT WHERE extract(epoch FROM pg_last_xact_replay_timestamp()) * 1e6 <= ?";

  /**
   * For each promotion since the point, whether the server has run since. It may have met no
   * commit.
   */
  private static final String PROMOTIONS =
      """
      SELECT (switch[1]::pg_lsn >= pg_last_wal_replay_lsn() IS TRUE)::text
      FROM left(pg_walfile_name(pg_current_wal_lsn()), 8) AS timeline,
        regexp_matches(pg_read_file('pg_wal/' || timeline || '.history', 0, 1 << 20, true),
          '^[0-9]+[[:space:]]([0-9A-F/]+)', 'gn') AS switch
      WHERE switch[1]::pg_lsn >= ?::text::pg_lsn
      """;

  /**
   * The ID of pg_upgrade's first transaction, if its work on the catalog is still in the counts. It
   * goes on with the old server's IDs, and its ninth transaction closes template0 again. Before 16
   * that comes later, which only adds doubt.
   */
  private static final String SINCE_UPGRADE =
      """
      SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint - age(xmin) - 8 FROM pg_database
      WHERE datname = 'template0' AND current_setting('server_version_num')::int < 190000
        AND pg_stat_get_tuples_updated('pg_class'::regclass) > 0
        AND pg_stat_get_tuples_inserted('pg_class'::regclass) >= (SELECT count(*) FROM pg_class WHERE oid >= 16384)
      """;

  private static final String ANY_COMMITTED =
      """
      SELECT FROM (SELECT generate_series(?::bigint + 1, ?::bigint - 1)) AS it (xid)
      WHERE pg_xact_status(xid::text::xid8) IS DISTINCT FROM 'aborted' LIMIT 1
      """;

  /** Comes before Reprise's first write to the server. */
  static UnwatchedCommits upToNow(Database server) {
    return new UnwatchedCommits(server.number("SELECT pg_snapshot_xmax(pg_current_snapshot())"));
  }

  /** Leaves out the time that the clone's statistics cover. {@code endMicros} is the capture's. */
  UnwatchedCommits butCountedIn(
      Database clone, boolean upgraded, RecoveryPoint point, long endMicros) {
    if (clone.rows(COUNTS).isEmpty()) {
      return this;
    }
    List<String> promotions =
        clone.isSuperuser() ? clone.column(PROMOTIONS, point.lsn()) : List.of();
    // A second recovery has replayed an earlier clone's own commits, and counted none of them.
    if (promotions.size() < 2
        && (promotions.contains("true")
            || !clone.rows(RUNS_SINCE_ITS_RECOVERY, endMicros).isEmpty())) {
      return new UnwatchedCommits(0);
    }
    return upgraded
        ? new UnwatchedCommits(
            clone.column(SINCE_UPGRADE).stream()
                .mapToLong(Long::parseLong)
                .reduce(horizon, Math::min))
        : this;
  }

  /** Whether there is any since an earlier command saved its {@link BaseState} in the clone. */
  boolean anySinceSaved(Database clone) {
    long saved = clone.number("SELECT xmin FROM reprise.base");
    return anyAfter(clone, horizon - Integer.toUnsignedLong((int) (horizon - saved)));
  }

  /** Whether there is any after the last ID that is proved to be production's. */
  boolean anyAfter(Database clone, long genuine) {
    return !clone.rows(ANY_COMMITTED, genuine, horizon).isEmpty();
  }
}
