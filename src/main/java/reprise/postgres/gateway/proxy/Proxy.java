package reprise.postgres.gateway.proxy;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Captures;
import reprise.capture.Lease;
import reprise.capture.Uncertainty.Cause;
import reprise.gateway.FrontDoor;
import reprise.gateway.GatewayPeers;
import reprise.gateway.Incarnation;
import reprise.gateway.Seat;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.pgwire.Startup;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.Dialer;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.gateway.probe.AddedLatency;
import reprise.postgres.gateway.probe.DeferredReaders;
import reprise.postgres.gateway.probe.Loss;
import reprise.postgres.gateway.probe.NewQuoting;
import reprise.postgres.gateway.probe.ProbeVeto;
import reprise.postgres.gateway.probe.ReplicaProgress;
import reprise.postgres.gateway.record.RawWriter;
import reprise.postgres.gateway.record.Recording;
import reprise.postgres.gateway.redact.PasswordExposures;
import reprise.postgres.gateway.statement.Deallocation;
import reprise.postgres.gateway.statement.ReadAnalyst;
import reprise.postgres.gateway.statement.StatementPool;
import reprise.postgres.gateway.wire.Cancels;
import reprise.postgres.gateway.wire.IdleWireListener;
import reprise.postgres.gateway.wire.MemoryBudget;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Suspect;
import reprise.postgres.state.describe.Beginning;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;

/**
 * A gateway in front of PostgreSQL. It spreads its clients over {@link Worker}s, and leads those
 * through the start and the end of captures.
 */
public final class Proxy implements FrontDoor.Service {
  private static final Logger LOG = LoggerFactory.getLogger(Proxy.class);
  private static final Duration POLL = Duration.ofMillis(1);
  private static final Duration TELL_DRAWS = Duration.ofMillis(5);
  private static final Duration TELL_VISITS = Duration.ofMillis(50);
  private static final Duration ASK_IF_STOPPED = Duration.ofSeconds(2);

  /** With less, a gateway has no room for the parser and the catalog. */
  private static final long HEAP_FOR_ANALYSIS = 900 << 20;

  private final Env env;
  private final ServerUrl url;

  /** Null unless that is a replica's. */
  private final @Nullable ServerUrl primary;

  private final ReplicaProgress progress = new ReplicaProgress();
  private @Nullable ReplicaWatch replicaWatch;
  private final Dialer dialer;
  private final Incarnation incarnation;
  private final Vault vault;
  private final CapturedDatabase captured;
  private final Supplier<CompletableFuture<String>> database;

  private final Deallocation deallocation =
      new Deallocation(() -> announce(GatewayControl.DEALLOCATES, Done.DONE));
  private final ProbeVeto veto =
      new ProbeVeto(
          cause -> announce(GatewayControl.VETO, cause),
          why -> announce(GatewayControl.BRAKE, why.cause()));
  private final NewQuoting quoting =
      new NewQuoting(veto, news -> announce(GatewayControl.QUOTING, news));
  private final PasswordExposures exposures =
      new PasswordExposures(news -> announce(GatewayControl.EXPOSED, news));

  /** How many sessions each worker has. */
  private final Map<Worker, Integer> loads = new LinkedHashMap<>();

  /** How many recordings into each folder were abandoned. */
  private final Map<String, Integer> abandoned = new HashMap<>();

  private @Nullable GatewayPeers peers;
  private GatewayControl.@Nullable Survey survey;
  private @Nullable Hold hold;
  private @Nullable RawWriter recording;
  private Recording.@Nullable Shared shared;
  private @Nullable Stopped stopped;
  private int warmingUp;
  private long holdsRunOut;
  private boolean retired;

  private interface Part {
    void give(Worker worker, Recording.Shared shared, RawWriter.Feed feed);
  }

  private record Hold(String folder, Env.Timer end) {}

  private record Stopped(RawWriter writer, CompletableFuture<Done> sealed) {}

