package reprise.postgres.gateway.record;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.postgres.gateway.probe.Loss;
import reprise.postgres.gateway.probe.Samples;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.raw.Exchange;
import reprise.postgres.result.NoticeDigest;
import reprise.postgres.result.ResultDigest;
import reprise.postgres.result.Warnings;
import reprise.postgres.sql.text.Verb;

/** One session's records, and where its transactions begin and end among them. */
public final class SessionLog {
  /** The server may end an idle session, and free its locks, this long before its gateway hears. */
  private static final long UNHEARD_END_MICROS = 500_000;

  ProbedTransaction transaction;

  /** Whether a BEGIN is in force. The pipe's status tells that only after a Sync. */
  public boolean inBlock;

  /** Whether it was idle as the recording ended, and the server has not answered for it since. */
  boolean silent;

  final UnrunStatements unrun;

  private final Recording recording;
  private final long session;
  private final Supplier<@Nullable ProbedExecution> running;

  /** The last statement, kept until it is known whether its transaction ended with it. */
  private @Nullable Exchange last;

  private long statements;
  private long busySince = Long.MAX_VALUE;

  /** The same, for what it has done since it was last set aside. */
  private long unsplitSince = Long.MAX_VALUE;

  /** Whether the server has answered all that it has sent. */
  private boolean quiet;

  private long syncedAt;

  /** When it last did anything but passive reads, by the gateway's clock. */
  private long activeNanos;

  /** How many transactions had ended at the start of its latest statement with a snapshot. */
  private long seenEnded;

  /** The statements since its last transaction ended. */
  private int inTransaction;

  /** No later than when the server can have ended the session. */
  private long endsAfter;

  private boolean ending;

  /** How often its stream had dropped records when it began. */
  private final int drops;

  private @Nullable Loss loss;

  /** Those that have come since the last statement ended. */
  private long notices = NoticeDigest.NONE;

  private List<String> warnings = List.of();

  SessionLog(Recording recording, long session, Supplier<@Nullable ProbedExecution> running) {
    this.running = running;
    this.recording = recording;
    this.session = session;
    transaction = new ProbedTransaction(recording.replica);
    unrun = new UnrunStatements(recording, this);
    endsAfter = recording.now();
    drops = recording.drops();
    activeNanos = recording.env.nanoTime();
    recording.join(this);
  }

  /** The record must not change afterwards. */
  void append(Exchange exchange) {
    noteUnlessPassive(exchange);
    if (loss == null) {
      recording.append(exchange);
    }
  }

  /** For something that the client did, and that cannot be recorded. */
  public void gap(String cause) {
    gap(Loss.unrecordable(cause));
  }

  /** Ends the session's records, and disowns those of its open transaction. */
  public void gap(Loss why) {
    Exchange goodbye = newExchange(Exchange.Type.GOODBYE);
    recording.gapSince(why, busySince);
    goodbye.set(Exchange.Flag.NEAR_GAP, true);
    append(goodbye);
    loss = why;
  }

  /** Why the session must be greeted again before its records are of any use, if so. */
  public @Nullable Loss loss() {
    return loss != null || drops == recording.drops() ? loss : Loss.AFTER_DROP;
  }

  /** No later than the start of all that this session has yet to record of open transactions. */
  long busySince() {
    return loss == null ? busySince : Long.MAX_VALUE;
  }

  /** As {@link #busySince}, without the statements that it had run when it was set aside. */
  long unsplitSince(long now) {
    return busySince() == Long.MAX_VALUE
        ? Long.MAX_VALUE
        : Math.min(unsplitSince, Math.max(busySince, now - UNHEARD_END_MICROS));
  }

  /** Lets the order go on past a long transaction that has only read, between two statements. */
  void setAsideIfDue() {
    if (quiet
        && unsplitSince < recording.readersBefore()
        && (session & Exchange.EARLY_SESSION) == 0
        && transaction.hasOnlyRead()) {
      append(Exchange.stillOpen(session, recording.now()));
      unsplitSince = Long.MAX_VALUE;
    }
  }

  /** Whether a statement that goes now begins a transaction with no BEGIN. */
  boolean isAtFirstStatement() {
    return !inBlock && inTransaction == 0 && transaction.needsFirstProbe();
  }

  /** Only its passive reads may be ordered as if they ran beside each other. */
  boolean mayBorrow(Samples.Sample sample) {
    return sample.sentNanos() - activeNanos > 0
        && sample.snapshot().finished() >= seenEnded
        && recording.mayBeginAt(sample.start());
  }

  /** Has a read begin at an earlier probe. */
  void borrow(Samples.Sample sample, Exchange read) {
    read.start = sample.start();
    read.before = sample.snapshot();
    becomeBusy(read.start);
    transaction.parsing(read.start);
    recording.unprobedReads.increment();
  }

  private void noteUnlessPassive(Exchange record) {
    if (!record.is(Exchange.Flag.PASSIVE) || record.outcome.failed()) {
      activeNanos = recording.env.nanoTime();
    }
  }

  /** When the latest statement since a Sync ended, or 0 if there is none. */
  long lastEnd() {
    return last == null ? 0 : last.end;
  }

  Exchange newExchange(Exchange.Type type) {
    var exchange = new Exchange(type, session);
    exchange.start = recording.now();
    becomeBusy(exchange.start);
    return exchange;
  }

  private void becomeBusy(long since) {
    busySince = Math.min(busySince, since);
    unsplitSince = Math.min(unsplitSince, since);
    quiet = false;
  }

