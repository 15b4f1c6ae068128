package reprise.postgres.capture.lifecycle;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.CaptureSource.Opening;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.capture.production.SnapshotAttempts;
import reprise.postgres.capture.production.StartNotes;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.stored.CaptureStart;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;

/** Moves a {@link LateScan} to a planner, so that the stop of a large database need not wait. */
public record LateScans(OffLoop loop, Cluster cluster, Vault vault) {
  private static final Logger LOG = LoggerFactory.getLogger(LateScans.class);
  private static final Duration ANSWER = Duration.ofSeconds(5);

  /** Answers once the planner holds the snapshot itself. */
  private static final Method<Handover, Done> TAKE =
      Method.of("postgres.scan.take", Codec.json(Handover.class));

  /** {@code exported} is the server's name for the snapshot. */
  private record Handover(String folder, Opening opening, Snapshot snapshot, String exported) {}

  public static void answer(Env env, Cluster cluster, Vault vault, RpcServer control) {
    var scans = new LateScans(new OffLoop(env), cluster, vault);
    control.on(
        TAKE,
        handover -> {
          var held = new CompletableFuture<Done>();
          Thread.ofPlatform().daemon().name("last-scan").start(() -> scans.take(handover, held));
          return Futures.back(env, held);
        });
  }

  /** False if no planner takes it. The snapshot must stay exported until this returns. */
  boolean handOver(CaptureStart start, Snapshot snapshot, String exported) {
    var handover = new Handover(start.folder, start.opening, snapshot, exported);
    for (Node planner : cluster.nodes(Node.Role.PLANNER)) {
      try {
        loop.call(
            () -> {
              var client = new RpcClient(loop.env(), planner.control());
              return client.call(TAKE, handover, ANSWER).whenComplete((_, _) -> client.close());
            });
        LOG.warn(
            "{} goes on digesting production's tables, so leave it running: a verdict waits for"
                + " that",
            planner.name());
        return true;
      } catch (Failure failure) {
        LOG.info("{} does not take the last scan: {}", planner.name(), Failure.describe(failure));
      }
    }
    return false;
  }

  private void take(Handover handover, CompletableFuture<Done> held) {
    String folder = handover.folder;
    try {
      var start = new CaptureStart(loop, vault, folder, handover.opening);
      SnapshotAttempts.after(StartNotes.read(loop, vault, folder), loop)
          .once(
              ServerUrl.of(cluster, Node.Side.PRODUCTION),
              folder,
              reader -> {
                reader.adopt(handover.exported);
                held.complete(Done.DONE);
                LateScan.asPromised(start, reader, handover.snapshot).run(reader);
                return Done.DONE;
              });
    } catch (RuntimeException error) {
      LOG.warn("could not take up the last scan of {}: {}", folder, Failure.describe(error));
      held.completeExceptionally(Failure.failed(Failure.describe(error)));
    }
  }
}
