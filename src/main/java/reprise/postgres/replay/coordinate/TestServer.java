package reprise.postgres.replay.coordinate;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Manifest;
import reprise.capture.Uncertainty;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.connection.Standstill;
import reprise.postgres.replay.change.Users;
import reprise.postgres.replay.database.ControlServer;
import reprise.postgres.replay.database.OldRestores;
import reprise.postgres.replay.database.Restored;
import reprise.postgres.replay.database.Takeover;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.replay.profile.Profiler;
import reprise.postgres.replay.verdict.CapturedRepeatability;
import reprise.postgres.replay.verdict.Notifications;
import reprise.postgres.replay.verdict.RowChecks;
import reprise.postgres.replay.verdict.RunFinisher;
import reprise.postgres.state.base.Restore;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.describe.HeldRoles;
import reprise.postgres.state.describe.Needs;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentFacts;
import reprise.postgres.state.stored.StoredCapture;
import reprise.replay.Cut;
import reprise.replay.NextAttempt;
import reprise.replay.Repeatability;
import reprise.replay.Slicer;
import reprise.replay.TestDatabase;
import reprise.replay.TestDatabase.FinalState;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/** The test server, as the coordinator sees it. Each restore makes a new database there. */
public final class TestServer implements TestDatabase {
  private static final Logger LOG = LoggerFactory.getLogger(TestServer.class);

  private final Env env;
  private final Cluster cluster;
  private final OffLoop loop;
  private final ServerUrl url;
  final boolean isControl;
  private final Vault vault;
  final Restored restored;
  final Acceptance acceptance;
  private final Map<String, Notifications> notificationsByRun = new ConcurrentHashMap<>();
  final ServerSlicer slicer;
  private final Profiler profiler;
  private Set<String> trusted = Set.of();

  /** Whether another process has found the server fit for the capture's start. */
  private boolean vetted;

  private volatile @Nullable StoredCapture opened;
  private volatile @Nullable CaptureStart recording;
  private volatile @Nullable Admitted admitted;
  private final Map<String, RowChecks> checksByToken = new ConcurrentHashMap<>();
  private CompletableFuture<?> round = Futures.done();

  /** What an attempt's sessions have been checked for. */
  private record Admitted(String attempt, List<Object> needs) {
    static Admitted of(String attempt, SegmentFacts facts) {
      Needs needs = facts.needs();
      return new Admitted(
          attempt,
          List.of(
              needs.users(),
              needs.asItself(),
              needs.usage().roles(),
              needs.deallocates(),
              facts.routines(),
              needs.connections(),
              facts.rows() != null && facts.rows().isApplied()));
    }
  }

  public TestServer(Env env, Cluster cluster, Vault vault) {
    this(env, cluster, vault, ServerUrl.of(cluster, Node.Side.TEST), false);
  }

  /** For a test gateway, which may not reach production or the other test servers. */
  static TestServer vetted(Env env, Cluster cluster, Vault vault) {
    var server = new TestServer(env, cluster, vault);
    server.vetted = true;
    return server;
  }

  /** The control in the test server's place, if the cluster has one. Test gateways serve both. */
  public static Optional<TestServer> control(Env env, Cluster cluster, Vault vault) {
    return ControlServer.urlOf(cluster).map(url -> new TestServer(env, cluster, vault, url, true));
  }

  private TestServer(Env env, Cluster cluster, Vault vault, ServerUrl url, boolean isControl) {
    this.url = url;
    this.isControl = isControl;
    this.env = env;
    this.cluster = cluster;
    this.vault = vault;
    loop = new OffLoop(env);
    restored = new Restored(cluster);
    acceptance = new Acceptance(loop, cluster, url, isControl);
    List<Node> gateways = cluster.nodes(Node.Role.GATEWAY, Node.Side.TEST);
    profiler = new Profiler(env, url, new Runs(env, vault), gateways);
    slicer = new ServerSlicer(this, loop, cluster, vault);
  }

  @Override
  public Slicer slicer() {
    return slicer;
  }

  /** The same object for each call, so that a run reads each of the capture's records once. */
  StoredCapture stored(Manifest capture) {
    if (capture.closing() == null) {
      throw Failure.refused(capture.name() + " is still recording");
    } else if (capture.state() == Manifest.State.RECORDING) {
      return slicer.open(capture).capture;
    }
    StoredCapture known = opened;
    if (known == null || !known.start.folder.equals(capture.folder())) {
      known = new StoredCapture(loop, vault, capture);
      opened = known;
    }
    return known;
  }

