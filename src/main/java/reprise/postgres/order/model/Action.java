package reprise.postgres.order.model;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.postgres.analysis.actual.ActualFootprint;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.footprint.Claim;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.footprint.LockedRows;
import reprise.postgres.analysis.footprint.Mends;
import reprise.postgres.analysis.footprint.NewestRowChecks;
import reprise.postgres.analysis.nondeterminism.Consequences;
import reprise.postgres.directions.Directions;
import reprise.postgres.directions.UnnamedPortals;
import reprise.postgres.order.session.Cursors;
import reprise.postgres.order.stamp.Placement;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Hints;
import reprise.postgres.result.NoticeDigest;
import reprise.postgres.result.RowOrder;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** One captured statement, and what other sessions did while it ran. */
public final class Action {
  public static final String CONFLICT = "40001";
  private static final int MAX_TRIES = 16;

  /** What a prepared statement gives once its columns have changed. */
  private static final String STALE_PLAN = "0A000";

  /**
   * Errors that came from outside the data, or from the state of a connection that a replay keeps
   * differently: a lost link, a deadlock, a cancel or timeout, a lack of resources, a server fault,
   * a snapshot that is too old, a misplaced command, an unknown statement or cursor, a generated
   * column given a value.
   */
  private static final Pattern OUTSIDE =
      Pattern.compile("(08|53|57|58|72|XX|26|34|2D).*|40P01|55P03|25(?!P02|006).*|42P0[235]|428C9");

  private static final Set<String> SETS = Tokens.words("set reset");
  private static final Pattern NO_SAVEPOINT =
      Pattern.compile("(?i)transaction_(isolation|read_only|deferrable)");
  private static final Set<String> KEEPS_CATALOG =
      Tokens.words("vacuum analyze analyse checkpoint");
  private static final Set<String> KEEPS_ROWS =
      Tokens.words("create alter drop grant revoke comment security reindex cluster repack");

  public final CapturedTransaction transaction;
  public final Exchange call;
  public final Footprint footprint;
  public final Verb verb;

  /** These three are asked often, on the threads that order. */
  public final boolean hadNoEffect;

  public final boolean loose;
  private final boolean failed;

  /** Whether it had no effect, though a replay may have one and give the same result. */
  public final boolean insertedNothing;

  /** Whether it locks rows, and what it does may depend on its exact {@link Placement}. */
  public final boolean seeksPlace;

  /** Whether such a statement can take its snapshot in one place, and its locks in a later one. */
  public final boolean bindsItsSnapshot;

  public final List<Claim> claims;

  /** What it may have waited for. */
  public final List<Touch> needs;

  /** Set while such a statement runs. */
  public @Nullable Placement placement;

  /** What orders it against the statements that may skip the rows that it locks. */
  public List<Touch> queueLocks = List.of();

  /** Whether the order has come to its end. */
  public boolean ended;

  /** Whether it may lock other rows in a replay. */
  public boolean inDoubt;

  /** Whether it may have kept locks on rows that it did not return. */
  public boolean mayHoldMore;

  /** Whether it raced, and a replay leaves production's rows whatever comes of that. */
  public boolean contained;

  /**
   * Whether it is a command that found nothing to do, perhaps before a commit that it ran beside.
   */
  public boolean skippedItsWork;

  /** Whether its transaction had failed before it, so that it could do nothing. */
  public boolean tooLate;

  /** Whether its rows were fetched in several goes, or some time after it was bound. */
  public final boolean spread;

  /** What its failure rolls back to. */
  public String savepoint = Directions.GUARD;

  /** Whether a lock that it needs was freed while it ran. */
  public boolean waited;

  /** Whether a failure was tried while it ran, which may have held a lock that it needs. */
  public boolean behindFailure;

  /** Whether a commit changed what it read with no lock, before it ended. */
  public boolean overtaken;

  /** Whether that may have done more than add to the rows that it writes. */
  public boolean overtakenUnseen;

  /** Whether such a commit was visible before it ended. */
  public boolean raced;

  /** Whether a commit changed one of its {@link Footprint#recomputed} rows, before it ended. */
  public boolean recomputed;

  /** As {@link reprise.postgres.order.doubt.CachedTimes} finds. */
  public boolean mayHaveStaleTime;

  /** Those of the values that it makes up, once its doubts are known. */
  public Consequences consequences = Consequences.NONE;

