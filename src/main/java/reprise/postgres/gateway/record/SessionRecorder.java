package reprise.postgres.gateway.record;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Wire;
import reprise.postgres.connection.Pipe;
import reprise.postgres.gateway.probe.CopySyncs;
import reprise.postgres.gateway.probe.Pooler;
import reprise.postgres.gateway.probe.Probes;
import reprise.postgres.gateway.statement.FastPath;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.gateway.statement.SimpleQuery;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.gateway.wire.HeldSettings;
import reprise.postgres.gateway.wire.OutgoingMessage;
import reprise.postgres.gateway.wire.PendingCancel;
import reprise.postgres.gateway.wire.Pipeline;
import reprise.postgres.gateway.wire.ReportedSettings;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.sql.text.Sql;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/**
 * Stands between a recorded session's client and its server. It lets one statement or {@link
 * PipelinedStatements} through at a time, so that it always knows the state of the transaction that
 * it sends a probe into.
 */
public final class SessionRecorder {
  static final OutgoingMessage OWN_SYNC =
      new OutgoingMessage(Frontend.Signal.SYNC, OutgoingMessage.Audience.PROXY);

  static final String RULE_ANSWERED = "a simple query wrote to a table whose rules return rows";
  private static final ParsedStatement UNKNOWN_TEXT =
      new ParsedStatement(new Sql("", false), List.of(), false);
  private static final Set<String> USE_A_CURSOR = Tokens.words("fetch move close");
  private static final OutgoingMessage CLIENT_SYNC =
      new OutgoingMessage(Frontend.Signal.SYNC, OutgoingMessage.Audience.CLIENT);

  /** The client's next message: its type, and whether it is of a statement that is probed. */
  public record Next(char type, boolean isProbed) {
    boolean beginsCommand() {
      return SessionRecorder.beginsCommand(type);
    }

    /** A Sync or another statement's snapshot hides a probe's. */
    boolean hidesASnapshot() {
      return type == 'S' || isProbed;
    }
  }

  public final Recording recording;

  /** Whether it is from before the capture's first snapshot. */
  public final boolean early;

  public final Pipe pipe;
  public final Probes probes;
  public final Pipeline pipeline;
  public final SessionLog sessionLog;
  final SessionMemory memory;
  final SessionSecrets secrets;
  public final PipelinedStatements batch = new PipelinedStatements(this);

  final SimpleBegin begin = new SimpleBegin(this);
  final TemporaryDraws temporaryDraws = new TemporaryDraws();
  public final ReportedSettings reported;

  /** Cancels what the server is running for this session. */
  final Runnable interrupt;

  /** The session's latest value from each sequence. */
  final Map<Long, SequenceProbes.Last> lastDrawn = new HashMap<>(0);

  /** A probe that waits to be told of the client's next message. */
  @Nullable Consumer<Next> undecided;

  /** Why no further probe may be sent in this transaction, if so. */
  public @Nullable String obstacle;

  /** The query whose snapshot is being pinned. */
  @Nullable SnapshotPin binding;

  /** The last of the statements whose replies are due. */
  @Nullable ProbedExecution running;

  /** Whether the message that is being taken is a Bind whose Execute does not come next. */
  public boolean bindsForLater;

  long statementsSent;

  private final Wire client;
  private final long session;
  private final Pooler.Pool pool;
  private final SequenceResets sequenceResets;
  private final PendingCancel cancel;
  private final CopySyncs copySyncs;
  private final HeldSettings settings;
  private final ArrayDeque<OutgoingMessage> restated = new ArrayDeque<>();
  private @Nullable QuerySplitter splitter;
  private @Nullable ProbedExecution parsed;
  private @Nullable Frame heldTag;
  private @Nullable List<Frame> heldNotices;

  private long process;

  /** Whether its process had passed on when a request went. Then no answer should come. */
  private boolean displaced;

  private boolean flushed;

  final SqlMadeNames sqlMade = new SqlMadeNames();

  private boolean timeoutKnown;
  private boolean sawTheEnd;

  /** Whether a statement from PREPARE may write to a table whose rules return rows. */
  private boolean preparedAnswers;

  /** Whether one may reach a deferred trigger that reads its session's query. */
  private boolean preparedIsQuoted;

  /** The Query that is being taken, if it can be read. */
  private @Nullable SimpleQuery taking;

