package reprise.replay.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.replay.protocol.GateControl;
import reprise.replay.protocol.GateControl.Claim;
import reprise.replay.protocol.GateControl.Holding;
import reprise.replay.protocol.GateControl.Wish;
import reprise.replay.protocol.RunStatus;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/** The test gateways, as a command calls them. They also know which replay is running. */
public final class TestGateways {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** For a user's wish. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final Env env;
  private final boolean onStore;
  private final int seat;
  private final SortedMap<String, RpcClient> clients = new TreeMap<>();

  public TestGateways(Env env, Cluster cluster) {
    this(env, List.of(cluster));
  }

  /** Those of every test database. */
  public static TestGateways ofAll(Env env, Cluster cluster) {
    return new TestGateways(env, cluster.testDatabases());
  }

  private TestGateways(Env env, List<Cluster> databases) {
    this.env = env;
    seat = databases.stream().mapToInt(Cluster::seat).max().orElse(0);
    onStore = databases.stream().noneMatch(Cluster::usesPostgres);
    for (Node node : databases.stream().flatMap(one -> one.gates().stream()).toList()) {
      clients.put(node.name(), new RpcClient(env, node.control()));
    }
  }

  /** The replay that a coordinator is driving now. */
  public CompletableFuture<Optional<RunStatus>> running() {
    return askAll(GateControl.INQUIRE, Done.DONE).thenApply(TestGateways::statusIn);
  }

  /** A run whose command was just killed looks alive for a moment, so it looks twice. */
  public CompletableFuture<?> refuseIfRunning(String exceptRun) {
    Supplier<CompletableFuture<Optional<String>>> other =
        () ->
            running()
                .thenApply(
                    running -> running.map(RunStatus::run).filter(run -> !run.equals(exceptRun)));
    return other
        .get()
        .thenCompose(
            run ->
                run.isEmpty()
                    ? completedFuture(run)
                    : Futures.sleep(env, GateControl.ABANDONED).thenCompose(_ -> other.get()))
        .thenAccept(
            run -> {
              if (run.isPresent()) {
                throw Failure.refused(
                    "run "
                        + run.get()
                        + " is using the test database; wait for it, or `reprise cancel` it");
              }
            });
  }

  /** Passes a user's wish to the running replay. Bad input if there is none. */
  public CompletableFuture<RunStatus> wish(Wish wish) {
    return inquirePatiently().thenCompose(holdings -> wish(wish, holdings));
  }

  private CompletableFuture<RunStatus> wish(Wish wish, SortedMap<String, Holding> holdings) {
    RunStatus status = statusIn(holdings).orElseThrow(TestGateways::noneRuns);
    var driven = new TreeMap<>(holdings);
    driven.values().removeIf(holding -> holding.status() == null);
    return Futures.retry(
        env,
        PATIENCE,
        () ->
            askAll(GateControl.WISH, wish)
                .thenApply(
                    heard -> {
                      if (Collections.disjoint(heard.keySet(), driven.keySet())) {
                        throw Failure.unreachable(driven.firstKey() + " does not answer");
                      }
                      return status;
                    }));
  }

  private static Optional<RunStatus> statusIn(SortedMap<String, Holding> holdings) {
    return holdings.values().stream()
        .flatMap(holding -> Stream.ofNullable(holding.status()))
        .findFirst();
  }

  /** Unless one that answers has a replay, it waits for those that are silent, which may. */
  private CompletableFuture<SortedMap<String, Holding>> inquirePatiently() {
    return askAll(GateControl.INQUIRE, Done.DONE)
        .thenCompose(
            holdings -> {
              var silent = new TreeMap<>(clients);
              silent.keySet().removeAll(holdings.keySet());
              if (silent.isEmpty()
                  || statusIn(holdings).isPresent()
                  || holdings.values().stream().anyMatch(it -> !it.attempt().isEmpty())) {
                return completedFuture(holdings);
              }
              return Futures.all(silent.entrySet().stream().map(this::awaitAnswer).toList())
                  // One that has just woken has yet to hear from its coordinator.
                  .thenCompose(_ -> Futures.sleep(env, GateControl.ABANDONED))
                  .thenCompose(_ -> askAll(GateControl.INQUIRE, Done.DONE));
            });
  }

