package reprise.cli;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.gateway.FrontDoor;
import reprise.host.deploy.ClusterFolder;
import reprise.host.deploy.Deployment;
import reprise.host.deploy.NodeProcesses;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcClient;

/** Keeps {@code down} from cutting production's clients off. */
record ClientGuard(ClusterFolder folder) {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** A session counts until its gateway has heard of its end. */
  private static final Duration LEAVING = Duration.ofMillis(300);

  /** Refuses if a production gateway has a session, or cannot say that it has none. */
  void requireNoClients() {
    List<String> risks = risks();
    if (!risks.isEmpty()) {
      throw Failure.refused(
          "no node was stopped, because %s.\n".formatted(String.join(", and ", risks))
              + "Point the clients at the database itself and let their sessions end, or cut them"
              + " off with `reprise down --disconnect`.");
    }
  }

  private List<String> risks() {
    try {
      Deployment deployment = folder.load();
      var processes = new NodeProcesses(folder, deployment.settings());
      List<Node> gateways =
          deployment.cluster().nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION).stream()
              .filter(gateway -> !processes.isStopped(gateway))
              .toList();
      return gateways.isEmpty()
          ? List.of()
          : CommandLoop.runWithAnyBuild(
                  deployment,
                  context ->
                      Futures.all(
                          gateways.stream().map(it -> risk(context.env(), processes, it)).toList()))
              .stream()
              .flatMap(Optional::stream)
              .toList();
    } catch (Failure failure) {
      // The cluster's files are at fault, so no node can be asked.
      return folder.pidFiles().running().isEmpty()
          ? List.of()
          : List.of("a gateway may have clients (" + failure.getMessage() + ")");
    }
  }

  private static CompletableFuture<Optional<String>> risk(
      Env env, NodeProcesses processes, Node gateway) {
    var client = new RpcClient(env, gateway.control());
    return sessions(client)
        .thenCompose(
            count ->
                count == 0
                    ? CompletableFuture.completedFuture(0)
                    : Futures.sleep(env, LEAVING).thenCompose(_ -> sessions(client)))
        .handle(
            (count, error) -> {
              if (error != null) {
                return Optional.of(gateway.name() + " does not answer and may have clients")
                    .filter(_ -> !processes.showsStopped(gateway, error));
              }
              return Optional.of(
                      "%s has %d client session%s"
                          .formatted(gateway.name(), count, count == 1 ? "" : "s"))
                  .filter(_ -> count > 0);
            });
  }

  private static CompletableFuture<Integer> sessions(RpcClient gateway) {
    return gateway
        .callPatiently(NodeStatus.DETAIL, Done.DONE, PATIENCE)
        .thenApply(FrontDoor::sessionsIn);
  }
}