  /** For a capture that may still record. */
  CaptureStart startOf(Manifest capture) {
    if (capture.state() != Manifest.State.RECORDING) {
      return stored(capture).start;
    }
    CaptureStart known = recording;
    if (known == null || !known.folder.equals(capture.folder())) {
      known = new CaptureStart(loop, vault, capture);
      recording = known;
    }
    return known;
  }

  /** Those of all that a replay may run by now. */
  SegmentFacts factsOf(Manifest capture) {
    return capture.closing() == null
        ? SegmentFacts.newest(startOf(capture))
            .orElseThrow(() -> Failure.refused(capture.name() + " has no segment yet"))
        : stored(capture).facts();
  }

  boolean isVetted() {
    return vetted;
  }

  Set<String> trusted() {
    return trusted;
  }

  /** Lets a restore keep these functions, languages or extensions, which may reach outside. */
  public void trust(Set<String> code) {
    trusted = code;
  }

  /** It also takes a capture that still records. */
  @Override
  public CompletableFuture<Done> restoreIf(
      Supplier<CompletableFuture<Done>> stillWanted, Manifest capture, Progress progress) {
    Runnable requireWanted = () -> loop.call(stillWanted);
    return onServer(
        server -> {
          requireWanted.run();
          endChecks(server);
          if (capture.closing() == null) {
            CaptureStart start = startOf(capture);
            acceptance.requireFitWhileRecording(server, start, trusted);
            new Restorer(server, cluster, start, trusted, requireWanted, progress).whileRecording();
            return Done.DONE;
          }
          StoredCapture stored = stored(capture);
          Users users = accept(server, capture);
          users.requireMemberships(HeldRoles.NONE);
          var restorer =
              new Restorer(server, cluster, stored.start, trusted, requireWanted, progress);
          boolean derives = stored.end.late().filter(it -> !it.toDerive().isEmpty()).isPresent();
          if (isControl || derives || !restorer.tookEarlyRestore(users)) {
            restorer.afterStop(users, stored);
          }
          return Done.DONE;
        });
  }

  /** The rows are checked as the attempt begins, once no write to them can go unnoticed. */
  @Override
  public CompletableFuture<Done> checkReady(Manifest capture) {
    return onServer(server -> accept(server, capture)).thenApply(_ -> Done.DONE);
  }

  @Override
  public CompletableFuture<String> beginAttempt(Manifest capture, NextAttempt next) {
    return beginAttemptAt(capture, next, null);
  }

  /** {@code start} is null for the base. */
  CompletableFuture<String> beginAttemptAt(
      Manifest capture, NextAttempt next, @Nullable Cut start) {
    if (!next.fault().isEmpty()) {
      return CompletableFuture.failedFuture(
          Failure.badInput("--inject plants faults in the store only, not in PostgreSQL"));
    }
    if (!next.isFirst()) {
      return CompletableFuture.failedFuture(
          Failure.failed(
              "a test gateway or the test server was lost, or the run was cancelled, and PostgreSQL"
                  + " cannot give sessions their snapshots back: replay again"));
    }
    return inNewest(
        database -> {
          String token = Takeover.claim(database, loop, next);
          endChecks(database);
          OldRestores.freeSlots(database, restored);
          ReplayAttempt.Ticket ticket =
              new Preparation(this, database, capture, next.run()).run(token, start);
          if (ticket.slice() != null) {
            slicer.begin(database, capture, ticket, ticket.slice());
          }
          Notifications notifications = notificationsOf(capture);
          notificationsByRun.values().forEach(Notifications::stopListening);
          notificationsByRun.clear();
          notifications.listen(database.url());
          notificationsByRun.put(next.run(), notifications);
          if (ticket.premises() != null) {
            checksByToken.put(token, RowChecks.begin(database, startOf(capture), token));
            followRows(capture, ticket, factsOf(capture));
          }
          profiler.begin(database, ticket, () -> factsOf(capture).needs().connections());
          return Json.MAPPER.writeValueAsString(ticket);
        });
  }

  private RowChecks followRows(Manifest capture, ReplayAttempt.Ticket ticket, SegmentFacts facts) {
    RowChecks checks =
        checksByToken.computeIfAbsent(
            ticket.token(),
            token ->
                RowChecks.resume(url.withDatabase(ticket.database()), startOf(capture), token));
    if (capture.state() == Manifest.State.RECORDING) {
      checks.follow(facts.snapshot());
    } else {
      checks.follow(stored(capture));
    }
    return checks;
  }

