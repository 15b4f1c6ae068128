package reprise.postgres.proxy;

import java.time.Duration;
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
import reprise.postgres.raw.SessionState;
import reprise.postgres.server.Pipe;
import reprise.runtime.Futures;

/** One client and its own server connection. Messages pass as they are, unless a tap records. */
final class Session {
  /** More than the sockets hold, so that a server would have noticed its client's end by then. */
  private static final int MAX_UNREAD_BYTES = 16 << 20;

  /** A cancel of the gateway's own that comes late would hit a later statement. */
  private static final Duration FOR_OWN_CANCEL = Duration.ofMinutes(5);

  private static final Logger LOG = LoggerFactory.getLogger(Session.class);
  private static final Frame TERMINATE = Piece.frameOf(Frontend.Signal.TERMINATE);

  /** Whether it is a logical replication connection to the captured database. */
  boolean runsUnrecordedSql;

  private final Worker worker;
  private final FrontDoor.Client client;
  private final Wire server;
  private final Pipe pipe;
  private final Pipe.Listener toClient;
  private final SessionMemory memory = new SessionMemory();
  private final ReportedSettings reported = new ReportedSettings();
  private final Backlog waiting = new Backlog();
  private final CompletableFuture<Done> over = new CompletableFuture<>();
  private final Handshake handshake;
  private final PendingCancel cancel;
  private final Probes probes;
  private final KnownState known;
  private final Questions questions;
  private final @Nullable SessionState login;
  private @Nullable Tap tap;
  private @Nullable Screening screening;
  private @Nullable Greeting greeting;
  private @Nullable CompletableFuture<Done> clearance;

  /** A recording that has a gap because of this session, and takes no more from it. */
  private @Nullable Recording spoilt;

  private long unreadBytes;

  /** What has been read past a slow client at a capture's end, as charged to the budget. */
  private long readPast;

  private long busySince;
  private boolean surveyDue;
  private boolean surveyed;
  private boolean clientDone;
  private boolean clientGone;

  /** {@code login} is null for a session that is never recorded, as one on another database. */
  Session(Worker worker, FrontDoor.Client client, Wire server, @Nullable SessionState login) {
    this.worker = worker;
    this.client = client;
    this.server = server;
    this.login = login;
    toClient = client.wire()::forward;
    pipe =
        new Pipe(
            server,
            frame -> {
              Recording recording = worker.recording();
              if (frame.type() == 'A' && recording != null && hearsOfTheCapture(recording)) {
                recording.heard.add(frame, recording.now());
              }
              if (tap == null || !tap.claims(frame)) {
                toClient.reply(frame);
              }
            });
    handshake = new Handshake(client, server);
    cancel = new PendingCancel(pipe);
    probes = new Probes(pipe, worker.commons.deallocation());
    known = new KnownState(probes, memory);
    questions = new Questions(pipe, probes, cancel);
  }

  void start(Startup.Hello hello) {
    client.wire().handTo(new FromClient());
    server.handTo(new FromServer());
    server.limit(LargeReplies.WHOLE_BYTES);
    server.limitInParts(Pipe.MAX_MESSAGE_BYTES);
    handshake.start(hello);
    client.wire().resume();
  }

  /** Whether it has a transaction open. */
  boolean isBusy() {
    return login != null && (!pipe.isIdle() || (tap != null && tap.isRestating()));
  }

  /** That of its open transaction. */
  Duration age() {
    return Duration.ofNanos(worker.env.nanoTime() - busySince);
  }

  Control.Kind kind() {
    if (tap == null || tap.recording != worker.recording()) {
      return Control.Kind.UNRECORDED;
    }
    return tap.isWriting() ? Control.Kind.WRITING : Control.Kind.READING;
  }

  /** A recorded transaction is waited for only while it is likely to end soon. */
  boolean holdsUpAStart() {
    return isBusy()
        && switch (kind()) {
          case UNRECORDED -> true;
          case WRITING -> age().compareTo(Control.DRAIN_LIMIT) < 0;
          case READING -> age().compareTo(Control.YOUNG) < 0;
        };
  }

  /** A transaction that the hold did not stop may take advisory locks, which outlast it. */
  void captureOpened(long heldSince) {
    if (isBusy() || (tap != null && busySince - heldSince > 0)) {
      known.doubtLocks();
    }
  }

  boolean isMeantBy(Startup.Cancel request) {
    return handshake.isMeantBy(request);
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
    if (tap != null) {
      server.resume();
    }
  }

