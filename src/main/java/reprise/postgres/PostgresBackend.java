package reprise.postgres;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import reprise.capture.CaptureSource;
import reprise.gateway.FrontDoor;
import reprise.gateway.GatewayPeers;
import reprise.gateway.Incarnation;
import reprise.postgres.capture.chain.Sealers;
import reprise.postgres.capture.lifecycle.LateScans;
import reprise.postgres.capture.lifecycle.OrderHost;
import reprise.postgres.capture.lifecycle.Production;
import reprise.postgres.capture.production.Target;
import reprise.postgres.capture.roster.Enrolment;
import reprise.postgres.changes.logical.RowRecorder;
import reprise.postgres.changes.wal.BypassAlarm;
import reprise.postgres.changes.wal.WalFollower;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.gateway.proxy.Proxy;
import reprise.postgres.replay.coordinate.SeatService;
import reprise.postgres.replay.coordinate.TestServer;
import reprise.postgres.replay.database.Restored;
import reprise.postgres.replay.execute.LockHolders;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.replay.execute.ServerReplay;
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
    boolean production = side == Node.Side.PRODUCTION;
    Vault vault = Vaults.connect(env, cluster);
    Incarnation incarnation = Incarnation.begin(env, node);
    String replica = node.replica();
    var proxy =
        new Proxy(
            env,
            production ? workerLoops(env) : List.of(env),
            replica == null ? url : url.replica(replica),
            replica == null ? null : url,
            incarnation,
            vault,
            () ->
                production
                    ? CompletableFuture.completedFuture(url.database())
                    : env.offload(() -> testDatabaseName(cluster, url)));
    FrontDoor.Service service = proxy;
    if (production) {
      var peers = new GatewayPeers(env, cluster, node, control);
      proxy.answer(control, peers);
      peers.keepIntroducingWhile(proxy::isRecording);
      service = new Enrolment(env, vault, node, incarnation, control, proxy, peers::clients, url);
      Target.answer(env, url, control);
      var rows = new RowRecorder(env, url, vault, peers::clients);
      var alarm =
          new BypassAlarm(
              env,
              vault,
              control,
              peers::clients,
              (folder, it) ->
                  proxy.accountsFor(folder, it) || (it.onlyRows() && rows.isRecording(folder)));
      rows.answer(control, alarm::check);
      var sealers = new Sealers(env, cluster, node, vault, control, peers::clients);
      WalFollower.answer(
          env, url, vault, alarm, proxy::lookForNewTriggers, sealers::standBy, control);
    } else {
      control.answer(ReplayAttempt.CAPACITY, _ -> (long) FrontDoor.sessionLimit(env, 1));
      SeatService.answer(env, cluster, vault, control);
    }
    var holders = new LockHolders(cluster, control);

    return new FrontDoor(env, service, FrontDoor.sessionLimit(env, 2))
        .open(node, control)
        .thenApply(
            _ -> new ServerReplay(cluster, url, holders, env.cores()).explaining(env, control));
  }

  /** Lets a planner order captures while they record, and finish their stops' scans. */
  public static void hostOrdering(Env env, Cluster cluster, RpcServer control) {
    Vault vault = Vaults.connect(env, cluster);
    OrderHost.answer(env, cluster, vault, control);
    LateScans.answer(env, cluster, vault, control);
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
