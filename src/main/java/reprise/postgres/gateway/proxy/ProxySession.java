package reprise.postgres.gateway.proxy;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.gateway.FrontDoor;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Startup;
import reprise.pgwire.Wire;
import reprise.postgres.connection.Pipe;
import reprise.postgres.gateway.probe.IdleQueries;
import reprise.postgres.gateway.probe.Loss;
import reprise.postgres.gateway.probe.Pooler;
import reprise.postgres.gateway.probe.Probes;
import reprise.postgres.gateway.record.KnownState;
import reprise.postgres.gateway.record.Recording;
import reprise.postgres.gateway.record.SessionMemory;
import reprise.postgres.gateway.record.SessionOpening;
import reprise.postgres.gateway.record.SessionRecorder;
import reprise.postgres.gateway.statement.StateChanges;
import reprise.postgres.gateway.wire.Cancels;
import reprise.postgres.gateway.wire.LargeReplies;
import reprise.postgres.gateway.wire.LargeRequests;
import reprise.postgres.gateway.wire.LoginRelay;
import reprise.postgres.gateway.wire.OutgoingMessage;
import reprise.postgres.gateway.wire.PendingCancel;
import reprise.postgres.gateway.wire.ReportedSettings;
import reprise.postgres.gateway.wire.UnsentMessages;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.SessionState;
import reprise.runtime.Futures;

/** One client and its own server connection. Messages pass as they are, unless it is recorded. */
final class ProxySession {
  /** What may wait for either peer beyond the kernel's buffer. Thousands may stall at once. */
  private static final int MAX_UNSENT_BYTES = 64 << 10;

  /** A cancel of the gateway's own that comes late would hit a later statement. */
  private static final Duration FOR_OWN_CANCEL = Duration.ofMinutes(5);

  /** How long a recorder listens for the outcome of what a client that is gone had under way. */
  private static final Duration FOR_THE_OUTCOME = Duration.ofSeconds(2);

  private static final Loss UNTOLD =
      Loss.unrecordable("the server did not say which database a pooler's name stands for");

  private static final Logger LOG = LoggerFactory.getLogger(ProxySession.class);
  private static final Frame TERMINATE = OutgoingMessage.frameOf(Frontend.Signal.TERMINATE);

  /** What decides whether the client's next message may go. The first that applies counts. */
  private enum Phase {
    ENDED,
    /** The gateway waits for the answers to questions of its own. */
    ASKING,
    /** A cancel is on its way to the server, and would hit whatever went next. */
    CANCELLING,
    /** Only a part of the client's last message has gone. */
    AMID_MESSAGE,
    LOGGING_IN,
    SERVING
  }

  /** It only moves forward. */
  private enum ClientState {
    SENDING,
    /** It sends no more, and may still read. */
    DONE,
    GONE
  }

  /** Whether it is a replication connection that can also run SQL. */
  boolean runsUnrecordedSql;

  private final Worker worker;
  private final FrontDoor.Client client;
  private final Wire server;
  private final Pipe pipe;
  private final Pipe.Listener toClient;
  private final SessionMemory memory;
  private final LargeRequests large;
  private final Whereabouts whereabouts;
  private final StrayWatch strays;
  private final ReportedSettings reported = new ReportedSettings();
  private final UnsentMessages waiting = new UnsentMessages();
  private final CompletableFuture<Done> over = new CompletableFuture<>();
  private final LoginRelay handshake;
  private final PendingCancel cancel;
  private final Probes probes;
  private final KnownState known;
  private final IdleQueries idleQueries;
  private final SessionGap gap;
  private final GapScreen gapScreen;
  private final ReadAhead readAhead;
  private final FromServer fromServer;
  private final @Nullable SessionState login;
  private @Nullable SessionRecorder recorder;
  private @Nullable MessageScreen screening;
  private @Nullable SessionOpening sessionOpening;
  private @Nullable CompletableFuture<Done> clearance;

  /** The latest recording that has found it idle, and not greeted. */
  private @Nullable Recording idleIn;

  /**
   * Whether a message has gone. Until then a pooler gives it no server process, and a question
   * would.
   */
  private boolean used;

  /** Whether the server's latest message was a notice. */
  private boolean noticed;

  private boolean locating;
  private boolean hungUp;

  /** Whether the server has said that it ends the session. */
  private boolean dismissed;

