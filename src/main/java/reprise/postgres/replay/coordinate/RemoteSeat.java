package reprise.postgres.replay.coordinate;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Manifest;
import reprise.host.deploy.UsedServers;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.postgres.connection.Database;
import reprise.replay.Cut;
import reprise.replay.NextAttempt;
import reprise.replay.TestDatabase;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/**
 * Has a test server's own gateway do a slice's work on that server, in a {@link SeatService}. The
 * command still checks that the server is fit, and that the work is still wanted.
 */
final class RemoteSeat {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteSeat.class);
  private static final Duration ANSWER = Duration.ofSeconds(5);
  private static final Duration BETWEEN_RENEWALS = Duration.ofSeconds(2);

  private final Env env;
  private final Cluster cluster;
  private final TestServer server;
  private final List<RpcClient> gateways;
  private final String owner = UUID.randomUUID().toString();
  private @Nullable RpcClient chosen;
  private volatile String identity = "";
  private volatile long restorer;
  private int jobs;
  private boolean closed;

  RemoteSeat(Env env, Cluster cluster, TestServer server) {
    this.env = env;
    this.cluster = cluster;
    this.server = server;
    gateways =
        cluster.nodes(Node.Role.GATEWAY, Node.Side.TEST).stream()
            .map(it -> new RpcClient(env, it.control()))
            .toList();
    renew();
  }

  /** As {@link ServerSlicer#restore}. False if the gateway leaves the slices to the command. */
  CompletableFuture<Boolean> restore(
      Supplier<CompletableFuture<Done>> stillWanted, Manifest capture, Cut cut, long end) {
    return server
        .onServer(it -> vet(it, capture))
        .thenCompose(
            _ -> start(new SeatService.Task(SeatService.Kind.RESTORE, capture, "", cut, end)))
        .thenCompose(
            refusal -> {
              if (refusal.isEmpty()) {
                return await(stillWanted).thenApply(_ -> true);
              }
              // A server that has just restarted gets another try.
              return server
                  .onServer(Database::serverIdentity)
                  .thenApply(
                      now -> {
                        if (!now.equals(identity)) {
                          throw Failure.unreachable("the test server has restarted");
                        }
                        LOG.warn(
                            "the command itself prepares the slices of test database {}, which is"
                                + " slower. The gateway cannot, as {}",
                            cluster.testDatabase(),
                            refusal);
                        return false;
                      });
            });
  }

  CompletableFuture<String> begin(Manifest capture, NextAttempt next, Cut cut) {
    return run(
        new SeatService.Task(SeatService.Kind.BEGIN, capture, next.run(), cut, 0),
        next.stillWanted(),
        String.class);
  }

  CompletableFuture<TestDatabase.FinalState> finish(Manifest capture, String attempt) {
    return run(
        new SeatService.Task(SeatService.Kind.FINISH, capture, attempt, null, 0),
        Futures::done,
        TestDatabase.FinalState.class);
  }

  CompletableFuture<TestDatabase.FinalState> prove(Manifest capture, String run) {
    return server
        .onServer(it -> vet(it, capture))
        .thenCompose(
            _ ->
                run(
                    new SeatService.Task(SeatService.Kind.PROVE, capture, run, null, 0),
                    Futures::done,
                    TestDatabase.FinalState.class));
  }

  /** The gateway soon gives up what it still does. */
  void close() {
    closed = true;
    gateways.forEach(RpcClient::close);
  }

  private Done vet(Database reached, Manifest capture) {
    String now = reached.serverIdentity();
    if (!now.equals(identity)) {
      server.acceptance.requireFitFor(reached, server.startOf(capture));
      new UsedServers(cluster).note(cluster.postgresUrl(Node.Side.TEST));
      restorer = SeatService.restorerFor(reached.url());
      identity = now;
    }
    return Done.DONE;
  }

  private <T> CompletableFuture<T> run(
      SeatService.Task task, Supplier<CompletableFuture<Done>> stillWanted, Class<T> type) {
    return start(task)
        .thenCompose(
            refusal ->
                refusal.isEmpty()
                    ? await(stillWanted)
                    : failedFuture(Failure.failed("the test gateway cannot go on, as " + refusal)))
        .thenApply(json -> Json.MAPPER.readValue(json, type));
  }

  private CompletableFuture<String> start(SeatService.Task task) {
    var request =
        new SeatService.Request(
            owner, ++jobs, cluster.seat(), identity, restorer, server.trusted(), task);
    return choose(0).thenCompose(_ -> call(SeatService.START, request));
  }

  /** It stays with one gateway, which knows what the database holds. */
  private CompletableFuture<Done> choose(int tried) {
    if (chosen != null) {
      return Futures.done();
    } else if (tried == gateways.size()) {
      return failedFuture(Failure.unreachable("no gateway of the test database answers"));
    }
    RpcClient next = gateways.get((cluster.seat() + tried) % gateways.size());
    return next.call(SeatService.KEEP, owner, ANSWER)
        .thenAccept(_ -> chosen = next)
        .handle((_, _) -> choose(tried + 1))
        .thenCompose(Function.identity());
  }

  private CompletableFuture<String> await(Supplier<CompletableFuture<Done>> stillWanted) {
    var heard = new AtomicReference<>(new SeatService.Heard(owner, jobs, 0, 0));
    var result = new CompletableFuture<String>();
    return Futures.repeat(
            () ->
                call(SeatService.AWAIT, heard.get())
                    .thenCompose(
                        news -> {
                          news.warnings().forEach(it -> LOG.warn("{}", it));
                          SeatService.Heard before = heard.get();
                          heard.set(
                              new SeatService.Heard(
                                  owner,
                                  before.job(),
                                  news.questions(),
                                  before.warnings() + news.warnings().size()));
                          Optional.ofNullable(news.result()).ifPresent(result::complete);
                          return (news.questions() > before.questions()
                                  ? stillWanted.get()
                                  : Futures.done())
                              .thenApply(_ -> !result.isDone());
                        }))
        .thenCompose(_ -> result);
  }

  private <Q, R> CompletableFuture<R> call(Method<Q, R> method, Q request) {
    if (closed) {
      return failedFuture(Failure.failed("the run has ended"));
    }
    return requireNonNull(chosen)
        .callPatiently(method, request, SeatService.LEASE)
        .whenComplete(
            (_, error) -> {
              if (error != null && (RpcClient.isRefusal(error) || RpcClient.isSilence(error))) {
                chosen = null;
              }
            });
  }

  private void renew() {
    if (!closed) {
      Optional.ofNullable(chosen).ifPresent(it -> it.tell(SeatService.KEEP, owner));
      env.schedule(BETWEEN_RENEWALS, this::renew);
    }
  }
}