  public SessionRecorder(
      Recording recording,
      Pipe pipe,
      Probes probes,
      Wire client,
      long session,
      Pooler.Pool pool,
      SessionMemory memory,
      ReportedSettings reported,
      PendingCancel cancel,
      Runnable interrupt) {
    this.interrupt = interrupt;
    this.recording = recording;
    this.pipe = pipe;
    this.client = client;
    this.session = session;
    this.pool = pool;
    early = recording.early;
    sessionLog =
        new SessionLog(
            recording, early ? session | Exchange.EARLY_SESSION : session, () -> running);
    this.memory = memory;
    this.reported = reported;
    this.cancel = cancel;
    this.probes = probes;
    pipeline = new Pipeline(pipe);
    sequenceResets = new SequenceResets(recording);
    copySyncs = new CopySyncs(pipe);
    settings = new HeldSettings(reported);
    secrets = new SessionSecrets(recording.shapes, recording.exposures, memory);
  }

  /** Whether a client's message of this type may go next. */
  public boolean isReadyFor(char type) {
    return pipe.isCopyingIn() || (!isRestating() && mayTake(type));
  }

  /**
   * Sends what is left of a restated query. Ahead of a cancel, it only ends one that has failed or
   * run.
   */
  public void proceed() {
    while (isRestating()
        && mayTake(restated.isEmpty() ? 'Q' : restated.getFirst().frame().type())) {
      if (splitter != null && restated.isEmpty() && splitter.isOver()) {
        if (!splitter.isFastPath()) {
          memory.forgetUnnamed();
          sessionLog.transaction.portals.computeIfPresent(
              "", (_, it) -> it.isRestated() ? null : it);
        }
        splitter = null;
        showTag();
        settings.release(client);
        client.send(new Backend.Ready(pipe.status()));
      } else if (cancel.isOnItsWay() && (splitter == null || !splitter.hasFailed())) {
        break;
      } else if (splitter == null || !restated.isEmpty()) {
        take(restated.removeFirst());
      } else {
        restated.addAll(splitter.proceed());
      }
    }
    if (!isRestating() && !pipe.awaitsReady()) {
      copySyncs.answer(client);
    }
    if (recording.isEnding() && !sawTheEnd) {
      sawTheEnd = true;
      requireSignOfLife();
    }
  }

  /** The server may have ended an idle session unheard, and given its advisory locks to others. */
  private void requireSignOfLife() {
    if (isQuiet() && pipe.isIdle() && !sessionLog.isEnding()) {
      sessionLog.silent = true;
      pipe.send(Frontend.Signal.SYNC, Pipe.muted(_ -> sessionLog.silent = false));
    }
  }

  public boolean isUndecided() {
    return undecided != null;
  }

  /** Tells the probe that waits for the client's next message, if any does. */
  public void foresee(Next next) {
    Consumer<Next> probe = undecided;
    undecided = null;
    if (probe != null) {
      probe.accept(next);
    }
  }

  /** Whether a {@code statement_timeout} may be in force. */
  boolean mayTimeOut() {
    return memory.usesTimeout || !timeoutKnown;
  }

  void noteTimeout(boolean inForce) {
    timeoutKnown = true;
    memory.usesTimeout |= inForce;
  }

  /** Takes a transaction's server process, behind a pooler. */
  void noteProcess(long now, long clock) {
    recording.pooler.sawSessionIn(pool);
    if (!recording.pooler.keepsProcess(session, process, now, clock)) {
      sessionLog.gap(Pooler.SHARES);
    }
    process = now;
  }

  /** Whether the gateway may open a transaction block of its own. */
  boolean mayOpenBlock() {
    return !recording.hazards.pooled() || recording.pooler.allowsBlocksIn(pool);
  }

  void notePrepare(String text) {
    Tokens sql = Tokens.of(text);
    sequenceResets.prepared(sql);
    sqlMade.follow(sql);
    preparedIsQuoted |= SimpleQuery.mayBeQuotedAtCommit(text, recording.hazards);
    preparedAnswers |= SimpleQuery.mayWriteTo(text, recording.hazards.answering());
  }

  /** Whether nothing is under way, so that the session can go on without its recorder. */
  public boolean isQuiet() {
    return !isRestating() && pipe.isSettled() && !copySyncs.isSkipping();
  }

  /** Whether it may still have one of the client's large messages that have been answered. */
  public boolean holdsMessages() {
    return isRestating()
        || sessionLog.transaction.portals.values().stream()
            .anyMatch(ProbedExecution::holdsAMessage);
  }

