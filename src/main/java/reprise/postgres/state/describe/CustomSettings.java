package reprise.postgres.state.describe;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.SettingNames;
import reprise.postgres.connection.Database;

/**
 * The application's own settings in a server's configuration. {@code pg_settings} lacks them, and
 * an extension's until that is loaded. So they are asked for by the names that the database's code
 * reads, by those that its extensions define, and by those that are known to alter results.
 */
public final class CustomSettings {
  private static final String DIGESTS =
      """
      SELECT DISTINCT lower(name), encode(sha256(convert_to(lower(name) || '=' || value, 'UTF8')), 'hex')
      FROM unnest(?::text[] || ?::text[] || ARRAY(
        -- A loaded library hides those that this user may not read.
        SELECT own FROM unnest(?::text[]) AS own WHERE own IN (SELECT name FROM pg_settings)
          OR split_part(own, '.', 1) NOT IN (SELECT split_part(name, '.', 1) FROM pg_settings))) AS name, LATERAL (SELECT CASE
        WHEN lower(name) NOT IN (SELECT lower(s.name) FROM pg_settings s WHERE s.name !~ '[.]' OR source = 'default')
        THEN current_setting(name, true) END) AS found (value)
      WHERE value <> ''
      """;

  private static final String OF_EXTENSIONS =
      """
      pg_trgm.similarity_threshold pg_trgm.word_similarity_threshold pg_trgm.strict_word_similarity_threshold
      hnsw.ef_search hnsw.iterative_scan hnsw.max_scan_tuples hnsw.scan_mem_multiplier
      ivfflat.probes ivfflat.iterative_scan ivfflat.max_probes isn.weak
      plpgsql.variable_conflict plpgsql.check_asserts plpgsql.extra_errors plpgsql.extra_warnings
      plpgsql.print_strict_params plperl.use_strict postgis.enable_outdb_rasters postgis.gdal_enabled_drivers
      """;

  /** What the settings of the server's own and of common libraries begin with. */
  private static final Pattern OF_LIBRARY =
      Pattern.compile(
          "(?i)(pg_\\w+|pl(pgsql|perl|tcl|v8)|postgis\\w*|hnsw|ivfflat|isn|auto_explain|pgcrypto"
              + "|postgres_fdw|pgaudit|hypopg|orafce)\\..+");

  private CustomSettings() {}

  /** Whether a library defines the setting, as it is loaded. */
  public static boolean isOfLibrary(String name) {
    return OF_LIBRARY.matcher(name).matches();
  }

  /** As {@link #of} gives it, for a name in lower case. */
  public static String digestOf(String name, String value) {
    try {
      byte[] text = (name + "=" + value).getBytes(UTF_8);
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(text));
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** A digest of each value that this session has, since one may be a secret. */
  public static Map<String, String> of(Database database, Catalog code, List<String> ofExtensions) {
    var digests = new TreeMap<String, String>();
    Object names = new SettingNames(code).spelt.toArray(String[]::new);
    database
        .rows(
            DIGESTS,
            names,
            OF_EXTENSIONS.strip().split("\\s+", -1),
            ofExtensions.toArray(String[]::new))
        .forEach(row -> digests.put(row.get(0), row.get(1)));
    return digests;
  }
}
