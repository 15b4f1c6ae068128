package reprise.cli;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reprise.capture.CaptureSource;
import reprise.cli.ClusterCommand.Context;
import reprise.gateway.Drain;
import reprise.host.deploy.Deployment;
import reprise.host.deploy.NodeProcesses;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

@Command(name = "drain", description = "Retire a gateway as its sessions end, without a gap.")
final class DrainCommand extends BaseCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(CaptureSource.PATIENCE_SECONDS);
  private static final Duration INTERVAL = Duration.ofMillis(200);

  record Drained(String drained) {}

  @Parameters(paramLabel = "NAME", description = "The gateway's name, as `status` shows it.")
  private String name;

  // Drains the last gateway that can record row changes. Off, since the capture then does without
  // them, and
  // any bypassing write is a gap. Turn it on if the gateway cannot wait for the stop. See
  // journal/lives-of-gateways.md.
  @Option(
      names = "--allow-gap",
      description = "Drain it even if a capture on PostgreSQL then loses its row changes.")
  private boolean allowGap;

  @Override
  Reply reply() {
    Deployment deployment = clusterFolder().load();
    Node gateway = deployment.settings().entry(name).node();
    if (gateway.role() != Node.Role.GATEWAY) {
      throw Failure.badInput(name + " is not a gateway");
    }
    if (new NodeProcesses(deployment.folder(), deployment.settings()).isStopped(gateway)) {
      throw Failure.badInput(name + " is not running");
    }
    CommandLoop.run(deployment, context -> drain(context, gateway));
    boolean stopped = DownCommand.stop(deployment.folder(), List.of(gateway)).silent().isEmpty();
    String end = stopped ? " and stopped." : ", but did not answer when it was told to stop.";
    return new Reply(0, new Drained(name), name + " is drained" + end);
  }

  private CompletableFuture<Done> drain(Context context, Node gateway) {
    var client = new RpcClient(context.env(), gateway.control());
    // A capture may start while the sessions end.
    return requireNoObstacle(client)
        .thenCompose(_ -> awaitDrained(context, client))
        .thenCompose(_ -> requireNoObstacle(client));
  }

  private CompletableFuture<Done> requireNoObstacle(RpcClient gateway) {
    return gateway
        .callPatiently(Drain.OBSTACLE, Done.DONE, PATIENCE)
        .handle(
            (obstacle, error) -> {
              if (error != null && Failure.is(Failure.Kind.UNREACHABLE, error)) {
                throw Failure.unreachable(name + ": " + Failure.describe(error));
              } else if (error == null && !obstacle.isEmpty() && !allowGap) {
                throw Failure.refused(
                    "%s keeps running, because %s.\n".formatted(name, obstacle)
                        + "Stop the capture first, or do without them with `drain --allow-gap`.");
              }
              return Done.DONE;
            });
  }

  private CompletableFuture<Done> awaitDrained(Context context, RpcClient client) {
    return Futures.repeat(
        () ->
            client
                .callPatiently(Drain.METHOD, Done.DONE, PATIENCE)
                .thenCompose(
                    drain -> {
                      context
                          .progress()
                          .update("draining", 0, 0, "sessions left: " + drain.sessions());
                      return drain.finished()
                          ? CompletableFuture.completedFuture(false)
                          : Futures.sleep(context.env(), INTERVAL).thenApply(_ -> true);
                    }));
  }
}
