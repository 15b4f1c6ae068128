package reprise.postgres.capture.production;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.postgres.connection.Database;

/**
 * Tells whose lock a command's readers wait for. A {@code lock_timeout} would name nobody, and
 * pg_dump turns it off.
 *
 * @param readers how their sessions' names begin
 */
record LockWaits(Database database, String readers, Duration patience) {
  private static final Logger LOG = LoggerFactory.getLogger(LockWaits.class);
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final int POLLS_BETWEEN_WORDS = 10;

  /** Only the lock on its own ID tells which prepared transaction a lock belongs to. */
  private static final String OBSTACLES =
      """
      WITH waiting AS MATERIALIZED (
        SELECT pid FROM pg_stat_activity
        WHERE starts_with(application_name, ?) AND wait_event_type = 'Lock'
      ), locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE EXISTS (TABLE waiting))
      SELECT format('%s has locked %s', coalesce('server process ' || held.pid::text,
          (SELECT format('the prepared transaction %L', gid) FROM pg_prepared_xacts JOIN locks own
            ON own.transactionid = transaction AND own.virtualtransaction = held.virtualtransaction),
          'a prepared transaction'), held.relation::regclass)
      FROM waiting JOIN locks wanted USING (pid) JOIN locks held USING (database, relation)
      WHERE NOT wanted.granted AND held.granted
        AND coalesce(held.pid, 0) <> wanted.pid
      ORDER BY held.mode <> 'AccessExclusiveLock', 1 LIMIT 1
      """;

  /** Returns the obstacle that has outlasted patience. Fails once the connection is closed. */
  String awaitOverdue() {
    List<String> last = List.of();
    for (int polls = 0; ; ) {
      LockSupport.parkNanos(POLL.toNanos());
      List<String> obstacle = database.column(OBSTACLES, readers);
      polls = !obstacle.isEmpty() && obstacle.equals(last) ? polls + 1 : 0;
      last = obstacle;
      if (polls > 0 && POLL.multipliedBy(polls).compareTo(patience) >= 0) {
        return "%s for over %d s: try again when that is over"
            .formatted(obstacle.getFirst(), polls * POLL.toSeconds());
      }
      if (polls % POLLS_BETWEEN_WORDS == 1) {
        LOG.warn("waiting, because {}", obstacle.getFirst());
      }
    }
  }
}