  private long busySince;
  private boolean surveyDue;
  private boolean surveyed;
  private ClientState clientState = ClientState.SENDING;

  /**
   * @param login null for a replication connection, which is never recorded
   * @param named whether the client asked for the URL's database
   */
  ProxySession(
      Worker worker,
      FrontDoor.Client client,
      Wire server,
      @Nullable SessionState login,
      boolean named) {
    this.worker = worker;
    this.client = client;
    this.server = server;
    this.login = login;
    memory = new SessionMemory(worker.commons.statements(), reported);
    large = new LargeRequests(worker.env, worker.commons.budget(), waiting, new ForRoom());
    whereabouts = new Whereabouts(worker.commons.database(), named);
    strays = new StrayWatch(worker, whereabouts, databaseName(), reported::userAtLogin);
    toClient = client.wire()::forward;
    pipe =
        new Pipe(
            server,
            frame -> {
              Recording recording = worker.recording();
              if (frame.type() == 'A' && recording != null && hearsOfTheCapture(recording)) {
                recording.heard.add(frame, recording.now());
              }
              if (recorder == null || !recorder.claims(frame)) {
                toClient.reply(frame);
              }
            });
    handshake = new LoginRelay(client, server);
    cancel = new PendingCancel(pipe);
    probes = new Probes(pipe, worker.commons.deallocation(), worker.servesAReplica);
    known = new KnownState(probes, memory, login);
    idleQueries = new IdleQueries(pipe, probes, cancel);
    gap = new SessionGap(worker.commons.veto());
    readAhead = new ReadAhead(worker.commons.budget());
    gapScreen = new GapScreen(worker, reported, this::advance);
    fromServer = new FromServer();
  }

  /** The one that the client asked for. */
  private String databaseName() {
    String name = client.parameters().getOrDefault("database", "");
    return name.isEmpty() ? client.parameters().getOrDefault("user", "") : name;
  }

  void start(Startup.Hello hello) {
    client.wire().handTo(new FromClient());
    server.handTo(fromServer);
    client.wire().limitUnsent(MAX_UNSENT_BYTES);
    server.limitUnsent(MAX_UNSENT_BYTES);
    server.limit(LargeReplies.WHOLE_BYTES);
    server.limitInParts(Pipe.MAX_MESSAGE_BYTES);
    handshake.start(hello);
    client.wire().resume();
  }

  /** Whether it has a transaction open. */
  boolean isBusy() {
    return mayBeCaptured() && (!pipe.isIdle() || (recorder != null && recorder.isRestating()));
  }

  private boolean mayBeCaptured() {
    Whereabouts.Place place = whereabouts.place();
    return login != null
        && (recorder != null
            || place == Whereabouts.Place.CAPTURED
            || place == Whereabouts.Place.UNASKED);
  }

  /** Asks an idle session which database it is in. */
  private CompletableFuture<Done> locate() {
    locating = true;
    busySince = worker.env.nanoTime();
    Recording recording = worker.recording();
    CompletableFuture<Done> asked =
        whereabouts
            .ask(worker.env, idleQueries, memory.statement("") != null)
            .applyToEither(over, done -> done);
    return asked.whenCompleteAsync(
        (_, _) -> {
          locating = false;
          OptionalLong since = whereabouts.strayedSince();
          if (recording != null && since.isPresent()) {
            recording.prolong(StrayWatch.MOVED, recording.clock.at(since.getAsLong()));
          }
          advance();
        },
        worker.env);
  }

  /** As a recording ends. Its latest requests may have met a pooler's reload. */
  CompletableFuture<Done> vouch(Recording recording) {
    return strays.vouch(recording);
  }

  /** That of its open transaction. */
  Duration age() {
    return Duration.ofNanos(worker.env.nanoTime() - busySince);
  }

  GatewayControl.Kind kind() {
    if (recorder == null || recorder.recording != worker.recording()) {
      return GatewayControl.Kind.UNRECORDED;
    }
    return recorder.isWriting() ? GatewayControl.Kind.WRITING : GatewayControl.Kind.READING;
  }

  /** A recorded transaction is waited for only while it is likely to end soon. */
  boolean holdsUpAStart() {
    return isBusy()
        && switch (kind()) {
          case UNRECORDED -> true;
          case WRITING -> age().compareTo(GatewayControl.DRAIN_LIMIT) < 0;
          case READING -> age().compareTo(GatewayControl.YOUNG) < 0;
        };
  }

