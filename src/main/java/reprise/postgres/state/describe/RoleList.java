package reprise.postgres.state.describe;

import java.util.List;
import reprise.postgres.connection.Database;

/**
 * A server's roles, as far as another server needs them. It has no passwords.
 *
 * @param roles each a name, whether it is an ordinary user, its plain options, and its privileges
 * @param memberships each a role, a member, and the options ADMIN, INHERIT and SET. The last two
 *     are empty before version 16.
 * @param defaults each a role, a setting and its value
 */
public record RoleList(
    List<List<String>> roles, List<List<String>> memberships, List<List<String>> defaults) {
  private static final String ROLES =
      """
      SELECT rolname, (rolcanlogin AND NOT rolsuper)::text,
        concat_ws(' ', CASE WHEN rolcanlogin THEN 'LOGIN' END, CASE WHEN NOT rolinherit THEN 'NOINHERIT' END,
          'CONNECTION LIMIT ' || rolconnlimit, 'VALID UNTIL ' || quote_literal(rolvaliduntil)),
        concat_ws(' ', CASE WHEN rolsuper THEN 'SUPERUSER' END, CASE WHEN rolcreaterole THEN 'CREATEROLE' END,
          CASE WHEN rolcreatedb THEN 'CREATEDB' END, CASE WHEN rolreplication THEN 'REPLICATION' END,
          CASE WHEN rolbypassrls THEN 'BYPASSRLS' END)
      FROM pg_roles WHERE rolname !~ '^pg_' ORDER BY 1
      """;

  /** A member of one of Amazon's two roles could no longer log in with a password. */
  private static final String MEMBERSHIPS =
      """
      SELECT pg_get_userbyid(roleid), pg_get_userbyid(member), bool_or(admin_option)::text,
        bool_or((to_jsonb(m) ->> 'inherit_option')::bool)::text, bool_or((to_jsonb(m) ->> 'set_option')::bool)::text
      FROM pg_auth_members m WHERE pg_get_userbyid(member) !~ '^pg_' AND pg_get_userbyid(roleid) !~ '^rds_(iam|ad)$'
      GROUP BY 1, 2 ORDER BY 1, 2
      """;

  private static final String DEFAULTS =
      "SELECT rolname, split_part(item, '=', 1), substring(item, '=(.*)') FROM pg_roles,"
          + " unnest(rolconfig) AS item";

  public static RoleList of(Database server) {
    return new RoleList(server.rows(ROLES), server.rows(MEMBERSHIPS), server.rows(DEFAULTS));
  }

  /** For a capture, whose catalog has those that a replay needs. */
  RoleList withoutDefaults() {
    return new RoleList(roles, memberships, List.of());
  }
}
