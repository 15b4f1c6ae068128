package reprise.postgres.proxy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Wire;
import reprise.postgres.raw.Exchange;
import reprise.postgres.server.Pipe;
import reprise.postgres.text.Sql;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;

/**
 * Stands between a recorded session's client and its server. It lets one statement or {@link Batch}
 * through at a time, so that it always knows the state of the transaction that it sends a probe
 * into.
 */
final class Tap {
  static final Piece OWN_SYNC = new Piece(Frontend.Signal.SYNC, Piece.Audience.PROXY);

  static final String RULE_ANSWERED = "a simple query wrote to a table whose rules return rows";
  private static final Prepared UNKNOWN_TEXT = new Prepared(new Sql("", false), List.of(), false);
  private static final Set<String> USE_A_CURSOR = Tokens.words("fetch move close");
  private static final Piece CLIENT_SYNC = new Piece(Frontend.Signal.SYNC, Piece.Audience.CLIENT);
  private static final Piece FLUSH = new Piece(Frontend.Signal.FLUSH, Piece.Audience.PROXY);

  final Recording recording;

  /** Whether it is from before the capture's first snapshot. */
  final boolean early;

  final Pipe pipe;
  final Probes probes;
  final Pipeline pipeline;
  final Diary diary;
  final SessionMemory memory;
  final Secrets secrets;
  final Batch batch = new Batch(this);

  final TemporaryDraws temporaryDraws = new TemporaryDraws();
  final ReportedSettings reported;

  /** Cancels what the server is running for this session. */
  final Runnable interrupt;

  /** The session's latest value from each sequence. */
  final Map<Long, Draws.Last> lastDrawn = new HashMap<>(0);

  /** A probe that waits to be told whether the client's next message allows it. */
  @Nullable Consumer<Boolean> undecided;

  /** The query whose snapshot is being pinned. */
  @Nullable Pin binding;

  /** The try of a query that the next Bind repeats. */
  @Nullable Pin repeated;

  /** The last of the statements whose replies are due. */
  @Nullable Execution running;

  /** Whether the message that is being taken is a Bind whose Execute does not come next. */
  boolean bindsForLater;

  long statementsSent;

  private final Wire client;
  private final long session;
  private final String user;
  private final SetBacks setBacks;
  private final PendingCancel cancel;
  private final CopySyncs copySyncs;
  private final HeldSettings settings;
  private final ArrayDeque<Piece> restated = new ArrayDeque<>();
  private @Nullable Restatement restatement;
  private @Nullable Execution parsed;
  private @Nullable Frame heldTag;
  private @Nullable List<Frame> heldNotices;

  private Piece lastSync = CLIENT_SYNC;
  private long process;
  private boolean flushed;

  private boolean timeoutKnown;
  private boolean sawTheEnd;

  /** Whether a statement from PREPARE may write to a table whose rules return rows. */
  private boolean preparedAnswers;

  /** The Query that is being taken, if it can be read. */
  private @Nullable SimpleQuery taking;

  Tap(
      Recording recording,
      Pipe pipe,
      Probes probes,
      Wire client,
      long session,
      String user,
      SessionMemory memory,
      ReportedSettings reported,
      PendingCancel cancel,
      Runnable interrupt) {
    this.interrupt = interrupt;
    this.recording = recording;
    this.pipe = pipe;
    this.client = client;
    this.session = session;
    this.user = user;
    early = recording.early;
    diary = new Diary(recording, early ? session | Exchange.EARLY_SESSION : session, () -> running);
    this.memory = memory;
    this.reported = reported;
    this.cancel = cancel;
    this.probes = probes;
    pipeline = new Pipeline(pipe);
    setBacks = new SetBacks(recording);
    copySyncs = new CopySyncs(pipe);
    settings = new HeldSettings(reported);
    secrets = new Secrets(recording.shapes, recording.exposures, memory);
  }

  /** Whether a client's message of this type may go next. */
  boolean isReadyFor(char type) {
    return pipe.isCopyingIn() || (!isRestating() && mayTake(type));
  }