  /** A transaction that the hold did not stop may take advisory locks, which outlast it. */
  void captureOpened(long heldSince) {
    if (isBusy() || (recorder != null && busySince - heldSince > 0)) {
      known.doubtLocks();
    }
  }

  /** The gateway has joined a capture after it began to serve. */
  void joinedLate(Recording recording) {
    if (recorder == null) {
      gap.joinedLate(recording);
    }
  }

  boolean isMeantBy(Startup.Cancel request) {
    return handshake.isMeantBy(request);
  }

  /** Completes once the server has had a cancel for it. */
  CompletableFuture<Done> signal() {
    return worker.toServer(server, handshake.cancel());
  }

  /** Takes a cancel that is on its way to the server, and returns that. */
  CompletableFuture<Done> cancel(CompletableFuture<Done> arrived) {
    if (holdsBack()) {
      standStill(arrived, true);
    }
    return arrived;
  }

  /** The server may have committed what a slow client has yet to read, and the capture needs it. */
  void readOn() {
    if (recorder != null) {
      server.resume();
    }
  }

  /** Asks for its state now if it is idle, or else once it is. Completes when it is not asking. */
  CompletableFuture<Done> survey() {
    GatewayControl.Survey survey = worker.survey();
    if (survey == null
        || !mayBeCaptured()
        || recorder != null
        || clientState != ClientState.SENDING
        || over.isDone()
        || !handshake.isOver()
        || (survey.hazards().pooled() && !used)) {
      surveyDue = false;
      return Futures.done();
    }
    surveyDue = locating || !pipe.isIdle() || waiting.isAmidMessage() || worker.isHolding();
    if (surveyDue) {
      return Futures.done();
    }
    if (whereabouts.place() == Whereabouts.Place.UNASKED) {
      surveyDue = true;
      return locate();
    }
    busySince = worker.env.nanoTime();
    CompletableFuture<Done> read =
        worker.earlier().read(memory.namedStatements()).whenComplete((_, _) -> surveyed = true);
    return idleQueries
        .ask(
            failed -> {
              // Even if it has run nothing, the defaults may have changed since it logged in.
              known.ask(survey.hints(), survey.hazards(), failed);
              if (reported.isAtLeast(14) && memory.checkInterval.isDue()) {
                memory.checkInterval.ask(probes, failed);
              }
              probes.prepare(failed);
            })
        .applyToEither(over, done -> done)
        .thenCompose(_ -> read);
  }

  /** Passes on what may go now. */
  void advance() {
    if (surveyDue) {
      survey();
    }
    try {
      while (admits(waiting.peek()) && !client.wire().hasFailedToFlush()) {
        if (waiting.isAmidMessage()) {
          gapScreen.taken();
          server.forward(waiting.remove());
        } else {
          send(waiting.remove());
        }
      }
    } catch (Failure malformed) {
      refuse("08P01", Failure.describe(malformed));
    } catch (RuntimeException | StackOverflowError bug) {
      breakOff(bug);
    }
    if (client.wire().hasFailedToFlush()) {
      hangUp();
    }
    if (large.isCharged()
        && waiting.isEmpty()
        && server.writable()
        && pipe.isAnswered()
        && (recorder == null || !recorder.holdsMessages())) {
      releaseLarge();
    }
    if (!holdsBack()) {
      cancel.lapse();
      if (clientState != ClientState.SENDING) {
        server.shutdownOutput();
      }
    }
    if (waiting.isFull() || large.isWaiting() || !server.writable()) {
      client.wire().pause();
    } else {
      client.wire().resume();
    }
  }

  @Override
  public String toString() {
    return "the session of user %s with server process %d (%s)"
        .formatted(
            client.parameters().get("user"),
            handshake.process(),
            client.parameters().getOrDefault("application_name", "no application name"));
  }

  private void releaseLarge() {
    Recording recording = worker.recording();
    large.release(recording == null || !large.isCharged() ? Futures.done() : recording.encoded());
  }

  /** Behind a slow client, the statement may have ended unseen, so it is left to the server. */
  private void interrupt() {
    if (client.wire().writable()) {
      standStill(signal(), false);
    }
  }

  private void standStill(CompletableFuture<Done> arrived, boolean byClient) {
    cancel.sent(byClient);
    arrived
        .acceptEither(
            Futures.sleep(worker.env, byClient ? Cancels.TIMEOUT : FOR_OWN_CANCEL),
            _ -> cancel.arrived())
        .thenRunAsync(this::advance, worker.env);
  }

