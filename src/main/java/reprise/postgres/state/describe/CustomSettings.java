package reprise.postgres.state.describe;

import java.util.Map;
import java.util.TreeMap;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.SettingNames;
import reprise.postgres.connection.Database;

/**
 * The application's own settings in a server's configuration. {@code pg_settings} lacks them, so
 * they are asked for by the names that the database's code reads.
 */
public final class CustomSettings {
  private static final String DIGESTS =
      """
      SELECT DISTINCT lower(name), encode(sha256(convert_to(lower(name) || '=' || value, 'UTF8')), 'hex')
      FROM unnest(?::text[]) AS name, LATERAL (SELECT CASE
        WHEN lower(name) NOT IN (SELECT lower(s.name) FROM pg_settings s)
        THEN current_setting(name, true) END) AS found (value)
      WHERE value <> ''
      """;

  private CustomSettings() {}

  /** A digest of each value that this session has, since one may be a secret. */
  public static Map<String, String> of(Database database, Catalog code) {
    var digests = new TreeMap<String, String>();
    Object names = new SettingNames(code).spelt.toArray(String[]::new);
    database.rows(DIGESTS, names).forEach(row -> digests.put(row.get(0), row.get(1)));
    return digests;
  }
}
