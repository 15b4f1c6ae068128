package reprise.postgres.connection;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.postgresql.PGConnection;

/**
 * Turns down a pooler that shares its server processes between sessions. Reprise's settings and
 * statements would stay there, and fail its other clients.
 */
final class Pooling {
  private static final int TRIALS = 10;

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
    BY_SESSION.add(target);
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
