package reprise.postgres.capture.production;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import reprise.model.Hashes;
import reprise.postgres.connection.Database;
import reprise.postgres.state.describe.ServerSettings;

/**
 * What can change a request's answer, and change with little or no trace in the WAL. A stop
 * compares it with what the start found.
 *
 * @param rights a hash of the database's owner and grants
 * @param roles a hash of each one's attributes
 * @param settings a hash of the server's value of each that a session may set
 * @param ownSettings a hash of all others
 * @param loaded when the server last read its settings, in whole seconds
 * @param edited when their files were last written, or {@code loaded} if that cannot be seen
 * @param unlogged the tables of that kind
 * @param autoanalyses how many the database has had
 * @param analyses the same for those that someone has asked for
 */
public record Surroundings(
    String database,
    long rights,
    Map<String, Long> roles,
    Map<String, Long> settings,
    long ownSettings,
    long loaded,
    long edited,
    List<String> unlogged,
    long autoanalyses,
    long analyses) {
  private static final String ROLES =
      "SELECT rolname, ROW(oid, rolsuper, rolinherit, rolbypassrls) FROM pg_roles";
  private static final String RIGHTS =
      "SELECT ROW(datdba, datacl) FROM pg_database WHERE datname = current_database()";
  private static final String OWN_SETTINGS =
      "SELECT string_agg(setting, ',' ORDER BY name) FROM pg_settings WHERE context = 'sighup'";

  /** Only the files show the settings that an application has made up. */
  private static final String CUSTOM_SETTINGS =
      """
      SELECT lower(name), setting FROM pg_file_settings
      WHERE applied AND lower(name) NOT IN (SELECT lower(name) FROM pg_settings)
      """;

  private static final String EDITED =
      """
      SELECT max(extract(epoch FROM (pg_stat_file(sourcefile, true)).modification))::bigint FROM (
        SELECT sourcefile FROM pg_file_settings
        UNION VALUES (current_setting('config_file')), ('postgresql.auto.conf')) AS files
      """;
  private static final String UNLOGGED =
      "SELECT oid::regclass FROM pg_class WHERE relkind = 'r' AND relpersistence = 'u'";

  /**
   * How they have changed in a window.
   *
   * @param settings why its settings cannot be relied on, or empty
   * @param rights whether the database has another owner or other grants
   * @param alteredRoles those that have other attributes
   * @param otherRoles those that were made, dropped or renamed
   * @param unlogged the tables that were so at either end
   * @param autoanalyses how many analyses can be put down to autovacuum. Those of an empty table
   *     write nothing, so none can if someone has asked for one too.
   */
  public record Change(
      String settings,
      boolean rights,
      List<String> alteredRoles,
      List<String> otherRoles,
      List<String> unlogged,
      long autoanalyses) {
    public static final Change NONE = new Change("", false, List.of(), List.of(), List.of(), 0);
  }

  public static Surroundings of(Database database) {
    long loaded = loadTime(database);
    boolean superuser = database.isSuperuser();
    Map<String, Long> settings = hashes(superuser ? database.rows(CUSTOM_SETTINGS) : List.of());
    ServerSettings.of(database.url())
        .forEach((name, value) -> settings.put(name, Hashes.of(value)));
    return new Surroundings(
        database.url().database(),
        Hashes.of(database.text(RIGHTS)),
        hashes(database.rows(ROLES)),
        settings,
        Hashes.of(database.text(OWN_SETTINGS)),
        loaded,
        superuser ? database.number(EDITED) : loaded,
        unloggedTables(database),
        database.number("SELECT sum(autoanalyze_count) FROM pg_stat_all_tables"),
        database.number("SELECT sum(analyze_count) FROM pg_stat_all_tables"));
  }

  public static long loadTime(Database database) {
    return database.number("SELECT floor(extract(epoch FROM pg_conf_load_time()))::bigint");
  }

  public static List<String> unloggedTables(Database database) {
    return database.column(UNLOGGED);
  }

  public Change since(Surroundings start) {
    List<String> changed = differences(start.roles, roles);
    List<String> altered =
        changed.stream()
            .filter(it -> roles.containsKey(it) && start.roles.containsKey(it))
            .toList();
    return new Change(
        loaded == start.loaded ? "" : reloadSince(start),
        rights != start.rights,
        altered,
        changed.stream().filter(it -> !altered.contains(it)).toList(),
        Stream.concat(start.unlogged.stream(), unlogged.stream()).distinct().toList(),
        analyses == start.analyses ? autoanalyses - start.autoanalyses : 0);
  }

  private String reloadSince(Surroundings start) {
    List<String> changed = differences(start.settings, settings);
    List<String> telling = changed.stream().filter(it -> !ServerSettings.onlyTunes(it)).toList();
    if (!telling.isEmpty()) {
      return "a reload of the server's settings changed " + String.join(", ", telling);
    }
    boolean explained = !changed.isEmpty() || ownSettings != start.ownSettings;
    boolean sameFiles = edited == start.edited && edited <= start.loaded;
    return explained || sameFiles
        ? ""
        : "the server reloaded its settings, and one may have changed and changed back";
  }

  private static List<String> differences(Map<String, Long> before, Map<String, Long> after) {
    var names = new TreeSet<>(before.keySet());
    names.addAll(after.keySet());
    return names.stream().filter(it -> !Objects.equals(before.get(it), after.get(it))).toList();
  }

  private static Map<String, Long> hashes(List<List<String>> rows) {
    var hashes = new HashMap<String, Long>();
    rows.forEach(row -> hashes.put(row.get(0), Hashes.of(row.get(1))));
    return hashes;
  }
}
