package reprise.postgres.replay.database;

import java.util.List;
import java.util.UUID;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.replay.NextAttempt;

/** Keeps a command that has lost its run from preparing a test database under its successor. */
public final class Takeover {
  private static final String APPLICATION = "reprise-preparing";
  private static final String SESSION = "concat(pid, ' ', backend_start)";
  private static final String RIVALS =
      " FROM pg_stat_activity WHERE datname = current_database() AND application_name = ? AND pid"
          + " <> pg_backend_pid()";

  private Takeover() {}

  /**
   * Ends the other sessions that prepare the database. It shows itself and lists them before it
   * checks that it is still wanted, so a successor always ends it, and it never ends a successor.
   *
   * @return the attempt's fencing token. Once prepared, the database takes no write under another.
   */
  public static String claim(Database database, OffLoop loop, NextAttempt next) {
    database.execute("SET application_name = " + Database.literal(APPLICATION));
    List<String> rivals = database.column("SELECT " + SESSION + RIVALS, APPLICATION);
    loop.call(next.stillWanted());
    for (String rival : rivals) {
      database.rows(
          "SELECT pg_terminate_backend(pid)" + RIVALS + " AND " + SESSION + " = ?",
          APPLICATION,
          rival);
    }
    return next.run() + " " + UUID.randomUUID();
  }
}
