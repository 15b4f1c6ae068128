package reprise.cli;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.cli.ClusterCommand.Context;
import reprise.host.Host;
import reprise.host.deploy.Deployment;
import reprise.runtime.Env;

/** Gives a command an event loop that can reach the cluster. */
final class CommandLoop {
  private CommandLoop() {}

  /** Blocks until the work has completed. */
  static <T> T run(Deployment deployment, Function<Context, CompletableFuture<T>> work) {
    var dataFolder = deployment.folder().path().resolve("commands");
    try (var progress = ProgressMeter.onStandardError();
        var host = new Host(dataFolder, deployment.credentials(null), Duration.ZERO)) {
      Env env = host.startLoop("command");
      var context = new Context(env, deployment.cluster(), progress, Output.OUT);
      CompletableFuture<T> result =
          CompletableFuture.completedFuture(context).thenComposeAsync(work, env);
      host.crashed().thenAccept(result::completeExceptionally);
      return result.join();
    }
  }
}