  /** Whether some of what the client has asked for is still to go to the server. */
  private boolean holdsBack() {
    return !waiting.isEmpty() || large.isWaiting() || (recorder != null && recorder.isRestating());
  }

  /** Sends what the gateway has to send first. Returns whether the client's next may go now. */
  private boolean admits(@Nullable Frame next) {
    char type = next == null ? 0 : next.type();
    return switch (phase()) {
      case ENDED, ASKING -> false;
      case CANCELLING -> {
        if (recorder != null) {
          recorder.proceed();
        }
        yield false;
      }
      case AMID_MESSAGE -> next != null && gapScreen.admitsPart(next);
      // Requests that are sent ahead wait for the login's end, so that nothing runs unseen.
      case LOGGING_IN -> type == 'p' || type == 'X';
      case SERVING -> admitsRequest(next, type);
    };
  }

  private Phase phase() {
    if (over.isDone() || hungUp) {
      return Phase.ENDED;
    } else if (idleQueries.isAsking() || locating) {
      return Phase.ASKING;
    } else if (cancel.isOnItsWay()) {
      return Phase.CANCELLING;
    } else if (waiting.isAmidMessage()) {
      return Phase.AMID_MESSAGE;
    }
    return handshake.isOver() ? Phase.SERVING : Phase.LOGGING_IN;
  }

  /** Here a session joins a recording or leaves it. */
  private boolean admitsRequest(@Nullable Frame next, char type) {
    if (next != null && type != 'X' && login != null && !isCleared()) {
      return false;
    }
    if (sessionOpening != null && !sessionOpening.proceed(idleQueries)) {
      return false;
    }
    sessionOpening = null;
    if (recorder != null && screening != null) {
      recorder.proceed();
      if (recorder.isQuiet()) {
        screening.rest();
      }
    }
    Loss lost = recorder == null ? null : recorder.sessionLog.loss();
    if (recorder != null && lost != null && recorder.isQuiet() && !isBusy()) {
      enterGap(recorder, lost);
    }
    Recording recording = recordingDue();
    if (recorder != null
        && (recorder.recording != recording || isGreetingStale(recorder))
        && recorder.isQuiet()) {
      dropRecorder();
    }
    if (next != null
        && isInAWindow()
        && pipe.isIdle()
        && whereabouts.asksAgain(worker.env.nanoTime(), type)) {
      Futures.detach(worker.env, locate());
      return false;
    }
    if (next == null && recording != null && idleIn != recording && isIdleOutside(recording)) {
      idleIn = recording;
      // The clients that the start has held back go first.
      worker.env.execute(() -> guarded(() -> speakForStatements(recording)));
    }
    if (next == null || login == null || !mayBeCaptured() || (recorder == null && type == 'X')) {
      return next != null;
    }
    if (recorder == null
        && whereabouts.place() == Whereabouts.Place.UNASKED
        && expectsRecording()
        && pipe.isIdle()) {
      if (!worker.isHolding()) {
        Futures.detach(worker.env, locate());
      }
      return false;
    }
    if (recorder == null && recording != null && (!gap.isIn(recording) || rejoins(recording))) {
      if (!greet(recording, login)) {
        return false;
      }
    }
    if (recorder != null && screening != null) {
      return admitsRecorded(recorder, screening, next);
    }
    Recording current = worker.recording();
    if (current != null && gap.isIn(current) && !gapScreen.admits(next, current)) {
      return false;
    }
    return !(worker.isHolding() || (current != null && !gap.isIn(current)))
        || pipe.isCopyingIn()
        || "dcf".indexOf(type) >= 0
        || !(pipe.isIdle() || pipe.awaitsReady());
  }

  private SessionState asServed(SessionState login, Recording recording) {
    String user = reported.userAtLogin();
    return recording.hazards.pooled() && !user.isEmpty() ? login.as(worker.nameOf(user)) : login;
  }

