package reprise.postgres.order.session;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.model.Statement;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.PlainReads;
import reprise.postgres.analysis.footprint.ChangeOutline;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.generated.SearchPath;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.analysis.generated.WritingTransaction;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.directions.UnnamedPortals;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.Cursors;
import reprise.postgres.order.model.TouchSet;
import reprise.postgres.order.model.TransactionDraft;
import reprise.postgres.order.model.Withdrawal;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.TwoPhaseCommits;
import reprise.postgres.result.NoticeDigest;
import reprise.postgres.result.Warnings;
import reprise.postgres.sql.text.AccessMode;
import reprise.postgres.sql.text.PreparedTexts;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** Gathers a session's raw records into a whole transaction, and works out what each touched. */
final class Assembler {
  private static final Statement NO_STATEMENT = Statement.plain("");
  private static final Statement READ_ONLY = Statement.plain("SET TRANSACTION READ ONLY");

  /** A broken link, a shutdown or termination, and the timeouts of sessions and transactions. */
  private static final Pattern ENDS_SESSION = Pattern.compile("08.*|57P0.|25P0[34]");

  private final OpenSession session;
  private final TransactionDraft transaction;
  private final WritingTransaction writer;
  private final AccessModes modes;
  private final ArrayDeque<String> savepoints = new ArrayDeque<>();
  private final TouchSet deferred = new TouchSet();

  /** The rows that its cursors lock, which they do only as they are fetched. */
  private final TouchSet ofCursors = new TouchSet();

  private boolean aborted;

  private Assembler(OpenSession session, TransactionDraft transaction, WritingTransaction writer) {
    this.transaction = transaction;
    this.writer = writer;
    this.session = session;
    modes = session.modes != null ? session.modes : new AccessModes(session, transaction);
  }

  /**
   * Takes the client's pending records. If the last does not end them, they were rolled back. Null
   * if they leave nothing to replay.
   *
   * @param ended whether the session ended after them
   */
  static @Nullable CapturedTransaction assemble(
      Schema schema, SurvivingRows survivors, OpenSession session, boolean ended) {
    if (session.pending.isEmpty() && session.head == null) {
      return null;
    }
    var transaction = new TransactionDraft(session.client);
    transaction.head = session.head;
    transaction.endedUnheard = session.endedUnheard;
    CapturedTransaction whole;
    if (session.pending.isEmpty()) {
      transaction.block = true;
      transaction.closing = session.lastEnd;
      whole = transaction.freeze();
    } else {
      whole = assemble(schema, survivors, session, transaction, ended);
    }
    session.head = null;
    session.modes = null;
    return whole;
  }

  /**
   * Takes them as a part of a transaction that goes on. Null if they can wait for the rest, since
   * none has begun to read.
   */
  static @Nullable CapturedTransaction assemblePart(
      Schema schema, SurvivingRows survivors, OpenSession session) {
    Predicate<Exchange> reads =
        it ->
            session.head != null
                || it.before != null
                || schema.effects(it.statement.text()).verb().isProbed();
    if (session.pending.stream().noneMatch(reads)) {
      return null;
    }
    var draft = new TransactionDraft(session.client);
    draft.head = session.head;
    draft.continues = true;
    CapturedTransaction part = assemble(schema, survivors, session, draft, false);
    if (part != null && !part.actions.stream().allMatch(Assembler::onlyRead)) {
      throw new Withdrawal("a long transaction that seemed only to read ran code that does more");
    }
    session.head = part == null ? session.head : part.firstPart();
    return part;
  }

  private static boolean onlyRead(Action action) {
    return action.footprint.releases.isEmpty()
        && action.footprint.changes.isEmpty()
        && !(action.failed() || action.footprint.effects.notifies());
  }

