package reprise.cli;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import reprise.cli.ClusterCommand.Context;
import reprise.gateway.Drain;
import reprise.host.deploy.Deployment;
import reprise.host.deploy.NodeProcesses;
import reprise.host.deploy.NodeSettings;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcClient;

@Command(name = "status", description = "Show the nodes, and the URLs for clients.")
final class StatusCommand extends BaseCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** A section may itself wait a second for a silent node. */
  private static final Duration SECTION_PATIENCE = Duration.ofSeconds(3);

  /**
   * For a silence that only a busy machine explains: that of a process which is seen to run, and
   * that of a section once every node has answered.
   */
  private static final Duration BUSY_PATIENCE = Duration.ofSeconds(15);

  /** What else is shown, by its JSON field. One that fails or is slow is left out. */
  private static final List<Map.Entry<String, Function<Context, CompletableFuture<Reply>>>>
      SECTIONS =
          List.of(
              Map.entry("recording", CaptureCommands::status),
              Map.entry("replay", ReplayCommands::status));

  enum State {
    RUNNING,
    /** It has a process here, or is on another machine, and does not answer. */
    UNRESPONSIVE,
    STOPPED
  }

  record Line(
      String name,
      Node.Role role,
      Node.@Nullable Side side,
      @Nullable Integer testDatabase,
      @Nullable String replica,
      @Nullable Long pid,
      String dir,
      State state,
      String host,
      int port,
      @Nullable String url,
      String metrics,
      String detail) {}

  @Option(
      names = "--serve",
      arity = "0..1",
      fallbackValue = "0",
      paramLabel = "PORT",
      description = "Show it as a live page on loopback, until Ctrl-C. Default: a free port.")
  private @Nullable Integer port;

  @Override
  Reply reply() {
    if (port == null) {
      return once();
    }
    clusterFolder().load();
    String url = new StatusServer(() -> once().json()).start(port);
    Output.print(new Reply(0, Map.of("url", url), "The page is at " + url), wantsJson());
    return new CompletableFuture<Reply>().join();
  }

  private Reply once() {
    Deployment deployment = clusterFolder().load();
    return CommandLoop.runWithAnyBuild(
        deployment,
        context ->
            survey(context.env(), deployment)
                .thenCompose(lines -> withSections(context, deployment, lines)));
  }

  static CompletableFuture<List<Line>> survey(Env env, Deployment deployment) {
    List<NodeSettings> nodes = deployment.settings().entries();
    return againIfSilent(
        () -> Futures.all(nodes.stream().map(it -> survey(env, deployment, it)).toList()));
  }

  /** If no node answers, it may be this command that was slow, while it loaded its code. */
  static CompletableFuture<List<Line>> againIfSilent(Supplier<CompletableFuture<List<Line>>> ask) {
    return ask.get()
        .thenCompose(
            lines ->
                lines.stream().anyMatch(line -> line.state == State.RUNNING)
                        || lines.stream().allMatch(line -> line.state == State.STOPPED)
                    ? completedFuture(lines)
                    : ask.get());
  }

  static CompletableFuture<Line> survey(Env env, Deployment deployment, NodeSettings entry) {
    Node node = entry.node();
    var processes = new NodeProcesses(deployment.folder(), deployment.settings());
    Long pid = processes.pid(node).orElse(null);
    String dir = deployment.folder().nodeFolder(entry).toString();
    if (pid == null && processes.isStopped(node)) {
      return completedFuture(line(deployment, node, State.STOPPED, null, dir, ""));
    }
    boolean runs = pid != null && !NodeProcesses.isPaused(pid);
    Duration patience = runs || pid == null ? BUSY_PATIENCE : PATIENCE;
    var client = new RpcClient(env, node.control());
    // The longer wait outlasts a handshake's limit.
    var answer =
        runs
            ? client.callPatiently(NodeStatus.METHOD, Done.DONE, patience)
            : client
                .call(NodeStatus.METHOD, Done.DONE, PATIENCE)
                .exceptionallyCompose(
                    error ->
                        pid == null && RpcClient.isSilence(error)
                            ? askAgainIfListening(env, client, node, error)
                            : CompletableFuture.failedFuture(error));
    return answer
        .thenCompose(
            status ->
                detail(client, patience)
                    .thenApply(
                        detail ->
                            line(
                                deployment,
                                node,
                                State.RUNNING,
                                status.pid(),
                                status.dir(),
                                detail)))
        .exceptionally(
            error -> {
              State state =
                  pid == null && processes.showsStopped(node, error)
                      ? State.STOPPED
                      : State.UNRESPONSIVE;
              return line(deployment, node, state, pid, dir, Failure.describe(error));
            })
        .whenComplete((_, _) -> client.close());
  }

  /** A busy node's machine still takes connections, and a lost one does not. */
  private static CompletableFuture<NodeStatus> askAgainIfListening(
      Env env, RpcClient client, Node node, Throwable silence) {
    return env.offload(() -> NodeProcesses.takesConnections(node))
        .thenCompose(
            yes ->
                yes
                    ? client.callPatiently(
                        NodeStatus.METHOD, Done.DONE, BUSY_PATIENCE.minus(PATIENCE))
                    : CompletableFuture.failedFuture(silence));
  }

  private static CompletableFuture<String> detail(RpcClient client, Duration patience) {
    return client
        .call(NodeStatus.SAME_BUILD, Done.DONE, patience)
        .thenCombine(
            client.call(NodeStatus.DETAIL, Done.DONE, patience).exceptionally(_ -> ""),
            (_, detail) -> detail)
        .exceptionally(Failure::describe);
  }

  private static Line line(
      Deployment deployment,
      Node node,
      State state,
      @Nullable Long pid,
      String dir,
      String detail) {
    String url = node.role() == Node.Role.GATEWAY ? deployment.url(node).toString() : null;
    String metrics = "http://" + node.http() + "/metrics";
    return new Line(
        node.name(),
        node.role(),
        node.side(),
        node.side() == Node.Side.TEST ? node.testDatabase() : null,
        node.replica(),
        pid,
        dir,
        state,
        node.host(),
        node.port(),
        url,
        metrics,
        detail);
  }

  private static CompletableFuture<Reply> withSections(
      Context context, Deployment deployment, List<Line> lines) {
    Map<String, Object> json = json(deployment, lines);
    var text = new StringBuilder(table(lines)).append("\n").append(connecting(deployment, lines));
    boolean anyRuns = lines.stream().anyMatch(line -> line.state == State.RUNNING);
    Duration patience =
        lines.stream().anyMatch(line -> line.state != State.RUNNING)
            ? SECTION_PATIENCE
            : BUSY_PATIENCE;
    return Futures.forEach(
            anyRuns ? SECTIONS : List.of(),
            1,
            section ->
                section
                    .getValue()
                    .apply(context)
                    .thenAccept(
                        reply -> {
                          json.put(section.getKey(), reply.json());
                          text.append(reply.text().isEmpty() ? "" : "\n" + reply.text());
                        })
                    .exceptionally(_ -> null)
                    .acceptEither(
                        Futures.sleep(context.env(), patience).thenRun(() -> {}), _ -> {}))
        .thenApply(_ -> new Reply(0, new LinkedHashMap<>(json), text.toString()));
  }

  static Map<String, Object> json(Deployment deployment, List<Line> lines) {
    var json = new LinkedHashMap<String, Object>();
    json.put("production", url(lines, Node.Side.PRODUCTION, null));
    json.put("replicas", replicaUrls(deployment, lines));
    json.put("test", url(lines, Node.Side.TEST, null));
    json.put("pgpass", deployment.folder().passwordFile().toString());
    json.put("nodes", lines);
    return json;
  }

  static String connecting(Deployment deployment, List<Line> lines) {
    return "production  %s\n%stest        %s\npassword    PGPASSFILE=%s\n"
        .formatted(
            Objects.toString(url(lines, Node.Side.PRODUCTION, null), "none"),
            replicaUrls(deployment, lines).stream()
                .map(url -> "replica     " + url + "\n")
                .collect(Collectors.joining()),
            Objects.toString(url(lines, Node.Side.TEST, null), "none"),
            forShell(deployment.folder().passwordFile().toString()));
  }

  private static List<String> replicaUrls(Deployment deployment, List<Line> lines) {
    return deployment.cluster().replicas().stream()
        .flatMap(replica -> Stream.ofNullable(url(lines, Node.Side.PRODUCTION, replica)))
        .toList();
  }

  private static String forShell(String word) {
    return word.matches("[\\w./-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }

  /**
   * That of the side's first gateway that takes clients. The test side is the first test database.
   */
  private static @Nullable String url(List<Line> lines, Node.Side side, @Nullable String replica) {
    return lines.stream()
        .filter(line -> line.role == Node.Role.GATEWAY && line.side == side)
        .filter(line -> Objects.equals(line.replica, replica))
        .filter(line -> line.testDatabase == null || line.testDatabase == 1)
        .min(
            Comparator.comparing(Line::state)
                .thenComparing(line -> line.detail.startsWith(Drain.DETAIL)))
        .map(Line::url)
        .orElse(null);
  }

  private static String table(List<Line> lines) {
    int nameWidth = lines.stream().mapToInt(line -> line.name.length()).max().orElseThrow();
    int hostWidth = lines.stream().mapToInt(line -> line.host.length()).max().orElseThrow();
    String layout = "%-" + (nameWidth + 4) + "s%-14s%-9s%-" + (hostWidth + 8) + "s%s";
    var rows = new ArrayList<>(List.of(layout.formatted("NODE", "STATE", "PID", "ADDRESS", "")));
    for (Line line : lines) {
      rows.add(
          layout.formatted(
              line.name,
              line.state.name().toLowerCase(Locale.ROOT),
              Objects.toString(line.pid, "-"),
              line.host + ":" + line.port,
              line.detail));
    }
    return String.join("\n", rows.stream().map(String::stripTrailing).toList()) + "\n";
  }
}
