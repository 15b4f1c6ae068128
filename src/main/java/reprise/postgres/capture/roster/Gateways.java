package reprise.postgres.capture.roster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import reprise.capture.CaptureSource;
import reprise.gateway.FrontDoor;
import reprise.gateway.GatewayPeers;
import reprise.gateway.Incarnation;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.capture.production.Overtaken;
import reprise.postgres.capture.production.Target;
import reprise.postgres.changes.logical.RowRecording;
import reprise.postgres.changes.wal.WalFollower;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.Drift;
import reprise.postgres.raw.GatewayControl;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;
import reprise.vault.Vault;

/** Production's gateways, from off the loop. */
public final class Gateways {
  private static final Duration ANSWER = GatewayControl.HOLD_LIMIT.multipliedBy(2);
  private static final Duration SURVEY = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(10);
  private static final Duration SEAL = Duration.ofSeconds(60);
  private static final Duration GLANCE = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration PATIENCE_FOR_A_SEAL = Duration.ofSeconds(30);

  private final OffLoop loop;
  private final GatewayIncarnations lives;
  private final GatewayPeers.Members members;
  private final Map<String, RpcClient> clients = new LinkedHashMap<>();
  private Duration patience = Duration.ofSeconds(CaptureSource.PATIENCE_SECONDS);

