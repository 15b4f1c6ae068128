package reprise.postgres.gateway.record;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.pgwire.Backend;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.connection.Pipe;
import reprise.postgres.gateway.probe.Probes;
import reprise.postgres.gateway.probe.ReplicaProgress;
import reprise.postgres.gateway.probe.Samples;
import reprise.postgres.gateway.probe.SnapshotProbe;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.gateway.statement.ReadHistory;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.gateway.statement.TableSequences;
import reprise.postgres.gateway.wire.LargeRequests;
import reprise.postgres.gateway.wire.OutgoingMessage;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.result.ResultDigest;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** Runs one recorded statement between its probes, from its Bind to its last reply. */
public final class ProbedExecution {
  private static final String MAY_NOT_COMMIT = "2D000";

  final StatementShapes.Shape shape;
  final TimeLimit limit;
  private final SessionRecorder recorder;
  private final SessionLog sessionLog;
  private final Pipe pipe;
  private final ParsedStatement prepared;
  private final Transcript transcript;
  private final ProbeRules rules;
  private Exchange exchange;
  private long startedNanos;
  private @Nullable SequenceProbes draws;

  /** Whether the snapshot probes count its draws, and what the one ahead of it found. */
  private boolean tallies;

  private SnapshotProbe.@Nullable Tally tallyAhead;
  private @Nullable SnapshotPin pin;
  private @Nullable PlainRead read;
  private @Nullable PassiveRead passive;

  /** The latest from before its first message. */
  private Samples.@Nullable Sample sample;

  private @Nullable WithheldProbe withheld;

  private @Nullable ProbedExecution displaced;

  /** For a read, the last write ahead of it in its round trip. */
  private @Nullable ProbedExecution writeAhead;

  /**
   * A simple query's, which come only with its rows, after its notices and never with its error.
   */
  private @Nullable Frame heldColumns;

  /** Whether it began with the Parse of its statement. */
  private boolean parsed;

  private boolean bound;
  private boolean described;
  private boolean executed;
  private boolean spoilt;
  private boolean boundUnprobed;
  private long boundAfter;

  /** How many steps must succeed before it has: its tag, a Close, and a probe behind it. */
  private int stepsLeft;

  /** Whether it shares its round trip with others of a {@link PipelinedStatements}. */
  private boolean batched;

  /** Whether one of those comes behind it. */
  private boolean followed;

  ProbedExecution(SessionRecorder recorder, ParsedStatement prepared) {
    this.recorder = recorder;
    this.prepared = prepared;
    sessionLog = recorder.sessionLog;
    pipe = recorder.pipe;
    shape = recorder.recording.shapes.of(prepared);
    rules = new ProbeRules(shape, sessionLog, recorder.reported);
    batched = recorder.running != null;
    if (recorder.running != null) {
      recorder.running.followed = true;
    }
    transcript = new Transcript(prepared, shape);
    limit = new TimeLimit(recorder, () -> isUnderWay() || (pin != null && recorder.binding == pin));
    exchange = sessionLog.newExchange(Exchange.Type.STATEMENT);
    startedNanos = recorder.recording.env.nanoTime();
    sample = shape.reads() == null ? null : recorder.recording.samples.latest();
  }

  Verb verb() {
    return shape.verb();
  }

  Tokens tokens() {
    return shape.tokens();
  }

  /** What its portal's name stands for now. A Bind that failed has left an earlier one there. */
  @Nullable ProbedExecution portal() {
    return !spoilt ? this : displaced == null ? null : displaced.portal();
  }

  /** If so, its record is closed, and a later request's error is not its own. */
  boolean hasRun() {
    return executed;
  }

  boolean hasBorrowed() {
    return passive != null && passive.borrowed() != null;
  }

  /** Whether it or one ahead of it in its round trip may. */
  boolean mayWrite() {
    return !(shape.isPlainRead() || verb() == Verb.BEGIN) || writeAhead != null;
  }

  /** Whether it has been sent to run, and has not ended. */
  private boolean isUnderWay() {
    return stepsLeft > 0;
  }

  /** The one that stands for its round trip if no answer comes: others may meet a write's locks. */
  ProbedExecution standIn() {
    return Objects.requireNonNullElse(lastWrite(), this);
  }

