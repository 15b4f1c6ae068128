package reprise.postgres.ordering;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.postgres.objects.Actual;
import reprise.postgres.objects.Claim;
import reprise.postgres.objects.Doubt;
import reprise.postgres.objects.Effects;
import reprise.postgres.objects.Footprint;
import reprise.postgres.objects.LockedRows;
import reprise.postgres.objects.Mends;
import reprise.postgres.objects.NewestRows;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Hints;
import reprise.postgres.replay.Directions;
import reprise.postgres.replay.UnnamedPortals;
import reprise.postgres.server.Raised;
import reprise.postgres.server.RowOrder;
import reprise.postgres.text.SetCommand;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;

/** One captured statement, and what other sessions did while it ran. */
final class Action {
  static final String CONFLICT = "40001";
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
      Pattern.compile("(?i)transaction_(isolation|read_only|deferrable)|pg_export_snapshot");
  private static final Set<String> KEEPS_CATALOG =
      Tokens.words("vacuum analyze analyse checkpoint");
  private static final Set<String> KEEPS_ROWS =
      Tokens.words("create alter drop grant revoke comment security reindex cluster repack");

  final Transaction transaction;
  final Exchange call;
  final Footprint footprint;
  final Verb verb;

  /** These three are asked often, on the threads that order. */
  final boolean hadNoEffect;

  final boolean loose;
  private final boolean failed;

  /** Whether it had no effect, though a replay may have one and give the same result. */
  final boolean insertedNothing;

  /** Whether it locks rows, and what it does may depend on its exact {@link Placement}. */
  final boolean seeksPlace;

  /** Whether such a statement can take its snapshot in one place, and its locks in a later one. */
  final boolean bindsItsSnapshot;

  final List<Claim> claims;

  /** What it may have waited for. */
  final List<Touch> needs;

  /** Set while such a statement runs. */
  @Nullable Placement placement;

  /** Whether the order has come to its end. */
  boolean ended;

  /** Whether it may lock other rows in a replay. */
  boolean inDoubt;

  /** Whether it may have kept locks on rows that it did not return. */
  boolean mayHoldMore;

  /** Whether it raced, and a replay leaves production's rows whatever comes of that. */
  boolean contained;

  /** Whether its transaction had failed before it, so that it could do nothing. */
  boolean tooLate;

  /** Whether its rows were fetched in several goes, or some time after it was bound. */
  final boolean spread;

  /** What its failure rolls back to. */
  String savepoint = Directions.GUARD;

  /** Whether a lock that it needs was freed while it ran. */
  boolean waited;

  /** Whether a commit changed what it read with no lock, before it ended. */
  boolean overtaken;

  /** Whether that may have done more than add to the rows that it writes. */
  boolean overtakenUnseen;

  /** Whether such a commit was visible before it ended. */
  boolean raced;

  /** Whether a commit changed one of its {@link Footprint#recomputed} rows, before it ended. */
  boolean recomputed;

  /** As {@link CachedTimes} finds. */
  boolean mayHaveStaleTime;

  /** How many transactions had ended when it began. */
  long begunAt;

  /** Whether it may have seen two rows with one unique key. */
  boolean metDoubledKey;

  /** Whether that was in a query, whose rows may decide what it writes. */
  boolean queriedDoubledKey;

  /** The latest that the server's clock can have read as it ended, if no probe followed it. */
  long latestEnd;

  /** Whether the order has come to that time, or to its session's next snapshot. */
  boolean surelyEnded;

  /** Whether another transaction held a lock that it needs, at its gateway's time for its end. */
  boolean endedUnderLock;

  /** How many commits that may have changed the schema came before it began. */
  long schemaChangesBefore;

  private final List<Touch> locks;
  private int tries;
  private int triesForItsRows;

