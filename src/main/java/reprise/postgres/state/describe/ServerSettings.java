package reprise.postgres.state.describe;

import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;

/** What a server gives a session for which no database, role or client has set anything. */
public final class ServerSettings {
  private static final String FROM_FILES =
      """
      coalesce((SELECT setting FROM pg_file_settings f
        WHERE lower(f.name) = lower(s.name) AND applied ORDER BY seqno DESC LIMIT 1), boot_val)
      """;

  /** A pooler gives the driver's two settings by SET, and the driver hangs up if it loses them. */
  private static final String RESETS_BEHIND_A_POOLER =
      """
      SELECT string_agg('RESET ' || quote_ident(name), '; ') FROM pg_settings
      WHERE source = 'session' AND name !~ '^transaction_(isolation|read_only|deferrable)$'
        AND name <> 'client_encoding' AND (name <> 'DateStyle' OR reset_val ^@ 'ISO')
      """;

  private static final Pattern TUNING =
      Pattern.compile(
          "(enable_\\w+|\\w+_(cost|mem|buffers|collapse_limit)|(jit|geqo|log|track|max_parallel"
              + "|min_parallel|effective|commit|wal)(_\\w+)?|synchronous_commit|plan_cache_mode"
              + "|default_statistics_target)");

  private ServerSettings() {}

  /** Whether a setting decides only how fast a statement runs, or what the server logs. */
  public static boolean onlyTunes(String name) {
    return TUNING.matcher(name).matches();
  }

  /** Only a superuser learns those that its own session overrides. */
  public static Map<String, String> of(ServerUrl url) {
    try (var database = new Database(url)) {
      boolean superuser = database.isSuperuser();
      // This brings the server's timeouts back, so only one statement follows it.
      database.execute(database.isPooled() ? database.text(RESETS_BEHIND_A_POOLER) : "RESET ALL");
      var settings = new TreeMap<String, String>();
      database
          .rows(
              """
              SELECT * FROM (
                SELECT name, CASE WHEN name = 'client_encoding' THEN getdatabaseencoding()
                  WHEN source IN ('default', 'environment variable', 'configuration file', 'command line')
                  THEN reset_val ELSE %s END AS value
                FROM pg_settings s WHERE context IN ('user', 'superuser')) AS known
              WHERE value IS NOT NULL
              """
                  .formatted(superuser ? FROM_FILES : "NULL"))
          .forEach(row -> settings.put(row.get(0), row.get(1)));
      return settings;
    }
  }
}
