package reprise.cli;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import reprise.gateway.Drain;
import reprise.gateway.FrontDoor;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcClient;

/** A gateway of a release from before {@link FrontDoor#RECORDING}. */
record EarlyGateway(Env env, Node node, RpcClient client, Duration patience) {
  /** In front of PostgreSQL, its metrics tell. */
  CompletableFuture<Boolean> isRecording() {
    var request =
        HttpRequest.newBuilder(URI.create("http://" + node.http() + "/metrics")).timeout(patience);
    return HttpClient.newHttpClient()
        .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .thenApplyAsync(
            metrics ->
                metrics
                    .body()
                    .lines()
                    .noneMatch(it -> it.matches("\\w*gateway_recording 0(\\.0)?")),
            env);
  }

  CompletableFuture<Done> requireNoClients() {
    return client
        .callPatiently(NodeStatus.DETAIL, Done.DONE, patience)
        .thenCompose(
            detail ->
                FrontDoor.sessionsIn(detail) > 0
                    ? CompletableFuture.failedFuture(Failure.refused("it has clients"))
                    : Futures.done());
  }

  /** In front of the store nothing tells, but a drained gateway has sealed what it recorded. */
  CompletableFuture<Done> awaitDrained() {
    return Futures.retry(env, patience, this::drain);
  }

  private CompletableFuture<Done> drain() {
    return client
        .call(Drain.METHOD, Done.DONE, patience)
        .thenApply(
            drain -> {
              if (!drain.finished()) {
                throw Failure.unreachable("it has not sealed its streams");
              }
              return Done.DONE;
            });
  }
}
