package reprise.postgres.setup;

import java.util.ArrayList;
import reprise.runtime.Cluster;
import reprise.postgres.replay.ControlServer;
import reprise.postgres.server.Database;
import reprise.model.Failure;
import java.util.HashSet;
import java.util.List;
import reprise.runtime.Node;
import java.util.Optional;
import reprise.postgres.replay.ProductionServer;
import reprise.postgres.server.ServerUrl;
import java.util.Set;
import reprise.postgres.base.Shell;
import java.util.stream.Stream;
import java.util.TreeSet;
import org.postgresql.util.PasswordUtil;

/**
 * Gives servers production's roles. A role that is there already keeps its attributes, defaults and
 * password, so the URL's user never loses a right.
 */
public final class RoleCopy {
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
      "SELECT rolname, split_part(item, '=', 1), substring(item, '=(.*)') FROM pg_roles, unnest(rolconfig) AS item";

  /**
   * @param created the names of the roles that any server lacked
   * @param leftOut what a server refused, and why
   */
  public record Outcome(Set<String> created, List<String> leftOut) {}

  private final Database production;
  private final Database server;
  private final Outcome outcome;
  private final List<String> made = new ArrayList<>();

  private RoleCopy(Database production, Database server, Outcome outcome) {
    this.production = production;
    this.server = server;
    this.outcome = outcome;
  }

  /** Each test server and the control gets them in one transaction. */
  public static Outcome toAll(Cluster cluster) {
    var outcome = new Outcome(new TreeSet<>(), new ArrayList<>());
    var urls = new ArrayList<ServerUrl>();
    cluster.testDatabases().forEach(it -> urls.add(ServerUrl.of(it, Node.Side.TEST)));
    ControlServer.urlOf(cluster).ifPresent(urls::add);
    try (var production = new Database(ServerUrl.of(cluster, Node.Side.PRODUCTION))) {
      for (ServerUrl url : urls) {
        try (var server = new Database(url)) {
          ProductionServer.requireOther(server, production.url(), production.serverIdentity());
          new RoleCopy(production, server, outcome).run();
        }
      }
    }
    return outcome;
  }

  private void run() {
    server.execute("BEGIN READ WRITE");
    production.rows(ROLES).stream().filter(it -> !server.hasRole(it.getFirst())).forEach(this::create);
    var present = new HashSet<List<String>>();
    server.rows(MEMBERSHIPS).forEach(it -> present.add(it.subList(0, 2)));
    production.rows(MEMBERSHIPS).stream()
        .filter(it -> !present.contains(it.subList(0, 2)) && !it.get(1).equals(server.url().user()))
        .forEach(this::grant);
    for (String role : made) {
      if (!server.mayActAs(role)) {
        attempt("GRANT %s TO %s".formatted(Database.quote(role), Database.quote(server.url().user())));
      }
    }
    for (List<String> setting : production.rows(DEFAULTS)) {
      if (made.contains(setting.getFirst())) {
        String alter = "ALTER ROLE " + Database.quote(setting.getFirst()) + " SET ";
        attemptSecret(alter + setting.get(1), alter + Shell.assignment(setting.get(1), setting.get(2)));
      }
    }
    server.execute("COMMIT");
    outcome.created.addAll(made);
  }

  /** A user gets the URL's password, so that replayed sessions can log in as themselves. */
  private void create(List<String> role) {
    String name = Database.quote(role.getFirst());
    if (server.rows("SELECT FROM pg_roles WHERE rolname = current_user AND (rolsuper OR rolcreaterole)").isEmpty()) {
      throw Failure.refused(
          "%s may make no roles: ALTER ROLE %s CREATEROLE".formatted(server.url(), Database.quote(server.url().user())));
    }
    if (!attempt("CREATE ROLE " + name + " " + role.get(2))) {
      return;
    }
    made.add(role.getFirst());
    Stream.of(role.get(3).split(" ", -1))
        .filter(attribute -> !attribute.isEmpty())
        .forEach(attribute -> attempt("ALTER ROLE " + name + " " + attribute));
    if (role.get(1).equals("true") && !server.url().password().isEmpty()) {
      String alter = "ALTER ROLE " + name + " PASSWORD";
      attemptSecret(
          alter, alter + " " + Database.literal(PasswordUtil.encodeScramSha256(server.url().password().toCharArray())));
    }
  }

  private void grant(List<String> membership) {
    boolean hasOptions = !membership.get(3).isEmpty() && server.number("SHOW server_version_num") >= 160_000;
    String options =
        hasOptions
            ? " WITH ADMIN %s, INHERIT %s, SET %s".formatted(membership.get(2), membership.get(3), membership.get(4))
            : membership.get(2).equals("true") ? " WITH ADMIN OPTION" : "";
    attempt("GRANT %s TO %s%s".formatted(Database.quote(membership.get(0)), Database.quote(membership.get(1)), options));
  }

  private boolean attempt(String command) {
    Optional<String> error = errorOf(command);
    error.ifPresent(why -> outcome.leftOut.add(command + " on " + why));
    return error.isEmpty();
  }

  /** The server's error may quote the value. */
  private void attemptSecret(String shown, String command) {
    errorOf(command).ifPresent(_ -> outcome.leftOut.add(shown + " on " + server.url()));
  }

  private Optional<String> errorOf(String command) {
    try {
      server.execute("SAVEPOINT attempt; " + command + "; RELEASE attempt");
      return Optional.empty();
    } catch (Failure refused) {
      server.execute("ROLLBACK TO attempt; RELEASE attempt");
      return Optional.of(Failure.describe(refused));
    }
  }
}
