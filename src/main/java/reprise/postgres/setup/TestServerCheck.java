package reprise.postgres.setup;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import reprise.model.Failure;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.Problems;
import reprise.postgres.replay.database.ProductionServer;
import reprise.postgres.state.base.CronTables;
import reprise.postgres.state.describe.RoleList;
import reprise.postgres.state.describe.ServerSettings;

/**
 * Finds what would keep a server from restoring or replaying a capture of production. It only
 * reads.
 */
final class TestServerCheck {
  /** Only a capture knows who its clients are. Those who are connected now stand for them. */
  private static final String ROLES =
      """
      SELECT rolname, bool_or(acts OR rolcanlogin)::text FROM pg_roles JOIN (
        SELECT refobjid, deptype = 'o' FROM pg_shdepend JOIN pg_database d ON d.oid = dbid
        WHERE datname = current_database() AND refclassid = 'pg_authid'::regclass
        UNION ALL SELECT usesysid, true FROM pg_stat_activity WHERE datname = current_database()
      ) AS used (oid, acts) USING (oid) WHERE rolname <> session_user GROUP BY 1
      """;

  /** Each, and whether a restore would fail without it. */
  private static final String EXTENSIONS =
      """
      SELECT extname, EXISTS (SELECT FROM pg_depend member JOIN pg_depend use
          ON (use.refclassid, use.refobjid) = (member.classid, member.objid) AND use.deptype = 'n'
        WHERE member.refobjid = e.oid AND member.deptype = 'e'
          AND use.classid::regclass::text IN ('pg_class', 'pg_attrdef', 'pg_foreign_server')
          AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (use.classid, use.objid, 'e')))::text
      FROM pg_extension e WHERE extname <> 'plpgsql'
      """;

  private static final String MAY_INSTALL =
      """
      SELECT (trusted OR NOT superuser OR current_setting('is_superuser')::bool OR EXISTS (SELECT FROM pg_roles
        WHERE rolname IN ('rds_superuser', 'cloudsqlsuperuser', 'azure_pg_admin') AND pg_has_role(oid, 'USAGE')))::text
      FROM pg_available_extensions JOIN pg_available_extension_versions USING (name)
      WHERE name = ? AND version = default_version
      """;

  private static final List<String> UNTESTED_DEFAULTS =
      List.of(
          "default_transaction_isolation",
          "statement_timeout",
          "lock_timeout",
          "idle_in_transaction_session_timeout");

  private final Database production;
  private final Database server;
  private final Problems found;
  private final String user;

  TestServerCheck(Database production, Database server, Problems found) {
    this.production = production;
    this.server = server;
    this.found = found;
    user = Database.quote(server.url().user());
  }

  /** Finds what does not depend on production. */
  static void byItself(Database server, Problems found) {
    String user = Database.quote(server.url().user());
    if (server.text("SELECT pg_is_in_recovery()::text").equals("true")) {
      found.blocks(
          "it is a standby", "name a server that takes writes with `reprise up --test URL`");
    }
    if (!has(server, "rolcreatedb")) {
      found.blocks("its user may not create databases", "ALTER ROLE " + user + " CREATEDB");
    }
    if (!RowUse.isAllowedOn(server)) {
      found.weakens(
          "its user may not turn triggers off, which slices, clones, mending and writes that bypass"
              + " the gateways need",
          "GRANT SET ON PARAMETER session_replication_role TO " + user);
    }
  }

  void run() {
    found.attempt(
        true,
        "name another server with `reprise up --test URL`",
        () -> ProductionServer.requireOther(server, production.url(), production.serverIdentity()));
    checkRowSecurity();
    checkRoles();
    for (var right : RoleList.of(production).parameterRightsMissingOn(server)) {
      found.weakens("it lacks " + right.inWords(), "run `reprise roles`, or " + right.grant());
    }
    production
        .pairs(EXTENSIONS)
        .forEach((name, needed) -> checkExtension(name, needed.equals("true")));
    checkLocales();
    checkSettings();
  }

  private void checkRowSecurity() {
    if (!has(server, "rolbypassrls")
        && !production
            .rows("SELECT FROM pg_class WHERE relrowsecurity AND relforcerowsecurity")
            .isEmpty()) {
      found.blocks(
          "forced row-level security would hide rows from its user",
          "ALTER ROLE " + user + " BYPASSRLS");
    }
  }

  private static boolean has(Database server, String attribute) {
    return !server
        .rows(
            "SELECT FROM pg_roles WHERE rolname = current_user AND (rolsuper OR " + attribute + ")")
        .isEmpty();
  }

  private void checkRoles() {
    Map<String, String> roles = production.pairs(ROLES);
    var missing = new TreeSet<>(roles.keySet());
    if (!roles.isEmpty()) {
      // Without it, a restore has neither owners nor grants.
      missing.add(production.url().user());
    }
    missing.removeIf(server::hasRole);
    if (!missing.isEmpty()) {
      found.blocks("it lacks the roles " + String.join(", ", missing), "run `reprise roles`");
    }
    List<String> superusers = server.column("SELECT rolname FROM pg_roles WHERE rolsuper");
    String foreign =
        roles.keySet().stream()
            .filter(
                it ->
                    "true".equals(roles.get(it))
                        && !missing.contains(it)
                        && !superusers.contains(it))
            .filter(it -> !server.mayActAs(it))
            .map(Database::quote)
            .collect(joining(", "));
    if (!foreign.isEmpty()) {
      found.blocks("its user may not act as " + foreign, "GRANT " + foreign + " TO " + user);
    }
  }

  private void checkExtension(String name, boolean needed) {
    List<String> allowed = server.column(MAY_INSTALL, name);
    if (name.equals(CronTables.EXTENSION)) {
      found.weakens(
          "a restore has only the rows of pg_cron, so differences are inconclusive at first",
          "replay once on an unchanged server, or use a physical clone");
    } else if (allowed.isEmpty()) {
      found.blocks("it lacks the extension " + name, "install the package of " + name + " there");
    } else if (allowed.contains("false")) {
      found
          .problems()
          .add(
              new Problems.Problem(
                  needed,
                  "its user may not create the extension " + name,
                  "give the test URL a superuser, or capture with --no-copy and replay on a"
                      + " physical clone"));
    }
  }

  private void checkLocales() {
    for (String locale :
        production.column(
            "SELECT DISTINCT unnest(ARRAY[datcollate, datctype]) FROM pg_database WHERE datname ="
                + " current_database()")) {
      try {
        server.rows("SELECT set_config('lc_time', ?, true)", locale);
      } catch (Failure unknown) {
        found.blocks(
            "it lacks the locale " + locale, "install that locale, and restart the server");
      }
    }
  }

  private void checkSettings() {
    long sessions =
        production.number(
            "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database()");
    long allowed = server.number("SHOW max_connections");
    long most = production.number("SHOW max_connections");
    if (allowed < most) {
      found
          .problems()
          .add(
              new Problems.Problem(
                  allowed < sessions,
                  "its max_connections is %d, and production has %d sessions now and may have %d"
                      .formatted(allowed, sessions, most),
                  "raise max_connections to cover production's peak"));
    }
    Map<String, String> wanted = ServerSettings.of(production.url());
    Map<String, String> own = ServerSettings.of(server.url());
    for (String name : UNTESTED_DEFAULTS) {
      if (wanted.containsKey(name)
          && own.containsKey(name)
          && !wanted.get(name).equals(own.get(name))) {
        found.weakens(
            "its " + name + " is not production's, which no replay can test",
            "set " + name + " to " + wanted.get(name));
      }
    }
  }
}
