package reprise.postgres.state.describe;

import java.util.List;
import reprise.postgres.connection.Database;

/**
 * Who owns a database, and who may connect and make schemas and temporary tables in it.
 *
 * @param grants each a privilege and a role, which is empty for everyone
 */
public record Rights(String owner, List<List<String>> grants) {
  private static final String CONNECT = "CONNECT";

  static Rights of(Database database) {
    return new Rights(
        database.text(
            "SELECT pg_get_userbyid(datdba) FROM pg_database WHERE datname = current_database()"),
        database.rows(
            """
            SELECT privilege_type, rolname
            FROM pg_database, aclexplode(coalesce(datacl, acldefault('d', datdba)))
              LEFT JOIN pg_roles r ON r.oid = grantee
            WHERE datname = current_database()
            """));
  }

  /** Those of a new database. */
  public static Rights usual(String owner) {
    return new Rights(owner, List.of(List.of("TEMPORARY", "")));
  }

  /**
   * Gives all but the right to connect, which only the server's user has for now. A user who lacks
   * the owner's role keeps the database.
   */
  public void applyClosed(Database server, String database) {
    String quoted = Database.quote(database);
    if (server.mayActAs(owner)) {
      server.execute("ALTER DATABASE %s OWNER TO %s".formatted(quoted, Database.quote(owner)));
    }
    server.execute(
        """
        REVOKE ALL ON DATABASE %1$s FROM PUBLIC; REVOKE CONNECT ON DATABASE %1$s FROM %2$s;
        GRANT CONNECT ON DATABASE %1$s TO SESSION_USER; ALTER DATABASE %1$s ALLOW_CONNECTIONS true
        """
            .formatted(quoted, ownerOf(server, database)));
    // A clone has production's.
    server
        .column(
            "SELECT format('REVOKE CONNECT ON DATABASE %I FROM %s CASCADE', datname,"
                + " grantee::regrole) FROM pg_database, aclexplode(datacl) WHERE datname = ? AND"
                + " privilege_type = 'CONNECT' AND pg_get_userbyid(grantee) <> session_user",
            database)
        .forEach(server::execute);
    grant(server, database, grants.stream().filter(it -> !isToConnect(it)).toList());
  }

  /** Lets production's users connect. */
  public void applyTo(Database server, String database) {
    server.execute(
        "REVOKE CONNECT ON DATABASE %1$s FROM SESSION_USER; GRANT CONNECT ON DATABASE %1$s TO %2$s"
            .formatted(Database.quote(database), ownerOf(server, database)));
    List<List<String>> connect = grants.stream().filter(Rights::isToConnect).toList();
    // Captures from earlier releases do not say who may.
    grant(server, database, connect.isEmpty() ? List.of(List.of(CONNECT, "")) : connect);
  }

  private static boolean isToConnect(List<String> grant) {
    return grant.getFirst().equals(CONNECT);
  }

  private static String ownerOf(Database server, String database) {
    return server.text("SELECT datdba::regrole FROM pg_database WHERE datname = ?", database);
  }

  private static void grant(Database server, String database, List<List<String>> grants) {
    for (List<String> grant : grants) {
      String role = grant.get(1);
      if (role.isEmpty() || server.hasRole(role)) {
        server.execute(
            "GRANT %s ON DATABASE %s TO %s"
                .formatted(
                    grant.getFirst(),
                    Database.quote(database),
                    role.isEmpty() ? "PUBLIC" : Database.quote(role)));
      }
    }
  }
}