  /**
   * Sends what is left of a restated query. Ahead of a cancel, it only ends one that has failed or
   * run.
   */
  void proceed() {
    while (isRestating()
        && mayTake(restated.isEmpty() ? 'Q' : restated.getFirst().frame().type())) {
      if (restatement != null && restated.isEmpty() && restatement.isOver()) {
        restatement = null;
        memory.forgetUnnamed();
        diary.transaction.portals.computeIfPresent("", (_, it) -> it.isRestated() ? null : it);
        showTag();
        settings.release(client);
        client.send(new Backend.Ready(pipe.status()));
      } else if (cancel.isOnItsWay() && (restatement == null || !restatement.hasFailed())) {
        break;
      } else if (restatement == null || !restated.isEmpty()) {
        take(restated.removeFirst());
      } else {
        restated.addAll(restatement.proceed());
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
    if (isQuiet() && pipe.isIdle() && !diary.isEnding()) {
      diary.silent = true;
      pipe.send(Frontend.Signal.SYNC, Pipe.muted(_ -> diary.silent = false));
    }
  }

  boolean isUndecided() {
    return undecided != null;
  }

  /** Says whether the client's next message allows the probe that waits for it, if any does. */
  void foresee(boolean allows) {
    Consumer<Boolean> probe = undecided;
    undecided = null;
    if (probe != null) {
      probe.accept(allows);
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
  void noteProcess(long now) {
    if (!recording.pooler.keepsProcess(session, process, now)) {
      recording.gap(
          "a pooler shares its server connections between sessions: give Reprise the server's own"
              + " address");
    }
    process = now;
  }

  /** Whether the gateway may open a transaction block of its own. */
  boolean mayOpenBlock() {
    return !recording.hazards.pooled() || recording.pooler.allowsBlocksOf(user);
  }

  void notePrepare(String text) {
    setBacks.prepared(Tokens.of(text));
    preparedAnswers |= SimpleQuery.mayWriteTo(text, recording.hazards.answering());
  }

  /** Whether nothing is under way, so that the session can go on without its tap. */
  boolean isQuiet() {
    return !isRestating() && pipe.isSettled() && !copySyncs.isSkipping();
  }

  /** Whether its open transaction has written, or runs a statement that may. */
  boolean isWriting() {
    return diary.transaction.hasWritten() || (running != null && running.verb() != Verb.QUERY);
  }

  /** Takes a message that no request waits for. Returns false if it goes to the client. */
  boolean claims(Frame reply) {
    if (reply.type() == 'N') {
      if (heldNotices != null) {
        return heldNotices.add(reply.copy());
      }
      diary.noticed(reply);
    }
    return copySyncs.claims(reply)
        || (restatement != null && reply.type() == 'S' && settings.holds(reply));
  }

  /** Runs a query again, with the Sync or Flush that the client may have sent behind it. */
  void repeat(List<Piece> pieces) {
    restated.addFirst(pipe.awaitsReady() ? lastSync : FLUSH);
    pieces.reversed().forEach(restated::addFirst);
  }

  boolean probeWouldBeginPipeline() {
    return !diary.inBlock && !pipeline.hasBegun() && running == null;
  }

  /** {@code query} is set for a Query that can be read. */
  void take(Frame frame, @Nullable SimpleQuery query) {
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
    memory.closeLeftovers(frame, pipe, () -> stray().relay(OWN_SYNC, _ -> {}));
    taking = query;
    take(new Piece(frame, Piece.Audience.CLIENT));
    taking = null;
  }

  /** The session has ended, or else goes on unrecorded. */
  void leave(boolean ended) {
    Execution unanswered = running != null || binding == null ? running : binding.execution;
    if (unanswered != null) {
      unanswered.lose();
    }
    setBacks.undone();
    diary.close(ended);
  }

  /** Stands for a request that is no statement, so that its failure is recorded. */
  Execution stray() {
    return new Execution(this, UNKNOWN_TEXT);
  }

  void show(Piece piece, Frame frame) {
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
      heldNotices.forEach(diary::noticed);
      heldNotices.forEach(client::forward);
      dropNotices();
    }
    heldTag = null;
    setBacks.undone();
    // A cancel may also hit the rollback that follows a query's error.
    if (restatement == null || !restatement.hasFailed()) {
      client.forward(error);
    }
    if (restatement != null) {
      restatement.fail();
    }
    copySyncs.failed(restatement != null, reply -> ready(OWN_SYNC, reply));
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

  @Nullable Prepared statement(String name) {
    return memory.statement(name);
  }

  /** Whether a command names a statement or a portal that messages made, which a replay lacks. */
  boolean namesWhatMessagesMade(Tokens sql) {
    if (sql.is(0, "execute")) {
      return !sql.name(1).isEmpty() && memory.statement(sql.name(1)) != null;
    }
    String cursor = sql.isAny(0, USE_A_CURSOR) ? sql.name(sql.find(0, Set.of(";")) - 1) : "";
    OpenTransaction open = diary.transaction;
    return !cursor.isEmpty() && (open.portal(cursor) != null || open.otherPortals.contains(cursor));
  }

  void release(Execution execution) {
    binding = binding != null && binding.execution == execution ? null : binding;
    running = running == execution ? null : running;
  }

  /** Learns from a command's tag what it did to the session. */
  void tagged(Shapes.Shape shape, String tag, Exchange exchange) {
    copySyncs.succeeded();
    memory.tagged(tag, shape.tokens());
    diary.tagged(shape, tag, exchange);
    setBacks.tagged(shape, tag);
    if (tag.equals("DEALLOCATE ALL") || tag.equals("DISCARD ALL")) {
      probes.forget();
    }
  }

  /** Takes the reply to a Sync or a Query. */
  void ready(Piece piece, Frame frame) {
    if (frame.type() == 'E') {
      showError(frame);
      diary.commitFailed(frame);
      return;
    }
    if (piece.shows(frame) && restated.isEmpty()) {
      showTag();
      client.forward(frame);
    }
    if (frame.type() == 'Z') {
      diary.ready(pipe.status());
      setBacks.ready(pipe.status());
      if (diary.inBlock && !mayOpenBlock()) {
        recording.pooler.sawBlockOf(user);
      }
    }
  }

  boolean isRestating() {
    return restatement != null || !restated.isEmpty();
  }

  private boolean mayTake(char type) {
    if (pipe.awaitsReady() || pipe.isCopyingIn()) {
      return false;
    }
    if (binding != null) {
      if (!binding.mayRunAhead() || type == 'D' || type == 'E') {
        return binding.mayRunAhead();
      }
    } else if (running == null) {
      // An error that is still on its way would make the server skip a Query.
      if (type != 'Q' || pipe.isAnswered()) {
        return true;
      }
    } else if (running.verb() == Verb.COPY) {
      return false;
    } else if (type == 'S' || type == 'H') {
      return true;
    }
    if (!flushed) {
      flushed = true;
      pipe.flush();
    }
    return false;
  }

  private void take(Piece piece) {
    boolean asked = piece.audience() == Piece.Audience.CLIENT;
    if ((asked || piece.isOfAQuery()) && cancel.strikes(piece.frame())) {
      cancel.fail(stray().relay(OWN_SYNC, _ -> {}));
      if (piece.frame().type() == 'Q') {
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

  private void route(Piece piece) {
    Frame frame = piece.frame();
    Execution justParsed = parsed;
    parsed = null;
    flushed = false;

    switch (pipe.isSkipping() && frame.type() != 'S' ? 0 : frame.type()) {
      case 'Q' -> query(piece);
      case 'P' -> parse(piece);
      case 'B' -> bind(piece, (Frontend.Bind) Frontend.parse(frame), justParsed);
      case 'D' -> {
        describe(piece, (Frontend.Describe) Frontend.parse(frame));
        parsed = justParsed;
      }
      case 'E' -> execute(piece, ((Frontend.Execute) Frontend.parse(frame)).portal());
      case 'C' -> close(piece, (Frontend.Close) Frontend.parse(frame));
      case 'S' -> {
        repeated = null;
        diary.syncing();
        lastSync = piece.audience() == Piece.Audience.CLIENT ? CLIENT_SYNC : piece;
        pipe.send(frame, reply -> ready(piece, reply));
        if (restatement != null) {
          restatement.sentLast();
        }
      }
      case 'X' -> {
        diary.terminating();
        pipe.send(frame, Pipe.UNHEARD);
      }
      case 'F' -> passUnrecorded(piece, "a client made a fast-path call, as for a large object");
      default -> pipe.send(frame, Pipe.UNHEARD);
    }
  }

  private void query(Piece piece) {
    if (restatement != null) {
      memory.noteSettings(restatement.current().sql.text());
      new Execution(this, restatement.current()).query(piece);
      restatement.sentLast();
      return;
    }
    SimpleQuery query = taking;
    if (query == null) {
      // It is malformed. The server answers it with an error, and goes on.
      stray().query(piece);
    } else if (query.mayAnswer || (query.mayExecute && preparedAnswers)) {
      preparedAnswers = true;
      // Only a Query gets the rows of a rule's SELECT.
      passUnrecorded(piece, RULE_ANSWERED);
    } else if (!mayOpenBlock() && Restatement.mayNeedOwnBlock(query, recording.shapes)) {
      passUnrecorded(
          piece,
          "a query of several statements needed a transaction block, which its user's pooler may"
              + " forbid: give Reprise the server's own address");
    } else if (query.canBeSplit) {
      restatement = new Restatement(this, query, reported);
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

  private void parse(Piece piece) {
    memory.leftovers = restatement != null;
    SessionMemory.Parsing parsing =
        restatement == null
            ? memory.parsing(piece.frame())
            : memory.parsing("", restatement.current());
    parsed = new Execution(this, parsing.prepared);
    parsed.parse(piece, parsing);
    // A pooler may answer a Parse by itself, and only an ASCII name is sure to keep its bytes.
    if (!recording.hazards.pooled()
        && parsed.keepsInferredTypes()
        && parsing.name.chars().allMatch(c -> c < 0x80)) {
      askForTypes(parsing);
    }
  }

  /** Right behind its Parse, which has taken the locks, a Describe has nothing to check again. */
  private void askForTypes(SessionMemory.Parsing parsing) {
    var own = new Piece(new Frontend.Describe(false, parsing.name), Piece.Audience.PROXY_MUTED);
    pipe.send(own.frame(), stray().relay(own, parsing.prepared::listParameters));
  }

  private void bind(Piece piece, Frontend.Bind bind, @Nullable Execution justParsed) {
    memory.noteSettings(bind);
    Prepared prepared = memory.statement(bind.statement());
    if (prepared == null) {
      pipe.send(
          piece.frame(),
          stray()
              .relay(
                  piece,
                  _ -> {
                    diary.transaction.portals.remove(bind.portal());
                    diary.transaction.otherPortals.add(bind.portal());
                    recording.gap("a client bound a statement that it had made with PREPARE");
                  }));
      return;
    }
    Execution execution =
        justParsed != null && justParsed.isOf(prepared)
            ? justParsed
            : new Execution(this, prepared);
    execution.bind(piece, bind, diary.transaction.portals.put(bind.portal(), execution));
  }

  private void describe(Piece piece, Frontend.Describe describe) {
    Execution portal = describe.portal() ? diary.transaction.portal(describe.name()) : null;
    if (portal != null && !portal.hasRun() && !diary.transaction.isAborted()) {
      portal.describe(piece);
    } else {
      Prepared statement = describe.portal() ? null : memory.statement(describe.name());
      pipe.send(piece.frame(), stray().relay(piece, reply -> described(statement, reply)));
    }
  }

  private void described(@Nullable Prepared statement, Frame reply) {
    if (statement != null) {
      statement.describeToClient(reply);
      diary.unrun.add(statement);
    }
  }

  private void execute(Piece piece, String name) {
    Execution portal = diary.transaction.portal(name);
    if (portal == null || (diary.transaction.isAborted() && !portal.shape.runsWhenAborted())) {
      binding = null;
      passUnknown(piece, "a client executed a cursor that it had made with DECLARE");
    } else {
      portal.execute(piece, name);
    }
  }

  private void close(Piece piece, Frontend.Close close) {
    Execution portal = diary.transaction.portals.get(close.name());
    Pipe.Listener closed =
        stray()
            .relay(
                piece,
                _ -> {
                  if (close.portal()) {
                    diary.transaction.portals.remove(close.name(), portal);
                    diary.transaction.otherPortals.remove(close.name());
                  }
                });
    pipe.send(piece.frame(), memory.closing(close, closed));
  }

  /**
   * For a request that most likely fails, or finds the empty portal that a failed Bind has left. If
   * not, something has gone unrecorded.
   */
  private void passUnknown(Piece piece, String cause) {
    pipe.send(
        piece.frame(),
        stray()
            .relay(
                piece,
                reply -> {
                  if (reply.type() != 'I') {
                    recording.gap(cause);
                  }
                }));
  }

  private void passUnrecorded(Piece piece, String cause) {
    recording.gap(cause);
    probes.forget();
    pipe.send(piece.frame(), reply -> ready(piece, reply));
  }
}