  private @Nullable ProbedExecution lastWrite() {
    ProbedExecution write = verb() == Verb.DATA ? this : writeAhead;
    return write != null && write.isUnderWay() ? write : null;
  }

  /** Whether it is a part of a Query, or a fast-path call. */
  boolean isRestated() {
    return prepared.template != null || prepared.fastPath != null;
  }

  /** Whether the server infers types for its parameters that can outlast a migration. */
  boolean keepsInferredTypes() {
    return prepared.named
        && (shape.isOnRows() || tokens().is(0, "call"))
        && prepared.lacksTypes(tokens());
  }

  boolean isOf(ParsedStatement statement) {
    return prepared == statement;
  }

  /** Whether a simple query can go as it is: it needs no probe, or is bound to fail by itself. */
  boolean needsNoProbe() {
    // A Parse may have given any command that name, and such an EXECUTE is a gap.
    boolean unknown = tokens().is(0, "execute") && recorder.namesWhatMessagesMade(tokens());
    return !(rules.isProbed() || (rules.isProbedBehind() && sessionLog.inBlock))
        || (lacksArguments(prepared, shape) && isReadSurely())
        || unknown;
  }

  /** Whether a part of a Query has a parameter of its own. */
  static boolean lacksArguments(ParsedStatement part, StatementShapes.Shape shape) {
    return part.template != null && !part.template.statement().inline() && shape.wantsArguments();
  }

  /** Whether the server is sure to end its strings where the gateway does. */
  private boolean isReadSurely() {
    return recorder.reported.hasPlainBackslashes() || prepared.sql.text().indexOf('\\') < 0;
  }

  /**
   * Under REPEATABLE READ, Parse alone takes the transaction's snapshot. Outside a block the probe
   * waits, since the server would count it as a pipeline's first statement.
   */
  void parse(OutgoingMessage piece, SessionMemory.Parsing parsing) {
    parsed = true;
    if (tokens().is(0, "prepare")) {
      recorder.notePrepare(prepared.sql.text());
    }

    if (rules.isProbed() && shape.isOnRows() && sessionLog.transaction.needsFirstProbe()) {
      if (recorder.probeWouldBeginPipeline()) {
        sessionLog.transaction.parsing(exchange.start);
      } else {
        probe(piece, _ -> {});
      }
    }
    pipe.send(piece.frame(), parsing.then(relay(piece, _ -> parsed(piece))));
  }

  private void parsed(OutgoingMessage piece) {
    prepared.warnings = sessionLog.takeWarnings();
    if (piece.audience() == OutgoingMessage.Audience.CLIENT) {
      sessionLog.unrun.add(prepared);
    }
  }

  void bind(OutgoingMessage piece, Frontend.Bind bind, @Nullable ProbedExecution earlier) {
    displaced = earlier;
    exchange.arguments = bind.arguments();
    transcript.bound(bind);
    boundAfter = recorder.statementsSent;

    limit.sending();
    boundUnprobed = recorder.bindsForLater;
    if (boundUnprobed) {
      if (rules.isProbed() && !rules.mustComeFirst() && bindTakesASnapshot()) {
        sessionLog.transaction.parsing(exchange.start);
        if (shape.readsAtBind() && !isOnAReplica() && sessionLog.transaction.boundProbe == null) {
          sessionLog.transaction.boundProbe =
              new BoundProbe(recorder, exchange.start, failed(piece));
        }
      }
      pipe.send(piece.frame(), relay(piece, _ -> {}));
      return;
    }
    boolean probedBehind = shape.locksAsItReads();
    if (readsUnderOwnSnapshot()) {
      if (borrows()) {
        pipe.send(piece.frame(), relay(piece, _ -> {}));
        return;
      }
      // One that follows others with no round trip was let in as needing no pin.
      probedBehind =
          read == null
              ? isOnAReplica() || !shape.takesOwnSnapshots()
              : recorder.running == null && passive == null && read.needsAPin();
      // A conflict with recovery would end a session that waits for a pin, and not just its query.
      if (probedBehind && !isOnAReplica()) {
        pin = new SnapshotPin(recorder, this, exchange, piece, bind.portal());
        pin.start(piece);
        return;
      }
    }
    if (rules.isProbed() && !sessionLog.transaction.hasOneSnapshot() && bindTakesASnapshot()) {
      probeBefore(piece);
    }
    pipe.send(piece.frame(), relay(piece, _ -> {}));
    if (rules.isProbed() && !sessionLog.transaction.hasOneSnapshot() && probedBehind) {
      probe(piece, it -> exchange.bound = it.readCommitted() ? it.snapshot() : null);
      limit.listen();
    }
  }