  /** Whether its open transaction has written, or runs a statement that may. */
  public boolean isWriting() {
    return sessionLog.transaction.hasWritten()
        || (running != null && running.standIn().verb() != Verb.QUERY);
  }

  /** Takes a message that no request waits for. Returns false if it goes to the client. */
  public boolean claims(Frame reply) {
    if (reply.type() == 'N') {
      if (heldNotices != null) {
        return heldNotices.add(reply.copy());
      }
      sessionLog.noticed(reply);
      cancel.noticed((Backend.Report) Backend.parse(reply));
    }
    return copySyncs.claims(reply)
        || (splitter != null && reply.type() == 'S' && settings.holds(reply));
  }

  /** Whether the part of a query that has got this error goes again, and its client is not told. */
  boolean repeatsAfter(Frame error) {
    return splitter != null && splitter.repeatsAfter(error);
  }

  /** Gives up a query of which nothing has run, and sends it as it came. */
  void passWhole(SimpleQuery query, String cause) {
    splitter = null;
    passUnrecorded(
        new OutgoingMessage(query.whole.query(), OutgoingMessage.Audience.CLIENT), cause);
  }

  /** Gives up a query whose earlier parts have run, in a pipeline that is still open. */
  void passRest(Sql rest, int offset, String cause) {
    splitter = null;
    settings.release(client);
    var query = new RestOfAQuery(rest, offset);
    passUnrecorded(query.piece, cause, query::isTheClients);
  }

  public boolean probeWouldBeginPipeline() {
    return !sessionLog.inBlock && !pipeline.hasBegun() && running == null;
  }

  /** {@code query} is set for a Query that can be read. */
  public void take(Frame frame, @Nullable SimpleQuery query) {
    if (!copySyncs.passes(frame)) {
      return;
    }
    if (pipe.isCopyingIn() && running != null) {
      running.copy(frame);
      pipe.send(frame, Pipe.UNHEARD);
      if (!pipe.isCopyingIn()) {
        pipe.flush();
      }
      return;
    }
    displaced |= process != 0 && recording.pooler.hasPassedOn(session, process);
    memory.closeLeftovers(frame, pipe, () -> placeholder().relay(OWN_SYNC, _ -> {}));
    taking = query;
    take(new OutgoingMessage(frame, OutgoingMessage.Audience.CLIENT));
    taking = null;
  }

  /** The session has ended, or else goes on unrecorded. */
  public void leave(boolean ended) {
    ProbedExecution unanswered = running != null || binding == null ? running : binding.execution;
    if (unanswered != null) {
      unanswered.standIn().lose();
    }
    probes.endCommand();
    sequenceResets.undone();
    sessionLog.close(ended);
  }

  /** Stands for a request that is no statement, so that its failure is recorded. */
  ProbedExecution placeholder() {
    return new ProbedExecution(this, UNKNOWN_TEXT);
  }

  void show(OutgoingMessage piece, Frame frame) {
    if (piece.shows(frame)) {
      client.forward(frame);
    }
  }

  /** Keeps replies back as a server would, until the Query has ended. */
  void bufferReplies() {
    client.bufferAsAServer();
  }

  /** Keeps notices back from now on. An error brings them out. */
  void holdNotices() {
    heldNotices = new ArrayList<>(0);
  }

  void dropNotices() {
    heldNotices = null;
  }

  void showError(Frame error) {
    if (heldNotices != null) {
      heldNotices.forEach(sessionLog::noticed);
      heldNotices.forEach(client::forward);
      dropNotices();
    }
    heldTag = null;
    sequenceResets.undone();
    // A cancel may also hit the rollback that follows a query's error.
    if (splitter == null || !splitter.hasFailed()) {
      client.forward(error);
    }
    if (splitter != null) {
      splitter.fail();
    }
    copySyncs.failed(splitter != null, reply -> ready(OWN_SYNC, reply));
  }

  void holdTag(Frame tag) {
    heldTag = tag.copy();
  }

  void showTag() {
    if (heldTag != null) {
      client.forward(heldTag);
      heldTag = null;
    }
  }

  public @Nullable ParsedStatement statement(String name) {
    return memory.statement(name);
  }