  /**
   * @param loops those that serve sessions
   * @param primary production's, if {@code url} is a replica's. A start then pauses no client here,
   *     and waits for none, since none can commit.
   * @param database tells where a client goes who asks for the URL's database
   */
  public Proxy(
      Env env,
      List<Env> loops,
      ServerUrl url,
      @Nullable ServerUrl primary,
      Incarnation incarnation,
      Vault vault,
      Supplier<CompletableFuture<String>> database) {
    this.env = env;
    this.url = url;
    this.primary = primary;
    this.incarnation = incarnation;
    this.vault = vault;
    this.database = database;
    dialer = new Dialer(env, url);
    captured = new CapturedDatabase(env, url);
    var budget = new MemoryBudget(env.heapBytes() / 2);
    var statements = new StatementPool(env.heapBytes() / 3, budget::charge);
    var commons =
        new Worker.Commons(
            deallocation, veto, quoting, exposures, budget, statements, captured, this::redefine);
    loops.forEach(loop -> loads.put(new Worker(loop, url, commons, primary != null), 0));
  }

  /** Lets captures be started here. */
  public void answer(RpcServer control, GatewayPeers others) {
    peers = others;
    var _ = AddedLatency.Totals.of(env.metrics());
    var _ = Recording.unprobedReads(env.metrics());
    env.metrics().gauge("gateway_recording", "1 during a capture", () -> recording == null ? 0 : 1);
    env.metrics()
        .counter(
            "gateway_holds_run_out",
            "Pauses that ended with no capture started",
            () -> holdsRunOut);
    if (primary != null) {
      env.metrics()
          .gauge(
              "gateway_replica_lag_milliseconds",
              "How far its replica is behind, during a capture",
              () -> replicaWatch == null ? 0 : replicaWatch.lagMicros() / 1000);
    }
    control
        .on(GatewayControl.OLDEST, _ -> oldest(false).thenApply(GatewayControl.Oldest::new))
        .answer(GatewayControl.SURVEY, this::survey)
        .on(GatewayControl.UNSURVEYED, _ -> unsurveyed())
        .on(GatewayControl.CANCEL, this::cancelHere)
        .answer(GatewayControl.DEALLOCATES, _ -> expectDeallocation())
        .answer(GatewayControl.DRAWN, this::hear)
        .answer(GatewayControl.VISITS, this::hearVisits)
        .answer(
            GatewayControl.BRIEF,
            newcomer -> {
              others.add(newcomer.control());
              return sharedFor(newcomer.folder()).survey();
            })
        .answer(GatewayControl.NEWS, this::news)
        .answer(GatewayControl.VETO, this::veto)
        .answer(GatewayControl.REDEFINED, this::hearRedefined)
        .answer(GatewayControl.QUOTING, quoting::hear)
        .answer(GatewayControl.BRAKE, why -> veto.pause(new Loss(Cause.OVERFLOW, why)))
        .on(GatewayControl.EXPOSED, news -> exposures.hear(news).thenApplyAsync(done -> done, env))
        .answer(GatewayControl.RECORD_EARLY, it -> primary == null ? recordEarly(it) : Done.DONE)
        .on(GatewayControl.HOLD, this::hold)
        .answer(GatewayControl.REQUIRE_HOLD, this::requireHold)
        .answer(GatewayControl.RELEASE, this::release)
        .answer(GatewayControl.RECORD, this::record)
        .answer(GatewayControl.EARLIEST, this::earliest)
        .on(GatewayControl.FLUSH, this::flush)
        .answer(GatewayControl.CENSORS, this::censors)
        .on(GatewayControl.STOP, folder -> stop(folder).thenApply(_ -> stream(folder)))
        .answer(GatewayControl.FOLDER, _ -> folder())
        .answer(GatewayControl.ABANDON, this::abandon);
  }

  /**
   * Until it is given, a first request that may be to the captured database waits for it: with
   * {@code anyName}, each one. Any loop may call these.
   */
  public void requireClearance(
      BooleanSupplier given, BooleanSupplier anyName, Supplier<CompletableFuture<Done>> clearance) {
    Worker.Clearance ifCaptured =
        named ->
            given.getAsBoolean()
                ? Futures.done()
                : named || anyName.getAsBoolean()
                    ? clearance.get()
                    : captured
                        .mayHaveOtherNames()
                        .thenCompose(may -> may ? clearance.get() : Futures.done());
    tellAll(worker -> worker.clearance = ifCaptured);
  }

