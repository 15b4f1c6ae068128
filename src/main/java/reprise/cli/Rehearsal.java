package reprise.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import reprise.host.FreePorts;
import reprise.host.Host;
import reprise.host.Monitor;
import reprise.host.NodeFolder;
import reprise.host.PrivateFiles;
import reprise.host.deploy.ClusterFolder;
import reprise.host.deploy.Deployment;
import reprise.host.deploy.Layout;
import reprise.host.deploy.Sizing;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Node;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;

/**
 * Goes through what every command and node does as it starts. The launcher runs it once after a
 * build, so that the JVM can cache the classes that this loads and links.
 */
public final class Rehearsal {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private Rehearsal() {}

  public static void main(String[] arguments) throws IOException {
    Logging.forNode();
    var folder = new ClusterFolder(Files.createTempDirectory("reprise-rehearsal"));
    try (var ports = FreePorts.claim()) {
      new Layout(null, null, null, null, ports.first(), Map.of()).applyTo(folder);
      Main.commands().execute("--cluster=" + folder.path(), "--json", "status");
      serveAndCall(folder.load());
    } finally {
      PrivateFiles.delete(folder.path());
    }
  }

  private static void serveAndCall(Deployment deployment) {
    Node node = deployment.settings().nodes().getFirst();
    var status = Codec.json(NodeStatus.class);
    byte[] reply = status.encode(new NodeStatus(0, ""));
    Sizing.ofThisMachine(deployment.settings(), node);
    try (var folder = new NodeFolder(deployment.folder().path(), "", node.name());
        var host = new Host(folder.data(), deployment.credentials(node), Duration.ZERO);
        var _ = new Monitor(host, node.http(), () -> true)) {
      CommandLoop.run(
          deployment,
          context ->
              new RpcServer(context.env())
                  .answer(NodeStatus.METHOD, _ -> status.decode(reply))
                  .listen(node.control())
                  .thenCompose(
                      _ ->
                          new RpcClient(context.env(), node.control())
                              .call(NodeStatus.METHOD, Done.DONE, PATIENCE)));
    }
  }
}
