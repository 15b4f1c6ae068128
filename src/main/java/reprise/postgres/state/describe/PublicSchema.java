package reprise.postgres.state.describe;

import org.jspecify.annotations.Nullable;
import reprise.postgres.connection.Database;

/**
 * The schema public. A dump has only how that differs from a new database's in pg_dump's own
 * version. Before 15, anyone could make tables there, and no dump had its owner.
 *
 * @param open the privileges that everyone has, as GRANT takes them
 */
public record PublicSchema(String owner, String open) {
  static @Nullable PublicSchema of(Database database) {
    return database
        .rows(
            """
            SELECT pg_get_userbyid(nspowner),
              (SELECT string_agg(privilege_type, ', ') FROM aclexplode(nullif(nspacl, '{}')) WHERE grantee = 0)
            FROM pg_namespace WHERE nspname = 'public'
            """)
        .stream()
        .map(row -> new PublicSchema(row.get(0), row.get(1)))
        .findFirst()
        .orElse(null);
  }

  /** What that major version of pg_dump takes for granted. */
  public static PublicSchema assumedBy(int dumper) {
    return new PublicSchema("", dumper < 15 ? "USAGE, CREATE" : "USAGE");
  }

  /** Comes before the dump's own commands. It does nothing if the user may not alter the schema. */
  public void applyTo(Database database) {
    PublicSchema present = of(database);
    if (present == null || !database.mayActAs(present.owner)) {
      return;
    }
    if (database.mayActAs(owner)) {
      database.execute("ALTER SCHEMA public OWNER TO " + Database.quote(owner));
    }
    if (!open.equals(present.open)) {
      database.execute(
          "REVOKE ALL ON SCHEMA public FROM PUBLIC;"
              + (open.isEmpty() ? "" : "GRANT " + open + " ON SCHEMA public TO PUBLIC"));
    }
  }
}