  /** How many transactions had ended when it began. */
  public long begunAt;

  /** Whether it may have seen two rows with one unique key. */
  public boolean metDoubledKey;

  /** Whether that was in a query, whose rows may decide what it writes. */
  public boolean queriedDoubledKey;

  /** The latest that the server's clock can have read as it ended, if no probe followed it. */
  public long latestEnd;

  /** Whether the order has come to that time, or to its session's next snapshot. */
  public boolean surelyEnded;

  /** Whether another transaction held a lock that it needs, at its gateway's time for its end. */
  public boolean endedUnderLock;

  /** How many commits that may have changed the schema came before it began. */
  public long schemaChangesBefore;

  private final List<Touch> locks;
  private int tries;
  private int triesForItsRows;

  public Action(
      CapturedTransaction transaction,
      Exchange call,
      Footprint footprint,
      Verb verb,
      boolean spread) {
    this.spread = spread;
    this.transaction = transaction;
    this.call = call;
    this.footprint = footprint;
    this.verb = verb;
    insertedNothing = footprint.values.insertedNothing();
    hadNoEffect = insertedNothing || footprint.hadNoEffect();
    failed = call.outcome.failed();
    Effects effects = footprint.effects;
    boolean skips = effects.skipsLockedRows();
    seeksPlace =
        !footprint.releases.isEmpty()
            && (skips ? !effects.maySubcommit() : !footprint.exposed.isEmpty())
            && canRunInSeveralPlaces()
            && (skips || !hadNoEffect || LockedRows.areChosenAtBind(footprint));
    bindsItsSnapshot = seeksPlace && LockedRows.areChosenAtBind(footprint);
    claims = seeksPlace && skips ? Claim.of(footprint) : List.of();
    loose = claims.isEmpty() ? skips || footprint.isLoose() : effects.isLoose();
    ActualFootprint actual = footprint.actual;
    needs =
        narrowed(
            seeksPlace || actual.sought.isEmpty()
                ? actual.needs
                : TouchSet.union(List.of(actual.needs, actual.sought)));
    locks = narrowed(actual.releases);
  }

  private boolean canRunInSeveralPlaces() {
    return (verb == Verb.QUERY || verb == Verb.DATA)
        && !(failed || transaction.oneSnapshot || call.beforeBase || isSkipped())
        && call.before != null
        && call.after != null
        && call.portals.isEmpty()
        && Mends.canUndo(footprint.effects)
        && !footprint.effects.usesAdvisoryLocks()
        && !footprint.effects.command().is(0, "declare");
  }

  private List<Touch> narrowed(List<Touch> touches) {
    return claims.size() == 1 ? claims.getFirst().narrow(touches) : touches;
  }

  public @Nullable Claim claimIn(String table) {
    for (Claim claim : claims) {
      if (claim.table.equals(table)) {
        return claim;
      }
    }
    return null;
  }

  public Request.Kind kind() {
    return switch (verb) {
      case QUERY, DATA, COPY ->
          footprint.changes.isEmpty() ? Request.Kind.READ : Request.Kind.WRITE;
      case SESSION -> Request.Kind.READ;
      case SCHEMA, MAINTENANCE, UNREPLAYED, LOCK -> Request.Kind.WRITE;
      default -> Request.Kind.AUXILIARY;
    };
  }

  boolean isCommittedWrite() {
    return kind() == Request.Kind.WRITE && !verb.commitsUnseen();
  }

  /** What it may have done in transactions of its own, which no probe can see. */
  public RecordedXids.@Nullable Unseen unseenWork() {
    if (!verb.commitsUnseen()) {
      return null;
    }
    Tokens sql = Tokens.of(call.statement.text());
    if (sql.isAny(0, KEEPS_CATALOG)) {
      return sql.has("full") ? RecordedXids.Unseen.CHANGES_CATALOG : null;
    }
    return sql.isAny(0, KEEPS_ROWS)
        ? RecordedXids.Unseen.CHANGES_CATALOG
        : RecordedXids.Unseen.WRITES_ROWS;
  }

  public boolean hasCodeThatDeallocates() {
    return (verb == Verb.SCHEMA
            || footprint.effects.isOpaque()
            || footprint.effects.command().is(0, "do"))
        && (Hints.saysDeallocate(call.statement.text())
            || call.arguments.stream()
                .anyMatch(it -> it != null && Hints.saysDeallocate(new String(it, US_ASCII))));
  }

