package reprise.postgres.base;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.postgres.objects.Catalog;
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
            "--no-publications",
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

  /** Makes a new database from the dump's parts. If that fails, the database is dropped again. */
  public void restore(
      Database server, String name, Catalog catalog, int count, IntFunction<byte[]> parts) {
    String quoted = Database.quote(name);
    server.execute("CREATE DATABASE %s TEMPLATE template0 %s".formatted(quoted, options));
    try {
      if (rights != null) {
        rights.applyTo(server, name);
      }
      new Archive(server.url().withDatabase(name), catalog, server.hasRole(user), count, parts)
          .load();
      try (var database = new Database(server.url().withDatabase(name))) {
        database.muteEventTriggers();
        database.execute("VACUUM (ANALYZE)");
      }
      for (List<String> setting : settings) {
        String value = setting.get(1);
        boolean list = LISTS.matcher(setting.get(0)).matches() && !value.isEmpty();
        server.execute(
            "ALTER DATABASE %s SET %s = %s"
                .formatted(
                    quoted,
                    Database.quote(setting.get(0)),
                    list ? literals(value) : Database.literal(value)));
      }
    } catch (Failure failure) {
      server.execute("DROP DATABASE " + quoted + " WITH (FORCE)");
      throw failure;
    }
  }

  private static String literals(String names) {
    return NAME.matcher(names)
        .results()
        .map(name -> name.group(1) == null ? name.group() : name.group(1).replace("\"\"", "\""))
        .map(Database::literal)
        .collect(Collectors.joining(", "));
  }
}