  /** Whether a command names a statement or a portal that messages made, which a replay lacks. */
  boolean namesWhatMessagesMade(Tokens sql) {
    if (sql.is(0, "execute")) {
      return !sql.name(1).isEmpty() && memory.statement(sql.name(1)) != null;
    }
    if (sql.isAny(0, USE_A_CURSOR)) {
      return isPortal(sql.name(sql.find(0, Set.of(";")) - 1));
    }
    for (int i = 0; i < sql.size(); i++) {
      if ((sql.is(i, "current", "of") && isPortal(sql.name(i + 2)))
          || (sql.is(0, "do")
              && Repeatable.isBody(sql, i)
              && namesWhatMessagesMade(Tokens.of(sql.string(i))))) {
        return true;
      }
    }
    return false;
  }

  private boolean isPortal(String cursor) {
    ProbedTransaction open = sessionLog.transaction;
    return !cursor.isEmpty() && (open.portal(cursor) != null || open.otherPortals.contains(cursor));
  }

  void release(ProbedExecution execution) {
    binding = binding != null && binding.execution == execution ? null : binding;
    running = running == execution ? null : running;
  }

  /** Learns from a command's tag what it did to the session. */
  void tagged(StatementShapes.Shape shape, String tag, Exchange exchange) {
    copySyncs.succeeded();
    memory.tagged(tag, shape.tokens());
    sessionLog.tagged(shape, tag, exchange);
    sequenceResets.tagged(shape, tag);
    if (tag.equals("DEALLOCATE ALL") || tag.equals("DISCARD ALL")) {
      probes.forget();
    }
  }

  /** Takes the reply to a Sync or a Query. */
  void ready(OutgoingMessage piece, Frame frame) {
    if (frame.type() == 'E') {
      showError(frame);
      sessionLog.commitFailed(frame);
      return;
    }
    if (piece.shows(frame)) {
      showTag();
      if (frame.type() == 'Z') {
        // Unlike a forwarded one, this ends the buffering of replies.
        client.send(new Backend.Ready(pipe.status()));
      } else {
        client.forward(frame);
      }
    }
    if (frame.type() == 'Z') {
      if (displaced && sessionLog.loss() == null) {
        sessionLog.gap(Pooler.SHARES);
      }
      sessionLog.ready(pipe.status());
      sequenceResets.ready(pipe.status());
      if (sessionLog.inBlock && !mayOpenBlock()) {
        recording.pooler.sawBlockIn(pool);
      }
    }
  }

  public boolean isRestating() {
    return splitter != null || !restated.isEmpty();
  }

  private boolean mayTake(char type) {
    if (begin.awaitsOtherReady() || pipe.isCopyingIn()) {
      return false;
    }
    if (binding != null) {
      return false;
    }
    if (running == null) {
      // An error that is still on its way would make the server skip a Query.
      if ((type != 'Q' && type != 'F') || pipe.isAnswered()) {
        return true;
      }
    } else if (running.verb() == Verb.COPY) {
      return false;
    } else if (type == 'H' || (type == 'S' && !running.withholdsProbe())) {
      // A probe behind the Sync would begin a transaction that nothing ends.
      return true;
    }
    if (!flushed) {
      flushed = true;
      pipe.flush();
    }
    return false;
  }

  private void take(OutgoingMessage piece) {
    boolean asked = piece.audience() == OutgoingMessage.Audience.CLIENT;
    boolean mayFail = asked || (piece.isOfAQuery() && !(splitter != null && splitter.hasEnded()));
    if (mayFail && cancel.strikes(piece.frame())) {
      cancel.fail(placeholder().relay(OWN_SYNC, _ -> {}));
      if (piece.frame().type() == 'Q' || piece.frame().type() == 'F') {
        route(asked ? CLIENT_SYNC : OWN_SYNC);
        return;
      }
    }
    try {
      route(piece);
    } catch (Failure malformed) {
      // The server answers it with an error, and goes on.
      passUnknown(piece, "the server took a message that the gateway could not read");
    }
  }

  private static boolean beginsCommand(char type) {
    return "PQFS".indexOf(type) >= 0;
  }