  /** Asks for its state now if it is idle, or else once it is. Completes when it is not asking. */
  CompletableFuture<Done> survey() {
    Control.Survey survey = worker.survey();
    if (survey == null
        || login == null
        || tap != null
        || clientDone
        || over.isDone()
        || !handshake.isOver()) {
      surveyDue = false;
      return Futures.done();
    }
    surveyDue = !pipe.isIdle() || waiting.isAmidMessage() || worker.isHolding();
    if (surveyDue) {
      return Futures.done();
    }
    busySince = worker.env.nanoTime();
    surveyed = true;
    return questions
        .ask(
            failed -> {
              // Even if it has run nothing, the defaults may have changed since it logged in.
              known.ask(survey.hints(), survey.hazards(), failed);
              if (reported.isAtLeast(14) && memory.checkInterval.isDue()) {
                memory.checkInterval.ask(probes, failed);
              }
              probes.prepare(failed);
            })
        .applyToEither(over, done -> done);
  }

  /** Passes on what may go now. */
  void advance() {
    if (surveyDue) {
      survey();
    }
    try {
      while (admits(waiting.peek())) {
        if (waiting.isAmidMessage()) {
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
    if (!holdsBack()) {
      cancel.lapse();
      if (clientDone) {
        server.shutdownOutput();
      }
    }
    if (waiting.isFull() || !server.writable()) {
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

  /** Behind a slow client, the statement may have ended unseen, so it is left to the server. */
  private void interrupt() {
    if (client.wire().writable()) {
      standStill(worker.toServer(handshake.cancel()), false);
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
    return !waiting.isEmpty() || (tap != null && tap.isRestating());
  }

  /** Sends what the gateway has to send first. Returns whether the client's next may go now. */
  private boolean admits(@Nullable Frame next) {
    if (over.isDone() || questions.isAsking()) {
      return false;
    }
    if (cancel.isOnItsWay()) {
      if (tap != null) {
        tap.proceed();
      }
      return false;
    }
    if (waiting.isAmidMessage()) {
      return next != null;
    }
    char type = next == null ? 0 : next.type();
    if (!handshake.isOver()) {
      // Requests that are sent ahead wait for the login's end, so that nothing runs unseen.
      return type == 'p' || type == 'X';
    }
    if (next != null && type != 'X' && login != null && !isCleared()) {
      return false;
    }
    if (greeting != null && !greeting.proceed(questions)) {
      return false;
    }
    greeting = null;
    if (tap != null && screening != null) {
      tap.proceed();
      if (tap.isQuiet()) {
        screening.rest();
      }
    }
    Recording recording = recordingDue();
    if (tap != null && (tap.recording != recording || isGreetingStale(tap)) && tap.isQuiet()) {
      dropTap();
    }
    if (next == null || login == null || (tap == null && type == 'X')) {
      return next != null;
    }
    if (tap == null && recording != null && recording != spoilt) {
      tap =
          new Tap(
              recording,
              pipe,
              probes,
              client.wire(),
              recording.seat.mark(client.session()),
              login.user(),
              memory,
              reported,
              cancel,
              this::interrupt);
      busySince = worker.env.nanoTime();
      screening = new Screening(tap, worker, questions, memory.checkInterval, this::advance);
      greeting = new Greeting(tap, known, login, handshake.process());
      if (!greeting.proceed(questions)) {
        return false;
      }
      greeting = null;
    }
    if (tap != null && screening != null) {
      return admitsTapped(tap, screening, next);
    }

    return !(worker.isHolding() || (worker.recording() != null && worker.recording() != spoilt))
        || pipe.isCopyingIn()
        || "dcf".indexOf(type) >= 0
        || !(pipe.isIdle() || pipe.awaitsReady());
  }

  private boolean isCleared() {
    if (clearance == null) {
      clearance = worker.clearance.get();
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
      return pipe.isIdle() || (tap != null && tap.recording == rehearsal) ? rehearsal : null;
    }
    if (isBusy()) {
      return tap == null ? null : tap.recording;
    }
    return worker.isHolding() ? null : recording;
  }

  /** Early transactions are mostly dropped, so none may rest on what an earlier one has set. */
  private boolean isGreetingStale(Tap tap) {
    return tap.early && !isBusy() && (!tap.recording.early || known.isOutdated());
  }

  /** What a long transaction has kept waiting may be from before the capture. */
  private boolean hearsOfTheCapture(Recording recording) {
    return login != null && !recording.early && (tap == null || !tap.early);
  }

  private boolean admitsTapped(Tap tap, Screening screening, Frame next) {
    if (!screening.isDone(next)) {
      return false;
    }
    String obstacle = screening.obstacle();
    if (obstacle == null && meetsAnImplicitBlock(tap, next.type(), screening.query())) {
      obstacle = "a client sent a simple query or a fast-path call with no Sync behind a pipeline";
    }
    if (obstacle == null || pipe.isCopyingIn()) {
      return (!tap.isRestating() && tap.batch.admits(next))
          || (tap.isReadyFor(next.type()) && knowsSequel(tap, next));
    }
    // As for a Query, all before it must have been answered.
    boolean ready = tap.isReadyFor('Q');
    if (ready) {
      spoilt = tap.recording;
      spoilt.gap(obstacle);
      dropTap();
    }
    return ready;
  }

  /**
   * No probe may begin a {@link Pipeline} that the client would not begin at once. So a Bind waits
   * for the client's next message, without which the server would not answer it either.
   */
  private boolean knowsSequel(Tap tap, Frame next) {
    if (next.type() != 'B' || !tap.probeWouldBeginPipeline() || pipe.isCopyingIn()) {
      return true;
    }
    Backlog.Sequel sequel = waiting.afterBind();
    tap.bindsForLater = sequel == Backlog.Sequel.OTHER;
    return sequel != Backlog.Sequel.UNKNOWN;
  }

  /** Whether the tap would end the client's block. */
  private boolean meetsAnImplicitBlock(Tap tap, char type, @Nullable SimpleQuery query) {
    if ((type != 'Q' && type != 'F')
        || !reported.isAtLeast(18)
        || !tap.isReadyFor(type)
        || pipe.isSkipping()
        || tap.diary.inBlock) {
      return false;
    }
    return query == null
        ? type == 'F' && !pipe.isSettled()
        : tap.pipeline.hasBegun() && query.mayLeaveABlockOpen();
  }

  private void send(Frame frame) {
    if (!handshake.isOver()) {
      handshake.fromClient(frame);
      return;
    }
    if (login == null) {
      Recording recording = worker.recording();
      if (runsUnrecordedSql && recording != null && Replication.isSql(frame)) {
        recording.gap("a client ran SQL on a replication connection, which cannot be recorded");
      }
      server.forward(frame);
      return;
    }
    memory.checkInterval.used();
    if (pipe.isIdle()) {
      busySince = worker.env.nanoTime();
    }
    StateChanges changes = worker.stateChanges();
    if (tap == null || changes != null) {
      known.passing(frame, frame.missingBytes() > 0 ? null : changes);
    } else {
      known.outdate();
    }
    if (tap != null && screening != null) {
      tap.take(frame, screening.query());
      tap.bindsForLater = false;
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

  /**
   * What the client has sent still runs, and then the server sees the end of its input, as it would
   * without the gateway. A server that checks for its client sees that end early.
   */
  private void endInput() {
    if (clientDone) {
      return;
    }
    clientDone = true;
    if (!waiting.isCutShort()) {
      // In a COPY, PostgreSQL 13 takes the first for an error and goes on.
      waiting.add(TERMINATE);
      waiting.add(TERMINATE);
    }
    advance();
    if (tap != null && memory.checkInterval.value().isPositive()) {
      worker.env.schedule(memory.checkInterval.value(), server::shutdownOutput);
    }
  }

  private void dropTap() {
    if (greeting != null) {
      greeting.abandon();
      greeting = null;
    }
    if (screening != null) {
      screening.close();
      screening = null;
    }
    if (tap != null) {
      tap.leave(over.isDone());
      tap = null;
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
    if (tap != null) {
      tap.recording.gap("the gateway failed on a client's request: see its log");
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
    long bytes = 2L * frame.length();
    boolean reads =
        tap != null
            && tap.recording.isEnding()
            && readPast < 2L * MAX_UNREAD_BYTES
            && worker.commons.budget().take(bytes);
    readPast += reads ? bytes : 0;
    return reads;
  }

  private void caughtUp() {
    worker.commons.budget().giveBack(readPast);
    readPast = 0;
  }

  private void refuse(String sqlState, String why) {
    client.wire().send(Backend.Report.fatal(sqlState, why));
    waiting.clear();
    server.close();
  }

  private final class FromClient implements Wire.Handler {
    @Override
    public void message(Frame frame) {
      guarded(
          () -> {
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
      endInput();
    }

    @Override
    public void closed() {
      clientGone = true;
      caughtUp();
      endInput();
      server.resume();
    }
  }

  private final class FromServer implements Wire.Handler {
    private final LargeReplies replies =
        new LargeReplies(pipe, client.wire(), this::reply, this::cut);

    @Override
    public void message(Frame frame) {
      guarded(() -> replies.take(frame));
      if (clientGone) {
        unreadBytes += frame.length();
        if (unreadBytes > MAX_UNREAD_BYTES) {
          server.close();
        }
      } else if (!client.wire().writable() && !readsPast(frame)) {
        server.pause();
      }
    }

    private void cut() {
      if (tap != null) {
        tap.recording.gap("an error or notice of over 16 MiB was cut");
      }
    }

    private void reply(Frame frame) {
      reported.observe(frame);
      if (handshake.isOver()) {
        if (frame.type() == 'E' && Backend.parse(frame) instanceof Backend.Report error) {
          if (!questions.isAsking()) {
            cancel.observe(error);
          }
          if (error.isFatal()) {
            if (tap != null) {
              tap.diary.terminated();
            }
            // It may answer a request whose replies the client does not get.
            client.wire().forward(frame);
            client.wire().close();
          }
        }
        if (tap != null) {
          tap.pipeline.observe(frame);
        }
        pipe.received(frame);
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
      dropTap();
      waiting.clear();
      client.wire().close();
      worker.ended(Session.this);
      client.ended().run();
    }
  }
}
