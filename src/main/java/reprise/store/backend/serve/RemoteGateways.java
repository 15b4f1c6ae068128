package reprise.store.backend.serve;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.StreamWriter;
import reprise.gateway.Incarnation;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;
import reprise.store.backend.record.StoreSegments;
import reprise.store.backend.record.StoreSource;
import reprise.vault.Vault;

/** Asks a cluster's gateways to seal. A stream that stays unsealed becomes a gap of the capture. */
public final class RemoteGateways implements StoreSource.Gateways {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteGateways.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  /** For a gateway that answers, and is still waiting for the store or the recorders. */
  private static final Duration SEALING_PATIENCE = Duration.ofMinutes(2);

  private final Env env;
  private final Cluster cluster;
  private final Vault vault;

  public RemoteGateways(Env env, Cluster cluster, Vault vault) {
    this.env = env;
    this.cluster = cluster;
    this.vault = vault;
  }

  @Override
  public CompletableFuture<List<String>> seal(String folder, List<String> roster) {
    return Futures.all(roster.stream().map(incarnation -> seal(folder, incarnation)).toList());
  }

  @Override
  public CompletableFuture<List<String>> ended(List<String> incarnations) {
    var ended = new ArrayList<String>();
    return Futures.all(
            incarnations.stream()
                .map(it -> hasEnded(it).thenApply(yes -> yes && ended.add(it)))
                .toList())
        .thenApply(_ -> ended);
  }

  /** Fails unless every production gateway answers. */
  public CompletableFuture<List<StoreSegments.Flushed>> flush(StoreSegments.Seam seam) {
    return Futures.all(
        cluster.nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION).stream()
            .map(node -> new RpcClient(env, node.control()))
            .map(
                gateway ->
                    gateway
                        .call(StoreGateway.SEAM, seam, StoreSource.PATIENCE)
                        .whenComplete((_, _) -> gateway.close()))
            .toList());
  }

  private CompletableFuture<Boolean> hasEnded(String incarnation) {
    return gatewayOf(incarnation)
        .map(
            gateway ->
                gateway
                    .call(Incarnation.METHOD, Done.DONE, StoreSource.GLANCE)
                    .thenApply(life -> !life.equals(incarnation))
                    .exceptionally(RpcClient::isRefusal))
        .orElse(completedFuture(false));
  }

  private Optional<RpcClient> gatewayOf(String incarnation) {
    return cluster.nodes(Node.Role.GATEWAY).stream()
        .filter(node -> node.name().equals(Incarnation.gatewayOf(incarnation)))
        .findAny()
        .map(node -> new RpcClient(env, node.control()));
  }

  private CompletableFuture<String> seal(String folder, String incarnation) {
    Optional<RpcClient> gateway = gatewayOf(incarnation);
    if (gateway.isEmpty()) {
      return StreamWriter.isSealed(vault, folder, incarnation)
          .thenApply(
              done -> {
                if (!done) {
                  throw Failure.badInput(
                      "this cluster.toml lacks %s, which has yet to seal its stream: use a file that has it"
                          .formatted(Incarnation.gatewayOf(incarnation)));
                }
                return incarnation;
              });
    }
    long deadline = env.nanoTime() + SEALING_PATIENCE.toNanos();
    return Futures.repeat(
            () ->
                Futures.retry(
                        env, StoreSource.PATIENCE, () -> ask(gateway.get(), folder, incarnation))
                    .thenApply(done -> !done && env.nanoTime() - deadline < 0))
        .handle(
            (_, error) -> {
              gateway.get().close();
              if (error != null) {
                LOG.info("{} did not confirm its seal: {}", incarnation, Failure.describe(error));
              }
              return incarnation;
            });
  }

  /** A gateway that was drained has sealed its stream and gone. */
  private CompletableFuture<Boolean> ask(RpcClient gateway, String folder, String incarnation) {
    return gateway
        .call(StoreGateway.SEAL, new StoreGateway.Seal(folder, incarnation), CALL_TIMEOUT)
        .exceptionallyCompose(
            error ->
                StreamWriter.isSealed(vault, folder, incarnation)
                    .thenCompose(done -> done ? completedFuture(true) : failedFuture(error)));
  }
}
