package reprise.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reprise.host.PidLock;
import reprise.host.deploy.ClusterFolder;
import reprise.host.deploy.Deployment;
import reprise.host.deploy.Layout;
import reprise.host.deploy.NodeProcesses;
import reprise.host.deploy.PostgresUrl;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.connection.Standby;
import reprise.postgres.replay.database.ControlServer;
import reprise.postgres.replay.database.OldRestores;
import reprise.runtime.Cluster;
import reprise.runtime.Node;

@Command(
    name = "up",
    sortOptions = false,
    description = {
      "Start the nodes that are not running.",
      "Writes cluster.toml if there is none."
    })
final class UpCommand extends BaseCommand {
  private static final Duration LOCK_PATIENCE = Duration.ofMinutes(10);

  @Option(names = "--agents", paramLabel = "N", description = "Default: 2. Can be raised later.")
  private @Nullable Integer agents;

  @Option(names = "--planners", paramLabel = "N", description = "Default: 2. Can be raised later.")
  private @Nullable Integer planners;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description =
          "On each side. Default: 2 for PostgreSQL. A production store gets 2 to 6, by the"
              + " machine's cores, and a test store 1.")
  private @Nullable Integer gateways;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Store nodes on each side: 3 or more. Default: 3.")
  private @Nullable Integer shards;

  // Lets slices run side by side. One by default, since each takes four more nodes, and two on a
  // machine of 8 cores gained nothing. Raise it for --slices where cores are spare. See
  // journal/many-test-databases.md.
  @Option(
      names = "--test-databases",
      paramLabel = "N",
      description =
          "For `replay --slices`. Default: 1, or one for each --test. Can be raised later.")
  private @Nullable Integer testDatabases;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description =
          "The first port; each node takes three. Default: the first free range from 7400.")
  private @Nullable Integer basePort;

  @Option(
      names = "--production",
      paramLabel = "URL",
      description =
          "A PostgreSQL server in place of the production store. Its password may be in"
              + " REPRISE_PRODUCTION_PASSWORD, which keeps it out of process lists.")
  private @Nullable String production;

  @Option(
      names = "--replica",
      paramLabel = "URL",
      description =
          "A physical standby of production, whose reads join each capture. It gets a gateway of"
              + " its own, and production's password. Repeat it for each, now or later.")
  private List<String> replicas = new ArrayList<>();

  @Option(
      names = "--test",
      paramLabel = "URL",
      description =
          "The same for the test store, with REPRISE_TEST_PASSWORD. Another URL later restarts only"
              + " the test gateways. Repeat it to give further test databases their own servers.")
  private List<String> tests = new ArrayList<>();

  // A control tells regressions from limits of Reprise, and decides some requests in doubt. It is
  // off by default because it needs a third server, which Reprise cannot make. Give one whenever a
  // verdict matters. See journal/postgres-control.md.
  @Option(
      names = "--control",
      paramLabel = "URL",
      description =
          "An unchanged PostgreSQL server of production's version, on which differences are checked"
              + " before they are reported. Its password may be in REPRISE_CONTROL_PASSWORD. It can"
              + " be added or changed later.")
  private @Nullable String control;

  // Changes the build with no outage. Off, since it ends a replay that is running, and a checkout
  // is a new build after any edit. Turn it on to upgrade. See journal/gateways-in-the-path.md.
  @Option(
      names = "--upgrade",
      description =
          "Restart the nodes that run another build, apart from production's gateways. Drain those"
              + " one at a time, and repeat this after each.")
  private boolean upgrade;

  @Mixin private JavaOptions java;

  @Override
  Reply reply() {
    ClusterFolder folder = clusterFolder().forWriting();
    var layout =
        new Layout(gateways, shards, planners, agents, testDatabases(folder), basePort, servers());
    boolean moves = folder.hasSettings() && layout.changesTestServer(folder.settings());
    layout
        .servers()
        .forEach(
            (side, url) -> {
              if (!folder.hasSettings()
                  || !url.password().isEmpty()
                  || (moves && side == Node.Side.TEST)) {
                requireLogin(side.name(), url);
              }
            });
    PostgresUrl newControl = newControl(folder, layout);
    Map<Integer, PostgresUrl> newTests = newOtherTests(folder);
    List<PostgresUrl> newReplicas = newReplicas(folder, layout);
    try (var _ =
        PidLock.acquire(folder.changeLock(), LOCK_PATIENCE, "another `reprise up` is under way")) {
      boolean grows = folder.hasSettings() && layout.addsTestDatabases(folder.settings());
      boolean changesServer =
          moves || ((newControl != null || !newTests.isEmpty()) && folder.hasSettings());
      if (changesServer) {
        TestServerChange.requireNoReplay(folder.load());
      }
      if (changesServer) {
        OldRestores.noteHolders(folder.load().cluster());
      }
      layout.applyTo(folder);
      newTests.forEach(folder::setOtherTestServer);
      newReplicas.forEach(url -> Layout.addReplica(folder, url));
      if (newControl != null) {
        folder.setControlServer(newControl);
      }
      Deployment deployment = folder.load();
      if (upgrade) {
        Upgrade.stopOldNodes(deployment);
      }
      List<Node> leftAlone = leftAlone(deployment);
      if (!upgrade || changesServer) {
        TestServerChange.stopOutdatedGateways(deployment, changesServer);
      }
      if (grows) {
        // An agent knows only the test databases that there were when it started.
        new NodeProcesses(folder, deployment.settings())
            .stop(deployment.cluster().nodes(Node.Role.AGENT));
      }
      if (!newReplicas.isEmpty()) {
        // A planner stops a capture whose time is up, and must know all gateways for that.
        new NodeProcesses(folder, deployment.settings())
            .stop(deployment.cluster().nodes(Node.Role.PLANNER));
      }
      deployment.writePasswordFile();
      var startup = new ClusterStartup(deployment, java.flags(), leftAlone);
      return CommandLoop.run(
          deployment,
          !upgrade,
          context ->
              // The first survey refuses to start nodes beside those of another build.
              StatusCommand.survey(context.env(), deployment)
                  .thenCompose(_ -> startup.run(context))
                  .thenCompose(_ -> StatusCommand.survey(context.env(), deployment))
                  .thenApply(
                      lines -> {
                        startup.requireAlive();
                        return summary(deployment, lines);
                      }));
    }
  }

  /** A change to a running cluster's test side does not undo the drain of a production gateway. */
  private List<Node> leftAlone(Deployment deployment) {
    return production == null
            && replicas.isEmpty()
            && (!tests.isEmpty() || control != null)
            && !deployment.folder().pidFiles().running().isEmpty()
        ? deployment.cluster().nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION)
        : List.of();
  }

  private @Nullable Integer testDatabases(ClusterFolder folder) {
    if (testDatabases != null && testDatabases > 0 && testDatabases < tests.size()) {
      throw Failure.badInput("--test-databases is less than the number of --test URLs");
    }
    int present = tests.size() > 1 && folder.hasSettings() ? folder.settings().testDatabases() : 1;
    return testDatabases == null && tests.size() > present
        ? Integer.valueOf(tests.size())
        : testDatabases;
  }

  /** The URLs after the first that change the cluster, by their test databases' numbers. */
  private Map<Integer, PostgresUrl> newOtherTests(ClusterFolder folder) {
    var changed = new TreeMap<Integer, PostgresUrl>();
    for (int number = 2; number <= tests.size(); number++) {
      PostgresUrl url = server("TEST", tests.get(number - 1));
      PostgresUrl present =
          folder.hasSettings() ? folder.settings().otherTests().get(number) : null;
      String inUse =
          folder.hasSettings() ? folder.load().cluster().otherTestUrls().get(number) : null;
      if (!url.reveal().equals(String.valueOf(present)) && !url.reveal().equals(inUse)) {
        requireLogin("TEST", url);
        changed.put(number, url);
      }
    }
    return changed;
  }

  /** Those that have no gateway yet, if all of them are fit. */
  private List<PostgresUrl> newReplicas(ClusterFolder folder, Layout layout) {
    if (replicas.isEmpty()) {
      return List.of();
    }
    Cluster present = folder.hasSettings() ? folder.load().cluster() : null;
    PostgresUrl given = layout.servers().get(Node.Side.PRODUCTION);
    String primary =
        given != null && (present == null || !given.password().isEmpty())
            ? given.reveal()
            : present == null ? "" : present.postgresUrl(Node.Side.PRODUCTION);
    if (primary.isEmpty()) {
      throw Failure.badInput("--replica is for a cluster with --production");
    }
    List<PostgresUrl> added =
        replicas.stream()
            .map(text -> PostgresUrl.parse(text, "--replica").withPassword(""))
            .distinct()
            .filter(url -> present == null || !present.replicas().contains(url.toString()))
            .toList();
    if (!added.isEmpty()) {
      try (var database = new Database(ServerUrl.parse(primary))) {
        added.forEach(url -> Standby.requireFit(database, url.toString()));
      }
    }
    return added;
  }

  /** Null unless the flag changes the cluster's control, for one that is fit. */
  private @Nullable PostgresUrl newControl(ClusterFolder folder, Layout layout) {
    if (control == null) {
      return null;
    }
    PostgresUrl url = server("CONTROL", control);
    var servers = new EnumMap<Node.Side, ServerUrl>(Node.Side.class);
    if (folder.hasSettings()) {
      Cluster cluster = folder.load().cluster();
      if (url.reveal().equals(cluster.controlUrl())
          || url.reveal().equals(String.valueOf(folder.settings().control()))) {
        return null;
      }
      cluster
          .postgresUrls()
          .keySet()
          .forEach(side -> servers.put(side, ServerUrl.of(cluster, side)));
    }
    layout
        .servers()
        .forEach(
            (side, given) -> {
              if (!given.password().isEmpty()
                  || !servers.containsKey(side)
                  || (side == Node.Side.TEST && layout.changesTestServer(folder.settings()))) {
                servers.put(side, ServerUrl.parse(given.reveal()));
              }
            });
    ServerUrl productionUrl = servers.get(Node.Side.PRODUCTION);
    ServerUrl testUrl = servers.get(Node.Side.TEST);
    if (testUrl == null) {
      throw Failure.badInput("--control is for a cluster with --test");
    }
    requireLogin("CONTROL", url);
    ControlServer.requireFit(ServerUrl.parse(url.reveal()), productionUrl, testUrl);
    return url;
  }

  /** Keeps a mistyped URL or password out of the cluster's files. */
  static void requireLogin(String side, PostgresUrl url) {
    boolean pooled;
    try (var database = new Database(ServerUrl.parse(url.reveal()))) {
      pooled = database.isPooled();
    } catch (Failure error) {
      String hint = url.password().isEmpty() ? " (a password goes in " + variable(side) + ")" : "";
      throw Failure.badInput("cannot log in with " + flag(side) + " " + error.getMessage() + hint);
    }
    if (pooled && !side.equals("PRODUCTION")) {
      throw Failure.badInput(
          flag(side)
              + " leads to a pooler, which would not pass on a replayed session's settings: give"
              + " the server's own address");
    }
  }

  private static String variable(String side) {
    return "REPRISE_" + side + "_PASSWORD";
  }

  private static String flag(String side) {
    return "--" + side.toLowerCase(Locale.ROOT);
  }

  private Reply summary(Deployment deployment, List<StatusCommand.Line> lines) {
    long running = lines.stream().filter(l -> l.state() == StatusCommand.State.RUNNING).count();
    return new Reply(
        0,
        StatusCommand.json(deployment, lines),
        "%d of %d nodes are running.\n%s"
                .formatted(running, lines.size(), StatusCommand.connecting(deployment, lines))
            + (upgrade ? Upgrade.nextSteps(deployment, lines) : ""));
  }

  private Map<Node.Side, PostgresUrl> servers() {
    var servers = new EnumMap<Node.Side, PostgresUrl>(Node.Side.class);
    if (production != null) {
      servers.put(Node.Side.PRODUCTION, server("PRODUCTION", production));
    }
    if (!tests.isEmpty()) {
      servers.put(Node.Side.TEST, server("TEST", tests.getFirst()));
    }
    return servers;
  }

  static PostgresUrl server(String side, String text) {
    PostgresUrl url =
        side.equals("PRODUCTION")
            ? PostgresUrl.parseProduction(text, flag(side))
            : PostgresUrl.parse(text, flag(side));
    return url.password().isEmpty() ? url.withPassword(Main.environment(variable(side), "")) : url;
  }
}