  /** It sets off a follower's next round of checks. One that fails leaves its work to the next. */
  @Override
  public CompletableFuture<Done> reportProgress(String attempt, long saved, long judged) {
    if (round.isDone() && !checksByToken.isEmpty()) {
      round =
          offload(
                  () -> {
                    checksByToken.values().forEach(RowChecks::runRound);
                    return Done.DONE;
                  })
              .exceptionally(
                  error -> {
                    LOG.info("a round of row checks has failed: {}", Failure.describe(error));
                    return Done.DONE;
                  })
              .thenCompose(_ -> Futures.sleep(env, RowChecks.BETWEEN_ROUNDS));
    }
    return Futures.done();
  }

  /** A slot would keep its database from being dropped, and the server's WAL from being freed. */
  private void endChecks(Database server) {
    checksByToken.values().forEach(RowChecks::close);
    checksByToken.clear();
    RowChecks.dropSlots(server, restored.all(server));
  }

  @Override
  public CompletableFuture<Done> release() {
    return checksByToken.isEmpty()
        ? Futures.done()
        : offload(
                () -> {
                  try (Database server = Database.ifAnswering(url, _ -> {}).orElse(null)) {
                    Optional.ofNullable(server).ifPresent(this::endChecks);
                    return Done.DONE;
                  }
                })
            .exceptionally(_ -> Done.DONE);
  }

  /** A listening session would keep its database from being dropped. */
  CompletableFuture<Done> stopListening() {
    return env.offload(
        () -> {
          notificationsByRun.values().forEach(Notifications::stopListening);
          return Done.DONE;
        });
  }

  private Notifications notificationsOf(Manifest capture) {
    var notifications = new Notifications(startOf(capture));
    if (capture.closing() != null) {
      notifications.expect(stored(capture));
    }
    return notifications;
  }

  @Override
  public CompletableFuture<Optional<String>> admit(
      Manifest capture, String attempt, List<String> gateways) {
    return offload(
        () -> {
          ReplayAttempt.Ticket ticket = ReplayAttempt.Ticket.parse(attempt);
          if (ticket.premises() == null) {
            return Optional.empty();
          }
          ServerUrl own = url.withDatabase(ticket.database());
          SegmentFacts facts = factsOf(capture);
          Optional.ofNullable(notificationsByRun.get(ticket.run())).ifPresent(it -> it.listen(own));
          followRows(capture, ticket, facts);
          Admitted wanted = Admitted.of(attempt, facts);
          if (wanted.equals(admitted)) {
            return Optional.empty();
          }
          try (var database = new Database(own)) {
            acceptance.requireRoomFor(database, facts, true);
            SessionTerms sessions = SessionTerms.asKeptIn(database, startOf(capture), facts);
            sessions.users.requireRoles();
            sessions.requireRolesOfEarlyRestore();
            Optional<String> beyond = sessions.beyond(ticket);
            admitted = beyond.isEmpty() ? wanted : null;
            return beyond.map("the capture now has %s"::formatted);
          }
        });
  }

  <T> CompletableFuture<T> inNewest(Function<Database, T> work) {
    return onServer(
        server -> {
          try (var database = new Database(url.withDatabase(newest(server)))) {
            return work.apply(database);
          }
        });
  }

  /** Lets a later restore drop the newest database. */
  CompletableFuture<Done> markSpent(Manifest capture) {
    return inNewest(
        database -> {
          database.execute("SET default_transaction_read_only = off");
          restored.markSpent(database, capture.name());
          return Done.DONE;
        });
  }

  TestServer onSeat(int seat) {
    var other = new TestServer(env, cluster.onSeat(seat), vault);
    other.trust(trusted);
    other.vetted = vetted;
    return other;
  }

  CompletableFuture<Done> dropRestores() {
    return onServer(
        server -> {
          OldRestores.dropQuietly(server, restored.all(server));
          return Done.DONE;
        });
  }

  RestoredCode definitionsOf(CaptureStart capture) {
    try (var server = new Database(url)) {
      return new Restore(server, Restore.scratchName(), capture.beginning(), capture.base())
          .definitions(trusted);
    }
  }

  @Override
  public CompletableFuture<Repeatability> repeatabilityOf(Manifest capture) {
    return env.offload(() -> CapturedRepeatability.of(capture, stored(capture).whole.needs()));
  }

  @Override
  public CompletableFuture<Boolean> answers() {
    return env.offload(
        () -> {
          try (Database server = Database.ifAnswering(url, _ -> {}).orElse(null)) {
            return server != null;
          }
        });
  }

  @Override
  public boolean canRepeat() {
    return false;
  }

