package reprise.postgres.proxy;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Wire;
import reprise.postgres.raw.Exchange;
import reprise.postgres.server.Pipe;
import reprise.postgres.server.ResultDigest;
import reprise.postgres.text.Sql;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;

/**
 * Records one session. It lets one statement through at a time, so that it always knows the state
 * of the transaction that it sends a probe into.
 */
final class Tap {
  private static final Prepared UNKNOWN_TEXT = new Prepared(new Sql("", false), List.of(), false);
  private static final Piece CLIENT_SYNC = new Piece(Frontend.Signal.SYNC, Piece.Audience.CLIENT);
  private static final Piece FLUSH = new Piece(Frontend.Signal.FLUSH, Piece.Audience.PROXY);

  final Recording recording;
  final Pipe pipe;
  final Probes probes;
  OpenTransaction transaction = new OpenTransaction();

  /** Whether a BEGIN is in force. The pipe's status tells that only after a Sync. */
  boolean inBlock;

  /** The query whose snapshot is being pinned. */
  @Nullable Pin binding;

  /** The statement whose replies are due. */
  @Nullable Execution running;

  private final Wire client;
  private final long session;
  private final SessionMemory memory;
  private final ArrayDeque<Piece> restated = new ArrayDeque<>();
  private final Map<String, Execution> portals = new HashMap<>();
  private @Nullable Restatement restatement;
  private @Nullable Execution parsed;
  private @Nullable Frame heldTag;

  /** The last statement, kept until it is known whether its transaction ended with it. */
  private @Nullable Exchange last;

  private Piece lastSync = CLIENT_SYNC;
  private long statements;
  private long busySince = Long.MAX_VALUE;
  private long syncedAt;
  private boolean flushed;

  /** Whether the unnamed statement and portal are a restatement's. A Query would leave neither. */
  private boolean leftovers;

  Tap(Recording recording, Pipe pipe, Wire client, long session, SessionMemory memory) {
    this.recording = recording;
    this.pipe = pipe;
    this.client = client;
    this.session = session;
    this.memory = memory;
    probes = new Probes(pipe, recording);
    recording.join(this);
  }

  /** Sends what is left of a restated query. Returns whether a client's message may go next. */
  boolean isReadyFor(char type) {
    while (isRestating()
        && mayTake(restated.isEmpty() ? 'Q' : restated.getFirst().frame().type())) {
      if (restatement == null || !restated.isEmpty()) {
        take(restated.removeFirst());
      } else if (restatement.isOver()) {
        restatement = null;
        showTag();
        client.send(new Backend.Ready(pipe.status()));
      } else {
        restated.addAll(restatement.proceed());
      }
    }
    return pipe.isCopyingIn() || (!isRestating() && type != 0 && mayTake(type));
  }

  /** Whether nothing is under way, so that the session can go on without its tap. */
  boolean isQuiet() {
    return !isRestating() && pipe.isSettled();
  }

  /** Whether a Sync after the next statement would leave all earlier ones as they are. */
  boolean syncCommitsNothing() {
    return inBlock || last == null;
  }

  /** Runs a query again, with the Sync or Flush that the client may have sent behind it. */
  void repeat(List<Piece> pieces) {
    restated.addFirst(pipe.awaitsReady() ? lastSync : FLUSH);
    pieces.reversed().forEach(restated::addFirst);
  }

  void take(Frame frame) {
    if (pipe.isCopyingIn() && running != null) {
      running.copy(frame);
      pipe.send(frame, Pipe.UNHEARD);
      if (!pipe.isCopyingIn()) {
        pipe.flush();
      }
      return;
    }
    if (leftovers && "PBDE".indexOf(frame.type()) >= 0) {
      leftovers = false;
      pipe.send(new Frontend.Close(false, ""), Pipe.UNHEARD);
      pipe.send(new Frontend.Close(true, ""), Pipe.UNHEARD);
    }
    take(new Piece(frame, Piece.Audience.CLIENT));
  }

  /** The session has ended, or goes on unrecorded. */
  void leave() {
    Execution unanswered = running != null || binding == null ? running : binding.execution;
    if (unanswered != null) {
      unanswered.lose();
    }
    appendLast();
    recording.append(newExchange(Exchange.Type.GOODBYE));
    recording.leave(this);
  }

  /** No later than the start of all that this session has yet to record of open transactions. */
  long busySince() {
    return busySince;
  }

  long statements() {
    return statements;
  }

  Exchange newExchange(Exchange.Type type) {
    var exchange = new Exchange(type, session);
    exchange.start = recording.now();
    busySince = Math.min(busySince, exchange.start);
    return exchange;
  }

  CopyIn newCopy() {
    return new CopyIn(recording, session + "-" + statements);
  }

  /** Stands for a request that is no statement, so that its failure is recorded. */
  Execution stray() {
    return new Execution(this, UNKNOWN_TEXT);
  }

  static boolean chains(Tokens end) {
    return end.has("and", "chain");
  }

  void show(Piece piece, Frame frame) {
    if (piece.shows(frame)) {
      client.forward(frame);
    }
  }

