package reprise.postgres.changes.wal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reprise.postgres.connection.Database;

/**
 * Word in production's WAL that a gateway's life serves unrecorded. Such a life may reach no other
 * node, but it does reach the server. The word is rolled back, so no logical decoding shows it.
 *
 * <p>For a stop that may not read the WAL, the life also scans a table that all may read and hardly
 * anyone does. The server counts that.
 */
public final class ServingNotice {
  private static final String PREFIX = "reprise-serving";
  private static final int MAX_BYTES = 300;
  private static final Pattern WORD = Pattern.compile(PREFIX + "\0([^/\0]+\\.[0-9a-f]{16})");

  private static final String COUNTED = "sql_sizing";

  private ServingNotice() {}

  public static void write(Database database, String life) {
    try {
      database.rows("SELECT count(*) FROM information_schema." + COUNTED);
    } finally {
      emit(database, life);
    }
  }

  /** It changes with any life's word, and with a reset of the counts. */
  public static String tally(Database database) {
    return database.text(
        """
        SELECT concat(pg_stat_get_numscans(c.oid), ' ', pg_stat_get_db_stat_reset_time(d.oid))
        FROM pg_database d LEFT JOIN pg_class c
          ON relname = '%s' AND relnamespace = to_regnamespace('information_schema')
        WHERE datname = current_database()
        """
            .formatted(COUNTED));
  }

  private static void emit(Database database, String life) {
    database.execute(
        "BEGIN READ WRITE; SELECT pg_logical_emit_message(true, '%s', %s::text); ROLLBACK"
            .formatted(PREFIX, Database.literal(life)));
  }

  /** The life that a logical message names, by its prefix and content, if it is such word. */
  static Optional<String> read(ByteBuffer message) {
    return Optional.of(message)
        .filter(it -> it.remaining() <= MAX_BYTES)
        .map(it -> WORD.matcher(UTF_8.decode(it)))
        .filter(Matcher::matches)
        .map(it -> it.group(1));
  }
}
