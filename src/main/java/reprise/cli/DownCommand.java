package reprise.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.cli.ClusterCommand.Context;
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
  private static final Logger LOG = LoggerFactory.getLogger(DownCommand.class);

  /**
   * @param silent nodes of other machines that did not answer, and so may or may not be running
   */
  record Stopped(List<String> stopped, List<String> silent) {}

  @Override
  Reply reply() {
    ClusterFolder folder = clusterFolder();
    endRecording(folder);
    List<String> here = folder.pidFiles().stop(folder.pidFiles().nodes());
    Stopped result;
    try {
      result = stopElsewhere(folder, folder.settings().nodes(), here);
    } catch (Failure error) {
      throw here.isEmpty()
          ? error
          : new Failure(error.kind, "only this machine's nodes are stopped: " + error.getMessage());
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

  /** Stopped gateways would cost the whole capture. The nodes must stop even if this fails. */
  private static void endRecording(ClusterFolder folder) {
    try {
      var processes = new NodeProcesses(folder, folder.settings());
      if (folder.settings().nodes().stream()
          .anyMatch(node -> node.role() == Node.Role.RECORDER && !processes.isStopped(node))) {
        CommandLoop.run(folder.load(), DownCommand::stopCaptures);
      }
    } catch (RuntimeException error) {
      LOG.warn("if a capture is recording, it gets a gap: {}", Failure.describe(error));
    }
  }

  private static CompletableFuture<Done> stopCaptures(Context context) {
    Captures captures = CaptureCommands.captures(context);
    CompletableFuture<List<Manifest>> listed = captures.list();
    context
        .env()
        .schedule(
            PATIENCE,
            () -> listed.completeExceptionally(Failure.failed("the recorders do not answer")));
    return listed.thenCompose(
        all ->
            Futures.forEach(
                all.stream().filter(it -> it.state() == Manifest.State.RECORDING).toList(),
                1,
                recording ->
                    captures
                        .stop(recording.name(), CaptureCommands.source(context), context.progress())
                        .thenAccept(
                            stopped -> System.err.println(CaptureText.details(stopped).strip()))));
  }

  /** Signals the nodes that run here, and asks the others. */
  static Stopped stop(ClusterFolder folder, List<Node> nodes) {
    return stopElsewhere(folder, nodes, new NodeProcesses(folder, folder.settings()).stop(nodes));
  }

  private static Stopped stopElsewhere(ClusterFolder folder, List<Node> nodes, List<String> here) {
    var result = new Stopped(new ArrayList<>(here), new ArrayList<>());
    List<Node> elsewhere =
        nodes.stream()
            .filter(node -> !here.contains(node.name()) && !NodeProcesses.isHere(node))
            .toList();
    if (!elsewhere.isEmpty()) {
      CommandLoop.run(
          folder.load(),
          context ->
              Futures.all(elsewhere.stream().map(n -> ask(context.env(), n, result)).toList()));
    }
    return result;
  }

  private static CompletableFuture<Boolean> ask(Env env, Node node, Stopped result) {
    return new RpcClient(env, node.control())
        .call(NodeStatus.STOP, Done.DONE, PATIENCE)
        .handle((_, error) -> (error == null ? result.stopped : result.silent).add(node.name()));
  }
}