  private static @Nullable CapturedTransaction assemble(
      Schema schema,
      SurvivingRows survivors,
      OpenSession session,
      TransactionDraft transaction,
      boolean ended) {
    List<Exchange> records = session.pending;
    Exchange last = records.getLast();
    transaction.committed = last.is(Exchange.Flag.COMMITS);

    transaction.closing = transaction.committed ? last.closing : last.start;
    if (last.is(Exchange.Flag.PREPARES)) {
      transaction.prepares = survivors.twoPhase.take(last);
      transaction.committed = transaction.prepares != null && transaction.prepares.commits();
      last.end = transaction.prepares == null ? last.end : transaction.prepares.preparedAt();
    }
    transaction.commitMillis = last.commitMillis;
    transaction.commitNotices = last.commitNotices;
    transaction.commitWarnings = last.commitWarnings;
    var statements = new ArrayList<Effects>(records.size());
    var ofTexts = new ArrayList<Effects>(records.size());
    var schemas = new ArrayList<Schema>(records.size());
    for (Exchange record : records) {
      transaction.xid = Math.max(transaction.xid, record.xid);
      transaction.oneSnapshot |= record.is(Exchange.Flag.ONE_SNAPSHOT);
      // The session's default isolation level has changed, and no probe saw the snapshot taken.
      transaction.doubtful |=
          transaction.oneSnapshot && records.getFirst().is(Exchange.Flag.PASSIVE);
      schemas.add(session.routines.follow(schema, record));
      ofTexts.add(schemas.getLast().effects(record.statement.text()));
      statements.add(ofTexts.getLast().in(record));
    }
    if (last.is(Exchange.Flag.PREPARES)
        && transaction.prepares == null
        && statements.stream().anyMatch(Assembler::maySet)) {
      // A plain rollback would undo its SETs.
      transaction.prepares = TwoPhaseCommits.Pair.orphan(last);
    }
    transaction.keepsSettings =
        transaction.continues || transaction.committed || transaction.prepares != null;
    // A command such as VACUUM may follow empty statements, and cannot run in a block.
    transaction.block =
        statements.getLast().verb().commitsUnseen()
            ? statements.stream().limit(records.size() - 1L).anyMatch(it -> it.command().size() > 0)
            : records.size() > 1;
    if (statements.getLast().verb() == Verb.TWO_PHASE && !last.is(Exchange.Flag.PREPARES)) {
      transaction.resolves = survivors.twoPhase.take(last);
    }
    if (last.is(Exchange.Flag.COMMITS_INSIDE)) {
      transaction.xid = 0;
    }
    transaction.block |= transaction.continues || transaction.head != null;
    // Its code may catch the refusal of a write, whatever its session has set.
    transaction.block |= last.isOnAReplica() && statements.stream().anyMatch(Effects::mayWrite);
    session.routines.endTransaction(schema, transaction.committed);
    if (ended && ENDS_SESSION.matcher(last.outcome.sqlState()).matches()) {
      backdateLoss(session, transaction, records, statements.getLast().verb());
    }
    var writer =
        new WritingTransaction(survivors, transaction.xid, transaction.committed, statements);
    // The prelude drops transactions, and any SET with them.
    SearchPath path =
        EarlyTransactions.hasSession(session.client.id) ? new SearchPath("") : session.searchPath;
    writer.attribute(records, path, session.returnedRows);
    transaction.nests = writer.nests();
    var assembler = new Assembler(session, transaction, writer);
    Set<Exchange> fetchedLater = takeMoreRows(records);
    for (int i = 0; i < records.size(); i++) {
      Exchange record = records.get(i);
      if (record.type == Exchange.Type.STATEMENT) {
        assembler.add(schemas.get(i), ofTexts.get(i), record, fetchedLater.contains(record));
      }
    }
    if (transaction.continues) {
      session.modes = assembler.modes;
    } else {
      path.endTransaction(transaction.keepsSettings);
      session.origins.endTransaction();
    }
    transaction.mayHoldAdvisoryLocks = session.client.totals.advisoryLocks;
    transaction.followsDroppedSetting = session.droppedSetting;
    session.lastEnd = Math.max(last.end, transaction.closing);
    records.clear();
    transaction.deferred = assembler.deferred.toList();
    transaction.latestEnd = session.lag.latest(transaction.answered());
    if (transaction.resolves != null) {
      transaction.closing = Math.max(transaction.closing, transaction.resolves.preparedAt() + 1);
    }
    transaction.leftIdle = last.isAmidTransaction() && !last.outcome.failed();
    transaction.sessionEnded = ended;
    transaction.accessMode = last.isOnAReplica() ? AccessMode.READ_ONLY : transaction.accessMode;
    return transaction.calls.isEmpty()
            && (transaction.head == null || transaction.continues)
            && transaction.end == null
            && transaction.committingCall == null
        ? null
        : transaction.freeze();
  }

  private static boolean maySet(Effects statement) {
    return statement.setCommand().isPresent()
        || statement.changesSession()
        || statement.isObscure();
  }

