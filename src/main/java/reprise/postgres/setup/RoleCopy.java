package reprise.postgres.setup;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.postgresql.util.PasswordUtil;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.replay.database.ControlServer;
import reprise.postgres.replay.database.ProductionServer;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.DatabaseProperties;
import reprise.postgres.state.describe.RoleList;
import reprise.postgres.state.stored.CaptureStart;
import reprise.runtime.Cluster;
import reprise.runtime.Node;
import reprise.vault.Vault;

/**
 * Gives servers production's roles. A role that is there already keeps its attributes, defaults and
 * password, so the URL's user never loses a right.
 */
public final class RoleCopy {
  /**
   * @param created the names of the roles that any server lacked
   * @param leftOut what a server refused, and why
   */
  public record Outcome(Set<String> created, Set<String> leftOut) {}

  private final RoleList production;
  private final Database server;
  private final Outcome outcome;
  private final List<String> made = new ArrayList<>();

  private RoleCopy(RoleList production, Database server, Outcome outcome) {
    this.production = production;
    this.server = server;
    this.outcome = outcome;
  }

  /** Production's roles as they are now. */
  public static Outcome fromProduction(Cluster cluster) {
    var outcome = new Outcome(new TreeSet<>(), new LinkedHashSet<>());
    try (var production = new Database(ServerUrl.of(cluster, Node.Side.PRODUCTION))) {
      String identity = production.serverIdentity();
      toAll(
          cluster,
          RoleList.of(production),
          server -> ProductionServer.requireOther(server, production.url(), identity),
          outcome);
    }
    return outcome;
  }

  /** For a cluster that only replays. A physical clone has its roles already. */
  public static Outcome fromCaptures(OffLoop loop, Vault vault, Cluster cluster) {
    var outcome = new Outcome(new TreeSet<>(), new LinkedHashSet<>());
    List<Manifest> captures =
        loop.call(new Captures(loop.env(), vault)::list).stream()
            .filter(it -> it.opening().backend().equals(Beginning.BACKEND))
            .toList();
    if (captures.isEmpty()) {
      throw Failure.badInput(
          "this cluster takes production's roles from its captures: unpack one first");
    }
    for (Manifest capture : captures) {
      Beginning beginning = new CaptureStart(loop, vault, capture).beginning();
      RoleList roles = beginning.shell().roleList();
      if (roles == null) {
        outcome.leftOut.add(
            "the roles of " + capture.name() + ", which an earlier release recorded");
      } else if (beginning.hasRows()) {
        toAll(
            cluster,
            roles,
            server -> ProductionServer.requireUnrelated(server, capture.opening().database()),
            outcome);
      }
    }
    return outcome;
  }

  /** Each test server and the control gets them in one transaction, unless {@code check} fails. */
  private static void toAll(
      Cluster cluster, RoleList roles, Consumer<Database> check, Outcome outcome) {
    var urls = new ArrayList<ServerUrl>();
    cluster.testDatabases().forEach(it -> urls.add(ServerUrl.of(it, Node.Side.TEST)));
    ControlServer.urlOf(cluster).ifPresent(urls::add);
    for (ServerUrl url : urls) {
      try (var server = new Database(url)) {
        check.accept(server);
        new RoleCopy(roles, server, outcome).run();
      }
    }
  }

  private void run() {
    server.execute("BEGIN READ WRITE");
    production.roles().stream().filter(it -> !server.hasRole(it.getFirst())).forEach(this::create);
    var present = new HashSet<List<String>>();
    RoleList.of(server).memberships().forEach(it -> present.add(it.subList(0, 2)));
    production.memberships().stream()
        .filter(it -> !present.contains(it.subList(0, 2)) && !it.get(1).equals(server.url().user()))
        .forEach(this::grant);
    production.parameterRightsMissingOn(server).forEach(it -> attempt(it.grant()));
    for (String role : made) {
      if (!server.mayActAs(role)) {
        attempt(
            "GRANT %s TO %s".formatted(Database.quote(role), Database.quote(server.url().user())));
      }
    }
    for (List<String> setting : production.defaults()) {
      if (made.contains(setting.getFirst())) {
        String alter = "ALTER ROLE " + Database.quote(setting.getFirst()) + " SET ";
        attemptSecret(
            alter + setting.get(1),
            alter + DatabaseProperties.assignment(setting.get(1), setting.get(2)));
      }
    }
    server.execute("COMMIT");
    outcome.created.addAll(made);
  }

  /** A user gets the URL's password, so that replayed sessions can log in as themselves. */
  private void create(List<String> role) {
    String name = Database.quote(role.getFirst());
    if (server
        .rows("SELECT FROM pg_roles WHERE rolname = current_user AND (rolsuper OR rolcreaterole)")
        .isEmpty()) {
      throw Failure.refused(
          "%s may make no roles: ALTER ROLE %s CREATEROLE"
              .formatted(server.url(), Database.quote(server.url().user())));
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
          alter,
          alter
              + " "
              + Database.literal(
                  PasswordUtil.encodeScramSha256(server.url().password().toCharArray())));
    }
  }

  private void grant(List<String> membership) {
    boolean hasOptions =
        !membership.get(3).isEmpty() && server.number("SHOW server_version_num") >= 160_000;
    String options =
        hasOptions
            ? " WITH ADMIN %s, INHERIT %s, SET %s"
                .formatted(membership.get(2), membership.get(3), membership.get(4))
            : membership.get(2).equals("true") ? " WITH ADMIN OPTION" : "";
    attempt(
        "GRANT %s TO %s%s"
            .formatted(
                Database.quote(membership.get(0)), Database.quote(membership.get(1)), options));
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
