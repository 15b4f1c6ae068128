package reprise.postgres.gateway.proxy;

import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.gateway.FrontDoor;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.pgwire.Backend;
import reprise.pgwire.Startup;
import reprise.pgwire.Wire;
import reprise.postgres.connection.Dialer;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.gateway.probe.NewQuoting;
import reprise.postgres.gateway.probe.ProbeVeto;
import reprise.postgres.gateway.record.EarlierStatements;
import reprise.postgres.gateway.record.RawWriter;
import reprise.postgres.gateway.record.Recording;
import reprise.postgres.gateway.redact.PasswordExposures;
import reprise.postgres.gateway.statement.Deallocation;
import reprise.postgres.gateway.statement.ParseCost;
import reprise.postgres.gateway.statement.StateChanges;
import reprise.postgres.gateway.statement.StatementPool;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.gateway.wire.Cancels;
import reprise.postgres.gateway.wire.MemoryBudget;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.SessionState;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** One of a gateway's event loops, with its share of the sessions. Call it on that loop only. */
public final class Worker {
  /** How long statements are watched for a start that may never come. */
  private static final Duration SURVEY_LIFE = Duration.ofMinutes(10);

  /**
   * What all of a gateway's workers have in common, capture or not.
   *
   * @param redefine tells every gateway of the names in a command that defines code
   */
  public record Commons(
      Deallocation deallocation,
      ProbeVeto veto,
      NewQuoting quoting,
      PasswordExposures exposures,
      MemoryBudget budget,
      StatementPool statements,
      CapturedDatabase database,
      Consumer<Set<String>> redefine) {}

  /** Asked at a session's first request, which waits for it. A failure ends the session. */
  interface Clearance {
    /** {@code named} is true if the client asked for the URL's database by that name. */
    CompletableFuture<Done> ask(boolean named);
  }

  final Env env;
  final Commons commons;

  /** Whether its server is a standby of production. */
  final boolean servesAReplica;

  Clearance clearance = _ -> Futures.done();

  private final ServerUrl url;
  private final Dialer dialer;
  private final Set<ProxySession> sessions = new LinkedHashSet<>();
  private @Nullable Recording recording;
  private @Nullable SessionStatePoller poller;
  private @Nullable EarlierStatements earlier;
  private boolean holding;
  private long heldSince;

  Worker(Env env, ServerUrl url, Commons commons) {
    this(env, url, commons, false);
  }

  Worker(Env env, ServerUrl url, Commons commons, boolean servesAReplica) {
    this.servesAReplica = servesAReplica;
    this.env = env;
    this.commons = commons;
    this.url = url;
    dialer = new Dialer(env, url);
  }

  /**
   * Connects a paused client to the server.
   *
   * @param gone completes if the client leaves first
   * @param named whether it asked for the URL's database
   */
  void admit(
      FrontDoor.Client client, CompletableFuture<Done> gone, String database, boolean named) {
    var parameters = new LinkedHashMap<>(client.parameters());
    parameters.put("database", database);
    dialer
        .dial()
        .whenComplete(
            (server, error) -> {
              if (error != null) {
                turnAway(client, error);
              } else if (gone.isDone()) {
                server.close();
                client.ended().run();
              } else {
                var session = new ProxySession(this, client, server, login(parameters), named);
                session.runsUnrecordedSql = Replication.isLogical(parameters);
                sessions.add(session);
                session.start(new Startup.Hello(client.hello().version(), parameters));
              }
            });
  }

  /**
   * Call it on the loop that the client's wire is on. With any other SQLSTATE, libpq would take the
   * server to be up, and try no other host.
   */
  static void turnAway(FrontDoor.Client client, Throwable error) {
    String why = "the gateway cannot reach PostgreSQL: " + Failure.describe(error);
    client.wire().send(Backend.Report.fatal("57P03", why));
    client.wire().close();
    client.ended().run();
  }

  @Nullable Recording recording() {
    return recording;
  }

  boolean isHolding() {
    return holding;
  }

  void ended(ProxySession session) {
    sessions.remove(session);
  }

  /** Passes a cancel on if its session is one of these, and returns whether it is. */
  CompletableFuture<Boolean> cancel(Startup.Cancel request) {
    return sessions.stream()
        .filter(session -> session.isMeantBy(request))
        .findAny()
        .map(session -> session.cancel(session.signal()).thenApply(_ -> true))
        .orElse(CompletableFuture.completedFuture(false));
  }

  /** Completes once the server has signalled the session. */
  CompletableFuture<Done> toServer(Wire session, Startup.Cancel request) {
    return Cancels.toServer(dialer.dialBeside(session), request);
  }

