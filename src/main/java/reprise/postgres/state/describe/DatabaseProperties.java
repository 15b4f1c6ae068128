package reprise.postgres.state.describe;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;

/**
 * What a dump leaves out of a database.
 *
 * @param options its encoding and locale, as CREATE DATABASE takes them
 * @param user who dumped it
 * @param roles the other roles that own or may use something in it
 * @param settings its own defaults, as ALTER DATABASE takes them, after those of ALTER ROLE ALL
 * @param server the server's defaults
 * @param rights null in a capture that did not record them
 * @param accounts the server's roles
 * @param omissions what no restore has as it was, in words
 * @param loginRules null if the capture did not record them
 * @param extensions their names and versions, or null before format 7
 * @param publicSchema null if there is none, and before format 8.
 * @param roleList for a cluster that cannot ask production. Null before format 8.
 * @param custom as {@link CustomSettings} gives them, or null if the capture did not record them
 * @param extensionSettings the names of those that its extensions define. None before format 11.
 */
public record DatabaseProperties(
    String options,
    String user,
    List<String> roles,
    List<List<String>> settings,
    Map<String, String> server,
    @Nullable Rights rights,
    List<Role> accounts,
    List<String> omissions,
    @Nullable List<LoginRule> loginRules,
    @Nullable List<String> extensions,
    @Nullable PublicSchema publicSchema,
    @Nullable RoleList roleList,
    @Nullable Map<String, String> custom,
    List<String> extensionSettings) {
  /** Settings that the catalog holds as lists of SQL names. */
  private static final Pattern LISTS =
      Pattern.compile("search_path|temp_tablespaces|.*_preload_libraries");

  private static final Pattern NAME = Pattern.compile("\"((?:[^\"]|\"\")*)\"|[^\\s,]+");

  /** What a capture from an earlier release did not record is empty. */
  public DatabaseProperties {
    server = Objects.requireNonNullElse(server, Map.of());
    accounts = Objects.requireNonNullElse(accounts, List.of());
    omissions = Objects.requireNonNullElse(omissions, List.of());
    extensionSettings = Objects.requireNonNullElse(extensionSettings, List.of());
  }

  public static DatabaseProperties of(Database database, Catalog catalog) {
    List<String> extensionSettings = ExtensionSettings.namesAt(database.url());
    return new DatabaseProperties(
        database.text(
            """
            SELECT format('ENCODING %L LC_COLLATE %L LC_CTYPE %L', pg_encoding_to_char(encoding),
                datcollate, datctype)
              || CASE row ->> 'datlocprovider'
                WHEN 'i' THEN format(' LOCALE_PROVIDER icu ICU_LOCALE %L',
                  coalesce(row ->> 'datlocale', row ->> 'daticulocale'))
                WHEN 'b' THEN format(' LOCALE_PROVIDER builtin BUILTIN_LOCALE %L',
                  row ->> 'datlocale')
                ELSE '' END
              || coalesce(' ICU_RULES ' || quote_literal(row ->> 'daticurules'), '')
            FROM pg_database d, to_jsonb(d) AS row WHERE datname = current_database()
            """),
        database.url().user(),
        database.column(
            """
            SELECT DISTINCT rolname FROM pg_shdepend JOIN pg_roles r ON r.oid = refobjid
              JOIN pg_database d ON d.oid = dbid
            WHERE datname = current_database() AND refclassid = 'pg_authid'::regclass
              AND rolname <> session_user
            """),
        database.rows(
            """
            SELECT split_part(setting, '=', 1), substring(setting FROM '=(.*)')
            FROM pg_db_role_setting LEFT JOIN pg_database d ON d.oid = setdatabase,
              unnest(setconfig) AS setting
            WHERE (datname = current_database() OR setdatabase = 0) AND setrole = 0
            ORDER BY setdatabase
            """),
        ServerSettings.of(database.url()),
        Rights.of(database),
        Role.all(database),
        Omissions.of(database),
        LoginRule.all(database).orElse(null),
        extensionsOf(database),
        PublicSchema.of(database),
        RoleList.of(database).withoutDefaults(),
        CustomSettings.of(database, catalog, extensionSettings),
        extensionSettings);
  }

  public static List<String> extensionsOf(Database database) {
    return database.column(
        "SELECT extname || ' ' || extversion FROM pg_extension ORDER BY extname");
  }

  /** The command that gives a database one of the settings. */
  public static String alterDatabase(String name, List<String> setting) {
    return "ALTER DATABASE %s SET %s"
        .formatted(Database.quote(name), assignment(setting.get(0), setting.get(1)));
  }

  /** A setting as the catalog has it, in the form that SET takes. */
  public static String assignment(String name, String value) {
    boolean list = LISTS.matcher(name).matches() && !value.isEmpty();
    return Database.quote(name) + " = " + (list ? literals(value) : Database.literal(value));
  }

  private static String literals(String names) {
    return NAME.matcher(names)
        .results()
        .map(name -> name.group(1) == null ? name.group() : name.group(1).replace("\"\"", "\""))
        .map(Database::literal)
        .collect(Collectors.joining(", "));
  }
}
