package reprise.postgres;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import reprise.capture.CaptureSource;
import reprise.gateway.FrontDoor;
import reprise.gateway.GatewayPeers;
import reprise.gateway.Incarnation;
import reprise.gateway.Seat;
import reprise.postgres.proxy.Proxy;
import reprise.postgres.replay.Attempt;
import reprise.postgres.replay.Holders;
import reprise.postgres.replay.Restored;
import reprise.postgres.replay.ServerReplay;
import reprise.postgres.replay.TestServer;
import reprise.postgres.rows.RowRecorder;
import reprise.postgres.server.Database;
import reprise.postgres.server.ServerUrl;
import reprise.postgres.source.Enrolment;
import reprise.postgres.source.Production;
import reprise.postgres.source.Target;
import reprise.postgres.wal.Alarm;
import reprise.postgres.wal.Watch;
import reprise.replay.ReplayBackend;
import reprise.replay.TestDatabase;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** The parts that put Reprise in front of PostgreSQL. */
public final class PostgresBackend {
  private static final int CORES_PER_WORKER = 2;
  private static final int MAX_WORKERS = 8;

  private PostgresBackend() {}

  /** Serves SQL clients on a gateway of either side, and returns what a test gateway replays on. */
  public static CompletableFuture<ReplayBackend> startGateway(
      Env env, Cluster cluster, Node node, RpcServer control) {
    Node.Side side = Objects.requireNonNull(node.side());
    ServerUrl url = ServerUrl.of(cluster, side);
    // A life that joins a capture later takes another.
    var seat = new Seat(cluster.nodes(Node.Role.GATEWAY, side).indexOf(node));
    boolean production = side == Node.Side.PRODUCTION;
    Vault vault = Vaults.connect(env, cluster);
    Incarnation incarnation = Incarnation.begin(env, node);
    var proxy =
        new Proxy(
            env,
            production ? workerLoops(env) : List.of(env),
            url,
            incarnation,
            seat,
            vault,
            () ->
                production
                    ? CompletableFuture.completedFuture(url.database())
                    : env.offload(() -> testDatabaseName(cluster, url)));
    FrontDoor.Service service = proxy;
    if (production) {
      var peers = new GatewayPeers(env, cluster, node, control);
      proxy.answer(control, peers::clients, peers::add);
      service = new Enrolment(env, vault, node, incarnation, control, proxy, peers::clients);
      Target.answer(env, url, control);
      var rows = new RowRecorder(env, url, vault);
      var alarm =
          new Alarm(
              env,
              vault,
              control,
              peers::clients,
              (folder, it) ->
                  proxy.accountsFor(folder, it) || (it.onlyRows() && rows.isRecording(folder)));
      rows.answer(control, alarm::check);
      Watch.answer(env, url, vault, alarm, control);
    } else {
      control.answer(Attempt.CAPACITY, _ -> (long) FrontDoor.sessionLimit(env, 1));
    }
    var holders = new Holders(cluster, control);

    return new FrontDoor(env, service, FrontDoor.sessionLimit(env, 2))
        .open(node, control)
        .thenApply(_ -> new ServerReplay(cluster, url, holders, env.cores()));
  }

  public static CaptureSource captureSource(Env env, Cluster cluster) {
    return new Production(env, cluster, Vaults.connect(env, cluster));
  }

  public static TestDatabase testDatabase(Env env, Cluster cluster) {
    return new TestServer(env, cluster, Vaults.connect(env, cluster));
  }

  private static List<Env> workerLoops(Env env) {
    int cores = Runtime.getRuntime().availableProcessors();
    return IntStream.range(0, Math.clamp(cores / CORES_PER_WORKER, 1, MAX_WORKERS))
        .mapToObj(number -> env.fork("sessions-" + number))
        .toList();
  }

  /** A test gateway's clients reach the latest restore, where they can change it for a replay. */
  private static String testDatabaseName(Cluster cluster, ServerUrl url) {
    try (var server = new Database(url)) {
      return new Restored(cluster).newest(server).orElse(url.database());
    }
  }
}