  @Override
  public void admit(FrontDoor.Client arrival) {
    var silent = new IdleWireListener();
    arrival.wire().handTo(silent);
    arrival.wire().pause();
    arrival.wire().allowHalfClose();
    Worker worker = Collections.min(loads.entrySet(), Map.Entry.comparingByValue()).getKey();
    loads.merge(worker, 1, Integer::sum);
    Runnable ended =
        () -> {
          loads.merge(worker, -1, Integer::sum);
          arrival.ended().run();
        };
    var client =
        new FrontDoor.Client(
            arrival.wire(),
            arrival.hello(),
            arrival.encrypted(),
            arrival.session(),
            () -> env.execute(ended));
    Map<String, String> parameters = client.parameters();
    String named = parameters.getOrDefault("database", "");
    String asked = named.isEmpty() ? parameters.getOrDefault("user", "") : named;
    boolean ours = asked.equals(url.database());
    (ours ? database.get() : CompletableFuture.completedFuture(asked))
        .whenComplete(
            (name, error) -> {
              if (error == null) {
                client
                    .wire()
                    .moveTo(worker.env, () -> worker.admit(client, silent.gone, name, ours));
              } else {
                Worker.turnAway(client, error);
              }
            });
  }

  /** The session's own gateway passes it on, since that may hold some of its work back. */
  @Override
  public CompletableFuture<Done> cancel(Startup.Cancel request) {
    return cancelHere(request)
        .thenCompose(
            here ->
                here ? CompletableFuture.completedFuture(true) : Cancels.toPeers(peers(), request))
        .thenCompose(taken -> taken ? Futures.done() : Cancels.toServer(dialer.dial(), request));
  }

  /** Returns false if the session is not this gateway's. */
  private CompletableFuture<Boolean> cancelHere(Startup.Cancel request) {
    return askAll(worker -> worker.cancel(request)).thenApply(taken -> taken.contains(true));
  }

  @Override
  public CompletableFuture<Done> retire() {
    retired = true;
    return recording == null ? Futures.done() : stop(recording.folder);
  }

  @Override
  public boolean isRecording() {
    return recording != null || (stopped != null && !stopped.sealed.isDone());
  }

  /** The folder that it records into, or nothing. */
  public String folder() {
    return recording == null ? "" : recording.folder;
  }

  /** Whether a commit is no gap in the capture with this folder, for all that it knows. */
  public boolean accountsFor(String folder, Suspect suspect) {
    return recording == null || !recording.folder.equals(folder) || recording.accountsFor(suspect);
  }

  /**
   * Ends all probing if a trigger has come that would get a gateway's COMMIT for its query. Call it
   * off the loop.
   */
  public void lookForNewTriggers(String folder, Database database) {
    Optional<Hazards.Quoting> known =
        new OffLoop(env)
            .call(
                () ->
                    CompletableFuture.completedFuture(
                        folder().equals(folder) && veto.cause() == null
                            ? Optional.of(sharedFor(folder).survey().hazards().quoting())
                            : Optional.empty()));
    if (known.isPresent() && DeferredReaders.areNew(database, known.get())) {
      env.execute(
          () -> {
            if (folder().equals(folder)) {
              Futures.detach(env, veto.announce(DeferredReaders.CAUSE));
            }
          });
    }
  }

  /** Call it from any loop. A gateway that does not answer is not waited for long. */
  private <T> CompletableFuture<Done> announce(Method<T, Done> news, T body) {
    return new OffLoop(env)
        .start(() -> peers == null ? Futures.done() : peers.tell(news, body, Cancels.TIMEOUT));
  }

  /** Call it from any loop. Nothing need wait for it: ordering doubts a read that it outdates. */
  private void redefine(Set<String> names) {
    env.execute(
        () -> {
          var news = new GatewayControl.Redefined(folder(), names);
          hearRedefined(news);
          Futures.detach(env, announce(GatewayControl.REDEFINED, news));
        });
  }

  private Done hearRedefined(GatewayControl.Redefined news) {
    ReadAnalyst analyst = analystOf(news.folder());
    return analyst == null ? Done.DONE : analyst.redefine(news.names());
  }

  private @Nullable ReadAnalyst analystOf(String folder) {
    return recording != null && recording.folder.equals(folder)
        ? sharedFor(folder).analyst()
        : null;
  }

  private @Nullable ReadAnalyst newAnalyst(GatewayControl.Survey terms, String folder) {
    return primary == null && terms.rowChanges() && env.heapBytes() >= HEAP_FOR_ANALYSIS
        ? new ReadAnalyst(
            env,
            () ->
                new OffLoop(env)
                    .call(() -> vault.get(folder, Captures.baseKey(0)))
                    .map(it -> Beginning.CODEC.decode(it).moment().catalog()))
        : null;
  }

