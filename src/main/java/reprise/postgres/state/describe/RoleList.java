package reprise.postgres.state.describe;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import reprise.postgres.connection.Database;

/**
 * A server's roles, as far as another server needs them. It has no passwords.
 *
 * @param roles each a name, whether it is an ordinary user, its plain options, and its privileges
 * @param memberships each a role, a member, and the options ADMIN, INHERIT and SET. The last two
 *     are empty before version 16.
 * @param defaults each a role, a setting and its value
 * @param parameterRights empty before format 10
 */
public record RoleList(
    List<List<String>> roles,
    List<List<String>> memberships,
    List<List<String>> defaults,
    List<ParameterRight> parameterRights) {
  /** {@code grantee} is a role, or {@code public}. */
  public record ParameterRight(
      String privilege, String parameter, String grantee, boolean grantable) {
    public String grant() {
      return "GRANT %s ON PARAMETER %s TO %s%s"
          .formatted(
              privilege,
              Database.quote(parameter),
              grantee.equals(PUBLIC) ? "PUBLIC" : Database.quote(grantee),
              grantable ? " WITH GRANT OPTION" : "");
    }

    public String inWords() {
      return "the right of %s to %s %s".formatted(grantee, privilege, parameter);
    }

    public boolean isForAnyOf(Collection<String> roles) {
      return grantee.equals(PUBLIC) || roles.contains(grantee);
    }

    private boolean isMissingOn(Database server) {
      return (grantee.equals(PUBLIC) || server.hasRole(grantee))
          && (!hasParameterRights(server)
              || server
                  .rows(
                      "SELECT WHERE has_parameter_privilege(?::name, ?, ?)",
                      grantee,
                      parameter,
                      privilege)
                  .isEmpty());
    }
  }

  private static final String PUBLIC = "public";

  private static final String PARAMETER_RIGHTS =
      """
      SELECT privilege_type, parname, coalesce(rolname, 'public'), bool_or(is_grantable)::text
      FROM pg_parameter_acl, aclexplode(paracl) LEFT JOIN pg_roles r ON r.oid = grantee
      WHERE rolsuper IS NOT TRUE GROUP BY 1, 2, 3 ORDER BY 1, 2, 3
      """;

  private static final String ROLES =
      """
      SELECT rolname, (rolcanlogin AND NOT rolsuper)::text,
        concat_ws(' ', CASE WHEN rolcanlogin THEN 'LOGIN' END, CASE WHEN NOT rolinherit THEN 'NOINHERIT' END,
          'CONNECTION LIMIT ' || rolconnlimit::text, 'VALID UNTIL ' || quote_literal(rolvaliduntil::text)),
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

  public RoleList {
    parameterRights = Objects.requireNonNullElse(parameterRights, List.of());
  }

  public static RoleList of(Database server) {
    List<List<String>> rights =
        hasParameterRights(server) ? server.rows(PARAMETER_RIGHTS) : List.of();
    return new RoleList(
        server.rows(ROLES),
        server.rows(MEMBERSHIPS),
        server.rows(DEFAULTS),
        rights.stream()
            .map(
                it ->
                    new ParameterRight(
                        it.get(0), it.get(1), it.get(2), Boolean.parseBoolean(it.get(3))))
            .toList());
  }

  private static boolean hasParameterRights(Database server) {
    return server.number("SHOW server_version_num") >= 150_000;
  }

  /** Those that another server's roles of the same names lack. */
  public List<ParameterRight> parameterRightsMissingOn(Database server) {
    return parameterRights.stream().filter(it -> it.isMissingOn(server)).toList();
  }

  /** For a capture, whose catalog has those that a replay needs. */
  RoleList withoutDefaults() {
    return new RoleList(roles, memberships, List.of(), parameterRights);
  }
}