  public boolean mayDrop() {
    return verb == Verb.SCHEMA ? footprint.effects.isExclusive() : footprint.effects.isOpaque();
  }

  /** What it leaves its transaction holding. */
  public List<Touch> locks() {
    return tooLate ? List.of() : locks;
  }

  /** What it may leave its transaction holding, if it meets other rows than in production. */
  public List<Touch> mayLock() {
    return tooLate ? List.of() : narrowed(footprint.releases);
  }

  /** Whether it is a write that gives the same result at any point before its commit. */
  public boolean locksAllItReads() {
    return verb == Verb.DATA
        && !call.is(Exchange.Flag.SERIALIZABLE)
        && kind() == Request.Kind.WRITE
        && call.before != null
        && footprint.exposed.isEmpty()
        && footprint.recomputed.isEmpty()
        && !loose
        && claims.isEmpty()
        && !footprint.effects.defers();
  }

  public boolean failed() {
    return failed;
  }

  /** Whether replay makes it fail without running it. */
  public boolean isForced() {
    if (tooLate) {
      return call.is(Exchange.Flag.ABANDONED) || OUTSIDE.matcher(call.outcome.sqlState()).matches();
    }
    return failed()
        && (call.is(Exchange.Flag.ABANDONED)
            || kind() == Request.Kind.AUXILIARY
            || verb.commitsUnseen()
            || isSkipped()
            || (!NoticeDigest.isByCode(call.outcome) && hasOutsideCause()));
  }

  private boolean hasOutsideCause() {
    return OUTSIDE.matcher(call.outcome.sqlState()).matches()
        || (call.is(Exchange.Flag.PREPARED) && call.outcome.sqlState().equals(STALE_PLAN))
        || wasDeniedAnotherUser()
        || isSerializationHazard();
  }

  /** A replay's sessions log in as a superuser, who may become anyone. */
  private boolean wasDeniedAnotherUser() {
    return call.outcome.sqlState().equals("42501")
        && SetCommand.becomesAnotherUser(footprint.effects.command());
  }

  /** Whether replay leaves it out. */
  public boolean isSkipped() {
    return verb == Verb.UNREPLAYED || footprint.doubts.contains(Doubt.UNREPLAYED);
  }

  /** Whether its rows might come in another order with no way to tell if that is allowed. */
  public boolean hidesTies() {
    return call.rowOrder.length > 0
        ? !footprint.changesNothing()
            || verb == Verb.COPY
            || !footprint.effects.sortsItself()
            || call.outcome.rowCount() > RowOrder.MAX_LISTED
        : call.orderHash != 0 && !leavesOrderOpen();
  }

  /** Nothing promises an order for two rows that have one key. */
  private boolean leavesOrderOpen() {
    return footprint.effects.leavesOrderOpen()
        || (queriedDoubledKey && footprint.effects.givesOneRow());
  }

  /** Why what it read may be otherwise in a replay, given that it raced or met a doubled key. */
  public Doubt raceDoubt() {
    return metDoubledKey
        ? Doubt.DOUBLED_KEY
        : footprint.releases.isEmpty() ? Doubt.RACED : Doubt.RACED_WRITE;
  }

  /** What its result shows, as such a write. */
  public Directions.Race race() {
    if (overtakenUnseen || loose || queriedDoubledKey) {
      return Directions.Race.UNSEEN;
    }
    // Only one that waited runs where it ended.
    return waited && !metDoubledKey && claims.isEmpty() && footprint.countShowsItsRows()
        ? Directions.Race.COUNTED
        : Directions.Race.SHOWN;
  }

  /** Whether its locks may be in a failure's way, and it does the same where it ended. */
  public boolean makesWayForFailure() {
    return behindFailure && !(hadNoEffect || overtaken || loose);
  }

  /** A commit frees its locks only once it is visible. */
  public boolean mayHaveAwaited(CapturedTransaction committed) {
    return transaction.oneSnapshot
        || spread
        || call.after == null
        || committed.xid == 0
        || call.after.sees(committed.xid);
  }

  /** Whether it carries its transaction's one snapshot. */
  public boolean takesSnapshot() {
    return transaction.oneSnapshot && call.before != null;
  }

