package reprise.postgres.capture.roster;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import reprise.capture.Captures;
import reprise.gateway.Seat;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.capture.production.HazardFinder;
import reprise.postgres.capture.production.SnapshotAttempts;
import reprise.postgres.capture.production.StartNotes;
import reprise.postgres.changes.wal.WalFollower;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.gateway.proxy.Proxy;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Hints;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.describe.End;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.RpcClient;
import reprise.vault.Vault;

/**
 * Has a life join a capture that is recording. The start's survey holds passwords and is never
 * stored, so it comes from another gateway that records. If none does, production is surveyed
 * afresh.
 */
final class Joining {
  private static final Duration PATIENCE = Duration.ofSeconds(7);

  private record Briefed(RpcClient peer, GatewayControl.Survey survey) {}

  private final Env env;
  private final Vault vault;
  private final ServerUrl url;
  private final GatewayIncarnations.Life life;
  private final Proxy proxy;
  private final Supplier<List<RpcClient>> peers;
  private final Map<String, CompletableFuture<GatewayControl.Survey>> ownSurveys = new HashMap<>();
  private @Nullable Instant servingSince;
  private boolean givenUp;

  Joining(
      Env env,
      Vault vault,
      ServerUrl url,
      GatewayIncarnations.Life life,
      Proxy proxy,
      Supplier<List<RpcClient>> peers) {
    this.env = env;
    this.vault = vault;
    this.url = url;
    this.life = life;
    this.proxy = proxy;
    this.peers = peers;
  }

  /** Spares a sole gateway's first request the wait for a survey. */
  void getReady(String folder) {
    if (peers.get().isEmpty()) {
      ownSurveys.put(folder, survey(folder));
    }
  }

  /** Clients wait no longer, so a recording that it joins from now on begins with a gap. */
  void noteServing() {
    if (servingSince == null) {
      servingSince = Instant.EPOCH.plus(env.wallMicros(), ChronoUnit.MICROS);
    }
  }

  /** Makes no more tries after one that has failed. */
  void giveUp() {
    givenUp = true;
  }

  /** It never fails. A life that has not joined makes a gap, until a later try succeeds. */
  CompletableFuture<Done> attempt(String folder) {
    long began = env.nanoTime();
    return vault
        .keys(folder, Captures.baseKey(0))
        // Until then, a start may yet try again under a later snapshot.
        .thenCombine(
            vault.keys(folder, End.KEY), (begun, ended) -> !begun.isEmpty() && ended.isEmpty())
        .thenCompose(open -> open && !proxy.isRecording() ? joinIfSame(folder) : Futures.done())
        .exceptionally(
            error -> {
              LoggerFactory.getLogger(Joining.class)
                  .warn("cannot join the capture: {}", Failure.describe(error));
              noteServing();
              ownSurveys.remove(folder);
              tryLater(folder, began);
              return Done.DONE;
            });
  }

  /** A try may survey production, so one that fails at once is not repeated at once. */
  private void tryLater(String folder, long triedAt) {
    long pause = Math.max(0, triedAt + PATIENCE.toNanos() - env.nanoTime());
    Futures.detach(
        env,
        Futures.sleep(env, Duration.ofNanos(pause))
            .thenCompose(_ -> new Captures(env, vault).openFolders())
            .thenCompose(
                open -> !givenUp && open.contains(folder) ? attempt(folder) : Futures.done())
            .exceptionally(
                _ -> {
                  tryLater(folder, env.nanoTime());
                  return Done.DONE;
                }));
  }

  /** Whether its URL is not known to name the database of each of these captures. */
  CompletableFuture<Boolean> mayNameAnother(List<String> folders) {
    return Futures.all(folders.stream().map(it -> StartNotes.databaseOf(vault, it)).toList())
        .thenApply(names -> !names.stream().allMatch(Optional.of(url.database())::equals));
  }

  private CompletableFuture<Done> joinIfSame(String folder) {
    return StartNotes.databaseOf(vault, folder)
        .thenCompose(
            name -> {
              if (!name.orElse(url.database()).equals(url.database())) {
                throw Failure.badInput(
                    "it is of the database %s, and this gateway's URL names %s"
                        .formatted(name.orElseThrow(), url.database()));
              }
              return join(folder);
            });
  }

