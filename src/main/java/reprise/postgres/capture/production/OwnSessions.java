package reprise.postgres.capture.production;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;

/** Ends Reprise's own sessions on production, and with them their locks and their slot. */
public final class OwnSessions {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final String END =
      """
      SELECT 'server process ' || pid::text || coalesce(' with the replication slot ' || slot_name, ''),
        pg_terminate_backend(pid)
      FROM pg_stat_activity LEFT JOIN pg_replication_slots ON active_pid = pid
      WHERE starts_with(application_name, ?)
      """;

  private OwnSessions() {}

  /**
   * Returns those whose names begin like this and that have not ended in time. It signals them
   * again and again, since one may block while it tells a client that does not read.
   */
  public static List<String> end(ServerUrl url, String prefix) {
    try (var database = new Database(url)) {
      for (long began = System.nanoTime(); ; LockSupport.parkNanos(POLL.toNanos())) {
        List<String> left = database.column(END, prefix);
        if (left.isEmpty() || System.nanoTime() - began > PATIENCE.toNanos()) {
          return left;
        }
      }
    }
  }
}
