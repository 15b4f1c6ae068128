package reprise.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.cli.ClusterCommand.Context;
import reprise.gateway.FrontDoor;
import reprise.host.deploy.ClusterFolder;
import reprise.host.deploy.Deployment;
import reprise.host.deploy.NodeProcesses;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;

/** Keeps {@code down} from costing a capture, which a gateway that stops unsealed would. */
record RecordingGuard(ClusterFolder folder, boolean allowGap) {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration GATEWAY_PATIENCE = Duration.ofSeconds(10);

  /** Stops any capture. If that fails, it refuses unless no gateway has anything to lose. */
  void beforeNodesStop() {
    try {
      stopCaptures();
    } catch (RuntimeException error) {
      List<String> risks = risks();
      if (risks.isEmpty()) {
        return;
      }
      String risk = String.join(", ", risks);
      if (!allowGap) {
        throw refusal(risk, Failure.describe(error));
      }
      LoggerFactory.getLogger(RecordingGuard.class)
          .warn("{}, and its capture gets a gap: {}", risk, Failure.describe(error));
    }
  }

  private static Failure refusal(String risk, String cause) {
    String remedy =
        cause.contains(RpcClient.OTHER_BUILD)
            ? "the nodes run another build of Reprise.\n"
                + "To keep the capture, run `reprise down` with that build."
            : cause
                + "\nTo keep the capture, put that right and try again."
                + " `reprise up` starts stopped nodes.";
    return Failure.refused(
        "no node was stopped, because %s and the capture cannot be stopped first: %s\n"
                .formatted(risk, remedy)
            + "To give it up, or if there is none, run `reprise down --allow-gap`.");
  }

  private void stopCaptures() {
    var processes = new NodeProcesses(folder, folder.settings());
    if (processes.settings().nodes().stream()
        .filter(node -> node.role() == Node.Role.RECORDER)
        .allMatch(processes::isStopped)) {
      throw Failure.unreachable("the recorders are not running");
    }
    Deployment deployment = folder.load();
    CommandLoop.run(deployment, context -> stopCaptures(context, deployment));
  }

  private CompletableFuture<Done> stopCaptures(Context context, Deployment deployment) {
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
                    requireAnswers(context.env(), deployment)
                        .thenCompose(
                            _ ->
                                captures.stop(
                                    recording.name(),
                                    CaptureCommands.source(context),
                                    context.progress()))
                        .thenAccept(
                            stopped -> System.err.println(CaptureText.details(stopped).strip()))));
  }

  /** A stop would give a silent gateway up, and with it the capture. */
  private CompletableFuture<?> requireAnswers(Env env, Deployment deployment) {
    List<Node> gateways = deployment.cluster().nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION);
    return allowGap
        ? Futures.done()
        : Futures.all(
            gateways.stream().map(it -> isRecording(env, deployment, it, _ -> {})).toList());
  }

  /** A phrase for each production gateway that records, or cannot say that it does not. */
  List<String> risks() {
    try {
      Deployment deployment = folder.load();
      return CommandLoop.runWithAnyBuild(deployment, context -> risks(context.env(), deployment));
    } catch (Failure _) {
      // The cluster's files are at fault, so no node can be asked.
      return folder.pidFiles().running().isEmpty()
          ? List.of()
          : List.of("a gateway may be recording");
    }
  }

  /** A drain cannot be undone, so it comes only once nothing else is in the way. */
  private static CompletableFuture<List<String>> risks(Env env, Deployment deployment) {
    List<Node> gateways = deployment.cluster().nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION);
    var toDrain = new ArrayList<EarlyGateway>();
    return phrases(gateways.stream().map(it -> risk(env, deployment, it, toDrain::add)).toList())
        .thenCompose(
            risks ->
                risks.isEmpty() && !toDrain.isEmpty()
                    ? canSeal(env, deployment)
                        .thenCompose(
                            can -> phrases(toDrain.stream().map(it -> drainIf(can, it)).toList()))
                    : CompletableFuture.completedFuture(risks));
  }

  private static CompletableFuture<List<String>> phrases(
      List<CompletableFuture<Optional<String>>> risks) {
    return Futures.all(risks).thenApply(all -> all.stream().flatMap(Optional::stream).toList());
  }

  /** Whether two recorders serve. An early release's has no detail unless it is catching up. */
  private static CompletableFuture<Boolean> canSeal(Env env, Deployment deployment) {
    return Futures.all(
            deployment.cluster().nodes(Node.Role.RECORDER).stream()
                .map(it -> new RpcClient(env, it.control()))
                .map(it -> it.callPatiently(NodeStatus.DETAIL, Done.DONE, PATIENCE))
                .map(detail -> detail.thenApply(String::isEmpty).exceptionally(_ -> false))
                .toList())
        .thenApply(serving -> serving.stream().filter(yes -> yes).count() >= 2);
  }

  private static CompletableFuture<Optional<String>> drainIf(
      boolean canSeal, EarlyGateway gateway) {
    String risk = gateway.node().name() + " may be recording";
    return canSeal
        ? gateway
            .awaitDrained()
            .thenApply(_ -> Optional.<String>empty())
            .exceptionally(_ -> Optional.of(risk + " (it was told to drain, and did not finish)"))
        : CompletableFuture.completedFuture(Optional.of(risk));
  }

  private static CompletableFuture<Optional<String>> risk(
      Env env, Deployment deployment, Node gateway, Consumer<EarlyGateway> toDrain) {
    return isRecording(env, deployment, gateway, toDrain)
        .thenApply(
            recording -> Optional.of(gateway.name() + " is recording").filter(_ -> recording))
        .exceptionally(_ -> Optional.of(gateway.name() + " may be recording"));
  }

  /** {@code toDrain} takes one for which "no" holds only once it is drained. */
  private static CompletableFuture<Boolean> isRecording(
      Env env, Deployment deployment, Node gateway, Consumer<EarlyGateway> toDrain) {
    var processes = new NodeProcesses(deployment.folder(), deployment.settings());
    var client = new RpcClient(env, gateway.control());
    var early = new EarlyGateway(env, gateway, client, GATEWAY_PATIENCE);
    return client
        .callPatiently(FrontDoor.RECORDING, Done.DONE, GATEWAY_PATIENCE)
        .exceptionallyCompose(
            error -> {
              if (!RpcServer.isUnknownMethod(error)) {
                return CompletableFuture.failedFuture(error);
              }
              return deployment.cluster().usesPostgres()
                  ? early.isRecording()
                  : early
                      .requireNoClients()
                      .thenApply(
                          _ -> {
                            toDrain.accept(early);
                            return false;
                          });
            })
        .exceptionally(
            error -> {
              if (!processes.showsStopped(gateway, error)) {
                throw Failure.unreachable(gateway.name() + ": " + Failure.describe(error));
              }
              return false;
            });
  }
}