  private List<RpcClient> peers() {
    return peers == null ? List.of() : peers.clients();
  }

  private Done expectDeallocation() {
    deallocation.setPossible(true);
    return Done.DONE;
  }

  private Done veto(String cause) {
    veto.set(cause);
    return Done.DONE;
  }

  /** Takes what the next recording goes by. */
  public void prepare(GatewayControl.Survey next) {
    survey = next;
    if (recording == null) {
      deallocation.setPossible(next.hazards().deallocatesUnnamed());
      deallocation.setPooled(next.hazards().pooled());
      captured.expectCapture(next.hazards().pooled());
      veto.reset();
      quoting.reset(next.hazards().quoting());
      exposures.reset(next.hazards());
    }
  }

  private Done survey(GatewayControl.Survey next) {
    prepare(next);
    RawWriter before = recording;
    warmingUp++;
    Futures.detach(
        env,
        env.offload(() -> SessionStatePoller.warmUp(next))
            .thenRun(
                () -> {
                  // A start may have gone on without it, and a later one has its own.
                  if (--warmingUp == 0 && hold == null && Objects.equals(recording, before)) {
                    rehearse(Objects.requireNonNull(survey));
                  }
                }));
    return Done.DONE;
  }

  private void rehearse(GatewayControl.Survey next) {
    var writer = new RawWriter(env, vault, next.rehearsal(), "rehearsal", replica());
    writer.discard();
    shareOut(new Recording.Shared(next, writer.clock, next.seat()), writer, Worker::survey);
  }

  private @Nullable ReplicaProgress replica() {
    return primary == null ? null : progress;
  }

  private CompletableFuture<Long> unsurveyed() {
    long due = warmingUp;
    return askAll(worker -> CompletableFuture.completedFuture(worker.unsurveyed()))
        .thenApply(counts -> due + counts.stream().mapToLong(count -> count).sum());
  }

  private CompletableFuture<String> hold(String folder) {
    requireNoOther(folder);
    if (primary != null) {
      return CompletableFuture.completedFuture(stream(folder));
    }
    if (hold != null) {
      hold.end.cancel();
    }
    var mine = new Hold(folder, env.schedule(GatewayControl.HOLD_LIMIT, this::runOut));
    hold = mine;
    tellAll(Worker::hold);
    long deadline = env.nanoTime() + GatewayControl.DRAIN_LIMIT.toNanos();
    return Futures.repeat(
            () ->
                oldest(true)
                    .thenCompose(
                        open -> {
                          Optional<String> busy =
                              open.stream()
                                  .max(Comparator.comparingLong(GatewayControl.Open::millis))
                                  .map(GatewayControl.Open::session);
                          if (busy.isEmpty()) {
                            return CompletableFuture.completedFuture(false);
                          }
                          if (env.nanoTime() - deadline >= 0) {
                            if (mine.equals(hold)) {
                              release();
                            }
                            throw Failure.failed(
                                Failure.Code.HOLD_FAILED,
                                busy.get() + " " + GatewayControl.BLOCKED);
                          }
                          return Futures.sleep(env, POLL).thenApply(_ -> true);
                        }))
        .thenApply(_ -> stream(folder));
  }

  private CompletableFuture<List<GatewayControl.Open>> oldest(boolean holdingUpOnly) {
    if (primary != null && recording == null) {
      return CompletableFuture.completedFuture(List.of());
    }
    List<GatewayControl.Open> lag =
        replicaWatch == null ? List.of() : List.of(replicaWatch.asOpen());
    return askAll(worker -> CompletableFuture.completedFuture(worker.oldest(holdingUpOnly)))
        .thenApply(
            answers ->
                Stream.concat(lag.stream(), answers.stream().flatMap(List::stream)).toList());
  }

  private void requireNoOther(String folder) {
    if (recording != null && !recording.folder.equals(folder)) {
      throw Failure.badInput("another capture is recording: stop it first");
    }
  }

  /** An abandoned try may have stored blocks, so the next one's stream has another name. */
  private String stream(String folder) {
    return incarnation.name() + (abandoned.containsKey(folder) ? "-" + abandoned.get(folder) : "");
  }

  private Recording.Shared sharedFor(String folder) {
    if (recording == null || !recording.folder.equals(folder)) {
      throw Failure.refused("this gateway does not record that capture");
    }
    return Objects.requireNonNull(shared);
  }

