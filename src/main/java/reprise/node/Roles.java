package reprise.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.capture.RecordingGauges;
import reprise.capture.StopTimer;
import reprise.model.Done;
import reprise.plan.build.Planner;
import reprise.postgres.PostgresBackend;
import reprise.replay.ReplayBackend;
import reprise.replay.TestDatabase;
import reprise.replay.agent.Agent;
import reprise.replay.gate.Gate;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;
import reprise.store.backend.StoreBackend;
import reprise.vault.Recorder;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** Chooses the parts for a node's role and the cluster's back end. */
public final class Roles {
  private Roles() {}

  /** Starts a node's logic, in a process or in the simulator, and completes once it listens. */
  public static CompletableFuture<Done> start(
      Env env, Cluster whole, Node node, RpcServer control) {
    Cluster cluster = whole.seenBy(node);

    Consumer<ReplayBackend> gate = backend -> startGate(env, cluster, node, control, backend);
    CompletableFuture<?> started =
        switch (node.role()) {
          case GATEWAY ->
              cluster.usesPostgres()
                  ? PostgresBackend.startGateway(env, cluster, node, control).thenAccept(gate)
                  : StoreBackend.startGateway(env, cluster, node, control);
          case STORE -> StoreBackend.startStore(env, cluster, node, control).thenAccept(gate);
          case RECORDER -> Recorder.start(env, cluster, node, control);
          case PLANNER -> {
            if (cluster.usesPostgres()) {
              PostgresBackend.hostOrdering(env, cluster, control);
            }
            yield Planner.start(env, cluster, node, control);
          }
          case AGENT -> Agent.start(env, cluster, control);
        };
    return started.thenCompose(_ -> control.listen(node.control()));
  }

  /** What a planner does for a capture while it records. */
  public static void watchCaptures(Env env, Cluster cluster, Node node, RpcServer control) {
    int rank = cluster.nodes(Node.Role.PLANNER).indexOf(node);
    if (rank >= 0 && cluster.has(Node.Side.PRODUCTION)) {
      Vault vault = Vaults.connect(env, cluster);
      CaptureSource source = captureSource(env, cluster);
      new StopTimer(env, vault, source, rank).answer(control);
      if (rank == 0) {
        new RecordingGauges(env, cluster, new Captures(env, vault), source).register();
      }
    }
  }

  public static CaptureSource captureSource(Env env, Cluster cluster) {
    return cluster.usesPostgres()
        ? PostgresBackend.captureSource(env, cluster)
        : StoreBackend.captureSource(env, cluster);
  }

  /**
   * Sees to it that a recording capture's segments are published. PostgreSQL's nodes do that by
   * themselves. The store has no ordering to spare its stop, so it waits for a follower.
   */
  public static void publishForFollower(Env env, Cluster cluster, String folder) {
    if (!cluster.usesPostgres()) {
      Futures.detach(
          env, StoreBackend.publishSegments(env, cluster, folder, Duration.ofSeconds(5)));
    }
  }

  public static TestDatabase testDatabase(Env env, Cluster cluster) {
    return cluster.usesPostgres()
        ? PostgresBackend.testDatabase(env, cluster)
        : StoreBackend.testDatabase(env, cluster);
  }

  private static void startGate(
      Env env, Cluster cluster, Node node, RpcServer control, ReplayBackend backend) {
    if (cluster.gates().contains(node)) {
      Gate.start(env, cluster, control, backend);
    }
  }
}
