package reprise.postgres.gateway.wire;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.pgwire.Startup;
import reprise.pgwire.Wire;
import reprise.postgres.raw.GatewayControl;
import reprise.runtime.Futures;
import reprise.runtime.RpcClient;

/** Passes cancels on. Clients know the server's own keys, so any gateway can do that. */
public final class Cancels {
  /**
   * How long a session waits for its client's cancel, and a gateway waits for its peers' answers.
   */
  public static final Duration TIMEOUT = Duration.ofMillis(500);

  private static final Logger LOG = LoggerFactory.getLogger(Cancels.class);

  private Cancels() {}

  /** Completes once the server has signalled the session. */
  public static CompletableFuture<Done> toServer(
      CompletableFuture<Wire> dialled, Startup.Cancel request) {
    return dialled
        .thenCompose(
            server -> {
              var end = new IdleWireListener();
              server.handTo(end);
              server.send(request);
              return end.gone;
            })
        .exceptionally(
            error -> {
              LOG.warn("could not pass a cancel on: {}", Failure.describe(error));
              return Done.DONE;
            });
  }

  /**
   * A load balancer may have sent it to another gateway than its session's. True if one took it.
   */
  public static CompletableFuture<Boolean> toPeers(List<RpcClient> peers, Startup.Cancel request) {
    var taken = new CompletableFuture<Boolean>();
    Futures.all(
            peers.stream()
                .map(peer -> peer.call(GatewayControl.CANCEL, request, TIMEOUT))
                .map(answer -> answer.thenApply(took -> took && taken.complete(true)))
                .toList())
        .whenComplete((_, _) -> taken.complete(false));
    return taken;
  }
}