  private boolean isOnAReplica() {
    return recorder.recording.replica != null;
  }

  private boolean readsUnderOwnSnapshot() {
    return rules.isProbed() && !sessionLog.transaction.hasOneSnapshot() && shape.readsAtBind();
  }

  /** Chooses how such a read goes. Returns whether it has another probe's snapshot ahead of it. */
  private boolean borrows() {
    ReadHistory history = shape.reads();
    if (history == null) {
      return false;
    }
    read =
        new PlainRead(
            recorder.recording,
            history,
            transcript.arguments(exchange),
            transcript.resultFormats());
    passive = PassiveRead.of(recorder, read, sample, exchange.start);
    sample = null;
    if (passive == null || passive.borrowed() == null) {
      return false;
    }
    sessionLog.borrow(passive.borrowed(), exchange);
    return true;
  }

  /** Whether a whole simple query is a read that needs no probe. If so, it must run as this one. */
  boolean goesPassively() {
    return shape.reads() != null
        && shape.reads().mayBePassive()
        && !needsNoProbe()
        && readsUnderOwnSnapshot()
        && borrows();
  }

  /** Whether its Bind makes a plan that the server keeps for the next one. */
  boolean plansOnce() {
    return parsed && exchange.arguments.isEmpty();
  }

  /**
   * Whether a part of a Query goes as a Query between its probes. The server sends a rule's rows to
   * nothing else, and a rule may be made at any time.
   */
  boolean isProbedAsAQuery() {
    return (shape.mayMeetRules() || shape.fetches() || prepared.fastPath != null)
        && !needsNoProbe()
        && (sessionLog.inBlock || recorder.mayOpenBlock());
  }

  void describe(OutgoingMessage piece) {
    described = true;
    pipe.send(
        piece.frame(),
        listener(
            piece,
            frame -> {
              prepared.describe(frame, recorder.recording.descriptions);
              if (shape.storesRows() && piece.audience() == OutgoingMessage.Audience.SIMPLE) {
                heldColumns = frame.copy();
              } else {
                recorder.show(piece, frame);
              }
            }));
  }

  void execute(OutgoingMessage piece, Frontend.Execute execute) {
    limit.sending();
    recorder.batch.executing();
    if (recorder.running != null) {
      batched = true;
      recorder.running.batched = true;
      recorder.running.followed = true;
      writeAhead = verb() == Verb.QUERY ? recorder.running.lastWrite() : null;
    }
    recorder.binding = null;
    recorder.running = this;
    if (executed) {
      long number = exchange.number;
      exchange = sessionLog.newExchange(Exchange.Type.MORE_ROWS);
      exchange.number = number;
      limit.restart();
      startedNanos = recorder.recording.env.nanoTime();
    } else {
      exchange.set(Exchange.Flag.BOUND_EARLY, boundAfter != recorder.statementsSent++);
      if (rules.isProbed() && !sessionLog.transaction.hasOneSnapshot()) {
        probeAheadOfExecute(piece);
      }
      if (prepared.result == null
          && !described
          && verb().isProbed()
          && !sessionLog.transaction.isAborted()) {
        describe(
            new OutgoingMessage(
                new Frontend.Describe(true, execute.portal()), OutgoingMessage.Audience.PROXY));
      }
    }
    executed = true;
    probeIfFirstToTakeASnapshot(piece);
    forgetPositions();
    boolean unprobed =
        passive != null
            && !(passive.probedBehind() || exchange.is(Exchange.Flag.BOUND_EARLY))
            && execute.maxRows() == 0;
    boolean due =
        rules.isProbed()
            || rules.isProbedBehind()
            || (sessionLog.transaction.owesProbe() && shape.keepsTransaction() && !shape.isEmpty());
    boolean probed = due && !unprobed;
    boolean maySuspend = probed && execute.maxRows() > 0 && mayReturnRows();
    tallies &= !(maySuspend || exchange.is(Exchange.Flag.BOUND_EARLY));
    probeDraws(piece);
    if (rules.isProbed() && rules.mustComeFirst()) {
      recorder.probes.markTransaction(failed(piece));
    }
    if (maySuspend) {
      recorder.probes.keepCommand(
          recorder.recording.hazards.sequences().countable(), failed(piece));
    } else {
      recorder.probes.endCommand();
    }
    boolean closes = piece.isOfAQuery() && verb() != Verb.COPY;
    stepsLeft = 1 + (closes ? 1 : 0) + (probed ? 1 : 0);
    pipe.send(piece.frame(), results(piece, probed));
    forgetWhatItDrops();
    if (verb() == Verb.COPY) {
      pipe.flush();
      return;
    }
    limit.listen();
    if (closes) {
      // A finished portal keeps its snapshot, and a Query leaves none behind. The Close ends the
      // executor, which may fail.
      pipe.send(new Frontend.Close(true, execute.portal()), listener(piece, _ -> stepDone(piece)));
    }
    if (probed && !closes && shape.mayCommit() && !sessionLog.inBlock) {
      recorder.undecided = next -> probeAfterIf(next.hidesASnapshot(), piece);
    } else if (maySuspend && isUnderWay() && (draws != null || writesRows())) {
      withheld =
          new WithheldProbe(recorder, writesRows(), () -> probeAfter(piece), () -> stepDone(piece));
      recorder.undecided = this::foresee;
    } else if (probed) {
      probeAfter(piece);
    }
  }

