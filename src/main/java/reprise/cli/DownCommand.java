package reprise.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import reprise.host.deploy.ClusterFolder;
import reprise.host.deploy.NodeProcesses;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcClient;

@Command(name = "down", description = "Stop any capture and then every node, and keep the data.")
final class DownCommand extends BaseCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  // Stops a cluster whose capture cannot be stopped. Off, since the capture is lost. Turn it on
  // once you have given that capture up. See journal/switches.md.
  @Option(
      names = "--allow-gap",
      description = "Stop the nodes even if a capture cannot be stopped first, and so is lost.")
  private boolean allowGap;

  // Stops a cluster without waiting for its clients to leave. Off, since that is an outage of
  // production. Turn it on if those that are left may be cut off. See journal/switches.md.
  @Option(
      names = "--disconnect",
      description = "Stop the nodes even if production's clients are connected, and cut them off.")
  private boolean disconnect;

  /**
   * @param silent nodes of other machines that did not answer, and so may or may not be running
   */
  record Stopped(List<String> stopped, List<String> silent) {}

  @Override
  Reply reply() {
    ClusterFolder folder = clusterFolder();
    if (!disconnect) {
      new ClientGuard(folder).requireNoClients();
    }
    new RecordingGuard(folder, allowGap).beforeNodesStop();
    if (!disconnect) {
      // Clients may have come while a capture was being stopped.
      new ClientGuard(folder).requireNoClients();
    }
    List<String> here = folder.pidFiles().stop(folder.pidFiles().running());
    Stopped result;
    try {
      result = stopElsewhere(folder, folder.settings().nodes(), here);
    } catch (Failure error) {
      throw here.isEmpty()
          ? error
          : new Failure(error.kind, "only some nodes are stopped: " + error.getMessage());
    }
    int count = result.stopped.size();
    String text = "Stopped " + count + (count == 1 ? " node." : " nodes.");
    return new Reply(
        0,
        result,
        result.silent.isEmpty()
            ? text
            : text + " No answer from " + String.join(", ", result.silent) + ".");
  }

  /** Signals the nodes that have a PID file here, and asks the others. */
  static Stopped stop(ClusterFolder folder, List<Node> nodes) {
    return stopElsewhere(folder, nodes, new NodeProcesses(folder, folder.settings()).stop(nodes));
  }

  private static Stopped stopElsewhere(ClusterFolder folder, List<Node> nodes, List<String> here) {
    var result = new Stopped(new ArrayList<>(here), new ArrayList<>());
    var processes = new NodeProcesses(folder, folder.settings());
    List<Node> rest =
        nodes.stream()
            .filter(node -> !here.contains(node.name()) && !processes.isStopped(node))
            .toList();
    if (!rest.isEmpty()) {
      CommandLoop.run(
          folder.load(),
          context ->
              Futures.all(
                  rest.stream().map(it -> ask(context.env(), processes, it, result)).toList()));
    }
    return result;
  }

  private static CompletableFuture<?> ask(
      Env env, NodeProcesses processes, Node node, Stopped result) {
    boolean isHere = NodeProcesses.isHere(node);
    return new RpcClient(env, node.control())
        .call(NodeStatus.STOP, Done.DONE, PATIENCE)
        .thenCompose(_ -> isHere ? Futures.retry(env, PATIENCE, () -> gone(node)) : Futures.done())
        .handle(
            (_, error) -> {
              if (error == null) {
                result.stopped.add(node.name());
              } else if (!isHere) {
                result.silent.add(node.name());
              } else if (!processes.showsStopped(node, error)) {
                throw Failure.failed(
                    "%s may still be running: it has no PID file here, and its port is taken (%s)"
                        .formatted(node.name(), Failure.describe(error)));
              }
              return Done.DONE;
            });
  }

  private static CompletableFuture<Done> gone(Node node) {
    return NodeProcesses.isListening(node)
        ? CompletableFuture.failedFuture(Failure.unreachable("it does not stop"))
        : Futures.done();
  }
}