  private GatewayControl.News news(String folder) {
    long clock = sharedFor(folder).clock().at(env.nanoTime());
    ReadAnalyst analyst = analystOf(folder);
    return new GatewayControl.News(
        clock,
        deallocation.isPossible(),
        veto.cause(),
        exposures.soFar(),
        quoting.soFar(),
        analyst == null ? Set.of() : analyst.redefined());
  }

  /** Records in a capture that others have begun. Call it after {@link #prepare}. */
  public void join(String folder, Seat taken, List<GatewayControl.News> news) {
    for (GatewayControl.News told : news) {
      if (told.deallocates()) {
        expectDeallocation();
      }
      Optional.ofNullable(told.veto()).ifPresent(veto::set);
      quoting.hear(told.quoting());
      Futures.detach(env, exposures.hear(told.exposed()));
    }
    long clock = news.stream().mapToLong(GatewayControl.News::clock).max().orElseThrow();
    begin(new GatewayControl.Start(folder, clock, Set.of()), taken);
    news.forEach(told -> hearRedefined(new GatewayControl.Redefined(folder, told.redefined())));
    // The survey's positions are no bounds if a sequence has been set back since.
    sharedFor(folder).positions().forget();
    tellAll(worker -> worker.open(Set.of()));
  }

  /** Gives the recording that it has just joined a gap, for what it has served since then. */
  public void joinedLate(Instant since) {
    RawWriter writer = Objects.requireNonNull(recording);
    writer.beganLate(since);
    tellAll(
        worker -> {
          worker.joinedLate();
          // Its sessions were served unrecorded until now.
          env.execute(() -> writer.beganLate(since));
        });
  }

  /** Gives its recording a gap, for what another gateway has served since then. */
  public void servedElsewhere(Instant since) {
    if (recording != null) {
      recording.beganLate(since);
    }
  }

  private Done recordEarly(GatewayControl.Start start) {
    return begin(start, null);
  }

  /** {@code taken} is null for the seat that the start has given it. */
  private Done begin(GatewayControl.Start start, @Nullable Seat taken) {
    requireNoOther(start.folder());
    if (survey == null) {
      throw Failure.failed(Failure.Code.HOLD_FAILED, GatewayControl.LAPSED);
    }
    if (recording == null) {
      LOG.info("recording into {}", start.folder());
      recording = new RawWriter(env, vault, start, stream(start.folder()), replica());
      shared =
          new Recording.Shared(
              survey,
              recording.clock,
              Objects.requireNonNullElse(taken, survey.seat()),
              newAnalyst(survey, start.folder()));
      shareOut(shared, recording, Worker::record);
      keepTellingDraws(recording);
      if (primary != null) {
        replicaWatch = new ReplicaWatch(env, primary, url, progress, recording);
        replicaWatch.start();
      } else if (survey.hazards().pooled()) {
        keepTellingVisits(recording);
      }
      watchForMissedStop(recording, new Lease(env, vault, start.folder()));
    }
    return Done.DONE;
  }

  private Done requireHold(String folder) {
    if (primary == null && (hold == null || !hold.folder.equals(folder))) {
      throw Failure.failed(Failure.Code.HOLD_FAILED, GatewayControl.LAPSED);
    }
    return Done.DONE;
  }

  private Done record(GatewayControl.Start start) {
    // An order from before the early recording is an earlier try's.
    if (recording == null || start.clock() < recording.began) {
      requireHold(start.folder());
    }
    recordEarly(start);
    Objects.requireNonNull(recording).clock.observe(start.clock(), 0, env.nanoTime());
    tellAll(worker -> worker.open(start.advisoryLockers()));
    release();
    if (retired) {
      retire();
    }
    return Done.DONE;
  }

  private void keepTellingDraws(RawWriter mine) {
    if (mine.equals(recording) && !peers().isEmpty()) {
      Map<Long, Long> news = sharedFor(mine.folder).positions().takeNews();
      Futures.detach(
          env,
          (news.isEmpty()
                  ? Futures.done()
                  : announce(GatewayControl.DRAWN, new GatewayControl.Drawn(mine.folder, news)))
              .thenRun(() -> env.schedule(TELL_DRAWS, () -> keepTellingDraws(mine))));
    }
  }

