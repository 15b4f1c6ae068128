package reprise.postgres.state.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.LinkWatch;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.state.scan.ScanRange;

/** A run of pg_dump, for what is not copied as {@link ScanRange}s. */
public final class Dump {
  static final int PART_BYTES = 4 << 20;

  /**
   * The first keeps pg_dump from locking what it only describes, and the second from listing it.
   */
  private static final List<String> ROWS = List.of("--data-only", "--section=data");

  /**
   * pg_dump queries each sequence by name even for sections without its value, and a user's table
   * may have the name by then. These patterns stop that. None may match a materialized view, which
   * would lose its REFRESH, so each is the shortest start of a name that no such view shares.
   * Characters go by their numbers, since only ASCII is sure to pass through a command line.
   */
  private static final String WITHOUT_SEQUENCES =
      """
      WITH views AS (
        SELECT left(relname, n) AS start, bool_or(n = length(relname)) AS whole
        FROM pg_class, generate_series(0, length(relname)) AS n WHERE relkind = 'm' GROUP BY 1
      ), starts AS (
        SELECT DISTINCT CASE WHEN bool_or(whole AND start = relname) THEN nspname END AS scope,
          left(relname, count(start)::int) AS name, count(start) <= length(relname) AS goes_on
        FROM pg_class JOIN pg_namespace s ON s.oid = relnamespace CROSS JOIN generate_series(0, length(relname)) AS n
          LEFT JOIN views ON start = left(relname, n)
        WHERE relkind = 'S' AND relpersistence <> 't' GROUP BY nspname, relname
      ), patterns AS (
        SELECT coalesce(%s, '*') AS scope, concat(%s, CASE WHEN goes_on THEN '*' END) AS name,
          row_number() OVER (ORDER BY scope) AS n
        FROM starts)
      SELECT '--exclude-table-data=' || scope || '.(' || string_agg(name, '|') || ')' FROM patterns GROUP BY scope, n / 100
      """
          .formatted(byNumbers("scope"), byNumbers("name"));

  private final List<String> selection;

  private Dump(List<String> selection) {
    this.selection = selection;
  }

  public static Dump schema(Database source) {
    var selection = new ArrayList<>(List.of("--section=pre-data", "--section=post-data"));
    selection.addAll(source.column(WITHOUT_SEQUENCES));
    return new Dump(selection);
  }

  /** All of pg_catalog but its tables, since no option selects what a site has made there. */
  public static Dump builtInSchema() {
    return new Dump(List.of("--section=pre-data", "--schema=pg_catalog", "--exclude-table=*.*"));
  }

  /** Empty if there are none. */
  public static Optional<Dump> largeObjects(Database source) {
    if (source.rows("SELECT FROM pg_largeobject_metadata LIMIT 1").isEmpty()) {
      return Optional.empty();
    }
    var selection = new ArrayList<>(ROWS);
    selection.addAll(List.of("--blobs", "--exclude-table=*.*"));
    return Optional.of(new Dump(selection));
  }

  private static String byNumbers(String column) {
    return """
    (SELECT string_agg('\\x' || CASE getdatabaseencoding() WHEN 'UTF8' THEN to_hex(ascii(letter))
        ELSE encode(convert_to(letter, getdatabaseencoding()), 'hex') END, '' ORDER BY place)
      FROM unnest(string_to_array(%s, NULL)) WITH ORDINALITY AS letters (letter, place))
    """
        .formatted(column);
  }

  /** Dumps as of an exported snapshot, which {@code source} has too. */
  public void run(Database source, String snapshot, Consumer<byte[]> parts) {
    var command =
        new ArrayList<>(
            List.of(
                "pg_dump",
                "--format=custom",
                "--compress=1",
                "--no-password",
                "--quote-all-identifiers",
                "--no-subscriptions",
                "--exclude-schema=reprise",
                "--snapshot=" + snapshot));
    command.addAll(selection);
    Passwords passwords = selection.containsAll(ROWS) ? new Passwords(Map.of()) : passwords(source);
    ServerUrl url = source.url().withApplication(source.url().application() + " dump");
    var reading = new AtomicBoolean();
    try (var dump = new ClientProgram(url, command);
        var watch =
            new LinkWatch(url, () -> reading.get() ? dump.work() : LinkWatch.NO_WAIT, dump::close);
        InputStream in = dump.process.getInputStream()) {
      watch.follow("application_name = " + Database.literal(url.application()));
      byte[] read;
      do {
        reading.set(true);
        try {
          read = in.readNBytes(PART_BYTES);
        } finally {
          reading.set(false);
          watch.requireLink();
        }
        byte[] part = passwords.blank(read);
        if (part.length > 0) {
          parts.accept(part);
        }
      } while (read.length > 0);
      dump.await();
    } catch (IOException error) {
      throw Failure.failed("could not read from pg_dump: " + error.getMessage());
    }
  }

  /** Fails unless that program is on the PATH, and no older than the server. */
  public static void requireProgram(String name, Database source) {
    long version = versionOf(name, source.url());
    if (version < source.number("SHOW server_version_num") / 10_000) {
      throw Failure.failed(name + " is of version " + version + ", which is older than production");
    }
  }

  /** The major version of the client program on the PATH. It does not reach the server. */
  public static long versionOf(String name, ServerUrl server) {
    try (var program = new ClientProgram(server, List.of(name, "--version"));
        InputStream in = program.process.getInputStream()) {
      String version =
          new String(in.readAllBytes(), UTF_8).replaceFirst("(?s)^\\D*(\\d*).*", "0$1");
      program.await();
      return Long.parseLong(version);

    } catch (IOException error) {
      throw Failure.failed("could not read from " + name + ": " + error.getMessage());
    }
  }

  public static void requireEveryRow(Database source) {
    hiddenRows(source, "production's URL")
        .ifPresent(
            why -> {
              throw Failure.badInput(why);
            });
  }

  /** Why the user of that URL cannot see every row, with the remedy. */
  public static Optional<String> hiddenRows(Database source, String url) {
    List<String> filtered =
        source.column(
            """
            SELECT oid::regclass FROM pg_class c
            WHERE relrowsecurity AND relpersistence <> 't' AND row_security_active(oid)
              AND NOT EXISTS (SELECT FROM pg_depend
                WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
            ORDER BY 1
            """);
    return filtered.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "row-level security hides rows of %s from the user of %s: ALTER ROLE %s BYPASSRLS"
                .formatted(String.join(", ", filtered), url, Database.quote(source.url().user())));
  }

  /** Lets go of the locks that this takes on the tables under views. */
  private static Passwords passwords(Database source) {
    source.execute("SAVEPOINT passwords");
    Passwords passwords = Passwords.of(source);
    source.execute("ROLLBACK TO passwords");
    return passwords;
  }
}
