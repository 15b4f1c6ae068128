package reprise.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import reprise.host.FreePorts;
import reprise.host.Host;
import reprise.host.Monitor;
import reprise.host.NodeFolder;
import reprise.host.PrivateFiles;
import reprise.host.deploy.ClusterFolder;
import reprise.host.deploy.Deployment;
import reprise.host.deploy.Layout;
import reprise.host.deploy.Sizing;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.plan.build.Planning;
import reprise.plan.format.Plan;
import reprise.runtime.Node;
import reprise.runtime.NodeStatus;
import reprise.runtime.Progress;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;
import reprise.vault.Vaults;
import reprise.workload.Generator;
import reprise.workload.Mix;
import reprise.workload.Workload;

/**
 * Goes through what every command and node does as it starts. The launcher runs it once after a
 * build, so that the JVM can cache the classes that this loads and links. It also plans and replays
 * a small capture. The cache then holds the profiles of that code, so that nodes compile it at
 * once.
 */
public final class Rehearsal {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final int REQUESTS = 150_000;

  private Rehearsal() {}

  public static void main(String[] arguments) throws IOException {
    Logging.forNode();
    var folder = new ClusterFolder(Files.createTempDirectory("reprise-rehearsal"));
    try (var ports = FreePorts.claim()) {
      new Layout(null, null, null, null, null, ports.first(), Map.of()).applyTo(folder);
      Main.commands().execute("--cluster=" + folder.path(), "--json", "status");
      serveAndCall(folder.load());
      replay(folder.load());
    } finally {
      PrivateFiles.delete(folder.path());
    }
    try {
      postgres();
    } catch (java.sql.SQLException e) {
      throw new IOException(e);
    }
    Interrupts.exit(0);
  }

  private static void postgres() throws IOException, java.sql.SQLException {
    var folder = new ClusterFolder(Files.createTempDirectory("reprise-rehearsal"));
    var hosts = new ArrayList<Host>();
    try (var ports = FreePorts.claim();
        var a =
            reprise.host.PostgresServer.start(
                "fsync=off", "wal_level=logical", "max_slot_wal_keep_size=1GB");
        var b = reprise.host.PostgresServer.start("fsync=off")) {
      try (var c = a.connect();
          var s = c.createStatement()) {
        s.execute("create table t(id serial primary key, n int, at timestamptz default now())");
      }
      new Layout(
              1,
              null,
              1,
              1,
              null,
              ports.first(),
              Map.of(
                  Node.Side.PRODUCTION,
                  reprise.host.deploy.PostgresUrl.parse(a.url(), ""),
                  Node.Side.TEST,
                  reprise.host.deploy.PostgresUrl.parse(b.url(), "")))
          .applyTo(folder);
      var deployment = folder.load();
      var started = new ArrayList<CompletableFuture<?>>();
      for (Node node : deployment.settings().nodes()) {
        hosts.add(
            new Host(
                folder.path().resolve(node.name()), deployment.credentials(node), Duration.ZERO));
        started.add(
            NodeMain.start(
                hosts.getLast().startLoop("loop"), deployment, node, new NodeStatus(0, "")));
      }
      started.forEach(CompletableFuture::join);
      String cl = "--cluster=" + folder.path();
      Main.execute(new String[] {"capture", "start", "c", cl});
      try (var c =
              deployment
                  .url(
                      deployment
                          .cluster()
                          .nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION)
                          .getFirst())
                  .connect();
          var s = c.createStatement()) {
        s.execute("insert into t(n) values (1)");
        s.execute("begin");
        s.execute("update t set n = n + 1 where id = 1");
        s.execute("select * from t order by id");
        s.execute("commit");
      }
      Main.execute(new String[] {"capture", "stop", "c", cl});
      Main.execute(new String[] {"replay", "c", "--speed", "max", cl});
      hosts.forEach(Host::close);
    } finally {
      PrivateFiles.delete(folder.path());
    }
  }

  private static void replay(Deployment deployment) {
    var hosts = new ArrayList<Host>();
    try {
      for (Node node : deployment.settings().nodes()) {
        if (node.role() != Node.Role.GATEWAY && node.side() != Node.Side.PRODUCTION) {
          Path data = deployment.folder().path().resolve(node.name());
          hosts.add(new Host(data, deployment.credentials(node), Duration.ZERO));
          NodeMain.start(hosts.getLast().startLoop("loop"), deployment, node, new NodeStatus(0, ""))
              .join();
        }
      }
      CommandLoop.run(deployment, Rehearsal::generateAndReplay);
    } finally {
      hosts.forEach(Host::close);
    }
  }

  private static CompletableFuture<?> generateAndReplay(ClusterCommand.Context context) {
    Vault vault = Vaults.connect(context.env(), context.cluster());
    var workload = new Workload(Mix.named("hot-row"), Workload.SESSIONS, 40, 500, Workload.RATE, 1);
    var options = new Planning.Options(0, 3, Plan.Granularity.ROW);
    var replay = CommandLine.populateCommand(new ReplayCommand(), "small", "--speed", "max");
    return Generator.generate(context.env(), vault, "small", workload, REQUESTS, Progress.NONE)
        .thenCompose(
            capture ->
                Planning.build(
                    context.env(), context.cluster(), vault, capture, options, Progress.NONE))
        .thenCompose(_ -> replay.run(context))
        .thenAccept(reply -> Output.print(reply, true));
  }

  private static void serveAndCall(Deployment deployment) {
    Node node = deployment.settings().nodes().getFirst();
    var status = Codec.json(NodeStatus.class);
    byte[] reply = status.encode(new NodeStatus(0, ""));
    Sizing.ofThisMachine(deployment.settings(), node);
    try (var folder = new NodeFolder(deployment.folder().path(), "", node.name());
        var host = new Host(folder.data(), deployment.credentials(node), Duration.ZERO);
        var _ = new Monitor(host, node.http(), () -> true)) {
      CommandLoop.run(
          deployment,
          context ->
              new RpcServer(context.env())
                  .answer(NodeStatus.METHOD, _ -> status.decode(reply))
                  .listen(node.control())
                  .thenCompose(
                      _ ->
                          new RpcClient(context.env(), node.control())
                              .call(NodeStatus.METHOD, Done.DONE, PATIENCE)));
    }
  }
}