  private CompletableFuture<Done> awaitAnswer(Map.Entry<String, RpcClient> gateway) {
    return gateway
        .getValue()
        .callPatiently(GateControl.INQUIRE, Done.DONE, PATIENCE)
        .handle(
            (_, error) -> {
              if (error != null && RpcClient.isSilence(error)) {
                throw Failure.unreachable(
                    gateway.getKey() + " does not answer, and may hold a replay");
              }
              return Done.DONE;
            });
  }

  /** Ends the running replay, or closes the sessions that a stopped one left. Returns its name. */
  public CompletableFuture<String> cancel() {
    return cancel(() -> completedFuture(Optional.empty()));
  }

  /** {@code endCommand} ends one that runs no requests, as while it plans, and gives its name. */
  public CompletableFuture<String> cancel(
      Supplier<CompletableFuture<Optional<String>>> endCommand) {
    return inquirePatiently()
        .thenCompose(
            holdings ->
                statusIn(holdings).isPresent()
                    ? wish(Wish.CANCEL, holdings).thenApply(RunStatus::run)
                    : endCommand
                        .get()
                        .thenApply(ended -> ended.or(() -> stoppedRunIn(holdings)))
                        .thenApply(run -> run.orElseThrow(TestGateways::noneRuns))
                        .thenCompose(run -> clear().thenApply(_ -> run)));
  }

  private static Optional<String> stoppedRunIn(SortedMap<String, Holding> holdings) {
    return holdings.values().stream()
        .filter(holding -> !holding.attempt().isEmpty())
        .map(holding -> holding.claim().run())
        .findFirst();
  }

  private static Failure noneRuns() {
    return Failure.badInput(
        "no replay is running requests; `reprise replay NAME --resume` takes up one that has"
            + " stopped");
  }

  /** Drops whatever an abandoned run left in the gateways. */
  public CompletableFuture<?> clear() {
    return clearIf(Futures::done);
  }

  /** It looks before it asks {@code stillWanted}, so it never drops a successor's sessions. */
  CompletableFuture<?> clearIf(Supplier<CompletableFuture<Done>> stillWanted) {
    return askAll(GateControl.INQUIRE, Done.DONE)
        .thenCompose(holdings -> stillWanted.get().thenApply(_ -> holdings))
        .thenCompose(
            holdings ->
                Futures.all(
                    holdings.values().stream()
                        .flatMap(holding -> holding.claims().stream())
                        // The other seats have slices of the same run.
                        .filter(claim -> seat == 0 || claim.seat() == 0 || claim.seat() == seat)
                        .distinct()
                        .map(claim -> askAll(GateControl.LEAVE, claim))
                        .toList()));
  }

  <Q, R> CompletableFuture<R> call(String gateway, Method<Q, R> method, Q request) {
    return call(gateway, method, request, TIMEOUT);
  }

  <Q, R> CompletableFuture<R> call(
      String gateway, Method<Q, R> method, Q request, Duration timeout) {
    RpcClient client = clients.get(gateway);
    return client == null
        ? failedFuture(Failure.refused(gateway + " is no longer in the cluster"))
        : client.call(method, request, timeout);
  }

  /** Fences them, and finds which can join. On the store only one can, so it waits for no other. */
  CompletableFuture<SortedMap<String, Holding>> findAble(Claim claim) {
    return askUntil(GateControl.FENCE, claim, holding -> onStore && holding.canJoin());
  }

  /** The answers of those that can be reached, by name. */
  public <Q, R> CompletableFuture<SortedMap<String, R>> askAll(Method<Q, R> method, Q request) {
    return askUntil(method, request, _ -> false);
  }

  private <Q, R> CompletableFuture<SortedMap<String, R>> askUntil(
      Method<Q, R> method, Q request, Predicate<R> suffices) {
    var answers = new TreeMap<String, R>();
    var enough = new CompletableFuture<Done>();
    CompletableFuture<?> all =
        Futures.all(
            clients.keySet().stream()
                .map(
                    gateway ->
                        call(gateway, method, request)
                            .thenApply(
                                answer -> {
                                  answers.put(gateway, answer);
                                  if (suffices.test(answer)) {
                                    enough.complete(Done.DONE);
                                  }
                                  return Done.DONE;
                                })
                            .exceptionallyCompose(
                                error ->
                                    Failure.is(Failure.Kind.UNREACHABLE, error)
                                        ? Futures.done()
                                        : failedFuture(error)))
                .toList());
    return CompletableFuture.anyOf(all, enough).thenApply(_ -> new TreeMap<>(answers));
  }
}