  private Done hear(GatewayControl.Drawn news) {
    if (recording != null && recording.folder.equals(news.folder())) {
      sharedFor(news.folder()).positions().hear(news.values());
    }
    return Done.DONE;
  }

  private void keepTellingVisits(RawWriter mine) {
    if (mine.equals(recording)) {
      Map<Long, Long> news = sharedFor(mine.folder).pooler().takeNews();
      Futures.detach(
          env,
          (news.isEmpty()
                  ? Futures.done()
                  : announce(GatewayControl.VISITS, new GatewayControl.Visits(mine.folder, news)))
              .thenRun(() -> env.schedule(TELL_VISITS, () -> keepTellingVisits(mine))));
    }
  }

  private Done hearVisits(GatewayControl.Visits news) {
    if (primary == null && folder().equals(news.folder())) {
      sharedFor(news.folder()).pooler().hear(news.times());
    }
    return Done.DONE;
  }

  /** After a missed stop or a killed start, it would otherwise record for ever. */
  private void watchForMissedStop(RawWriter mine, Lease lease) {
    env.schedule(
        ASK_IF_STOPPED,
        () -> {
          if (mine.equals(recording)) {
            lease
                .holds()
                .whenComplete(
                    (goesOn, error) -> {
                      if (error == null && !goesOn) {
                        abandon(mine.folder);
                      }
                      watchForMissedStop(mine, lease);
                    });
          }
        });
  }

  private long earliest(GatewayControl.Ago ago) {
    long now = env.nanoTime();
    RawWriter writer = recording != null ? recording : stopped != null ? stopped.writer : null;
    return writer != null && writer.folder.equals(ago.folder())
        ? writer.clock.earliestAsKnownAt(now - ago.nanos(), now)
        : 0;
  }

  private CompletableFuture<GatewayControl.Flushed> flush(GatewayControl.Flush flush) {
    sharedFor(flush.folder());
    RawWriter writer = Objects.requireNonNull(recording);
    return askAll(Worker::storeNotifications).thenCompose(_ -> writer.flush(flush));
  }

  private String censors(GatewayControl.Secrets secrets) {
    RawWriter writer = recording != null ? recording : stopped != null ? stopped.writer : null;
    return writer != null
            && writer.folder.equals(secrets.folder())
            && Objects.requireNonNull(shared)
                .survey()
                .hazards()
                .passwords()
                .containsAll(secrets.passwords())
        ? stream(secrets.folder())
        : "";
  }

  private CompletableFuture<Done> stop(String folder) {
    if (recording != null && recording.folder.equals(folder)) {
      LOG.info("sealing {}", folder);
      RawWriter writer = recording;
      recording = null;
      stopped = new Stopped(writer, askAll(Worker::stopRecording).thenCompose(_ -> writer.seal()));
    }
    return stopped != null && stopped.writer.folder.equals(folder)
        ? stopped.sealed
        : Futures.done();
  }

  private Done abandon(String folder) {
    release(folder);
    if (recording != null && recording.folder.equals(folder)) {
      LOG.info("abandoning {}", folder);
      abandoned.merge(folder, 1, Integer::sum);
      recording.discard();
      recording = null;
      tellAll(Worker::stopRecording);
    }
    return Done.DONE;
  }

  private void runOut() {
    holdsRunOut++;
    release();
  }

  private Done release(String folder) {
    if (hold != null && hold.folder.equals(folder)) {
      release();
    }
    return Done.DONE;
  }

  private void release() {
    if (hold != null) {
      hold.end.cancel();
      hold = null;
      tellAll(Worker::release);
    }
  }

  private void shareOut(Recording.Shared shared, RawWriter writer, Part part) {
    for (Worker worker : loads.keySet()) {
      RawWriter.Feed feed = writer.newFeed();
      worker.env.execute(() -> part.give(worker, shared, feed));
    }
  }

  /** Each worker gets its orders in the order in which they were given. */
  private void tellAll(Consumer<Worker> order) {
    loads.keySet().forEach(worker -> worker.env.execute(() -> order.accept(worker)));
  }

  private <T> CompletableFuture<List<T>> askAll(Function<Worker, CompletableFuture<T>> question) {
    return Futures.all(
        loads.keySet().stream()
            .map(
                worker ->
                    new OffLoop(worker.env)
                        .start(() -> question.apply(worker))
                        .whenCompleteAsync((_, _) -> {}, env))
            .toList());
  }
}