  /**
   * A gateway may hear of a session's end long after the server has freed its locks. So the failure
   * goes where the session last answered.
   */
  private static void backdateLoss(
      OpenSession session, TransactionDraft transaction, List<Exchange> records, Verb verb) {
    Exchange last = records.getLast();
    transaction.lostAt = last.end;
    if (verb.commitsUnseen() || last.is(Exchange.Flag.UNREPLAYED)) {
      return;
    }
    if (last.before == null && records.size() > 1) {
      last.start = records.get(records.size() - 2).end;
    } else if (last.before == null && session.client.totals.advisoryLocks) {
      last.start = session.lastEnd;
    }
    last.end = last.start;
    transaction.closing = last.start;
  }

  /** Gives each statement the outcome of all its fetches. Returns those that had several. */
  private static Set<Exchange> takeMoreRows(List<Exchange> records) {
    var suspended = new HashMap<Long, Exchange>(0);
    var fetchedLater = new HashSet<Exchange>(0);
    for (Exchange record : records) {
      Exchange first = record.type == Exchange.Type.MORE_ROWS ? suspended.get(record.number) : null;
      if (first != null && first.is(Exchange.Flag.SUSPENDED)) {
        append(first, record);
        fetchedLater.add(first);
      } else if (record.type == Exchange.Type.STATEMENT && record.is(Exchange.Flag.SUSPENDED)) {
        suspended.put(record.number, record);
      }
    }
    return fetchedLater;
  }

  private static void append(Exchange first, Exchange later) {
    Outcome all = later.outcome;
    long micros = first.outcome.micros() + all.micros();
    first.outcome = new Outcome(all.sqlState(), all.rowCount(), all.digest(), all.sample(), micros);
    first.rowOrder = later.rowOrder;
    first.chosenRows = later.chosenRows;
    first.columnSums = later.columnSums;
    first.keyCells = later.keyCells;
    first.portals = later.portals;
    first.orderHash = later.orderHash;
    first.notices = NoticeDigest.both(first.notices, later.notices);
    first.warnings = Warnings.both(first.warnings, later.warnings);
    first.set(Exchange.Flag.SUSPENDED, later.is(Exchange.Flag.SUSPENDED));
  }

  private void add(Schema schema, Effects ofText, Exchange call, boolean fetchedLater) {
    Effects effects = ofText;
    if (call.is(Exchange.Flag.UNREPLAYED)) {
      effects = schema.effects("");
    } else if (call.is(Exchange.Flag.FOREIGN_TEXT)) {
      effects = schema.effects(call.statement.text(), true);
    }
    Verb verb = call.is(Exchange.Flag.UNREPLAYED) ? Verb.UNREPLAYED : effects.verb();
    boolean failed = call.outcome.failed();
    if (verb == Verb.TWO_PHASE && effects.command().is(0, "prepare")) {
      verb = Verb.COMMIT;
    } else if (verb == Verb.TWO_PHASE && !failed) {
      transaction.end = call;
      transaction.block = false;
      return;
    }
    if (verb.endsTransaction() && (!failed || call.is(Exchange.Flag.ROLLS_BACK))) {
      transaction.end = call;
      if (!failed) {
        modes.end(effects.command(), aborted && savepoints.isEmpty());
      }
      transaction.block = true;
      transaction.commitFailed = failed && verb == Verb.COMMIT;
      return;
    }
    Exchange subject = call;
    Tokens sql = effects.command();
    if (sql.is(0, "execute")) {
      effects = schema.effects(session.prepared.expand(call.statement.text()));
      subject = withoutArguments(call);
    }
    if (call.isOnAReplica() && isRefusedWrite(call, verb)) {
      effects = schema.effects("");
    }
    session.origins.follow(call, sql, effects);
    if (!failed && savepoints.isEmpty()) {
      modes.follow(ofText.settingChanges(), call);
    }
    if (!failed && !keep(call, verb, sql)) {
      return;
    }
    if (call.is(Exchange.Flag.BOUND_EARLY) && !transaction.oneSnapshot) {
      call.before = null;
      call.set(Exchange.Flag.PINNED, false);
    }
    if (transaction.doubtful && transaction.oneSnapshot) {
      call.before = null;
    }
    var footprint = Footprint.of(schema, effects.in(call), subject, writer);
    if (SetCommand.isOfConstraints(sql) && sql.has("immediate")) {
      deferred.toList().forEach(footprint::need);
    }
    deferred.addAll(footprint.deferred);
    if (Cursors.isFetch(sql)) {
      ofCursors.toList().forEach(footprint::need);
    } else if (sql.is(0, "declare") || UnnamedPortals.areIn(call.statement)) {
      ofCursors.addAll(footprint.needs);
    }
    if (call.is(Exchange.Flag.PASSIVE)) {
      checkPassive(call, footprint);
    }
    boolean spread = fetchedLater || call.is(Exchange.Flag.BOUND_EARLY);
    if (call.is(Exchange.Flag.COMMITS_INSIDE)) {
      transaction.committingCall =
          new TransactionDraft.Call(call, footprint, null, verb, spread, false, null, 0);
      return;
    }
    session.lag.observe(call);
    transaction.calls.add(
        new TransactionDraft.Call(
            call,
            footprint,
            ChangeOutline.of(schema, footprint),
            verb,
            spread,
            aborted && failed,
            savepoints.peek(),
            call.is(Exchange.Flag.PASSIVE)
                ? call.end + call.overrun
                : session.lag.latest(call.end)));
    transaction.block |=
        !footprint.releases.isEmpty() && !verb.commitsUnseen() && verb != Verb.SESSION;
    transaction.block |= failed && verb.isProbed();
    // A cursor needs a block, which a pipeline may have given it with no other record.
    transaction.block |= sql.is(0, "declare");
    session.client.totals.advisoryLocks |= effects.takesAdvisoryLocks();
    session.client.totals.keptAdvisoryLocks |= effects.advisory.keeps;
    aborted = failed;
  }