  Action(Transaction transaction, Exchange call, Footprint footprint, Verb verb, boolean spread) {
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
    Actual actual = footprint.actual;
    needs =
        narrowed(
            seeksPlace || actual.sought.isEmpty()
                ? actual.needs
                : Touches.union(List.of(actual.needs, actual.sought)));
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

  @Nullable Claim claimIn(String table) {
    for (Claim claim : claims) {
      if (claim.table.equals(table)) {
        return claim;
      }
    }
    return null;
  }

  Request.Kind kind() {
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
  Ledger.@Nullable Unseen unseenWork() {
    if (!verb.commitsUnseen()) {
      return null;
    }
    Tokens sql = Tokens.of(call.statement.text());
    if (sql.isAny(0, KEEPS_CATALOG)) {
      return sql.has("full") ? Ledger.Unseen.CHANGES_CATALOG : null;
    }
    return sql.isAny(0, KEEPS_ROWS) ? Ledger.Unseen.CHANGES_CATALOG : Ledger.Unseen.WRITES_ROWS;
  }

  boolean hasCodeThatDeallocates() {
    return (verb == Verb.SCHEMA
            || footprint.effects.isOpaque()
            || footprint.effects.command().is(0, "do"))
        && (Hints.saysDeallocate(call.statement.text())
            || call.arguments.stream()
                .anyMatch(it -> it != null && Hints.saysDeallocate(new String(it, US_ASCII))));
  }

  boolean mayDrop() {
    return verb == Verb.SCHEMA ? footprint.effects.isExclusive() : footprint.effects.isOpaque();
  }

  /** What it leaves its transaction holding. */
  List<Touch> locks() {
    return tooLate ? List.of() : locks;
  }

  /** What it may leave its transaction holding, if it meets other rows than in production. */
  List<Touch> mayLock() {
    return tooLate ? List.of() : narrowed(footprint.releases);
  }

  /** Whether it is a write that gives the same result at any point before its commit. */
  boolean locksAllItReads() {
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

  boolean failed() {
    return failed;
  }

  /** Whether replay makes it fail without running it. */
  boolean isForced() {
    if (tooLate) {
      return call.is(Exchange.Flag.ABANDONED) || OUTSIDE.matcher(call.outcome.sqlState()).matches();
    }
    return failed()
        && (call.is(Exchange.Flag.ABANDONED)
            || kind() == Request.Kind.AUXILIARY
            || verb.commitsUnseen()
            || isSkipped()
            || (!Raised.isByCode(call.outcome) && hasOutsideCause()));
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
  boolean isSkipped() {
    return verb == Verb.UNREPLAYED || footprint.doubts.contains(Doubt.UNREPLAYED);
  }

  /** Whether its rows might come in another order with no way to tell if that is allowed. */
  boolean hidesTies() {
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
  Doubt raceDoubt() {
    return metDoubledKey
        ? Doubt.DOUBLED_KEY
        : footprint.releases.isEmpty() ? Doubt.RACED : Doubt.RACED_WRITE;
  }

  /** What its result shows, as such a write. */
  Directions.Race race() {
    if (overtakenUnseen || loose || queriedDoubledKey) {
      return Directions.Race.UNSEEN;
    }
    // Only one that waited runs where it ended.
    return waited && !metDoubledKey && claims.isEmpty() && footprint.countShowsItsRows()
        ? Directions.Race.COUNTED
        : Directions.Race.SHOWN;
  }

  /** A commit frees its locks only once it is visible. */
  boolean mayHaveAwaited(Transaction committed) {
    return transaction.oneSnapshot
        || spread
        || call.after == null
        || committed.xid == 0
        || call.after.sees(committed.xid);
  }

  /** Whether it carries its transaction's one snapshot. */
  boolean takesSnapshot() {
    return transaction.oneSnapshot && call.before != null;
  }

  /**
   * Whether what it reads may be from another moment than its place. A query that waits for an
   * advisory lock has its snapshot from before the wait, and its place after it.
   */
  boolean floats() {
    return !transaction.oneSnapshot && !(footprint.isPinned() && footprint.needs.isEmpty());
  }

  /** Whether its snapshot already puts it after every commit that it waited for. */
  boolean isPinnedRead() {
    return !transaction.oneSnapshot && !floats() && !failed;
  }

  /** Whether it can be run in each state that it may have seen, and undone. */
  boolean mayBeTried() {
    return hadNoEffect && !isForced() && !tooLate && !isSkipped();
  }

  /** Whether later statements find the same rows, whatever comes of it in a replay. */
  boolean leavesRowsAlone() {
    return (mayBeTried() && !insertedNothing)
        || (footprint.onlyUsesAdvisoryLocks() && !failed && !isSkipped());
  }

  /**
   * Whether it succeeded and locked nothing, and can run under a savepoint. A transaction's own
   * settings cannot be set under one.
   */
  boolean onlyUsesItsSession() {
    Tokens sql = footprint.effects.command();
    return (verb == Verb.QUERY || verb == Verb.SESSION)
        && !(failed || tooLate || sql.isAny(0, SETS))
        && footprint.releases.isEmpty()
        && !NO_SAVEPOINT.matcher(call.statement.text()).find();
  }

  /** Whether it is a failure that a replay repeats, which needs the right state. */
  boolean isRepeatedFailure() {
    return failed && mayBeTried();
  }

  /**
   * Whether it may be tried once more. Commits that change its own rows have a separate allowance,
   * which other waiters and a busy table's other writers cannot use up.
   */
  boolean hasTry(boolean forItsRows) {
    return (forItsRows ? triesForItsRows : tries) < MAX_TRIES;
  }

  void useTry(boolean forItsRows) {
    if (forItsRows) {
      triesForItsRows++;
    } else {
      tries++;
    }
  }

  /** Whether other sessions have changed anything while it ran that may decide its result. */
  boolean wasDisturbed() {
    boolean snapshotDecides = transaction.oneSnapshot && footprint.needs.isEmpty() && !failed;
    return !snapshotDecides && (waited || raced || footprint.effects.isExclusive());
  }

  /**
   * Once a newer version is committed of a row that a snapshot sees, a write of it always fails. A
   * conflict with a row that the snapshot need not see goes away with that row.
   */
  boolean lostOneRow() {
    return metConflict()
        && needsOneRow()
        && !NewestRows.decideInsert(footprint.effects)
        && !NewestRows.decideForeignKey(footprint.effects);
  }

  /** Whether the server gave it a serialization failure. */
  boolean metConflict() {
    return call.outcome.sqlState().equals(CONFLICT) && !Raised.isByCode(call.outcome);
  }

  /** It cannot be tried again, since its failure closes the cursor. */
  private boolean isFetch() {
    return Cursors.isFetch(footprint.effects.command());
  }

  boolean needsOneRow() {
    List<Touch> needs = footprint.needs;
    return needs.size() == 1 && needs.getFirst().isRow();
  }

  /** The step that runs it in the given way. */
  Step step(Directions.Action how) {
    var step = new Step(transaction.client, transaction, call.start, new Directions(how));
    step.action = this;
    return step;
  }

  /** Fills in what such a step has of the statement, wherever it is in the order. */
  void describe(Step step) {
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
    if (hasAgedTypes()) {
      directions.flags.add(Directions.Flag.AGED_TYPES);
    }
    directions.now = footprint.effects.readsClock() ? call.now : 0;
    directions.portals = UnnamedPortals.returnedBy(call);
    directions.rowLimit = call.is(Exchange.Flag.SUSPENDED) ? (int) call.outcome.rowCount() : 0;
    directions.given = footprint.values.given;
    directions.sortColumns = call.sortColumns;
    directions.copyData = call.copyData;
    directions.rowOrder = call.rowOrder;
    directions.orderHash = leavesOrderOpen() ? 0 : call.orderHash;
    directions.chosenRows = step.check == Request.Check.ROW_COUNT ? call.chosenRows : RowOrder.NONE;
    directions.notices = call.notices;
    if (call.notices != Raised.NONE || Raised.isByCode(call.outcome)) {
      directions.excuses.addAll(footprint.doubtsAboutMessages());
    }
    directions.warnings = call.warnings;
    if (footprint.mayMeetBadRow()) {
      directions.flags.add(Directions.Flag.MAY_MEET_BAD_ROW);
    }
    if (directions.rowOrder.length + directions.chosenRows.length > 0
        && footprint.changesNothing()) {
      directions.flags.add(Directions.Flag.REPEATABLE);
    }
    step.statement = call.statement;
    // Dynamic SQL that is not replayed may have a password in the argument that it runs.
    boolean secret = footprint.effects.isOpaque() && isSkipped();
    step.arguments = secret ? blankArguments() : call.arguments;
    step.outcome = call.outcome;
    step.reads = footprint.actual.reads;
  }

  private boolean hasAgedTypes() {
    return !call.keptParameters.isEmpty()
        && (call.is(Exchange.Flag.PREPARED_EARLIER) || schemaChangesBefore > 0)
        && footprint.effects.usesOwnObjects();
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
