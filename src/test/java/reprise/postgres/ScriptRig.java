package reprise.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reprise.host.PostgresServer;
import reprise.postgres.Script.Option;

/** The servers and the cluster for scripts with the same options, one script at a time. */
final class ScriptRig implements AutoCloseable {
  /** Gives the statements that undo what a script did to a server, in order. */
  private static final String LEFTOVERS =
      """
      SELECT 'SELECT pg_terminate_backend(' || pid || ', 60000)' FROM pg_stat_activity
        WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()
      UNION ALL SELECT format('DROP DATABASE %I (FORCE)', datname) FROM pg_database
        WHERE datname NOT LIKE 'template_'
      UNION ALL SELECT format('DROP OWNED BY %I CASCADE', rolname) FROM pg_roles WHERE oid >= 16384
      UNION ALL SELECT format('DROP ROLE %I', rolname) FROM pg_roles WHERE oid >= 16384
      UNION ALL SELECT format('SELECT pg_replication_origin_drop(%L)', roname)
        FROM pg_replication_origin
      UNION ALL VALUES ('ALTER ROLE ALL RESET ALL'), ('ALTER ROLE postgres RESET ALL'),
        ('ALTER SYSTEM RESET ALL'), ('SELECT pg_reload_conf()'), ('CREATE DATABASE postgres')
      """;

  final Set<Option> options;
  final Rig rig;
  private final List<PostgresServer> servers = new ArrayList<>();

  ScriptRig(Set<Option> options) {
    this.options = options;
    rig =
        new Rig(
            Rig.olderBin(),
            options.contains(Option.SAME_VERSION) || isClone() ? Rig.olderBin() : Rig.newerBin(),
            this::login,
            isClone() ? ScriptRig::lobbyOf : this::login,
            options.contains(Option.ROW_CHANGES)
                ? new String[] {"wal_level = logical", "max_slot_wal_keep_size = 1GB"}
                : new String[0]);
    servers.addAll(isClone() ? List.of(rig.production) : List.of(rig.production, rig.test));
    if (options.contains(Option.CONTROL)) {
      servers.add(PostgresServer.start(Rig.olderBin(), Rig.SETTINGS));
      rig.cluster.run("up", "--control", login(servers.getLast())).expect(0);
    }
  }

  /** Makes the servers as new, and runs the script's sections that come before its capture. */
  void prepare(Script script) throws SQLException {
    for (PostgresServer server : servers) {
      try (Connection direct = server.connect("template1")) {
        for (Object statement : Rig.run(direct, LEFTOVERS)) {
          Rig.execute(direct, (String) statement);
        }
      }
      addRoles(server);
      if (isManaged() && !server.equals(rig.production)) {
        // The harder case: its sessions must borrow its role.
        execute(server, "ALTER USER shop PASSWORD NULL");
      }
      execute(server, script.text("servers"));
    }
    if (isClone()) {
      lobbyOf(rig.production);
    }
    rig.reset(
        (isManaged()
                ? "ALTER DATABASE postgres OWNER TO shop; ALTER SCHEMA public OWNER TO shop;"
                : "")
            + asOwner(script.text("schema")));
  }

  /** The user that clients log in as. */
  String owner() {
    return isManaged() ? "shop" : PostgresServer.USER;
  }

  String asOwner(String sql) {
    return isManaged() ? "SET ROLE shop;" + sql : sql;
  }

  /** Runs a script's {@code \test-server}. */
  void changeTestServer(String sql) {
    execute(rig.test, isClone() ? ScriptClone.LOBBY : PostgresServer.DATABASE, sql);
  }

  boolean isClone() {
    return options.contains(Option.CLONE);
  }

  private static String lobbyOf(PostgresServer server) {
    execute(server, "CREATE DATABASE " + ScriptClone.LOBBY);
    return server.url(ScriptClone.LOBBY);
  }

  static void execute(PostgresServer server, String sql) {
    execute(server, PostgresServer.DATABASE, sql);
  }

  static void execute(PostgresServer server, String database, String sql) {
    try (Connection direct = server.connect(database)) {
      Rig.execute(direct, sql);
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }

  private boolean isManaged() {
    return options.contains(Option.NO_SUPERUSER);
  }

  private void addRoles(PostgresServer server) {
    if (isManaged()) {
      execute(
          server,
          """
          CREATE USER shop PASSWORD '%1$s';
          CREATE USER admin PASSWORD '%1$s' CREATEDB CREATEROLE REPLICATION IN ROLE shop;
          GRANT SET ON PARAMETER session_replication_role TO admin;
          """
              .formatted(server.password()));
    }
  }

  private String login(PostgresServer server) {
    addRoles(server);
    return isManaged() ? server.url().replace("//postgres:", "//admin:") : server.url();
  }

  @Override
  public void close() {
    rig.close();
    servers.stream().skip(2).forEach(PostgresServer::close);
  }
}
