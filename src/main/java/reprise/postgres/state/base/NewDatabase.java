package reprise.postgres.state.base;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.RelayedLog;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.state.describe.DatabaseProperties;
import reprise.postgres.state.describe.Rights;

/**
 * A database that is being made on a test server, with what neither a dump nor a template gives it:
 * production's settings and rights. Only the test URL's user can connect until it is finished.
 */
public final class NewDatabase {
  /** What comes before a setting's name among the things left out. */
  public static final String SETTING = "the setting ";

  private static final Logger LOG = RelayedLog.logger(NewDatabase.class);
  private static final String UNFINISHED = "Being restored by Reprise, in server process ";

  /** The settings that only a superuser may give, and that decide what statements do. */
  private static final Set<String> DECIDING =
      Set.of("plpgsql.variable_conflict", "session_replication_role", "lo_compat_privileges");

  public final ServerUrl url;
  final Database server;
  private final DatabaseProperties properties;
  private final List<String> leftOut = new ArrayList<>();

  public NewDatabase(Database server, String name, DatabaseProperties properties) {
    this.server = server;
    this.properties = properties;
    url = server.url().withDatabase(name);
  }

  void create() {
    create("template0 " + properties.options());
  }

  /**
   * Copies another's files. The default since version 15 logs each page, and is five times slower.
   */
  public void copy(String template) {
    boolean choice = server.number("SHOW server_version_num") >= 150_000;
    create(Database.quote(template) + (choice ? " STRATEGY FILE_COPY" : ""));
  }

  /** Takes another's place, without a copy. */
  public void rename(String template) {
    server.execute(
        "ALTER DATABASE %s RENAME TO %s; ALTER DATABASE %2$s RESET default_transaction_read_only"
            .formatted(Database.quote(template), Database.quote(url.database())));
  }

  /**
   * Both go in one flight, so a command that is killed during a long copy still leaves its mark.
   */
  private void create(String from) {
    leftOut.clear();
    server.execute(
        "CREATE DATABASE %s ALLOW_CONNECTIONS false TEMPLATE %s; COMMENT ON DATABASE %1$s IS %3$s"
            .formatted(
                Database.quote(url.database()),
                from,
                Database.literal(UNFINISHED + server.text("SELECT pg_backend_pid()"))));
  }

  public static void comment(Database server, String database, String text) {
    server.execute(
        "COMMENT ON DATABASE %s IS %s".formatted(Database.quote(database), Database.literal(text)));
  }

  /**
   * The databases of restores that were killed. One that ends replaces the comment, or drops it.
   */
  public static List<String> abandoned(Database server) {
    return server.column(
        """
        SELECT datname FROM pg_database, shobj_description(oid, 'pg_database') AS comment
        WHERE starts_with(comment, ?) AND pg_has_role(datdba, 'USAGE')
          AND datname ~ '^(reprise_.*_[0-9]{8}_[0-9]{6}_[0-9]{3}|(reprise_rehearsal|template_reprise)_[0-9a-f]{16,})$'
          AND comment NOT IN (SELECT ? || pid FROM pg_stat_activity)
        """,
        UNFINISHED, UNFINISHED);
  }

  /** Those of all restores that have not ended, whether or not they still run. */
  public static List<String> unfinished(Database server) {
    return server.column(
        "SELECT datname FROM pg_database WHERE shobj_description(oid, 'pg_database') ^@ ?",
        UNFINISHED);
  }

  public void drop() {
    server.execute("DROP DATABASE " + Database.quote(url.database()) + " WITH (FORCE)");
  }

  /** The database's code may read the application's own settings while it is restored. */
  public Database open() {
    admitOnlyOwnUser();
    applySettings(name -> name.contains("."));
    var database = new Database(url);
    database.execute("SET default_transaction_read_only = off");
    return database;
  }

  public void admitOnlyOwnUser() {
    rights().applyClosed(server, url.database());
  }

  /** Lets production's users in. Returns, in words, the settings that it had to leave out. */
  public List<String> finish() {
    applySettings(name -> !name.contains("."));
    requireDecidingSettings();
    rights().applyTo(server, url.database());
    return leftOut;
  }

  private Rights rights() {
    return Objects.requireNonNullElseGet(properties.rights(), () -> Rights.usual(url.user()));
  }

  /** A setting that the server's version no longer has is a part of what a replay tests. */
  private void applySettings(Predicate<String> names) {
    for (List<String> setting : properties.settings()) {
      String name = setting.getFirst();
      try {
        if (names.test(name)) {
          server.execute(DatabaseProperties.alterDatabase(url.database(), setting));
        }
      } catch (Failure mayQuoteASecret) {
        LOG.warn("the test server does not take the database's setting {}", name);
        if (!server.rows("SELECT FROM pg_settings WHERE name = ?", name).isEmpty()
            || name.contains(".")) {
          leftOut.add(SETTING + name);
        }
      }
    }
  }

  void requireDecidingSettings() {
    for (String name : DECIDING) {
      if (leftOut.contains(SETTING + name)) {
        throw Failure.refused(
            ("the test URL's user may not give a database production's %s: GRANT SET ON PARAMETER"
                    + " %1$s TO %s, or before version 15 use a superuser")
                .formatted(name, Database.quote(url.user())));
      }
    }
  }
}
