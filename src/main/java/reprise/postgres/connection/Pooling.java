package reprise.postgres.connection;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.postgresql.PGConnection;

/**
 * Turns down a pooler that shares its server processes between sessions, or does not reset them.
 * Reprise's settings and statements would stay there, and fail its other clients.
 */
final class Pooling {
  private static final int TRIALS = 10;

  /** What a pooler may take to reset a server process. */
  private static final Duration RESET = Duration.ofMillis(10);

  private static final String IS_MARKED =
      "SELECT FROM pg_catalog.pg_settings WHERE name OPERATOR(pg_catalog.=) 'debug_pretty_print'"
          + " AND source OPERATOR(pg_catalog.=) 'session'";

  /** The targets whose poolers have kept each session on a process of its own. */
  private static final Set<String> BY_SESSION = ConcurrentHashMap.newKeySet();

  private Pooling() {}

  /** Comes before anything else on the connection, and leaves nothing on the server. */
  static void requireOwnProcess(Connection connection, String target, Properties properties)
      throws SQLException {
    if (!isPooled(connection) || BY_SESSION.contains(target)) {
      return;
    }
    int process = processOf(connection);
    try (Connection other = DriverManager.getConnection(target, properties)) {
      for (int i = 0; i < TRIALS; i++) {
        if (processOf(other) == process || processOf(connection) != process) {
          connection.close();
          throw new SQLException(
              "this is a pooler that shares its server connections between sessions: give Reprise"
                  + " the server's own address");
        }
      }
    }
    requireReset(connection, target, properties);
    BY_SESSION.add(target);
  }

  /** Leaves a harmless setting on a server process, and looks whether its next session has it. */
  private static void requireReset(Connection first, String target, Properties properties)
      throws SQLException {
    int marked;
    try (Connection leaving = DriverManager.getConnection(target, properties);
        var statement = leaving.createStatement()) {
      marked = processOf(leaving);
      statement.execute("SET debug_pretty_print = off");
    }
    // Another client may take that process, and then there is no telling.
    for (int i = 0; i < TRIALS; i++) {
      LockSupport.parkNanos(RESET.toNanos());
      try (Connection next = DriverManager.getConnection(target, properties);
          var statement = next.createStatement()) {
        if (processOf(next) == marked) {
          if (!statement.executeQuery(IS_MARKED).next()) {
            return;
          }
          statement.execute("RESET debug_pretty_print");
          first.close();
          throw new SQLException(
              "this is a pooler that passes a session's settings on to the next: set its"
                  + " server_reset_query to DISCARD ALL, or give Reprise the server's own address");
        }
      }
    }
  }

  /** A pooler gives out cancel keys of its own. */
  static boolean isPooled(Connection connection) throws SQLException {
    return processOf(connection) != connection.unwrap(PGConnection.class).getBackendPID();
  }

  static int processOf(Connection connection) throws SQLException {
    try (var statement = connection.createStatement();
        ResultSet row = statement.executeQuery("SELECT pg_catalog.pg_backend_pid()")) {
      row.next();
      return row.getInt(1);
    }
  }
}