  private CompletableFuture<Done> join(String folder) {
    var newcomer = new GatewayControl.Newcomer(folder, life.control());
    List<CompletableFuture<Briefed>> asked =
        peers.get().stream()
            .map(
                peer ->
                    peer.call(GatewayControl.BRIEF, newcomer, PATIENCE)
                        .thenApply(it -> new Briefed(peer, it)))
            .toList();
    return answers(asked)
        .thenCompose(
            answers -> {
              if (!answers.isEmpty()) {
                return joinPeers(folder, answers);
              }
              // A silent one may be recording, and its clients may have announced what no survey
              // shows yet.
              if (asked.stream().anyMatch(it -> RpcClient.isSilence(it.exceptionNow()))) {
                throw Failure.unreachable("no gateway that records has answered");
              }
              return joinAlone(folder);
            });
  }

  private CompletableFuture<Done> joinPeers(String folder, List<Briefed> briefed) {
    // What the peers announce from here on adds to this, and they are asked for the rest.
    proxy.prepare(briefed.getFirst().survey);
    return record(
        folder,
        () ->
            answers(
                briefed.stream()
                    .map(it -> it.peer.call(GatewayControl.NEWS, folder, PATIENCE))
                    .toList()));
  }

  /** Another gateway may be doing the same, so each is asked for its news after all. */
  private CompletableFuture<Done> joinAlone(String folder) {
    return ownSurveys
        .computeIfAbsent(folder, this::survey)
        .exceptionallyCompose(_ -> survey(folder))
        .thenCompose(
            survey -> {
              proxy.prepare(survey);
              return record(
                  folder,
                  () ->
                      answers(
                          Stream.concat(
                                  Stream.of(env.offload(this::noNews)),
                                  peers.get().stream()
                                      .map(
                                          peer -> peer.call(GatewayControl.NEWS, folder, PATIENCE)))
                              .toList()));
            });
  }

  private CompletableFuture<GatewayControl.Survey> survey(String folder) {
    return env.offload(
        () ->
            new SnapshotAttempts(new OffLoop(env), PATIENCE)
                .repeat(
                    url,
                    folder,
                    reader -> {
                      long clock = reader.freeze().clock();
                      Catalog catalog = reader.read(Catalog::read);
                      Hints hints = new Schema(catalog).hints();
                      return new GatewayControl.Survey(
                          hints,
                          reader.read(it -> HazardFinder.find(it, catalog, hints)),
                          new GatewayControl.Start(folder, clock, Set.of()));
                    }));
  }

  private GatewayControl.News noNews() {
    try (var database = new Database(url)) {
      return new GatewayControl.News(
          CaptureBoundary.clock(database),
          false,
          null,
          new GatewayControl.Exposed(Map.of(), Set.of()),
          new Hazards.Quoting.Pieces(Set.of()),
          Set.of());
    }
  }

  private CompletableFuture<Done> record(
      String folder, Supplier<CompletableFuture<List<GatewayControl.News>>> ask) {
    return new GatewayIncarnations(vault)
        .takeSeat(env, folder, life)
        .thenCompose(seat -> ask.get().thenCompose(news -> record(folder, seat, news)));
  }

  private CompletableFuture<Done> record(String folder, Seat seat, List<GatewayControl.News> news) {
    if (news.isEmpty()) {
      // Those that briefed it have gone since.
      return attempt(folder);
    }
    proxy.join(folder, seat, news);
    if (servingSince != null) {
      proxy.joinedLate(servingSince);
    }
    var self = new RpcClient(env, life.control());
    return self.call(WalFollower.START, new WalFollower.Start(folder, false), PATIENCE)
        .whenComplete((_, _) -> self.close());
  }

  /** Leaves out those that fail. */
  private static <R> CompletableFuture<List<R>> answers(List<CompletableFuture<R>> asked) {
    return Futures.all(
            asked.stream()
                .map(it -> it.handle((answer, _) -> Optional.ofNullable(answer)))
                .toList())
        .thenApply(all -> all.stream().flatMap(Optional::stream).toList());
  }
}