  /** Joins a recording. Returns whether its first record is complete. */
  private boolean greet(Recording recording, SessionState login) {
    gap.greeted();
    recorder =
        new SessionRecorder(
            recording,
            pipe,
            probes,
            client.wire(),
            recording.seat.mark(client.session()),
            new Pooler.Pool(whereabouts.isNamed() ? "" : databaseName(), login.user()),
            memory,
            reported,
            cancel,
            this::interrupt);
    busySince = worker.env.nanoTime();
    screening =
        new MessageScreen(recorder, worker, idleQueries, memory.checkInterval, this::advance);
    sessionOpening =
        new SessionOpening(
            recorder,
            known,
            asServed(login, recording),
            handshake.process(),
            worker.earlier(),
            this::advance);
    if (!sessionOpening.proceed(idleQueries)) {
      return false;
    }
    sessionOpening = null;
    return true;
  }

  /**
   * A session may stay idle for a whole capture, and its statements must be tested all the same.
   */
  private void speakForStatements(Recording recording) {
    if (login != null
        && isIdleOutside(recording)
        && SessionOpening.hasNewStatements(recording, known, login, memory)
        && !SessionOpening.speakByProxy(
            recording,
            known,
            login,
            handshake.process(),
            recording.seat.mark(client.session()),
            memory,
            worker.earlier())) {
      greet(recording, login);
    }
  }

  private boolean isIdleOutside(Recording recording) {
    return recorder == null
        && recording == worker.recording()
        && isInAWindow()
        && !worker.isHolding()
        && phase() == Phase.SERVING
        && waiting.isEmpty()
        && !gap.isIn(recording)
        && whereabouts.place() == Whereabouts.Place.CAPTURED
        && clientState == ClientState.SENDING
        && pipe.isIdle();
  }

  private boolean isInAWindow() {
    Recording recording = worker.recording();
    return recording != null && !recording.early;
  }

  private boolean expectsRecording() {
    return worker.recording() != null || worker.survey() != null;
  }

  private void enterGap(SessionRecorder recorder, Loss why) {
    gap.enter(recorder.recording, why);
    dropRecorder();
  }

  /** Ends the session's gap, between two transactions, if it may. */
  private boolean rejoins(Recording recording) {
    if (!gap.leave(recording)) {
      return false;
    }
    known.doubtLocks();
    return true;
  }

  private boolean isCleared() {
    if (clearance == null) {
      clearance = worker.clearance.ask(whereabouts.isNamed());
      clearance.whenCompleteAsync(
          (_, error) -> {
            if (error == null) {
              advance();
            } else {
              refuse("57P03", Failure.describe(error));
            }
          },
          worker.env);
    }
    return Futures.succeeded(clearance);
  }

  /** A session joins a recording only between transactions. */
  private @Nullable Recording recordingDue() {
    Recording recording = worker.recording();
    if (recording == null) {
      Recording rehearsal = surveyed ? worker.rehearsal() : null;
      return pipe.isIdle() || (recorder != null && recorder.recording == rehearsal)
          ? rehearsal
          : null;
    }
    if (isBusy()) {
      return recorder == null ? null : recorder.recording;
    }
    return worker.isHolding() ? null : recording;
  }

  /** Early transactions are mostly dropped, so none may rest on what an earlier one has set. */
  private boolean isGreetingStale(SessionRecorder recorder) {
    return recorder.early && !isBusy() && (!recorder.recording.early || known.isOutdated());
  }

  /** What a long transaction has kept waiting may be from before the capture. */
  private boolean hearsOfTheCapture(Recording recording) {
    return login != null
        && whereabouts.place() == Whereabouts.Place.CAPTURED
        && !recording.early
        && (recorder == null || !recorder.early);
  }

  private boolean admitsRecorded(SessionRecorder recorder, MessageScreen screening, Frame next) {
    if (!screening.isDone(next)) {
      return false;
    }
    Loss obstacle = Admission.obstacle(recorder, screening, memory, next);
    if (obstacle == null || pipe.isCopyingIn()) {
      return Admission.isDue(recorder, next, waiting);
    }
    // As for a Query, all before it must have been answered.
    boolean ready = recorder.isReadyFor('Q') && gapScreen.admits(next, recorder.recording);
    if (ready) {
      recorder.sessionLog.gap(obstacle);
      enterGap(recorder, obstacle);
    }
    return ready;
  }

