package reprise.postgres.base;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.postgres.server.Database;

/**
 * What a dump leaves out of a database, and the copying of the dump itself.
 *
 * @param options its encoding and locale, as CREATE DATABASE takes them
 * @param user who dumped it
 * @param roles the other roles that own or may use something in it
 * @param settings its own defaults, as ALTER DATABASE takes them, after those of ALTER ROLE ALL
 * @param server the server's defaults, or null in a capture that did not record them
 * @param rights null likewise
 * @param accounts the server's roles, or null likewise
 * @param omissions what no restore has as it was, in words, or null likewise
 */
public record Shell(
    String options,
    String user,
    List<String> roles,
    List<List<String>> settings,
    @Nullable Map<String, String> server,
    @Nullable Rights rights,
    @Nullable List<Role> accounts,
    @Nullable List<String> omissions) {
  private static final int PART_BYTES = 4 << 20;

  /** Settings that the catalog holds as lists of SQL names. */
  private static final Pattern LISTS =
      Pattern.compile("search_path|temp_tablespaces|.*_preload_libraries");

  private static final Pattern NAME = Pattern.compile("\"((?:[^\"]|\"\")*)\"|[^\\s,]+");

  public static Shell of(Database database) {
    return new Shell(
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
        Omissions.of(database));
  }

  /** Dumps the database as of an exported snapshot, and returns how many parts that took. */
  public static int dump(Database source, String snapshot, ObjIntConsumer<byte[]> parts) {
    requireEveryRow(source);
    List<String> command =
        List.of(
            "pg_dump",
            "--format=custom",
            "--compress=1",
            "--no-password",
            "--quote-all-identifiers",
            "--no-subscriptions",
            "--exclude-schema=reprise",
            "--snapshot=" + snapshot);
    Passwords passwords = Passwords.of(source);
    try (var dump = new Program(source.url(), command);
        InputStream in = dump.process.getInputStream()) {
      int count = 0;
      byte[] read;
      do {
        read = in.readNBytes(PART_BYTES);
        byte[] part = passwords.blank(read);
        if (part.length > 0) {
          parts.accept(part, count++);
        }
      } while (read.length > 0);
      dump.await();
      return count;
    } catch (IOException error) {
      throw Failure.failed("could not read from pg_dump: " + error.getMessage());
    }
  }

  private static void requireEveryRow(Database source) {
    List<String> filtered =
        source.column(
            """
            SELECT oid::regclass FROM pg_class c
            WHERE relrowsecurity AND relpersistence <> 't' AND row_security_active(oid)
              AND NOT EXISTS (SELECT FROM pg_depend
                WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
            ORDER BY 1
            """);
    if (!filtered.isEmpty()) {
      throw Failure.badInput(
          "row-level security hides rows of %s from the user of production's URL: ALTER ROLE %s BYPASSRLS"
              .formatted(String.join(", ", filtered), Database.quote(source.url().user())));
    }
  }

  /** The command that gives a database one of the settings. */
  static String alterDatabase(String name, List<String> setting) {
    String value = setting.get(1);
    boolean list = LISTS.matcher(setting.get(0)).matches() && !value.isEmpty();
    return "ALTER DATABASE %s SET %s = %s"
        .formatted(
            Database.quote(name),
            Database.quote(setting.get(0)),
            list ? literals(value) : Database.literal(value));
  }

  private static String literals(String names) {
    return NAME.matcher(names)
        .results()
        .map(name -> name.group(1) == null ? name.group() : name.group(1).replace("\"\"", "\""))
        .map(Database::literal)
        .collect(Collectors.joining(", "));
  }
}