  boolean withholdsProbe() {
    return withheld != null && !withheld.isDecided();
  }

  private void foresee(SessionRecorder.Next next) {
    if (withheld != null) {
      withheld.foresee(next);
    }
  }

  private boolean writesRows() {
    return verb() == Verb.DATA && shape.storesRows();
  }

  private boolean mayReturnRows() {
    return verb() == Verb.QUERY
        || shape.mayReturnWrittenRows()
        || shape.fetches()
        || (shape.isOnRows() && !tokens().isAny(0, Verb.CHANGES));
  }

  private void forgetWhatItDrops() {
    if (shape.mayDeallocate()) {
      recorder.probes.forget();
    } else if (shape.maySetBack() || tokens().is(0, "discard")) {
      recorder.probes.draws.forget();
    }
  }

  /** Behind a call that has committed, a probe would take the next transaction's first snapshot. */
  private void probeAfterIf(boolean harmless, OutgoingMessage piece) {
    if (harmless && isUnderWay()) {
      probeAfter(piece);
    } else if (isUnderWay()) {
      requireSameTransaction(false);
      stepDone(piece);
    }
  }

  /** Call it at both ends of the statement, since others draw meanwhile. */
  private void forgetPositions() {
    if (shape.maySetBack()) {
      recorder.recording.positions.setBack();
    }
  }

  private void probeDraws(OutgoingMessage piece) {
    boolean may = rules.isProbed() && !rules.mustComeFirst() && !isOnAReplica() && passive == null;
    List<Long> sequences =
        may ? recorder.temporaryDraws.around(shape, recorder.recording.shapes) : List.of();
    TableSequences ofTarget = may ? shape.ofTarget() : null;
    draws =
        sequences.isEmpty() && ofTarget == null
            ? null
            : new SequenceProbes(recorder, sequences, ofTarget);
    tallies &= sequences.equals(List.of(shape.loneDraw()));
    if (draws != null && !tallies) {
      draws.probeBefore(shape.listed(), failed(piece), limit::note);
      limit.listen();
    }
  }

  /** Sends a simple query as it is. If it {@code commitsItself}, it gets no block. */
  void query(OutgoingMessage piece, boolean commitsItself) {
    if (prepared.fastPath != null) {
      exchange.arguments = prepared.fastPath.bind().arguments();
      transcript.bound(prepared.fastPath.bind());
    }
    recorder.statementsSent++;
    recorder.running = this;
    if (commitsItself && !needsNoProbe() && !isOnAReplica()) {
      queryAndCommit(piece);
      return;
    }
    if (isProbedAsAQuery()) {
      queryBetweenProbes(piece);
      return;
    }
    stepsLeft = 1;
    if (sessionLog.inBlock) {
      probeIfFirstToTakeASnapshot(piece);
    }
    pipe.send(piece.frame(), results(piece, false));
    forgetWhatItDrops();
  }

