package reprise.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.block.Packing;
import reprise.gateway.ServerInUse;
import reprise.host.Host;
import reprise.host.LogRotation;
import reprise.host.Monitor;
import reprise.host.Names;
import reprise.host.NodeFolder;
import reprise.host.NodeLog;
import reprise.host.PidLock;
import reprise.host.deploy.ClusterFolder;
import reprise.host.deploy.Deployment;
import reprise.host.deploy.NodeSettings;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.node.Roles;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Halt;
import reprise.runtime.Node;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcServer;

/**
 * A node's process. It has no orderly shutdown: a node must survive being killed anyway, so every
 * stop takes that well-tested path.
 */
public final class NodeMain {
  private static final Duration REPLY_TIME = Duration.ofMillis(100);

  private NodeMain() {}

  /** The arguments are the cluster folder, the node's name and its polling time in µs. */
  public static void main(String[] arguments) {
    NodeLog output = NodeLog.install();
    SafeText.guardStandardError();
    Logging.forNode();
    Names.neverCache();
    try {
      Deployment deployment = new ClusterFolder(Path.of(arguments[0])).load();
      var polling = Duration.of(Long.parseLong(arguments[2]), ChronoUnit.MICROS);
      serve(deployment, deployment.settings().entry(arguments[1]), polling, output);
    } catch (RuntimeException error) {
      exit(error, output);
    }
  }

  private static void serve(
      Deployment deployment, NodeSettings entry, Duration polling, NodeLog output) {
    Node node = entry.node();
    Path dir = deployment.folder().nodeFolder(entry);
    Path pidFile = deployment.folder().pidFiles().file(node.name());
    var status = new NodeStatus(ProcessHandle.current().pid(), dir.toString());
    var serving = new CompletableFuture<Done>();
    try (var _ =
            PidLock.acquire(
                pidFile, NodeFolder.LOCK_PATIENCE, node.name() + " is already running");
        var folder = new NodeFolder(dir, deployment.secrets().clusterId(), node.name());
        var host = new Host(folder.data(), deployment.credentials(node), polling);
        var _ = new Monitor(host, node.http(), serving::isDone)) {
      LogRotation.start(deployment.folder().logFile(node), output);
      log().info("starting {} as process {} in {}", node.name(), status.pid(), dir);
      start(host.startLoop("loop"), deployment, node, status)
          .whenComplete(
              (done, error) -> {
                if (error == null) {
                  log().info("serving on {}", node.control());
                  serving.complete(done);
                } else {
                  host.crashed().complete(error);
                }
              });
      if (node.role() == Node.Role.GATEWAY || node.role() == Node.Role.AGENT) {
        serving.thenRunAsync(Packing::link);
      }
      exit(host.crashed().join(), output);
    }
  }

  private static void exit(Throwable error, NodeLog output) {
    Throwable cause = Failure.unwrap(error);
    Halt halt = Halt.in(cause);
    if (halt != null) {
      cause = Failure.failed("the node stopped itself: " + halt.getMessage());
    } else if (!(cause instanceof Failure)) {
      log().error("stopping after an unexpected error", cause);
    }
    int exitCode = Output.print(Output.replyTo(cause), false);
    output.drain();
    Runtime.getRuntime().halt(exitCode);
  }

  /** Not a constant, which would be made before logging is set up. */
  private static Logger log() {
    return LoggerFactory.getLogger(NodeMain.class);
  }

  static CompletableFuture<Done> start(
      Env env, Deployment deployment, Node node, NodeStatus status) {
    var control =
        new RpcServer(env)
            .answer(NodeStatus.METHOD, _ -> status)
            .answer(NodeStatus.SAME_BUILD, done -> done)
            .answer(ServerInUse.METHOD, _ -> ServerInUse.of(deployment.cluster().seenBy(node)))
            .answer(
                NodeStatus.STOP,
                done -> {
                  env.schedule(REPLY_TIME, () -> Runtime.getRuntime().halt(0));
                  return done;
                });
    return Futures.done()
        .thenRunAsync(() -> Roles.watchCaptures(env, deployment.cluster(), node, control), env)
        .thenComposeAsync(_ -> Roles.start(env, deployment.cluster(), node, control), env);
  }
}