  /** Holds new transactions back. */
  void hold() {
    holding = true;
    heldSince = env.nanoTime();
    if (poller != null) {
      poller.stop();
    }
  }

  /** The oldest open transaction of each kind. */
  List<GatewayControl.Open> oldest(boolean holdingUpOnly) {
    var oldest = new EnumMap<GatewayControl.Kind, ProxySession>(GatewayControl.Kind.class);
    for (ProxySession session : sessions) {
      if (holdingUpOnly ? session.holdsUpAStart() : session.isBusy()) {
        oldest.merge(
            session.kind(),
            session,
            (one, other) -> one.age().compareTo(other.age()) > 0 ? one : other);
      }
    }
    return oldest.values().stream()
        .map(
            session ->
                new GatewayControl.Open(
                    session.toString(), session.age().toMillis(), session.kind()))
        .toList();
  }

  void release() {
    holding = false;
    advanceAll();
  }

  void survey(Recording.Shared shared, RawWriter.Feed feed) {
    endSurvey();
    readEarlierBy(shared.survey());
    var rehearsal = new Recording(env, shared, feed, commons.veto(), commons.exposures());
    rehearsal.open(Set.of());
    rehearsal.discard();
    var mine = new SessionStatePoller(env, shared.survey(), rehearsal, sessions);
    poller = mine;
    env.schedule(
        SURVEY_LIFE,
        () -> {
          if (poller == mine) {
            endSurvey();
          }
        });
    mine.proceed();
  }

  /** The one that a start has asked for, until that start records. */
  GatewayControl.@Nullable Survey survey() {
    return poller == null ? null : poller.survey;
  }

  @Nullable StateChanges stateChanges() {
    return poller == null ? null : poller.changes;
  }

  @Nullable Recording rehearsal() {
    return poller == null ? null : poller.rehearsal();
  }

  long unsurveyed() {
    return poller == null ? 0 : poller.left();
  }

  /** The survey goes on, since it tells when a session must be greeted afresh. */
  void record(Recording.Shared shared, RawWriter.Feed feed) {
    if (!shared.survey().equals(survey())) {
      readEarlierBy(shared.survey());
    }
    recording = new Recording(env, shared, feed, commons.veto(), commons.exposures());
  }

  /** Ask during a survey or a recording. */
  EarlierStatements earlier() {
    return Objects.requireNonNull(earlier);
  }

  private void readEarlierBy(GatewayControl.Survey survey) {
    var shapes = new StatementShapes(survey);
    earlier =
        new EarlierStatements(
            env,
            text -> {
              var texts = new LargeTexts(commons.budget());
              try {
                return ParseCost.isLarge(text)
                    ? texts.read(text, () -> shapes.read(text))
                    : shapes.read(text);
              } finally {
                texts.release();
              }
            });
  }

  /** The capture's first snapshot has been taken. */
  void open(Set<Integer> advisoryLockers) {
    endSurvey();
    Objects.requireNonNull(recording).open(advisoryLockers);
    sessions.forEach(session -> session.captureOpened(heldSince));
  }

  void joinedLate() {
    sessions.forEach(session -> session.joinedLate(Objects.requireNonNull(recording)));
  }

  CompletableFuture<Done> storeNotifications() {
    if (recording != null) {
      recording.heard.flush();
    }
    return Futures.done();
  }

  /** Completes once its last records have been handed over. */
  CompletableFuture<Done> stopRecording() {
    Recording last = recording;
    CompletableFuture<Done> ended =
        last == null
            ? Futures.done()
            : last.end(
                Futures.all(sessions.stream().map(it -> it.vouch(last)).toList())
                    .thenApply(_ -> Done.DONE));
    recording = null;
    List.copyOf(sessions).forEach(ProxySession::readOn);
    advanceAll();
    return ended;
  }

  private void endSurvey() {
    if (poller != null) {
      poller.stop();
      poller = null;
    }
  }

  private void advanceAll() {
    List.copyOf(sessions).forEach(ProxySession::advance);
  }

  private @Nullable SessionState login(Map<String, String> parameters) {
    if (Replication.isAskedFor(parameters)) {
      return null;
    }
    var startup = new TreeMap<>(parameters);
    String user = Objects.requireNonNullElse(startup.remove("user"), "");
    startup.keySet().removeIf(name -> name.matches("database|replication|_pq_\\..*"));
    return new SessionState(nameOf(user), startup, Map.of(), List.of(), false);
  }

  /** As {@link SessionState#user} has it. */
  String nameOf(String user) {
    return user.equals(url.user()) ? "" : user;
  }
}