  private void send(Frame frame) {
    if (!handshake.isOver()) {
      handshake.fromClient(frame);
      return;
    }
    if (login == null) {
      Recording recording = worker.recording();
      if (runsUnrecordedSql
          && recording != null
          && whereabouts.place() != Whereabouts.Place.ELSEWHERE
          && Replication.isSql(frame)) {
        recording.gap(
            Loss.unrecordable(
                "a client ran SQL on a replication connection, which cannot be recorded"));
      }
      server.forward(frame);
      return;
    }
    gap.serving();
    used = true;
    gapScreen.taken();
    memory.checkInterval.used();
    if (pipe.isIdle()) {
      busySince = worker.env.nanoTime();
    }
    if (frame.type() != 'X') {
      prolongGap();
      if (isInAWindow()) {
        strays.passing();
      }
    }
    StateChanges changes = worker.stateChanges();
    if (recorder == null || changes != null) {
      known.passing(frame, frame.missingBytes() > 0 ? null : changes);
    } else {
      known.outdate();
    }
    if (recorder != null && screening != null) {
      recorder.take(frame, screening.query());
      recorder.bindsForLater = false;
      screening.taken();
      return;
    }
    memory.closeLeftovers(frame, pipe, () -> Pipe.muted(this::showIfError));
    if (frame.missingBytes() == 0 && cancel.strikes(frame)) {
      cancel.fail(toClient);
      if (frame.type() == 'Q') {
        pipe.send(Frontend.Signal.SYNC, toClient);
        return;
      }
    }
    pipe.send(frame, memory.listener(frame, toClient));
  }

  /** A salvage lacks all of a transaction that is not recorded whole. */
  private void prolongGap() {
    Recording current = worker.recording();
    if (recorder != null) {
      prolongGap(recorder.recording, recorder.sessionLog.loss());
    } else if (gap.isOpen() && mayBeCaptured()) {
      gap.prolong(busySince);
    } else if (whereabouts.place() == Whereabouts.Place.UNTOLD && current != null) {
      prolongGap(current, UNTOLD);
    }
  }

  private void prolongGap(Recording recording, @Nullable Loss why) {
    if (why != null) {
      recording.prolong(why, recording.clock.at(busySince));
    }
  }

  /**
   * What the client has sent still runs, and then the server sees the end of its input, as it would
   * without the gateway. A server that checks for its client sees that end early.
   */
  private void endInput(ClientState reached) {
    ClientState before = clientState;
    clientState = before == ClientState.GONE ? before : reached;
    if (before != ClientState.SENDING) {
      return;
    }
    large.end();
    if (!waiting.isCutShort()) {
      // In a COPY, PostgreSQL 13 takes the first for an error and goes on.
      waiting.add(TERMINATE);
      waiting.add(TERMINATE);
    }
    advance();
    if (recorder != null && memory.checkInterval.value().isPositive()) {
      worker.env.schedule(memory.checkInterval.value(), server::shutdownOutput);
    }
  }

  /**
   * A write to the client has failed, at which a server would have rolled back and ended. This one
   * has gone on meanwhile, and may write nothing more before it commits, so it gets a cancel too.
   */
  private void hangUp() {
    if (hungUp || dismissed || over.isDone()) {
      return;
    }
    hungUp = true;
    waiting.clear();
    if (noticed || !pipe.isAnswered()) {
      Futures.detach(worker.env, signal());
    }
    if (recorder == null) {
      server.close();
      return;
    }
    if (recorder.isQuiet()) {
      recorder.take(TERMINATE, null);
    }
    server.shutdownOutput();
    worker.env.schedule(FOR_THE_OUTCOME, server::close);
  }

  private void dropRecorder() {
    if (sessionOpening != null) {
      sessionOpening.abandon();
      sessionOpening = null;
    }
    if (screening != null) {
      screening.close();
      screening = null;
    }
    if (recorder != null) {
      recorder.leave(over.isDone());
      recorder = null;
    }
  }

  private void showIfError(Frame reply) {
    if (reply.type() == 'E') {
      toClient.reply(reply);
    }
  }

  /** A fault of the gateway's own costs this session, and no other. */
  private void breakOff(Throwable bug) {
    LOG.error("ending {}", this, bug);
    if (recorder != null) {
      recorder.sessionLog.gap("the gateway failed on a client's request: see its log");
    }
    client.wire().send(Backend.Report.fatal("XX000", "the gateway failed on this request"));
    waiting.clear();
    over.complete(Done.DONE);
    server.close();
  }

  private void guarded(Runnable work) {
    try {
      work.run();
    } catch (Failure malformed) {
      throw malformed;
    } catch (RuntimeException | StackOverflowError bug) {
      breakOff(bug);
    }
  }

