package reprise.postgres.state.scan;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import reprise.postgres.connection.Database;

/** What one of the {@link Rivals} could gain by a query that has the session's own rights. */
public final class Stakes {
  private static final String SCRIPT = Database.script(Stakes.class, "stakes.sql");

  private static final String CONTROLS_THE_SERVER =
      """
      SELECT FROM pg_roles WHERE pg_has_role(oid, 'MEMBER')
        AND (rolsuper OR rolname IN ('pg_execute_server_program', 'pg_write_server_files'))
      """;

  private final boolean trustsOwners;
  private final Map<String, String> gains = new ConcurrentHashMap<>();

  /** If it {@code trustsOwners}, only control of the whole server counts. */
  public Stakes(boolean trustsOwners) {
    this.trustsOwners = trustsOwners;
  }

  public boolean trustsOwners() {
    return trustsOwners;
  }

  /** One such right in words, or nothing. */
  String gainOf(Database database, String role) {
    return gains.computeIfAbsent(
        role,
        _ -> {
          if (!database.rows(CONTROLS_THE_SERVER).isEmpty()) {
            return "control of the server";
          }
          return trustsOwners ? "" : String.join("", database.column(SCRIPT, role));
        });
  }
}