  /**
   * Whether what it reads may be from another moment than its place. A query that waits for an
   * advisory lock has its snapshot from before the wait, and its place after it.
   */
  public boolean floats() {
    return !transaction.oneSnapshot && !(footprint.isPinned() && footprint.needs.isEmpty());
  }

  /** Whether its snapshot already puts it after every commit that it waited for. */
  public boolean isPinnedRead() {
    return !transaction.oneSnapshot && !floats() && !failed;
  }

  /** Whether it can be run in each state that it may have seen, and undone. */
  public boolean mayBeTried() {
    return hadNoEffect && !isForced() && !tooLate && !isSkipped() && !exportsSnapshot();
  }

  /** Whether later statements find the same rows, whatever comes of it in a replay. */
  public boolean leavesRowsAlone() {
    return skippedItsWork
        || (mayBeTried() && !insertedNothing)
        || (footprint.onlyUsesAdvisoryLocks() && !failed && !isSkipped());
  }

  /**
   * Whether it succeeded and locked nothing, and can run under a savepoint. A transaction's own
   * settings cannot be set under one.
   */
  public boolean onlyUsesItsSession() {
    Tokens sql = footprint.effects.command();
    return (verb == Verb.QUERY || verb == Verb.SESSION)
        && !(failed || tooLate || sql.isAny(0, SETS) || exportsSnapshot())
        && footprint.releases.isEmpty()
        && !NO_SAVEPOINT.matcher(call.statement.text()).find();
  }

  /**
   * Whether it is a write that a made-up value may fail, and whose taint covers all its rows. Its
   * transaction can then go on without it.
   */
  public boolean mayBeLeftOut() {
    return consequences.mayBeUnfit()
        && (verb == Verb.QUERY || verb == Verb.DATA)
        && !(failed || tooLate || exportsSnapshot())
        && Mends.canUndo(footprint.effects)
        && (footprint.argumentsInDoubt || !footprint.effects.early().doubts.isEmpty());
  }

  private boolean exportsSnapshot() {
    return footprint.effects.session.exportsSnapshot && !failed;
  }

  /** Whether it is a failure that a replay repeats, which needs the right state. */
  public boolean isRepeatedFailure() {
    return failed && mayBeTried();
  }

  /**
   * Whether it may be tried once more. Commits that change its own rows have a separate allowance,
   * which other waiters and a busy table's other writers cannot use up.
   */
  public boolean hasTry(boolean forItsRows) {
    return (forItsRows ? triesForItsRows : tries) < MAX_TRIES;
  }

  public void useTry(boolean forItsRows) {
    if (forItsRows) {
      triesForItsRows++;
    } else {
      tries++;
    }
  }

  /** Whether other sessions have changed anything while it ran that may decide its result. */
  public boolean wasDisturbed() {
    boolean snapshotDecides = transaction.oneSnapshot && footprint.needs.isEmpty() && !failed;
    return !snapshotDecides && (waited || raced || footprint.effects.isExclusive());
  }

  /**
   * Once a newer version is committed of a row that a snapshot sees, a write of it always fails. A
   * conflict with a row that the snapshot need not see goes away with that row.
   */
  public boolean lostOneRow() {
    return metConflict()
        && needsOneRow()
        && !NewestRowChecks.decideInsert(footprint.effects)
        && !NewestRowChecks.decideForeignKey(footprint.effects);
  }

  /** Whether the server gave it a serialization failure. */
  public boolean metConflict() {
    return call.outcome.sqlState().equals(CONFLICT) && !NoticeDigest.isByCode(call.outcome);
  }

  /** It cannot be tried again, since its failure closes the cursor. */
  private boolean isFetch() {
    return Cursors.isFetch(footprint.effects.command());
  }

  public boolean needsOneRow() {
    List<Touch> needs = footprint.needs;
    return needs.size() == 1 && needs.getFirst().isRow();
  }

  /** The step that runs it in the given way. */
  public PendingStep step(Directions.Action how) {
    var step = new PendingStep(transaction.client, transaction, call.start, new Directions(how));
    step.action = this;
    return step;
  }

