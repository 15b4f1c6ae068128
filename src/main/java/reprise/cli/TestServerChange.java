package reprise.cli;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;
import reprise.cli.ClusterCommand.Context;
import reprise.gateway.ServerInUse;
import reprise.host.deploy.Deployment;
import reprise.host.deploy.NodeProcesses;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.replay.coordinator.TestGateways;
import reprise.run.Reservation;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/**
 * Moves a cluster to another test server. Of all its nodes, only test gateways know that server.
 */
final class TestServerChange {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private TestServerChange() {}

  static void requireNoReplay(Deployment deployment) {
    CommandLoop.run(
            deployment, context -> TestGateways.ofAll(context.env(), context.cluster()).running())
        .ifPresent(
            status -> {
              throw Failure.refused(
                  "run " + status.run() + " is using the test server: `reprise cancel` it first");
            });
    var processes = new NodeProcesses(deployment.folder(), deployment.settings());
    if (deployment.cluster().nodes(Node.Role.RECORDER).stream().filter(processes::isStopped).count()
        < 2) {
      // The gateways know nothing of a replay that still plans or restores. None runs without
      // recorders.
      CommandLoop.run(
          deployment,
          context ->
              context
                  .reserving("up", List.of(Reservation.TEST_DATABASE), _ -> Futures.done())
                  .exceptionallyCompose(
                      error ->
                          Failure.is(Failure.Kind.UNREACHABLE, error)
                              ? Futures.done()
                              : CompletableFuture.failedFuture(error)));
    }
  }

  /**
   * Stops this machine's test gateways that were started with another URL or password.
   *
   * @param changed whether those have just changed, so that a silent gateway has the old ones
   */
  static void stopOutdatedGateways(Deployment deployment, boolean changed) {
    var processes = new NodeProcesses(deployment.folder(), deployment.settings());
    List<Node> running =
        deployment.cluster().nodes(Node.Role.GATEWAY).stream()
            .filter(gateway -> gateway.side() == Node.Side.TEST)
            .filter(gateway -> !processes.isStopped(gateway))
            .toList();
    if (running.isEmpty() || !deployment.cluster().usesPostgres()) {
      return;
    }
    List<Node> outdated =
        CommandLoop.run(
                deployment,
                context ->
                    Futures.all(
                        running.stream().map(it -> ifOutdated(context, it, changed)).toList()))
            .stream()
            .flatMap(Optional::stream)
            .toList();
    if (!outdated.isEmpty()) {
      requireNoReplay(deployment);
      List<String> stopped = processes.stop(outdated);
      for (Node gateway : outdated) {
        if (!stopped.contains(gateway.name())) {
          LoggerFactory.getLogger(TestServerChange.class)
              .warn(
                  "{} uses another test server: repeat this on {}", gateway.name(), gateway.host());
        }
      }
    }
  }

  private static CompletableFuture<Optional<Node>> ifOutdated(
      Context context, Node gateway, boolean changed) {
    String current = ServerInUse.of(context.cluster().seenBy(gateway));
    return new RpcClient(context.env(), gateway.control())
        .call(ServerInUse.METHOD, Done.DONE, PATIENCE)
        .handle(
            (used, _) ->
                Optional.of(gateway).filter(_ -> used == null ? changed : !used.equals(current)));
  }
}
