package reprise.store.backend;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.capture.StreamWriter;
import reprise.gateway.FrontDoor;
import reprise.gateway.Incarnation;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.replay.ReplayBackend;
import reprise.replay.TestDatabase;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.HeapShare;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;
import reprise.store.backend.record.Clock;
import reprise.store.backend.record.CrossLoopSink;
import reprise.store.backend.record.RequestSink;
import reprise.store.backend.record.StoreSegments;
import reprise.store.backend.record.StoreSource;
import reprise.store.backend.replay.BesideSequencer;
import reprise.store.backend.replay.TestStore;
import reprise.store.backend.serve.RemoteGateways;
import reprise.store.backend.serve.StoreGateway;
import reprise.store.cluster.CachingClient;
import reprise.store.cluster.StoreClient;
import reprise.store.cluster.StoreNode;
import reprise.store.cuts.LocalWorker;
import reprise.store.cuts.RemoteWorker;
import reprise.store.cuts.WorkerService;
import reprise.store.sql.table.Memory;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** The parts that put Reprise in front of the store. */
public final class StoreBackend {
  private StoreBackend() {}

  /** Starts a store node, and returns what a gate on it replays on. */
  public static CompletableFuture<ReplayBackend> startStore(
      Env env, Cluster cluster, Node node, RpcServer control) {
    if (node.side() == Node.Side.TEST) {
      serveRestores(env, cluster, control);
    }
    return StoreNode.start(env, cluster, node, control)
        .thenApply(store -> new BesideSequencer(env, store));
  }

  /** Serves SQL clients on a gateway of either side. */
  public static CompletableFuture<Done> startGateway(
      Env env, Cluster cluster, Node node, RpcServer control) {
    Incarnation incarnation = Incarnation.begin(env, node);
    var store = new StoreClient(env, cluster, requireNonNull(node.side()), incarnation.name());
    Env writer = env.fork("capture");
    long requestBuffer =
        Math.clamp(HeapShare.CAPTURED_REQUESTS.of(env), 4 << 20, StreamWriter.BUFFER_BYTES);
    CompletableFuture<Vault> vault =
        CompletableFuture.supplyAsync(() -> Vaults.connect(writer, cluster), writer);
    StoreSource source = source(env, cluster, store);
    control.answer(Incarnation.METHOD, _ -> incarnation.name());
    return new StoreGateway(
            env,
            new CachingClient(env, store),
            Memory.ofHeap(),
            incarnation,
            cluster.password(),
            folder -> {
              endForgottenWindow(env, source);
              return new CrossLoopSink(
                  env,
                  writer,
                  () ->
                      RequestSink.of(
                          new StreamWriter(
                              writer, vault.join(), folder, incarnation.name(), requestBuffer)));
            })
        .open(
            node,
            control,
            FrontDoor.sessionLimit(env, 1),
            () ->
                node.side() == Node.Side.TEST
                    ? CompletableFuture.completedFuture(List.of())
                    : openCaptures(env, cluster, store));
  }

  /** Or a store that was put back from a backup would be recorded into a stopped capture. */
  private static void endForgottenWindow(Env env, StoreSource source) {
    Futures.detach(
        env,
        source
            .endForgottenWindow()
            .exceptionally(
                error -> {
                  Failure.expect(error);
                  env.schedule(StoreSource.PATIENCE, () -> endForgottenWindow(env, source));
                  return Done.DONE;
                }));
  }

  /** Only the recorders know of a window that has closed and is not sealed yet. */
  private static CompletableFuture<List<String>> openCaptures(
      Env env, Cluster cluster, StoreClient store) {
    return new Captures(env, Vaults.connect(env, cluster))
        .openFolders()
        .exceptionallyCompose(
            _ -> store.openFolder().thenApply(open -> open.isEmpty() ? List.of() : List.of(open)));
  }

  public static CaptureSource captureSource(Env env, Cluster cluster) {
    return source(env, cluster, new StoreClient(env, cluster, Node.Side.PRODUCTION, ""));
  }

  private static StoreSource source(Env env, Cluster cluster, StoreClient store) {
    Vault vault = Vaults.connect(env, cluster);
    return new StoreSource(
        env, store, vault, Clock.of(env), new RemoteGateways(env, cluster, vault));
  }

  /** Publishes a recording capture's segments from this process, for as long as it can. */
  public static CompletableFuture<Done> publishSegments(
      Env env, Cluster cluster, String folder, Duration interval) {
    Vault vault = Vaults.connect(env, cluster);
    var store = new StoreClient(env, cluster, Node.Side.PRODUCTION, "");
    return new StoreSegments(
            env, store, vault, folder, new RemoteGateways(env, cluster, vault)::flush)
        .run(interval);
  }

  public static TestDatabase testDatabase(Env env, Cluster cluster) {
    return new TestStore(
        new StoreClient(env, cluster, Node.Side.TEST, ""),
        new RemoteWorker(env, cluster.nodes(Node.Role.STORE, Node.Side.TEST)));
  }

  /** Lets a node of a test store restore it. */
  private static void serveRestores(Env env, Cluster cluster, RpcServer control) {
    var store = new StoreClient(env, cluster, Node.Side.TEST, "");
    WorkerService.start(env, new LocalWorker(env, Vaults.connect(env, cluster), store), control);
  }
}