  @Override
  public CompletableFuture<Boolean> resumesAtCuts(Manifest capture) {
    return isControl || capture.closing() == null
        ? CompletableFuture.completedFuture(false)
        : Refusals.recover(
            env.offload(() -> slicer.open(capture)).thenApply(_ -> true),
            _ -> CompletableFuture.completedFuture(false));
  }

  @Override
  public CompletableFuture<Long> forgetBelow(String attempt, long position) {
    return CompletableFuture.completedFuture(0L);
  }

  @Override
  public CompletableFuture<List<Uncertainty>> doubtsSoFar(Manifest capture, String attempt) {
    return atEnd(capture, attempt, RunFinisher::doubtsSoFar);
  }

  @Override
  public CompletableFuture<Optional<BeforeScans>> finishWrittenRows(
      Manifest capture, String attempt) {
    profiler.end();
    ReplayAttempt.Ticket ticket = ReplayAttempt.Ticket.parse(attempt);
    return ticket.premises() == null
        ? CompletableFuture.completedFuture(Optional.empty())
        // A command that was resumed after the last request has admitted nothing.
        : offload(() -> followRows(capture, ticket, factsOf(capture)))
            .thenCompose(_ -> atEnd(capture, attempt, RunFinisher::beforeScans));
  }

  @Override
  public CompletableFuture<FinalState> finish(Manifest capture, String run, String attempt) {
    profiler.end();
    Slice rest = ReplayAttempt.Ticket.parse(attempt).slice();
    return atEnd(
        capture,
        attempt,
        (finish, database) ->
            rest == null ? finish.finalState(database) : slicer.finish(finish, database, rest));
  }

  @Override
  public CompletableFuture<Done> saveProfile(String run) {
    return profiler.save(run);
  }

  <T> CompletableFuture<T> atEnd(
      Manifest capture, String attempt, BiFunction<RunFinisher, Database, T> work) {
    return offload(
        () -> {
          ReplayAttempt.Ticket ticket = ReplayAttempt.Ticket.parse(attempt);
          try (var database = new Database(url.withDatabase(ticket.database()))) {
            database.execute("SET default_transaction_read_only = off");
            StoredCapture stored = stored(capture);
            Notifications notifications =
                Objects.requireNonNullElseGet(
                    notificationsByRun.get(ticket.run()), () -> new Notifications(stored.start));
            notifications.expect(stored);
            RowChecks checks =
                checksByToken.getOrDefault(
                    ticket.token(), new RowChecks(stored.start, database.url()));
            ReplayAttempt.Ticket whole = forWhole(stored, ticket, database);
            return work.apply(
                RunFinisher.of(stored, whole, notifications, checks, database), database);
          }
        });
  }

  /** The ticket that the attempt would have had if it had begun after the stop. */
  private static ReplayAttempt.Ticket forWhole(
      StoredCapture capture, ReplayAttempt.Ticket ticket, Database database) {
    if (ticket.premises() == null) {
      return ticket;
    }
    SessionTerms sessions = SessionTerms.asKeptIn(database, capture.start, capture.facts());
    Optional<String> beyond = sessions.beyond(ticket);
    if (beyond.isPresent()) {
      throw Failure.refused(
          "the run was not prepared for %s: replay again".formatted(beyond.get()));
    }
    return ticket.with(sessions.unlike(), sessions.overrides(ticket.changes()));
  }

  <T> CompletableFuture<T> onServer(Function<Database, T> work) {
    return offload(
        () -> {
          try (var server = new Database(url)) {
            return work.apply(server);
          }
        });
  }

  private <T> CompletableFuture<T> offload(Supplier<T> work) {
    return env.offload(() -> Standstill.bound(url, work));
  }

  private String newest(Database server) {
    return restored
        .newest(server)
        .orElseThrow(
            () ->
                Failure.refused(
                    "this cluster's last restore is gone or kept, or it has restored nothing on "
                        + server.url()
                        + ": run `reprise restore` first"));
  }

  /** Refuses a capture that this server cannot, or must not, take, as far as it is known. */
  private Users accept(Database server, Manifest capture) {
    CaptureStart start = startOf(capture);
    boolean mayGrow = capture.closing() == null;
    if (!vetted) {
      acceptance.requireFitFor(server, start);
    }
    SegmentFacts facts = factsOf(capture);
    acceptance.requireRoomFor(server, facts, mayGrow);
    if (!mayGrow) {
      new UndoubtedLanguages(start.format(), trusted).requireTrustIn(stored(capture));
    }
    var users = new Users(server, start.beginning(), facts.needs());
    users.requireRoles();
    return users;
  }

  @Override
  public boolean fitsOneGate() {
    return acceptance.fitsOneGate();
  }
}
