package reprise.postgres.state.describe;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reprise.postgres.connection.Database;

/**
 * What a server says of a role, and a dump leaves out.
 *
 * @param attributes as ALTER ROLE takes them
 * @param memberOf the roles that it belongs to, directly or not
 * @param connectionLimit -1 for none, or null in a capture before format 4
 * @param expired whether its password is, or null likewise
 * @param mayBecome those of its roles that SET ROLE gives it, or null before format 5
 */
public record Role(
    String name,
    List<String> attributes,
    List<String> memberOf,
    @Nullable Integer connectionLimit,
    @Nullable Boolean expired,
    @Nullable List<String> mayBecome) {
  public List<String> settableRoles() {
    return Objects.requireNonNullElse(mayBecome, memberOf);
  }

  public static List<Role> all(Database database) {
    return database
        .rows(
            """
            WITH RECURSIVE belongs AS (
              SELECT member, roleid FROM pg_auth_members
              UNION
              SELECT b.member, m.roleid FROM belongs b JOIN pg_auth_members m ON m.member = b.roleid)
            SELECT rolname, CASE WHEN rolcanlogin THEN 'LOGIN' ELSE 'NOLOGIN' END,
              CASE WHEN rolsuper THEN 'SUPERUSER' ELSE 'NOSUPERUSER' END,
              CASE WHEN rolinherit THEN 'INHERIT' ELSE 'NOINHERIT' END,
              CASE WHEN rolbypassrls THEN 'BYPASSRLS' ELSE 'NOBYPASSRLS' END,
              string_agg(pg_get_userbyid(roleid), chr(31) ORDER BY roleid),
              rolconnlimit, coalesce(rolvaliduntil < now(), false),
              string_agg(pg_get_userbyid(roleid), chr(31) ORDER BY roleid) FILTER (WHERE pg_has_role(r.oid, roleid,
                CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END))
            FROM pg_roles r LEFT JOIN belongs ON member = r.oid
            WHERE rolname !~ '^pg_' GROUP BY 1, 2, 3, 4, 5, 7, 8 ORDER BY 1
            """)
        .stream()
        .map(
            row ->
                new Role(
                    row.get(0),
                    row.subList(1, 5),
                    names(row.get(5)),
                    Integer.valueOf(row.get(6)),
                    row.get(7).equals("t"),
                    names(row.get(8))))
        .toList();
  }

  private static List<String> names(String joined) {
    return joined.isEmpty() ? List.of() : List.of(joined.split("\u001F", -1));
  }
}