  /** Records a command that needs no probe as if it had got this tag. */
  void assume(Frame tag) {
    recorder.statementsSent++;
    stepsLeft = 1;
    completed(SessionRecorder.OWN_SYNC, tag, false);
  }

  private void queryBetweenProbes(OutgoingMessage piece) {
    stepsLeft = 2;
    sessionLog.transaction.portals.remove("");
    var block = new WriteBlock(recorder);
    block.begin(failed(piece));
    boolean probedAhead = rules.isProbed() && !sessionLog.transaction.hasOneSnapshot();
    if ((!shape.sequences().isEmpty() || shape.ofTarget() != null)
        && !(probedAhead && mayTally())) {
      lockTables(piece);
    }
    if (probedAhead) {
      probeBefore(piece);
    }
    forgetPositions();
    probeDraws(piece);
    block.keepFromBeingSkipped();
    pipe.send(piece.frame(), results(piece, true));
    forgetWhatItDrops();
    probeAfter(piece);
    block.end();
  }

  /**
   * The Query ends the transaction that its probes have begun, so deferred triggers run under its
   * own text. No probe sees its draws, or a snapshot at its end.
   */
  private void queryAndCommit(OutgoingMessage piece) {
    stepsLeft = 2;
    recorder.bufferReplies();
    probeBefore(piece);
    recorder.probes.deferSnapshot(failed(piece));
    forgetPositions();
    pipe.send(piece.frame(), results(piece, true));
    forgetWhatItDrops();
    recorder.probes.deferredSnapshot(
        partsBehind(),
        _ -> {
          if (!spoilt) {
            sessionLog.gap("the probe behind a committed write failed, as at a late cancel");
            stepDone(piece);
          }
        },
        reading -> {
          requireSameTransaction(sessionLog.transaction.note(reading, exchange.start));
          endsAt(reading);
          exchange.after = null;
          stepDone(piece);
        });
    sessionLog.syncing();
    pipe.send(Frontend.Signal.SYNC, reply -> recorder.ready(SessionRecorder.OWN_SYNC, reply));
  }

  /** A Parse takes the locks that a probe needs. The statement itself will repeat its notices. */
  void lockTables(OutgoingMessage piece) {
    sessionLog.transaction.parsing(exchange.start);
    recorder.holdNotices();
    pipe.send(prepared.sql.parse("", List.of()), listener(piece, _ -> recorder.dropNotices()));
  }

  /** Takes what the client sends during COPY FROM. */
  void copy(Frame frame) {
    if (frame.type() == 'f' || frame.type() == 'X') {
      exchange.set(Exchange.Flag.ABANDONED, true);
    } else if (frame.type() == 'd') {
      transcript.copied(frame);
    }
  }

  /** Its record, if no answer comes in time. It goes on for its client. */
  Exchange unanswered() {
    var record = new Exchange(Exchange.Type.STATEMENT, exchange.session);
    record.start = exchange.start;
    record.arguments = exchange.arguments;
    record.end = recorder.recording.now();
    record.set(Exchange.Flag.ABANDONED, true);
    Outcome outcome = OutcomeBuilder.failed("08006", "", micros());
    transcript.complete(
        record, outcome, recorder.secrets.follow(shape, transcript.values(record), outcome));
    return record;
  }

  /** The server went away before it had answered. */
  void lose() {
    exchange.type = Exchange.Type.STATEMENT;
    exchange.set(Exchange.Flag.ABANDONED, true);
    finish(OutcomeBuilder.failed("08006", "the connection was lost", micros()));
  }

  /**
   * Passes a request's replies to the client, and lets {@code seen} look at those without error.
   */
  Pipe.Listener relay(OutgoingMessage piece, Consumer<Frame> seen) {
    return listener(
        piece,
        frame -> {
          seen.accept(frame);
          recorder.show(piece, frame);
        });
  }