  private void route(OutgoingMessage piece) {
    Frame frame = piece.frame();
    ProbedExecution justParsed = parsed;
    parsed = null;
    flushed = false;
    if (beginsCommand(frame.type())) {
      probes.endCommand();
    }

    switch (pipe.isSkipping() && frame.type() != 'S' ? 0 : frame.type()) {
      case 'Q' -> query(piece);
      case 'P' -> parse(piece);
      case 'B' -> bind(piece, (Frontend.Bind) Frontend.parse(frame), justParsed);
      case 'D' -> {
        describe(piece, (Frontend.Describe) Frontend.parse(frame));
        parsed = justParsed;
      }
      case 'E' -> execute(piece, (Frontend.Execute) Frontend.parse(frame));
      case 'C' -> close(piece, (Frontend.Close) Frontend.parse(frame));
      case 'S' -> {
        sessionLog.syncing();
        pipe.send(frame, reply -> ready(piece, reply));
        if (splitter != null) {
          splitter.sentLast();
        }
      }
      case 'X' -> {
        sessionLog.terminating();
        pipe.send(frame, Pipe.UNHEARD);
      }
      case 'F' -> {
        if (splitter == null) {
          call(piece);
        } else {
          query(piece);
        }
      }
      default -> pipe.send(frame, Pipe.UNHEARD);
    }
  }

  private void query(OutgoingMessage piece) {
    if (splitter != null) {
      memory.noteSettings(splitter.current().sql.text());
      ProbedExecution execution =
          splitter.passive != null
              ? splitter.passive
              : new ProbedExecution(this, splitter.current());
      execution.query(piece, splitter.commitsItself);
      splitter.sentLast();
      return;
    }
    SimpleQuery query = taking;
    if (query != null && begin.takes(piece, query)) {
      return;
    }
    if (query == null) {
      // It is malformed. The server answers it with an error, and goes on.
      placeholder().query(piece, false);
    } else if (query.mayAnswer || (query.mayExecute && preparedAnswers)) {
      preparedAnswers = true;
      // Only a Query gets the rows of a rule's SELECT.
      passUnrecorded(piece, RULE_ANSWERED);
    } else if ((query.mayBeQuotedAtCommit || (query.mayExecute && preparedIsQuoted))
        && (!sessionLog.inBlock || query.hasCommit())) {
      passQuoted(piece, query);
    } else if (!mayOpenBlock()
        && !query.isSingle()
        && !(pipe.isSettled() && QuerySplitter.fitsOnePipeline(query, recording.shapes))) {
      passUnrecorded(
          piece,
          "a query of several statements needed a transaction block, which its user's pooler may"
              + " forbid: give Reprise the server's own address");
    } else if (query.canBeSplit) {
      splitter = new QuerySplitter(this, query, reported);
      if (!query.isSingle()) {
        bufferReplies();
      }
    } else {
      passUnrecorded(
          piece,
          "a query of several statements could not be split: it has two-phase commit, strings that"
              + " are not standard, or may change how its text is read");
    }
  }

  /** For a query whose commit may read its text, and so must be that query's own. */
  private void passQuoted(OutgoingMessage piece, SimpleQuery query) {
    preparedIsQuoted = true;
    if (mayCommitItself(query)) {
      splitter = new QuerySplitter(this, query, reported);
      splitter.commitsItself = true;
    } else {
      passUnrecorded(
          piece, "a simple query committed a write whose deferred trigger reads the query's text");
    }
  }

  /**
   * From PostgreSQL 18 on, a Query behind a probe commits nothing. A pooler could hand on the held
   * cursor that brings the last probe's answer.
   */
  private boolean mayCommitItself(SimpleQuery query) {
    if (!query.isSingle() || !query.canBeSplit || !pipe.isIdle()) {
      return false;
    }
    StatementShapes.Shape shape = recording.shapes.of(query.readAhead(0));
    return !shape.verb().isProbed()
        || !(reported.isAtLeast(18)
            || recording.hazards.pooled()
            || shape.verb() == Verb.COPY
            || shape.mayCommit()
            || shape.mayWriteAtCommit());
  }

  private void call(OutgoingMessage piece) {
    FastPath call = FastPath.of(piece.frame());
    if (call == null || !(sessionLog.inBlock || (pipe.isSettled() && mayOpenBlock()))) {
      passUnrecorded(piece, "a client made a fast-path call that cannot be recorded");
    } else {
      splitter =
          new QuerySplitter(this, SimpleQuery.of(call, reported, recording.hazards), reported);
    }
  }

