package reprise.postgres.replay;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.model.Failure;
import reprise.postgres.objects.Catalog;
import reprise.postgres.server.Database;

/**
 * What a test database keeps of how its restore left it. That tells a user's changes from what two
 * servers merely print, or were set up, differently.
 */
final class AsRestored {
  private static final String WHO_MAY_CONNECT =
      "SELECT rolname FROM pg_roles WHERE rolcanlogin"
          + " AND has_database_privilege(oid, current_database(), 'CONNECT')";

  private final Database database;
  private final Map<List<String>, String> defaults = new HashMap<>();

  AsRestored(Database database) {
    this.database = database;
    if (database.text("SELECT to_regclass('reprise.restored_defaults')").isEmpty()) {
      throw Failure.refused(
          database.url() + " was restored by an earlier release: restore it again");
    }
    database
        .rows("TABLE reprise.restored_defaults")
        .forEach(row -> defaults.put(row.subList(0, 2), row.get(2)));
  }

  static void keep(Database database) {
    database.muteEventTriggers();
    database.execute(
        """
        BEGIN READ WRITE;
        CREATE TABLE reprise.restored_logins AS %s;
        CREATE TABLE reprise.restored_defaults (relation text, col text, fill text,
          PRIMARY KEY (relation, col))
        """
            .formatted(WHO_MAY_CONNECT));
    for (Catalog.Relation table : Catalog.read(database).relations()) {
      table.columns().stream()
          .filter(column -> !column.fill().isEmpty())
          .forEach(
              column ->
                  database.rows(
                      "INSERT INTO reprise.restored_defaults VALUES (?, ?, ?) RETURNING col",
                      table.qualified(),
                      column.name(),
                      column.fill()));
    }
    database.execute("COMMIT");
  }

  /** A replay's sessions log in as the test URL's user, so they would not notice. */
  void requireLogins(Set<String> users) {
    List<String> lost =
        database.column("TABLE reprise.restored_logins EXCEPT " + WHO_MAY_CONNECT).stream()
            .filter(users::contains)
            .sorted()
            .toList();
    if (!lost.isEmpty()) {
      throw Failure.refused(
          "since the restore, %s lost LOGIN, or CONNECT on %s: none of their sessions could begin"
              .formatted(String.join(", ", lost), database.url().database()));
    }
  }

  /** Whether the column came with another default than it has. */
  boolean hadOtherDefault(Catalog.Relation table, Catalog.Column column) {
    String restored = defaults.get(List.of(table.qualified(), column.name()));
    return restored != null && !restored.equals(column.fill());
  }

  /**
   * The column's default has been given stand-ins, which a later run must not take for a change.
   */
  void noteStandIn(Catalog.Relation table, Catalog.Column column) {
    database.rows(
        """
        UPDATE reprise.restored_defaults SET fill = pg_get_expr(adbin, adrelid) FROM pg_attrdef
        WHERE adrelid = ? AND adnum = ? AND relation = ? AND col = ? AND fill = ? RETURNING col
        """,
        table.oid(),
        column.number(),
        table.qualified(),
        column.name(),
        column.fill());
  }
}
