package reprise.postgres.base;

import java.util.List;
import reprise.postgres.server.Database;

/**
 * Who owns a database, and who may connect and make schemas and temporary tables in it.
 *
 * @param grants each a privilege and a role, which is empty for everyone
 */
public record Rights(String owner, List<List<String>> grants) {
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

  /** A user who lacks the owner's role keeps the database. */
  void applyTo(Database server, String database) {
    String quoted = Database.quote(database);
    if (server.mayActAs(owner)) {
      server.execute("ALTER DATABASE %s OWNER TO %s".formatted(quoted, Database.quote(owner)));
    }
    // Captures from earlier releases do not say who may connect.
    boolean connect = grants.stream().anyMatch(grant -> grant.getFirst().equals("CONNECT"));
    server.execute(
        "REVOKE %s ON DATABASE %s FROM PUBLIC".formatted(connect ? "ALL" : "TEMPORARY", quoted));
    for (List<String> grant : grants) {
      String role = grant.get(1);
      if (role.isEmpty() || server.hasRole(role)) {
        server.execute(
            "GRANT %s ON DATABASE %s TO %s"
                .formatted(grant.get(0), quoted, role.isEmpty() ? "PUBLIC" : Database.quote(role)));
      }
    }
  }
}