  private Pipe.Listener listener(OutgoingMessage piece, Consumer<Frame> replies) {
    return new Pipe.Listener() {
      @Override
      public void reply(Frame frame) {
        if (frame.type() != 'E') {
          if (frame.type() == '2') {
            bound = true;
            displaced = null;
          }
          replies.accept(frame);

        } else {
          failed(piece).accept(frame);
        }
      }

      @Override
      public void rest(Frame part) {
        transcript.addRest(part);
      }

      @Override
      public void skipped() {
        spoilt |= !bound;
        end();
        executed &= exchange.number != 0;
      }

      @Override
      public boolean mutesNotices() {
        return piece.mutesNotices();
      }
    };
  }

  private void probeIfFirstToTakeASnapshot(OutgoingMessage piece) {
    if (rules.fixesSnapshotUnprobed()) {
      probe(piece, _ -> {});
    }
  }

  private boolean bindTakesASnapshot() {
    return shape.mayBeAnalysed() || !exchange.arguments.isEmpty();
  }

  /**
   * Behind an unprobed Bind, only a write is sure to take its snapshot later than this probe. A
   * query has a {@link BoundProbe}.
   */
  private void probeAheadOfExecute(OutgoingMessage piece) {
    if (!bindTakesASnapshot() || (boundUnprobed && tokens().isAny(0, Verb.CHANGES))) {
      probeBefore(piece);
    } else if (boundUnprobed && !rules.mustComeFirst()) {
      BoundProbe ahead = sessionLog.transaction.boundProbe;
      if (ahead == null || !ahead.isAheadOfFirstStatement()) {
        probe(piece, _ -> {});
        return;
      }
      ahead.run(failed(piece));
      probe(
          piece,
          reading -> {
            if (reading.readCommitted()) {
              ahead.begin(exchange);
            }
          });
    }
  }

  void probeBefore(OutgoingMessage piece) {
    if (rules.mustComeFirst()) {
      return;
    }
    long start = recorder.recording.now();
    tallies = mayTally();
    probe(
        piece,
        tallies ? SnapshotProbe.AHEAD_OF_DRAWS : 0,
        reading -> {
          tallyAhead = reading.tally();
          if (reading.readCommitted()) {
            exchange.start = start;
            exchange.before = reading.snapshot();
          }
        });
    limit.listen();
  }

  private boolean mayTally() {
    return shape.loneDraw() != 0
        && !isOnAReplica()
        && recorder.probes.draws.mayTally(shape.loneDraw());
  }

  private void probeAfter(OutgoingMessage piece) {
    List<Exchange.Draw> drawn =
        draws == null || tallies ? List.of() : draws.probeAfter(tokens(), failed(piece));
    if (shape.mayWriteAtCommit()) {
      recorder.probes.assignXid(failed(piece));
    }
    if (rules.mustComeFirst()) {
      recorder.probes.isMarkedTransaction(failed(piece), this::requireSameTransaction);
    }
    probe(
        piece,
        partsBehind() | (tallies ? SnapshotProbe.BEHIND_DRAWS : 0),
        reading -> {
          exchange.draws = drawn;
          if (draws != null) {
            if (tallyAhead != null && reading.tally() != null) {
              exchange.draws = draws.between(tallyAhead, reading.tally());
            }
            draws.describeBounds(exchange);
          }
          if (!shape.fetches()) {
            endsAt(reading);
          }
          stepDone(piece);
        });
  }

  private int partsBehind() {
    return SnapshotProbe.TIMEOUT
        | SnapshotProbe.LOG
        | (shape.mayReturnWrittenRows() ? SnapshotProbe.STYLE : 0);
  }

  /** Takes a probe from after the statement had all its locks and snapshots. */
  private void endsAt(Probes.Reading reading) {
    exchange.after = reading.readCommitted() ? reading.snapshot() : null;
    exchange.end = reading.snapshot().clock();
    if (read != null && pin == null && passive == null) {
      Snapshot before = exchange.before;
      exchange.set(
          Exchange.Flag.PINNED,
          before == null || before.finished() == reading.snapshot().finished());
    }
    exchange.set(Exchange.Flag.ROUNDS_FLOATS, reading.style().roundsFloats());
    exchange.set(Exchange.Flag.ABBREVIATES_ZONES, reading.style().abbreviatesZones());
  }

  void probe(OutgoingMessage piece, Consumer<Probes.Reading> found) {
    probe(piece, 0, found);
  }