  private boolean readsPast(Frame frame) {
    return recorder != null && recorder.recording.isEnding() && readAhead.takes(frame);
  }

  private void caughtUp() {
    readAhead.release();
    fromServer.replies.release();
  }

  private void refuse(String sqlState, String why) {
    client.wire().send(Backend.Report.fatal(sqlState, why));
    waiting.clear();
    server.close();
  }

  private final class ForRoom implements LargeRequests.Owner {
    @Override
    public boolean mayBeRecorded() {
      return mayBeCaptured() && expectsRecording();
    }

    @Override
    public void waited() {
      if (large.isWaiting()
          && large.isCharged()
          && recorder != null
          && !pipe.awaitsReady()
          && !pipe.isAnswered()) {
        // The answers to its own pipeline free the room that that takes.
        pipe.flush();
      }
      advance();
    }
  }

  private final class FromClient implements Wire.Handler {
    @Override
    public void message(Frame frame) {
      guarded(
          () -> {
            if (over.isDone() || large.takes(frame)) {
              return;
            }
            if (waiting.mayBeBypassedBy(frame) && admits(frame)) {
              send(frame);
            } else {
              waiting.add(frame);
            }
          });
      advance();
    }

    @Override
    public void violated(String why) {
      client.wire().send(Backend.Report.fatal("08P01", why));
    }

    @Override
    public void drained() {
      caughtUp();
      server.resume();
    }

    @Override
    public boolean wantsRest() {
      return true;
    }

    @Override
    public void inputEnded() {
      endInput(ClientState.DONE);
    }

    @Override
    public void closed() {
      caughtUp();
      endInput(ClientState.GONE);
      if (client.wire().hasFailedToFlush()) {
        hangUp();
      }
      server.resume();
    }
  }

  private final class FromServer implements Wire.Handler {
    final LargeReplies replies =
        new LargeReplies(
            pipe,
            client.wire(),
            worker.commons.budget(),
            () -> recorder != null,
            this::reply,
            this::cut);

    @Override
    public void message(Frame frame) {
      guarded(() -> replies.take(frame));
      if (client.wire().hasFailedToFlush()) {
        hangUp();
      } else if (clientState != ClientState.GONE
          && !client.wire().writable()
          && !readsPast(frame)) {
        server.pause();
      }
    }

    private void cut() {
      if (recorder != null) {
        recorder.sessionLog.gap(
            "an error or notice was cut: it had over 16 MiB, or found no room in the gateway's"
                + " heap");
      }
    }

    private void reply(Frame frame) {
      reported.observe(frame);
      if (handshake.isOver()) {
        noticed = frame.type() == 'N';
        if (frame.type() == 'Z') {
          memory.trim();
        }
        if (frame.type() == 'E' && Backend.parse(frame) instanceof Backend.Report error) {
          if (!idleQueries.isAsking()) {
            cancel.observe(error);
          }
          if (error.isFatal()) {
            dismissed = true;
            if (recorder != null) {
              recorder.sessionLog.terminated();
            }
            // It may answer a request whose replies the client does not get.
            client.wire().forward(frame);
            client.wire().close();
          }
        }
        if (recorder != null) {
          recorder.pipeline.observe(frame);
        }
        pipe.received(frame);
        if (frame.type() == 'Z') {
          strays.ready(pipe.status(), pipe.isIdle());
        }
        if (frame.type() == 'Z' && pipe.status() == 'I' && isBusy()) {
          // The next transaction was sent ahead.
          busySince = worker.env.nanoTime();
        }
      } else {
        handshake.fromServer(frame);
      }
      if (frame.type() != 'D') {
        advance();
      }
    }

    @Override
    public boolean wantsRest() {
      return true;
    }

    @Override
    public void violated(String why) {
      client.wire().send(Backend.Report.fatal("08P01", "from the server: " + why));
    }

    @Override
    public void drained() {
      advance();
    }

    @Override
    public void closed() {
      over.complete(Done.DONE);
      dropRecorder();
      large.end();
      releaseLarge();
      replies.end();
      memory.close();
      waiting.clear();
      client.wire().close();
      Recording recording = worker.recording();
      // Until then, the recording's end waits for it too.
      (recording == null ? Futures.done() : vouch(recording))
          .whenComplete((_, _) -> worker.ended(ProxySession.this));
      client.ended().run();
    }
  }
}
