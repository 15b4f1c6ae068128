package reprise.cli;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.cli.ClusterCommand.Context;
import reprise.host.deploy.Deployment;
import reprise.host.deploy.NodeProcesses;
import reprise.host.deploy.NodeSettings;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcClient;

/** Starts this machine's nodes that are not running, and waits until they all serve. */
final class Startup {
  private static final Logger LOG = LoggerFactory.getLogger(Startup.class);

  /** A store node may have a long log to read before it listens. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /** A node that had a process already may be dying, or be paused for any length of time. */
  private static final Duration OLD_PROCESS_PATIENCE = Duration.ofSeconds(10);

  private static final Duration CALL_PATIENCE = Duration.ofSeconds(1);
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private final NodeProcesses processes;
  private final List<NodeSettings> entries;
  private final List<String> jvmFlags;
  private final CompletableFuture<Done> finished = new CompletableFuture<>();
  private int serving;

  Startup(Deployment deployment, List<String> jvmFlags) {
    this.jvmFlags = jvmFlags;
    processes = new NodeProcesses(deployment.folder(), deployment.settings());
    entries =
        deployment.settings().entries().stream()
            .filter(e -> NodeProcesses.isHere(e.node()))
            .toList();
    if (entries.isEmpty()) {
      throw Failure.badInput(
          "no host in " + deployment.folder().settingsFile() + " is this machine");
    }
  }

  /** Nodes that may wait for each other start at once, and the many others a few at a time. */
  CompletableFuture<Done> run(Context context) {
    int width = 2 * Runtime.getRuntime().availableProcessors();
    List<NodeSettings> workers = entries.stream().filter(Startup::isWorker).toList();
    List<NodeSettings> others = entries.stream().filter(entry -> !isWorker(entry)).toList();
    Futures.forEach(others, others.size(), entry -> new Watch(context, entry).run())
        .thenAcceptBoth(
            Futures.forEach(workers, width, entry -> new Watch(context, entry).run()),
            (done, _) -> finished.complete(done));
    return finished;
  }

  private static boolean isWorker(NodeSettings entry) {
    return entry.node().role() == Node.Role.PLANNER || entry.node().role() == Node.Role.AGENT;
  }

  /** One node, until it serves. */
  private final class Watch {
    private final Context context;
    private final NodeSettings entry;
    private final Node node;
    private final RpcClient client;
    private final long start;
    private @Nullable Process launched;

    Watch(Context context, NodeSettings entry) {
      this.context = context;
      this.entry = entry;
      node = entry.node();
      client = new RpcClient(context.env(), node.control());
      start = context.env().nanoTime();
    }

    CompletableFuture<Done> run() {
      return Futures.repeat(this::isStillStarting)
          .whenComplete(
              (_, error) -> {
                client.close();
                serving++;
                if (error != null) {
                  finished.completeExceptionally(error);
                }
              });
    }

    private CompletableFuture<Boolean> isStillStarting() {
      context
          .progress()
          .update("starting nodes", serving, entries.size(), "waiting for " + node.name());
      if (launched == null && processes.pid(node).isEmpty()) {
        launched = processes.launch(NodeMain.class, entry, jvmFlags);
      }
      if (launched != null) {
        requireHope(launched);
      } else if (hasWaited(OLD_PROCESS_PATIENCE)) {
        LOG.warn("{} has a process, but does not answer", node.name());
        return completedFuture(false);
      }
      return client
          .call(NodeStatus.METHOD, Done.DONE, CALL_PATIENCE)
          .handle((_, error) -> error == null)
          .thenCompose(
              serves ->
                  serves
                      ? completedFuture(false)
                      : Futures.sleep(context.env(), INTERVAL).thenApply(_ -> true));
    }

    private void requireHope(Process process) {
      String log = " (log: " + processes.folder().logFile(node) + ")";
      if (!process.isAlive()) {
        boolean misused = process.exitValue() == Failure.Kind.BAD_INPUT.exitCode;
        String why = processes.lastWords(node).replaceFirst("^reprise: ", "");
        throw new Failure(
            misused ? Failure.Kind.BAD_INPUT : Failure.Kind.FAILED,
            node.name() + " did not start: " + why + log);
      }
      if (hasWaited(PATIENCE)) {
        throw Failure.failed(
            node.name() + " does not serve after " + PATIENCE.toSeconds() + " s" + log);
      }
    }

    private boolean hasWaited(Duration time) {
      return context.env().nanoTime() - start > time.toNanos();
    }
  }
}