  CopyIn newCopy() {
    return new CopyIn(recording, session + "-" + statements + "-" + recording.now());
  }

  /** Learns from a command's tag what it did to the transaction. */
  void tagged(StatementShapes.Shape shape, String tag, Exchange exchange) {
    Verb verb = shape.verb();
    transaction.ran(shape);
    if (tag.equals("BEGIN") || tag.equals("START TRANSACTION")) {
      inBlock = true;
    } else if (verb.endsTransaction() || verb == Verb.TWO_PHASE) {
      inBlock = shape.chains();
      exchange.set(tag.equals("COMMIT") ? Exchange.Flag.COMMITS : Exchange.Flag.ROLLS_BACK, true);
    } else if (verb == Verb.ROLLBACK_TO) {
      transaction.setAborted(false);
    } else if (tag.equals("DECLARE CURSOR")) {
      transaction.portals.remove(shape.tokens().name(1));
    } else if (shape.commitsAtOnce()) {
      exchange.set(Exchange.Flag.COMMITS, true);
      exchange.closing = recording.now();
    }
    if (tag.equals("PREPARE TRANSACTION")) {
      exchange.set(Exchange.Flag.PREPARES, true);
    }
  }

  /** The recording ends while the session is busy. Others may have met its locks or commits. */
  void cutOff() {
    unrun.leave(busySince);
    ProbedExecution statement = running.get();
    if (statement != null && (statement.verb().commitsUnseen() || statement.verb().isProbed())) {
      appendLast();
      append(statement.standIn().unanswered());
    } else if (silent) {
      sayGoodbye(true);
    }
  }

  void noticed(Frame notice) {
    var report = (Backend.Report) Backend.parse(notice);
    notices = NoticeDigest.both(notices, NoticeDigest.of(report));
    warnings = Warnings.with(warnings, report);
  }

  /** The server's own, since this was last asked. */
  List<String> takeWarnings() {
    List<String> taken = warnings;
    warnings = List.of();
    return taken;
  }

  void finished(Exchange exchange) {
    appendLast();
    exchange.warnings = Warnings.both(exchange.warnings, takeWarnings());
    exchange.notices = notices;
    notices = NoticeDigest.NONE;
    if (exchange.type == Exchange.Type.STATEMENT) {
      exchange.number = ++statements;
    }
    exchange.end = exchange.end == 0 ? recording.now() : exchange.end;
    transaction.describe(exchange);
    if (transaction.metAPromotion() && loss == null) {
      gap(ReplicaClock.PROMOTED);
    }
    noteUnlessPassive(exchange);
    seenEnded = exchange.before == null ? seenEnded : exchange.before.finished();
    inTransaction++;
    last = exchange;
    if (exchange.is(Exchange.Flag.COMMITS) || exchange.is(Exchange.Flag.ROLLS_BACK)) {
      exchange.closing = Math.max(exchange.closing, exchange.start);
      endTransaction();
    }
  }

  /** Notes that a Sync goes to the server now. */
  void syncing() {
    syncedAt = recording.now();
  }

  /** Takes the error of a Sync. */
  void commitFailed(Frame error) {
    if (last != null) {
      Exchange commit = newExchange(Exchange.Type.STATEMENT);
      commit.start = Math.max(last.end, syncedAt);
      commit.statement = Statement.COMMIT;
      commit.outcome = ResultDigest.failure(error, 0);
      finished(commit);
    }
  }

  /** Takes a ReadyForQuery's status. A transaction with no BEGIN ends there. */
  void ready(char status) {
    inBlock = status != 'I';
    long atSync = notices;
    notices = NoticeDigest.NONE;
    List<String> warnedAtSync = takeWarnings();
    if (inBlock) {
      transaction.setAborted(status == 'E');
      appendLast();
      quiet = true;
      setAsideIfDue();
      return;
    }
    if (last != null) {
      boolean failed = last.outcome.failed();
      last.set(failed ? Exchange.Flag.ROLLS_BACK : Exchange.Flag.COMMITS, true);
      last.closing = Math.max(last.end, syncedAt);
      last.commitMillis = Math.clamp((recording.now() - last.closing) / 1000, 0, Integer.MAX_VALUE);
      last.commitNotices = atSync;
      last.commitWarnings = warnedAtSync;
    }
    endTransaction();
    unrun.flush();
    busySince = Long.MAX_VALUE;
    unsplitSince = Long.MAX_VALUE;
  }

  /** Notes that a Terminate goes to the server now. Only the first finds the session there. */
  void terminating() {
    if (!ending) {
      ending = true;
      endsAfter = recording.now();
      becomeBusy(endsAfter);
    }
  }

  /** Notes that the server has ended the session by itself, some time ago. */
  public void terminated() {
    ending = true;
  }

  /** A session that has not {@code ended} goes on unrecorded. */
  void close(boolean ended) {
    sayGoodbye(ended);
    recording.leave(this);
  }

  boolean isEnding() {
    return ending;
  }

  private void sayGoodbye(boolean ended) {
    unrun.leave(busySince);
    appendLast();
    Exchange goodbye = newExchange(Exchange.Type.GOODBYE);
    goodbye.closing = ended ? endsAfter : 0;
    append(goodbye);
  }

  private void endTransaction() {
    appendLast();
    if (inTransaction > 1) {
      activeNanos = recording.env.nanoTime();
    }
    inTransaction = 0;
    transaction = new ProbedTransaction(recording.replica);
  }

  private void appendLast() {
    if (last != null) {
      append(last);
      last = null;
    }
  }
}