  private void parse(OutgoingMessage piece) {
    memory.leftovers = splitter != null;
    SessionMemory.Parsing parsing =
        splitter == null ? memory.parsing(piece.frame()) : memory.parsing("", splitter.current());
    parsed = new ProbedExecution(this, parsing.prepared);
    parsed.parse(piece, parsing);
    // A pooler may answer a Parse by itself.
    if (!recording.hazards.pooled() && parsed.keepsInferredTypes()) {
      askForTypes(piece.frame(), parsing);
    }
  }

  /** Right behind its Parse, which has taken the locks, a Describe has nothing to check again. */
  private void askForTypes(Frame parse, SessionMemory.Parsing parsing) {
    var own =
        new OutgoingMessage(
            OutgoingMessage.describing(parse), OutgoingMessage.Audience.PROXY_MUTED);
    pipe.send(own.frame(), placeholder().relay(own, parsing.prepared::listParameters));
  }

  private void bind(
      OutgoingMessage piece, Frontend.Bind bind, @Nullable ProbedExecution justParsed) {
    memory.noteSettings(bind);
    ParsedStatement prepared = memory.statement(bind.statement());
    if (prepared == null) {
      pipe.send(
          piece.frame(),
          placeholder()
              .relay(
                  piece,
                  _ -> {
                    sessionLog.transaction.portals.remove(bind.portal());
                    sessionLog.transaction.otherPortals.add(bind.portal());
                    sessionLog.gap("a client bound a statement that it had made with PREPARE");
                  }));
      return;
    }
    ProbedExecution execution =
        justParsed != null && justParsed.isOf(prepared)
            ? justParsed
            : new ProbedExecution(this, prepared);
    execution.bind(piece, bind, sessionLog.transaction.portals.put(bind.portal(), execution));
  }

  private void describe(OutgoingMessage piece, Frontend.Describe describe) {
    ProbedExecution portal =
        describe.portal() ? sessionLog.transaction.portal(describe.name()) : null;
    if (portal != null && !portal.hasRun() && !sessionLog.transaction.isAborted()) {
      portal.describe(piece);
    } else {
      ParsedStatement statement = describe.portal() ? null : memory.statement(describe.name());
      pipe.send(piece.frame(), placeholder().relay(piece, reply -> described(statement, reply)));
    }
  }

  private void described(@Nullable ParsedStatement statement, Frame reply) {
    if (statement != null) {
      statement.describeToClient(reply);
      sessionLog.unrun.add(statement);
    }
  }

  private void execute(OutgoingMessage piece, Frontend.Execute execute) {
    ProbedExecution portal = sessionLog.transaction.portal(execute.portal());
    if (portal == null || (sessionLog.transaction.isAborted() && !portal.shape.runsWhenAborted())) {
      binding = null;
      passUnknown(piece, "a client executed a cursor that it had made with DECLARE");
    } else {
      portal.execute(piece, execute);
    }
  }

  private void close(OutgoingMessage piece, Frontend.Close close) {
    boolean ofAMessage = close.portal() ? isPortal(close.name()) : statement(close.name()) != null;
    if (!ofAMessage && sqlMade.has(close)) {
      sessionLog.gap("a client's message closed what it had made with DECLARE or PREPARE");
    }
    if (!close.portal()) {
      probes.closed(close.name());
    }
    ProbedExecution portal = sessionLog.transaction.portals.get(close.name());
    Pipe.Listener closed =
        placeholder()
            .relay(
                piece,
                _ -> {
                  if (close.portal()) {
                    sessionLog.transaction.portals.remove(close.name(), portal);
                    sessionLog.transaction.otherPortals.remove(close.name());
                  }
                });
    pipe.send(piece.frame(), memory.closing(close, closed));
  }

  /**
   * For a request that most likely fails, or finds the empty portal that a failed Bind has left. If
   * not, something has gone unrecorded.
   */
  private void passUnknown(OutgoingMessage piece, String cause) {
    pipe.send(
        piece.frame(),
        placeholder()
            .relay(
                piece,
                reply -> {
                  if (reply.type() != 'I') {
                    sessionLog.gap(cause);
                  }
                }));
  }

  private void passUnrecorded(OutgoingMessage piece, String cause) {
    passUnrecorded(piece, cause, _ -> true);
  }

  private void passUnrecorded(OutgoingMessage piece, String cause, Predicate<Frame> shown) {
    sessionLog.gap(cause);
    probes.forget();
    pipe.send(
        piece.frame(),
        reply -> {
          if (shown.test(reply)) {
            ready(piece, reply.type() == 'E' ? piece.placed(reply) : reply);
          }
        });
  }
}
