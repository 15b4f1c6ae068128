package reprise.postgres.replay.database;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.ServerSettings;
import reprise.runtime.Cluster;

/**
 * What a server must be to serve as the control. One that shares a change would excuse it. In a
 * cluster that only replays, production's URL is null, and what the capture says must do.
 */
public final class ControlServer {
  private static final int MAX_NAMED = 10;

  /**
   * The settings that cannot alter a result: where a server is, whom it lets in, what it logs and
   * counts, how it caches, writes and copies its data, and when it cleans up.
   */
  private static final Pattern HARMLESS =
      Pattern.compile(
          "(log|debug|trace|track|syslog|ssl|tcp|unix_socket|bonjour|krb|gss|wal|archive|recovery"
              + "|restore|primary|synchronous|checkpoint|bgwriter|vacuum|autovacuum|hot_standby"
              + "|max_standby|huge_page|io|pg_stat_statements|auto_explain|rds|cloudsql|azure)([_.].*)?"
              + "|.*_(file|directory|io_concurrency|flush_after|wal_size|wal_senders|buffers"
              + "|replication_slots|workers_per_subscription)"
              + "|port|listen_addresses|cluster_name|application_name|event_source|logging_collector"
              + "|max_connections|superuser_reserved_connections|authentication_timeout"
              + "|password_encryption|fsync|full_page_writes|commit_delay|commit_siblings"
              + "|max_slot_wal_keep_size|max_logical_replication_workers|logical_decoding_work_mem"
              + "|client_encoding|deadlock_timeout|update_process_title|compute_query_id");

  /** Those that no session can change, and that the capture therefore lacks. */
  private static final String FIXED_SETTINGS =
      "SELECT name, setting FROM pg_settings WHERE context IN ('postmaster', 'sighup')";

  /** The versions of the code that a database uses and that a restore does not copy. */
  private static final String LIBRARIES =
      """
      SELECT 'the extension ' || extname, extversion FROM pg_extension
      UNION ALL
      SELECT 'the collation ' || collname, coalesce(pg_collation_actual_version(oid), '')
      FROM pg_collation WHERE oid IN (SELECT attcollation FROM pg_attribute)
        OR translate(lower(collcollate), '-', '') = (SELECT translate(lower(datcollate), '-', '')
          FROM pg_database WHERE datname = current_database())
      """;

  private ControlServer() {}

  public static Optional<ServerUrl> urlOf(Cluster cluster) {
    return Optional.ofNullable(cluster.controlUrl()).map(ServerUrl::parse);
  }

  /** Refused unless it is a third server, of the very version that production runs now. */
  public static void requireFit(
      ServerUrl url, @Nullable ServerUrl productionUrl, ServerUrl testUrl) {
    try (var control = new Database(url);
        Database production = productionUrl == null ? null : new Database(productionUrl);
        var test = new Database(testUrl)) {
      String identity = control.serverIdentity();
      if ((production != null && identity.equals(production.serverIdentity()))
          || identity.equals(test.serverIdentity())) {
        throw Failure.refused(
            "the control must be a server of its own, not production or the test server: " + url);
      }
      if (production != null && version(control) != version(production)) {
        throw Failure.refused(
            "the control runs PostgreSQL %s, and production runs %s"
                .formatted(name(version(control)), name(version(production))));
      }
    }
  }

  /** Refused unless it has production's settings. A limit that it lacked would excuse an error. */
  public static void requireSettingsOf(
      Beginning capture, @Nullable ServerUrl productionUrl, Database control) {
    Map<String, String> wanted = ask(productionUrl, FIXED_SETTINGS);
    wanted.putAll(capture.shell().server());
    // The restored database has these as its own.
    capture.shell().settings().forEach(setting -> wanted.remove(setting.getFirst()));
    wanted.keySet().removeIf(HARMLESS.asMatchPredicate());
    Map<String, String> found = control.pairs(FIXED_SETTINGS);
    found.putAll(ServerSettings.of(control.url()));
    requireSame("production", wanted, found);
  }

  /** A sliced run gives one verdict, so each further test server must be set up like the first. */
  public static void requireLike(ServerUrl firstUrl, Database further) {
    try (Database first = Database.ifAnswering(firstUrl, _ -> {}).orElse(null)) {
      if (first != null) {
        requireSame("the first test server, " + firstUrl + ",", setUpOf(first), setUpOf(further));
      }
    }
  }

  private static Map<String, String> setUpOf(Database server) {
    Map<String, String> values = server.pairs(FIXED_SETTINGS);
    values.putAll(ServerSettings.of(server.url()));
    values.keySet().removeIf(HARMLESS.asMatchPredicate());
    values.put("its version", name(version(server)));
    return values;
  }

  /** Refused unless its restored database has production's extensions and collations. */
  public static void requireLibrariesOf(
      Beginning capture, @Nullable ServerUrl productionUrl, Database restored) {
    Map<String, String> wanted = ask(productionUrl, LIBRARIES);
    List<String> extensions = capture.shell().extensions();
    if (productionUrl == null && extensions != null) {
      for (String it : extensions) {
        int space = it.lastIndexOf(' ');
        wanted.put("the extension " + it.substring(0, space), it.substring(space + 1));
      }
    }
    requireSame("production", wanted, restored.pairs(LIBRARIES));
  }

  private static Map<String, String> ask(@Nullable ServerUrl productionUrl, String query) {
    if (productionUrl == null) {
      return new TreeMap<>();
    }
    try (var production = new Database(productionUrl)) {
      return production.pairs(query);
    }
  }

  /** Names only, since a value may be a secret. Some are hidden from all but superusers. */
  private static void requireSame(
      String model, Map<String, String> wanted, Map<String, String> found) {
    List<String> differing =
        wanted.keySet().stream()
            .filter(name -> found.containsKey(name) && !found.get(name).equals(wanted.get(name)))
            .limit(MAX_NAMED)
            .toList();
    if (!differing.isEmpty()) {
      throw Failure.refused("it differs from " + model + " in " + String.join(", ", differing));
    }
  }

  /** Production may have been upgraded since the capture. */
  public static void requireVersionOf(Beginning capture, Database control) {
    Integer major = capture.moment().catalog().majorVersion();
    if (major == null) {
      throw Failure.refused("a capture from an earlier release does not name production's version");
    }
    if (major != version(control) / 10_000) {
      throw Failure.refused(
          "the control runs PostgreSQL %s, and the capture is from %d"
              .formatted(name(version(control)), major));
    }
  }

  private static long version(Database server) {
    return server.number("SHOW server_version_num");
  }

  private static String name(long version) {
    return version / 10_000 + "." + version % 10_000;
  }
}