  public Gateways(Env env, Cluster cluster, Vault vault) {
    lives = new GatewayIncarnations(vault);
    members = GatewayPeers.Members.of(cluster);
    loop = new OffLoop(env);
    for (Node node : cluster.nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION)) {
      clients.put(node.name(), new RpcClient(env, node.control()));
    }
  }

  /** Limits each wait for a gateway that is slow. */
  public void waitAtMost(Duration time) {
    patience = time.compareTo(PATIENCE) > 0 ? time : PATIENCE;
  }

  /** Returns once each has answered, and knows of the others. */
  public void callRoll() {
    requireAllKnown();
    all(GatewayPeers.UPDATE, members);
  }

  /** A base from one database and requests to another would make no capture. */
  public void requireTarget(Target wanted) {
    for (Target target : all(Target.ASK, Done.DONE)) {
      if (!target.isSameAs(wanted)) {
        throw Failure.badInput(
            ("a gateway forwards to %s, which is not the database at %s. Put production's URL"
                    + " right, or restart the gateways")
                .formatted(target.url(), wanted.url()));
      }
    }
  }

  /** Fails if a gateway may be running that this command's settings lack. */
  public void requireAllKnown() {
    for (GatewayIncarnations.Life life : loop.call(lives::current)) {
      String name = Incarnation.gatewayOf(life.name());
      if (clients.containsKey(name)) {
        continue;
      }
      String lacked = "this cluster.toml lacks %s at %s, which ".formatted(name, life.control());
      String present =
          loop.call(
              () ->
                  new RpcClient(loop.env(), life.control())
                      .callPatiently(Incarnation.METHOD, Done.DONE, patience)
                      .exceptionally(
                          error -> {
                            if (RpcClient.isSilence(error)) {
                              throw Failure.unreachable(
                                  lacked
                                      + "does not answer and was never drained. If its machine is"
                                      + " gone, start a gateway of that name elsewhere and drain"
                                      + " it.");
                            }
                            return "";
                          }));
      if (present.equals(life.name())) {
        throw Failure.badInput(lacked + "is serving production: use the cluster's current file");
      }
      loop.call(() -> lives.end(life));
    }
  }

  /** Those of these that say that the recorders know of any client that they have had. */
  Set<String> haveLeftWord(Set<String> asked) {
    return whichSayNo(
        (name, client) ->
            asked.contains(name)
                ? client.callPatiently(Enrolment.UNREPORTED, Done.DONE, PATIENCE_FOR_A_SEAL)
                : CompletableFuture.completedFuture(true));
  }

  /** All that the gateways which answer have seen of that one. */
  List<Absences.Span> absencesOf(String name) {
    RpcClient absent = clients.get(name);
    return absent == null
        ? List.of()
        : each((_, client) -> client.call(PeerWatch.ABSENCES, absent.address(), PATIENCE))
            .values()
            .stream()
            .flatMap(it -> it.absences().stream())
            .toList();
  }

  /** Those that say that they have no open stream, or do not run. */
  Set<String> notRecording() {
    return whichSayNo(
        (_, client) ->
            client
                .call(FrontDoor.RECORDING, Done.DONE, GLANCE)
                .exceptionally(error -> !RpcClient.isRefusal(error)));
  }

  private Set<String> whichSayNo(BiFunction<String, RpcClient, CompletableFuture<Boolean>> call) {
    Map<String, Boolean> answers = each(call);
    answers.values().removeIf(yes -> yes);
    return new TreeSet<>(answers.keySet());
  }

  /** Returns once the gateways have asked their sessions, or have taken too long over it. */
  public void survey(GatewayControl.Survey survey) {
    List<String> names = List.copyOf(clients.keySet());
    all(
        (name, client) ->
            client.callPatiently(
                GatewayControl.SURVEY, survey.forSeat(names.indexOf(name)), patience));
    long began = System.nanoTime();
    while (all(GatewayControl.UNSURVEYED, Done.DONE).stream().anyMatch(left -> left > 0)
        && System.nanoTime() - began < SURVEY.toNanos()) {
      loop.call(() -> Futures.sleep(loop.env(), POLL));
    }
  }

  /** The oldest open transactions of each kind. */
  public List<GatewayControl.Open> oldest() {
    return all(GatewayControl.OLDEST, Done.DONE).stream()
        .flatMap(answer -> answer.transactions().stream())
        .toList();
  }

  /** The oldest of those, from the gateways that answer in time. */
  public Optional<GatewayControl.Open> longestOpen(Duration time) {
    return each((_, client) -> client.call(GatewayControl.OLDEST, Done.DONE, time))
        .values()
        .stream()
        .flatMap(answer -> answer.transactions().stream())
        .max(Comparator.comparingLong(GatewayControl.Open::millis));
  }

  public void recordEarly(GatewayControl.Start start) {
    all(GatewayControl.RECORD_EARLY, start);
  }

  /** Returns the name of each gateway's stream once a snapshot may be taken. */
  public List<String> hold(String folder) {
    return inThePause(GatewayControl.HOLD, folder);
  }

  public void record(GatewayControl.Start start) {
    inThePause(GatewayControl.RECORD, start);
  }

  public void requireHold(String folder) {
    inThePause(GatewayControl.REQUIRE_HOLD, folder);
  }

  /** As {@link #record}, for gateways that record early. They can be waited for. */
  public void endEarlyRecording(GatewayControl.Start start) {
    try {
      all(GatewayControl.RECORD, start);
    } catch (Failure failure) {
      // One was restarted, and the others cannot go back.
      throw failure.code == Failure.Code.HOLD_FAILED
          ? new Overtaken(Failure.describe(failure))
          : failure;
    }
  }

  public void release(String folder) {
    all(GatewayControl.RELEASE, folder);
  }

  /** Has them follow the WAL. */
  public void watch(String folder) {
    String leader = names().iterator().next();
    all(
        (name, client) ->
            client.callPatiently(
                WalFollower.START, new WalFollower.Start(folder, name.equals(leader)), patience));
  }

  /** The first gateway begins them. */
  public RowRecording rowChanges(Vault vault, String folder) {
    return new RowRecording(loop, vault, clients(), folder);
  }

  /** The folders that those that can be reached are recording into. */
  public List<String> folders() {
    return recordings().values().stream().filter(folder -> !folder.isEmpty()).distinct().toList();
  }

  /** Tells those that can be reached. A hold ends by itself. */
  public void abandon(String folder) {
    each((_, client) -> client.call(GatewayControl.ABANDON, folder, ANSWER));
  }

  /** Returns once each has let go of a try, so that the next may use the same folder. */
  public void reset(String folder) {
    all(GatewayControl.ABANDON, folder);
  }

  /**
   * Asks these for {@link GatewayControl#EARLIEST}, and takes each answer back to an earlier
   * moment. One that does not answer is missing.
   */
  Map<String, Long> earliest(String folder, Set<String> asked, long atNanos) {
    return each(
        (name, client) ->
            asked.contains(name)
                ? Futures.retry(
                        loop.env(),
                        PATIENCE_FOR_A_SEAL,
                        () ->
                            client.call(
                                GatewayControl.EARLIEST,
                                new GatewayControl.Ago(folder, loop.env().nanoTime() - atNanos),
                                ANSWER))
                    .thenApply(clock -> Math.max(0, clock - mostSince(atNanos)))
                : CompletableFuture.completedFuture(0L));
  }

  /**
   * Returns the incarnation that answers for each gateway. One that does not answer is missing. The
   * {@code unsealed} are waited for longer, since the capture is lost without them.
   */
  Map<String, String> stop(String folder, Set<String> unsealed) {
    return each(
        (name, client) ->
            Futures.retry(
                loop.env(),
                unsealed.contains(name) ? PATIENCE_FOR_A_SEAL : PATIENCE,
                () -> client.call(GatewayControl.STOP, folder, SEAL)));
  }

  public List<RpcClient> clients() {
    return List.copyOf(clients.values());
  }

  Set<String> names() {
    return clients.keySet();
  }

  /** The folder that each records into, or nothing. One that does not answer is missing. */
  private Map<String, String> recordings() {
    return each((_, client) -> client.call(GatewayControl.FOLDER, Done.DONE, ANSWER));
  }

  /** The microseconds since then, at most, on the server's clock. */
  private long mostSince(long nanos) {
    long micros = (loop.env().nanoTime() - nanos) / 1000;
    return micros + Drift.bothWays(micros);
  }

  /** Clients wait meanwhile, so silence ends the try. The next one waits for the gateway. */
  private <Q, R> List<R> inThePause(Method<Q, R> method, Q request) {
    try {
      return all((_, client) -> client.call(method, request, ANSWER));
    } catch (Failure failure) {
      throw RpcClient.isSilence(failure) ? new Overtaken(Failure.describe(failure)) : failure;
    }
  }

  private <Q, R> List<R> all(Method<Q, R> method, Q request) {
    return all((_, client) -> client.callPatiently(method, request, patience));
  }

  private <R> List<R> all(BiFunction<String, RpcClient, CompletableFuture<R>> call) {
    var answers = new LinkedHashMap<String, CompletableFuture<R>>();
    clients.forEach(
        (name, client) -> answers.put(name, loop.start(() -> call.apply(name, client))));
    var all = new ArrayList<R>();
    answers.forEach(
        (name, answer) -> {
          try {
            all.add(OffLoop.await(answer));
          } catch (Failure failure) {
            throw failure.after(name + ": ");
          }
        });
    return all;
  }

  private <R> Map<String, R> each(BiFunction<String, RpcClient, CompletableFuture<R>> call) {
    var answers = new LinkedHashMap<String, CompletableFuture<Optional<R>>>();
    clients.forEach(
        (name, client) ->
            answers.put(
                name,
                loop.start(
                    () ->
                        call.apply(name, client)
                            .handle((reply, _) -> Optional.ofNullable(reply)))));
    var answered = new LinkedHashMap<String, R>();
    answers.forEach(
        (name, answer) -> OffLoop.await(answer).ifPresent(reply -> answered.put(name, reply)));
    return answered;
  }
}