  /** Fills in what such a step has of the statement, wherever it is in the order. */
  void describe(PendingStep step) {
    Directions directions = step.directions;
    directions.describeAs(call);
    if (call.is(Exchange.Flag.PREPARED)) {
      directions.flags.add(Directions.Flag.PREPARED);
    }
    if (call.is(Exchange.Flag.NEWLY_PREPARED)) {
      directions.flags.add(Directions.Flag.NEWLY_PREPARED);
    }
    if (call.is(Exchange.Flag.EXTENDED)) {
      directions.flags.add(Directions.Flag.EXTENDED);
    }
    if (footprint.effects.isOpaque()) {
      directions.flags.add(Directions.Flag.MAY_DEALLOCATE);
    }
    if (freesSequences()) {
      directions.flags.add(Directions.Flag.FREES_SEQUENCES);
    }
    if (hasAgedTypes()) {
      directions.flags.add(Directions.Flag.AGED_TYPES);
    }
    directions.inputs.now = footprint.effects.readsClock() ? call.now : 0;
    directions.portals = UnnamedPortals.returnedBy(call);
    directions.rowLimit = call.is(Exchange.Flag.SUSPENDED) ? (int) call.outcome.rowCount() : 0;
    directions.inputs.given = footprint.values.given;
    directions.order.sortColumns = call.sortColumns;
    directions.inputs.copyData = call.copyData;
    directions.order.rows = call.rowOrder;
    directions.order.hash = leavesOrderOpen() ? 0 : call.orderHash;
    directions.order.chosenRows =
        step.check == Request.Check.ROW_COUNT ? call.chosenRows : RowOrder.NONE;
    directions.notices = call.notices;
    if (call.notices != NoticeDigest.NONE || NoticeDigest.isByCode(call.outcome)) {
      directions.excuses.addAll(footprint.doubtsAboutMessages());
    }
    directions.warnings = call.warnings;
    if (footprint.mayMeetBadRow()) {
      directions.flags.add(Directions.Flag.MAY_MEET_BAD_ROW);
    }
    if (directions.order.rows.length + directions.order.chosenRows.length > 0
        && footprint.changesNothing()) {
      directions.flags.add(Directions.Flag.REPEATABLE);
    }
    directions.described.versionColumns = call.versionColumns;
    if (footprint.checksVersion()) {
      directions.flags.add(
          failed || call.outcome.rowCount() > 0
              ? Directions.Flag.VERSION_HOLDS
              : Directions.Flag.VERSION_IS_STALE);
    }
    step.statement = call.statement;
    // Dynamic SQL that is not replayed may have a password in the argument that it runs.
    boolean secret = footprint.effects.isOpaque() && isSkipped();
    step.arguments = secret ? blankArguments() : call.arguments;
    step.outcome = call.outcome;
    step.reads = footprint.actual.reads;
  }

  /** A sequence's lock belongs to the whole transaction, whatever savepoint it was taken under. */
  private boolean freesSequences() {
    return failed
        && !tooLate
        && transaction.doomed
        && transaction.block
        && savepoint.equals(Directions.GUARD)
        && transaction.actions.stream()
            .map(it -> it.footprint.effects)
            .anyMatch(
                it ->
                    it.isOpaque()
                        || it.generation.peeksAtSequences
                        || it.generation.values.stream().anyMatch(v -> !v.sequence().isEmpty()));
  }

  private boolean hasAgedTypes() {
    return (!call.keptParameters.isEmpty() || (call.is(Exchange.Flag.PREPARED) && infersTypes()))
        && (call.is(Exchange.Flag.PREPARED_EARLIER) || schemaChangesBefore > 0)
        && footprint.effects.usesOwnObjects();
  }

  private boolean infersTypes() {
    List<Integer> declared = call.statement.parameterTypes();
    return !call.statement.inline()
        && (declared.size() < call.arguments.size() || declared.contains(0));
  }

  private List<byte @Nullable []> blankArguments() {
    byte[] blank = call.statement.inline() ? "NULL".getBytes(US_ASCII) : null;
    return Collections.nCopies(call.arguments.size(), blank);
  }

  /**
   * SERIALIZABLE's own failures depend on timing, and so does READ COMMITTED's for a row that moves
   * while it waits. A snapshot's lost race for a row does not.
   */
  private boolean isSerializationHazard() {
    return call.outcome.sqlState().equals(CONFLICT)
        && (call.is(Exchange.Flag.SERIALIZABLE)
            || !transaction.oneSnapshot
            || isFetch()
            || footprint.needs.isEmpty());
  }
}
