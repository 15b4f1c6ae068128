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
final class ClusterStartup {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterStartup.class);

  /** A store node may have a long log to read before it listens. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /** A node that had a process already may be dying, or be paused for any length of time. */
  private static final Duration OLD_PROCESS_PATIENCE = Duration.ofSeconds(10);

  private static final Duration JOIN_PATIENCE = Duration.ofSeconds(30);
  private static final Duration CALL_PATIENCE = Duration.ofSeconds(1);
  private static final Duration INTERVAL = Duration.ofMillis(50);

  private final NodeProcesses processes;
  private final List<NodeSettings> entries;
  private final List<String> jvmFlags;
  private CompletableFuture<Done> finished = new CompletableFuture<>();
  private int serving;

  /** It does not start the nodes that are {@code leftAlone}. */
  ClusterStartup(Deployment deployment, List<String> jvmFlags, List<Node> leftAlone) {
    this.jvmFlags = jvmFlags;
    processes = new NodeProcesses(deployment.folder(), deployment.settings());
    List<NodeSettings> here =
        deployment.settings().entries().stream()
            .filter(e -> NodeProcesses.isHere(e.node()))
            .toList();
    entries = here.stream().filter(entry -> !leftAlone.contains(entry.node())).toList();
    if (here.isEmpty()) {
      throw Failure.badInput(
          "no host in " + deployment.folder().settingsFile() + " is this machine");
    }
  }

  /** A node that dies after it has answered is started once more. */
  CompletableFuture<Done> run(Context context) {
    return startAll(context)
        .thenCompose(
            _ ->
                entries.stream().anyMatch(it -> processes.pid(it.node()).isEmpty())
                    ? startAll(context)
                    : Futures.done());
  }

  /** Fails if one of its nodes has died since {@link #run}, or for the second time during it. */
  void requireAlive() {
    for (NodeSettings entry : entries) {
      Node node = entry.node();
      if (processes.pid(node).isEmpty() && !NodeProcesses.isListening(node)) {
        throw Failure.failed(
            "%s did not keep running: %s (log: %s)"
                .formatted(
                    node.name(), processes.lastWords(node), processes.folder().logFile(node)));
      }
    }
  }

  /** Nodes that may wait for each other start at once, and the many others a few at a time. */
  private CompletableFuture<Done> startAll(Context context) {
    finished = new CompletableFuture<>();
    serving = 0;
    int width = 2 * Runtime.getRuntime().availableProcessors();
    List<NodeSettings> workers = entries.stream().filter(ClusterStartup::isWorker).toList();
    List<NodeSettings> others = entries.stream().filter(entry -> !isWorker(entry)).toList();
    List<Watch> watches = others.stream().map(entry -> new Watch(context, entry)).toList();
    Futures.forEach(watches, watches.size(), Watch::run)
        .thenCompose(_ -> Futures.forEach(watches, watches.size(), it -> it.awaitPeers(watches)))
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
    private boolean answers;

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
                serving++;
                ended(error);
              });
    }

    /** Waits until a node that holds data has joined its peers, if they are all here to join. */
    CompletableFuture<Done> awaitPeers(List<Watch> all) {
      Process process = launched;
      if (process == null || node.role() == Node.Role.GATEWAY) {
        return Futures.done();
      }
      boolean peersAnswer =
          context.cluster().seenBy(node).nodes(node.role(), node.side()).stream()
              .allMatch(peer -> all.stream().anyMatch(it -> it.answers && it.node.equals(peer)));
      long end = context.env().nanoTime() + (peersAnswer ? JOIN_PATIENCE : CALL_PATIENCE).toNanos();
      return Futures.repeat(() -> isStillJoining(process, end))
          .whenComplete((_, error) -> ended(error));
    }

    private CompletableFuture<Boolean> isStillJoining(Process process, long end) {
      requireHope(process);
      return client
          .call(NodeStatus.JOINING, Done.DONE, CALL_PATIENCE)
          .exceptionallyCompose(
              error ->
                  Failure.is(Failure.Kind.UNREACHABLE, error)
                      ? completedFuture(new NodeStatus.Joining(false, ""))
                      : CompletableFuture.failedFuture(error))
          .thenCompose(
              state -> {
                if (!state.obstacle().isEmpty()) {
                  LOG.warn("{} cannot join its peers: {}", node.name(), state.obstacle());
                }
                return state.joined()
                        || !state.obstacle().isEmpty()
                        || context.env().nanoTime() - end > 0
                    ? completedFuture(false)
                    : Futures.sleep(context.env(), INTERVAL).thenApply(_ -> true);
              });
    }

    private void ended(@Nullable Throwable error) {
      client.close();
      if (error != null) {
        finished.completeExceptionally(error);
      }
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
          .handle((_, error) -> answers = error == null)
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