  void showError(Frame error) {
    heldTag = null;
    client.forward(error);
    if (restatement != null) {
      restatement.fail();
    }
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

  void release(Execution execution) {
    binding = binding != null && binding.execution == execution ? null : binding;
    running = running == execution ? null : running;
  }

  /** Learns from a command's tag what it did to the session. */
  void tagged(Shapes.Shape shape, String tag, Exchange exchange) {
    Verb verb = shape.verb();
    if (tag.equals("BEGIN") || tag.equals("START TRANSACTION")) {
      inBlock = true;
    } else if (verb.endsTransaction()) {
      inBlock = chains(shape.tokens());
      exchange.set(tag.equals("COMMIT") ? Exchange.Flag.COMMITS : Exchange.Flag.ROLLS_BACK, true);
    } else if (verb == Verb.ROLLBACK_TO) {
      transaction.setAborted(false);
    } else if (verb == Verb.TWO_PHASE) {
      recording.gap("a client used two-phase commit, which cannot be recorded");
    } else if (tag.equals("DEALLOCATE ALL") || tag.equals("DISCARD ALL")) {
      probes.forget();
    }
    if (tag.equals("VACUUM") || tag.equals("DISCARD ALL")) {
      // These commit at once, even in a pipeline.
      exchange.set(Exchange.Flag.COMMITS, true);
      exchange.closing = recording.now();
    }
  }

  void finished(Exchange exchange) {
    appendLast();
    if (exchange.type == Exchange.Type.STATEMENT) {
      exchange.number = ++statements;
    }
    exchange.end = exchange.end == 0 ? recording.now() : exchange.end;
    transaction.describe(exchange);
    last = exchange;
    if (exchange.is(Exchange.Flag.COMMITS) || exchange.is(Exchange.Flag.ROLLS_BACK)) {
      exchange.closing = Math.max(exchange.closing, exchange.start);
      endTransaction();
    }
  }

  /** Takes the reply to a Sync or a Query. A transaction with no BEGIN ends there. */
  void ready(Piece piece, Frame frame) {
    if (frame.type() == 'E') {
      showError(frame);
      if (last != null) {
        Exchange commit = newExchange(Exchange.Type.STATEMENT);
        commit.start = Math.max(last.end, syncedAt);
        commit.statement = Statement.COMMIT;
        commit.outcome = ResultDigest.failure(frame, 0);
        finished(commit);
      }
      return;
    }
    if (piece.shows(frame) && restated.isEmpty()) {
      showTag();
      client.forward(frame);
    }
    if (frame.type() != 'Z') {
      return;
    }
    inBlock = pipe.status() != 'I';
    if (inBlock) {
      transaction.setAborted(pipe.status() == 'E');
      appendLast();
      return;
    }
    if (last != null) {
      boolean failed = last.outcome.failed();
      last.set(failed ? Exchange.Flag.ROLLS_BACK : Exchange.Flag.COMMITS, true);
      last.closing = Math.max(last.end, syncedAt);
    }
    endTransaction();
    busySince = Long.MAX_VALUE;
  }

  private boolean isRestating() {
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
        syncedAt = recording.now();
        lastSync = piece.audience() == Piece.Audience.CLIENT ? CLIENT_SYNC : piece;
        pipe.send(frame, reply -> ready(piece, reply));
      }
      case 'F' -> passUnrecorded(piece, "a client made a fast-path call, as for a large object");
      default -> pipe.send(frame, Pipe.UNHEARD);
    }
  }

  private void query(Piece piece) {
    if (restatement != null) {
      memory.noteSettings(restatement.current().sql.text());
      new Execution(this, restatement.current()).query(piece);
      return;
    }
    var query = new SimpleQuery(Sql.read(piece.frame().body()));
    if (query.canBeSplit(memory)) {
      restatement = new Restatement(this, query, memory);
    } else {
      passUnrecorded(
          piece,
          "a query of several statements could not be split: it has two-phase commit, strings that"
              + " are not standard, or a change of encoding");
    }
  }

  private void parse(Piece piece) {
    leftovers = restatement != null;
    SessionMemory.Parsing parsing =
        restatement == null
            ? memory.parsing(piece.frame())
            : memory.parsing("", restatement.current());
    parsed = new Execution(this, parsing.prepared);
    parsed.parse(piece, parsing);
  }

  private void bind(Piece piece, Frontend.Bind bind, @Nullable Execution justParsed) {
    Prepared prepared = memory.statement(bind.statement());
    if (prepared == null) {
      portals.remove(bind.portal());
      passUnknown(piece, "a client bound a statement that it had made with PREPARE");
      return;
    }
    Execution execution =
        justParsed != null && justParsed.isOf(prepared)
            ? justParsed
            : new Execution(this, prepared);
    portals.put(bind.portal(), execution);
    execution.bind(piece, bind);
  }

  private void describe(Piece piece, Frontend.Describe describe) {
    Execution portal = describe.portal() ? portals.get(describe.name()) : null;
    if (portal != null && !portal.isSpoilt()) {
      portal.describe(piece);
    } else {
      pipe.send(piece.frame(), stray().relay(piece, _ -> {}));
    }
  }

  private void execute(Piece piece, String name) {
    Execution portal = portals.get(name);
    if (portal == null || portal.isSpoilt()) {
      binding = null;
      passUnknown(piece, "a client executed a cursor that it had made with DECLARE");
    } else {
      portal.execute(piece, name);
    }
  }

  private void close(Piece piece, Frontend.Close close) {
    if (close.portal()) {
      portals.remove(close.name());
    }
    pipe.send(piece.frame(), memory.closing(close, stray().relay(piece, _ -> {})));
  }

  /** For a request that most likely fails. If it does not, something has gone unrecorded. */
  private void passUnknown(Piece piece, String cause) {
    pipe.send(piece.frame(), stray().relay(piece, _ -> recording.gap(cause)));
  }

  private void passUnrecorded(Piece piece, String cause) {
    recording.gap(cause);
    probes.forget();
    pipe.send(piece.frame(), reply -> ready(piece, reply));
  }

  private void endTransaction() {
    appendLast();
    transaction = new OpenTransaction();
    portals.clear();
  }

  private void appendLast() {
    if (last != null) {
      recording.append(last);
      last = null;
    }
  }
}