  /** As {@link Probes#snapshot}. It adds the parts whose last answers may be out of date. */
  private void probe(OutgoingMessage piece, int parts, Consumer<Probes.Reading> found) {
    boolean mayBeFirst = sessionLog.transaction.needsFirstProbe() || !shape.isOnRows();
    if (recorder.recording.hazards.pooled() && sessionLog.transaction.needsFirstProbe()) {
      recorder.probes.process(failed(piece), recorder::noteProcess);
    }
    long start = sessionLog.transaction.probing(recorder.recording.now());
    long sentNanos = recorder.recording.env.nanoTime();
    recorder.recording.samples.asking(sentNanos);
    recorder.probes.snapshot(
        recorder.recording,
        parts
            | (mayBeFirst ? SnapshotProbe.TRANSACTION : 0)
            | (mayBeFirst || recorder.mayTimeOut() ? SnapshotProbe.TIMEOUT : 0),
        shape.loneDraw(),
        failed(piece),
        reading -> {
          requireSameTransaction(sessionLog.transaction.note(reading, start));
          limit.note(reading.timing());
          if (reading.readCommitted()) {
            recorder.recording.samples.add(
                new Samples.Sample(reading.snapshot(), sentNanos, start));
          }
          found.accept(reading);
        });
  }

  private void requireSameTransaction(boolean same) {
    if (!same && (tokens().is(0, "call") || tokens().is(0, "do"))) {
      exchange.set(Exchange.Flag.COMMITS_INSIDE, true);
    } else if (!same) {
      recorder.sessionLog.gap("a procedure committed inside its call, or hid whether it did");
    }
  }

  private Pipe.Listener results(OutgoingMessage piece, boolean probed) {
    recorder.sqlMade.follow(tokens());
    if (!sessionLog.transaction.isAborted() && recorder.namesWhatMessagesMade(tokens())) {
      recorder.sessionLog.gap(
          "a client's SQL named a statement or portal that it had made with Parse or Bind");
    }
    return listener(
        piece,
        frame -> {
          if (heldColumns != null) {
            recorder.show(piece, heldColumns);
            heldColumns = null;
          }
          switch (frame.type()) {
            case 'Z' -> {
              // Behind a probe, a Sync is still to be answered.
              if (!probed) {
                recorder.ready(piece, frame);
              }
            }
            case 'C', 'I', 's' -> completed(piece, frame, probed);
            case 'V' -> {
              transcript.add(frame);
              recorder.show(piece, frame);
              stepDone(piece);
            }
            case 'T' -> {
              if (tokens().isAny(0, Verb.CHANGES) && !tokens().has("returning")) {
                recorder.sessionLog.gap(SessionRecorder.RULE_ANSWERED);
              }
              prepared.describe(frame, recorder.recording.descriptions);
              transcript.noteFormats();
              recorder.show(piece, frame);
            }
            default -> {
              if (frame.type() == 'G') {
                transcript.copying(sessionLog.newCopy());
              }
              transcript.add(frame);
              recorder.show(piece, frame);
            }
          }
        });
  }

  /** The tag waits for the last probe, so that the client never gets both it and an error. */
  private void completed(OutgoingMessage piece, Frame frame, boolean probed) {
    transcript.add(frame);
    exchange.set(Exchange.Flag.SUSPENDED, frame.type() == 's');
    if (frame.type() == 'C') {
      recorder.tagged(shape, Fields.string(frame.body()), exchange);
    }
    if (frame.type() != 's' && recorder.running == this) {
      recorder.probes.endCommand();
    }
    if (piece.shows(frame)) {
      recorder.holdTag(frame);
    }
    limit.stop();
    if (probed && verb() == Verb.COPY) {
      probeAfter(piece);
      pipe.flush();
    }
    if (withheld != null) {
      withheld.answered(frame.type() == 's');
    }
    stepDone(piece);
  }

  private void stepDone(OutgoingMessage piece) {
    if (--stepsLeft > 0) {
      return;
    }
    if (!piece.last()) {
      recorder.showTag();
    }
    finish(transcript.success(micros()));
  }

  private void end() {
    stepsLeft = 0;
    withheld = null;
    writeAhead = null;
    limit.stop();
    recorder.release(this);
  }

  /** The server skips nothing behind a failed Query, so the probe there fails too. */
  Consumer<Frame> failed(OutgoingMessage piece) {
    return error -> {
      if (!(spoilt && isRestated())) {
        fail(piece, error);
      }
    };
  }

