package reprise.cli;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.cli.ClusterCommand.Context;
import reprise.host.Host;
import reprise.host.deploy.Deployment;
import reprise.model.Failure;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/** Gives a command an event loop that can reach the cluster. */
final class CommandLoop {
  private CommandLoop() {}

  /** Blocks until the work has completed, or has called a node of another build. */
  static <T> T run(Deployment deployment, Function<Context, CompletableFuture<T>> work) {
    return run(deployment, true, work);
  }

  /** To this work, a node of another build is only out of reach. */
  static <T> T runWithAnyBuild(
      Deployment deployment, Function<Context, CompletableFuture<T>> work) {
    return run(deployment, false, work);
  }

  static <T> T run(
      Deployment deployment, boolean oneBuild, Function<Context, CompletableFuture<T>> work) {
    var dataFolder = deployment.folder().path().resolve("commands");
    try (var progress = ProgressMeter.onStandardError();
        var host = new Host(dataFolder, deployment.credentials(null), Duration.ZERO)) {
      if (oneBuild) {
        host.otherBuild().thenAccept(at -> host.crashed().complete(otherBuild(deployment, at)));
      }
      Env env = host.startLoop("command");
      var context = new Context(env, deployment.cluster(), progress, Output.OUT);
      CompletableFuture<T> result =
          CompletableFuture.completedFuture(context).thenComposeAsync(work, env);
      host.crashed().thenAccept(result::completeExceptionally);
      return result.join();
    }
  }

  private static Failure otherBuild(Deployment deployment, Address at) {
    String name =
        deployment.settings().nodes().stream()
            .filter(node -> node.control().equals(at))
            .map(Node::name)
            .findAny()
            .orElse(at.toString());
    return Failure.badInput(
        name
            + " "
            + RpcClient.OTHER_BUILD
            + " than this command. Use that build, or restart the nodes with `reprise down` and"
            + " `reprise up`, or with `reprise up --upgrade`.");
  }
}