  /** Such a one comes to no row. */
  private static boolean isRefusedWrite(Exchange call, Verb verb) {
    return verb != Verb.QUERY && call.outcome.sqlState().equals("25006");
  }

  /**
   * A read whose gateway took it to need no probe may have failed, or met code that has changed
   * since. It then goes by its time alone, and is in doubt. What it may have written is in the
   * capture as a commit that bypassed the gateways.
   */
  private void checkPassive(Exchange read, Footprint footprint) {
    Effects effects = footprint.effects;
    if (read.before != null
        && read.start >= session.misjudgedUntil
        && !(read.outcome.failed() || transaction.oneSnapshot || effects.readsClock())
        && read.portals.isEmpty()
        && PlainReads.include(effects)
        && footprint.isDecidedAtBind()
        && !footprint.doubts.contains(Doubt.UNREPLAYED)) {
      return;
    }
    read.before = null;
    read.start = read.sent();
    session.misjudgedUntil = read.end;
    footprint.doubts.add(effects.mayWrite() || effects.notifies() ? Doubt.UNREPLAYED : Doubt.RACED);
  }

  /** Notes what a successful command did to the session. Returns whether replay needs it. */
  private boolean keep(Exchange call, Verb verb, Tokens sql) {
    String name = sql.lastName();
    if (modes.turnsReadOnly(verb, sql, !savepoints.isEmpty())) {
      call.statement = READ_ONLY;
      return true;
    }
    switch (verb) {
      case SAVEPOINT -> savepoints.push(name);
      case RELEASE, ROLLBACK_TO -> {
        while (!savepoints.isEmpty() && !savepoints.pop().equals(name)) {
          // Savepoints that were set after the named one go with it.
        }
        if (verb == Verb.ROLLBACK_TO) {
          savepoints.push(name);
        }
      }
      case BEGIN -> {
        transaction.doubtful |= sql.has("transaction", "snapshot");
        if (call.before == null) {
          return false;
        }
        call.statement = NO_STATEMENT;
      }
      default -> {}
    }
    if (sql.is(0, "prepare")) {
      session.prepared.note(call.statement.text());
    }
    if (PreparedTexts.dropsAll(sql)) {
      session.prepared.forgetAll();
    } else if (sql.is(0, "deallocate") && !session.prepared.forget(name)) {
      // Its statement came from a Parse message, so only a snapshot that it took is replayed.
      call.statement = NO_STATEMENT;
      return call.before != null;
    }
    return true;
  }

  /** The arguments of EXECUTE may be any expressions, so its keys stay unknown. */
  private static Exchange withoutArguments(Exchange call) {
    var bare = new Exchange(call.type, call.session);
    bare.outcome = call.outcome;
    bare.draws = call.draws;
    bare.loggedFrom = call.loggedFrom;
    bare.loggedTo = call.loggedTo;
    bare.set(Exchange.Flag.BLANKED, call.is(Exchange.Flag.BLANKED));
    return bare;
  }
}