  void fail(OutgoingMessage piece, Frame reply) {
    spoilt = true;
    if (recorder.repeatsAfter(reply)) {
      end();
      return;
    }
    Frame error = limit.explain(reply);
    recorder.showError(piece.placed(error));
    if (exchange.type == Exchange.Type.MORE_ROWS) {
      exchange.type = Exchange.Type.STATEMENT;
      exchange.set(Exchange.Flag.ABANDONED, true);
    }
    Outcome outcome = ResultDigest.failure(error, micros());
    exchange.set(
        Exchange.Flag.ONLY_A_STANDBY_REFUSES,
        isOnAReplica() && ReplicaProgress.isOnlyAStandbys((Backend.Report) Backend.parse(error)));
    transcript.stale =
        outcome.sqlState().equals("0A000")
            && "RevalidateCachedQuery"
                .equals(((Backend.Report) Backend.parse(error)).fields().get('R'));
    if (bound && executed && shape.mayCommit() && !sessionLog.inBlock) {
      // The server skips the probe that would tell.
      requireSameTransaction(outcome.sqlState().equals(MAY_NOT_COMMIT));
    }
    if (shape.runsWhenAborted() && outcome.sqlState().equals(Probes.ABORTED)) {
      // Its portal is from before the failure. Bound afresh, as in a replay, it would run.
      end();
      recorder.placeholder().finish(outcome);
    } else {
      finish(outcome);
    }
  }

  private void finish(Outcome outcome) {
    forgetPositions();
    var arguments = transcript.values(exchange);
    transcript.complete(
        exchange,
        recorder.secrets.censor(shape, arguments, outcome),
        recorder.secrets.follow(shape, arguments, outcome));
    if (prepared.named && !recorder.reported.timeReading().equals(prepared.timeReading)) {
      prepared.timeReading = null;
      exchange.set(Exchange.Flag.PARSED_UNDER_OTHER_TIMES, true);
    }
    exchange.set(Exchange.Flag.PASSIVE, wasPassive(outcome));
    if (batched && !exchange.is(Exchange.Flag.BOUND_EARLY) && !exchange.is(Exchange.Flag.PASSIVE)) {
      exchange.start = batchedStart();
    }
    boolean unprobed = (batched && verb() == Verb.BEGIN) || (followed && passive != null);
    if (unprobed && exchange.end == 0 && !outcome.failed()) {
      // Its reply has waited for the statements behind it.
      exchange.end = exchange.start;
    }
    end();
    sessionLog.finished(exchange);
    if (read != null) {
      read.finished(
          exchange, pin != null || exchange.bound != null, pin == null ? 0 : pin.tripMicros);
    }
    if (exchange.is(Exchange.Flag.PASSIVE)) {
      exchange.after = null;
    }
    dropArguments();
  }

  /** With a probe of its own, one that has turned out to be no such read is like any other. */
  private boolean wasPassive(Outcome outcome) {
    return passive != null
        && (hasBorrowed()
            || (exchange.before != null
                && !(outcome.failed()
                    || sessionLog.transaction.hasWritten()
                    || exchange.is(Exchange.Flag.BOUND_EARLY))));
  }

  /** Its portal lasts until its transaction ends, and its message's room does not. */
  private void dropArguments() {
    Exchange recorded = exchange;
    exchange = new Exchange(recorded.type, recorded.session);
    exchange.number = recorded.number;
    exchange.start = recorded.start;
    pin = null;
    read = null;
    passive = null;
    tallies = false;
  }

  /** Whether its portal may keep a large message in memory. */
  boolean holdsAMessage() {
    return !exchange.arguments.isEmpty()
        || prepared.sql.text().length() > LargeRequests.WHOLE_BYTES;
  }

  /** A batch's replies come together, so only the server's clock tells its statements apart. */
  private long micros() {
    if (!batched) {
      return (recorder.recording.env.nanoTime() - startedNanos) / 1000;
    }
    return Math.max(
        0, (exchange.end == 0 ? recorder.recording.now() : exchange.end) - batchedStart());
  }

  private long batchedStart() {
    return Math.max(exchange.start, sessionLog.lastEnd());
  }
}
