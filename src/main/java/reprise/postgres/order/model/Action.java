package reprise.postgres.order.model;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.footprint.ActualFootprint;
import reprise.postgres.analysis.footprint.ChangeOutline;
import reprise.postgres.analysis.footprint.Claim;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.footprint.LockedRows;
import reprise.postgres.analysis.footprint.Mends;
import reprise.postgres.analysis.footprint.Miss;
import reprise.postgres.analysis.footprint.NewestRowChecks;
import reprise.postgres.directions.Directions;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Hints;
import reprise.postgres.result.NoticeDigest;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/**
 * One captured statement. Its fields are facts, which need nothing of other sessions and never
 * change. What those did while it ran is in {@link #stamping}.
 */
public final class Action {
  public static final String CONFLICT = "40001";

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

  /** The tries of a quicker query hold commits up for less long than its snapshots would. */
  private static final long SLOW_MICROS = 50_000;

  private static final Set<String> SETS = Tokens.words("set reset");
  private static final Pattern NO_SAVEPOINT =
      Pattern.compile("(?i)transaction_(isolation|read_only|deferrable)");

  public final CapturedTransaction transaction;
  public final Exchange call;
  public final Footprint footprint;
  public final Verb verb;

  /** Null unless its row changes may serve to mend it. */
  public final @Nullable ChangeOutline outline;

  /** These three are asked often, on the threads that order. */
  public final boolean hadNoEffect;

  public final boolean loose;
  private final boolean failed;

  /** Whether it had no effect, though a replay may have one and give the same result. */
  public final boolean insertedNothing;

  /** Whether it only reads, under one snapshot that lies between two probes which differ. */
  public final boolean isUnpinnedRead;

  /**
   * Whether it is such a read with no probe behind it. It may have run beside its session's other
   * such reads, as far as the order can tell.
   */
  public final boolean isPassive;

  /**
   * Whether it is an unpinned read or locks rows, and what it does may depend on its exact place.
   */
  public final boolean seeksPlace;

  /** Whether such a statement can take its snapshot in one place, and its locks in a later one. */
  public final boolean bindsItsSnapshot;

  /** Set if it is one, under READ COMMITTED. */
  public final @Nullable Miss miss;

  /** Whether it tested an advisory lock that another held. It then holds and frees nothing. */
  public final boolean wasRefused;

  public final boolean wasGranted;

  /** Whether it is a slow query of volatile code, which only reads, and all of its transaction. */
  public final boolean keepsSnapshots;

  public final List<Claim> claims;

  /** What it may have waited for. */
  public final List<Touch> needs;

  /** Whether its transaction had failed before it, so that it could do nothing. */
  public final boolean tooLate;

  /** Whether its rows were fetched in several goes, or some time after it was bound. */
  public final boolean spread;

  /** What its failure rolls back to. */
  public final String savepoint;

  /** The latest that the server's clock can have read as it ended, if no probe followed it. */
  public final long latestEnd;

  private final List<Touch> locks;

  public final ActionState stamping = new ActionState(this);

  /** Of its transaction, it may use only {@code oneSnapshot} yet. */
  Action(CapturedTransaction transaction, TransactionDraft.Call draft, boolean isAlone) {
    this.transaction = transaction;
    call = draft.call();
    footprint = draft.footprint();
    outline = draft.outline();
    verb = draft.verb();
    spread = draft.spread();
    tooLate = draft.tooLate();
    savepoint = Objects.requireNonNullElse(draft.savepoint(), Directions.GUARD);
    latestEnd = draft.latestEnd();
    insertedNothing = footprint.values.insertedNothing();
    hadNoEffect = insertedNothing || footprint.hadNoEffect();
    failed = call.outcome.failed();
    Effects effects = footprint.effects;
    boolean skips = effects.skipsLockedRows();
    isPassive = call.is(Exchange.Flag.PASSIVE) && call.before != null;
    isUnpinnedRead =
        isPassive
            || (!call.is(Exchange.Flag.PINNED)
                // One whose pin has failed may have a plan from ahead of a migration, so it is
                // tried
                // there.
                && call.bound == null
                && footprint.isDecidedAtBind()
                && canRunInSeveralPlaces()
                && !exportsSnapshot());
    boolean locksInPlaces =
        !footprint.releases.isEmpty()
            && (skips ? !effects.maySubcommit() : !footprint.exposed.isEmpty())
            && canRunInSeveralPlaces()
            && (skips || !hadNoEffect || LockedRows.areChosenAtBind(footprint));
    seeksPlace = locksInPlaces || isPassive || (isUnpinnedRead && !footprint.exposed.isEmpty());
    bindsItsSnapshot = locksInPlaces && LockedRows.areChosenAtBind(footprint);
    claims = seeksPlace && skips ? Claim.of(footprint) : List.of();
    boolean isEmptyHanded = hadNoEffect && !seeksPlace && !spread && canRunInSeveralPlaces();
    miss = isEmptyHanded && !insertedNothing ? Miss.of(footprint) : null;
    keepsSnapshots =
        isEmptyHanded
            && isAlone
            && call.outcome.micros() >= SLOW_MICROS
            && effects.seesOwnWrites()
            && footprint.releases.isEmpty()
            && !(effects.generation.peeksAtSequences || effects.notifies() || exportsSnapshot());
    boolean mayMove = !(failed || tooLate || transaction.oneSnapshot);
    wasRefused = mayMove && LockTest.tried(footprint, false);
    wasGranted = mayMove && LockTest.tried(footprint, true);
    loose = !wasRefused && (claims.isEmpty() ? skips || footprint.isLoose() : effects.isLoose());
    ActualFootprint actual = footprint.actual;
    needs =
        narrowed(
            seeksPlace || actual.sought.isEmpty()
                ? actual.needs
                : TouchSet.union(List.of(actual.needs, actual.sought)));
    locks = wasRefused ? List.of() : narrowed(actual.releases);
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
        || call.is(Exchange.Flag.ONLY_A_STANDBY_REFUSES)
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

  /** A commit frees its locks only once it is visible. */
  public boolean mayHaveAwaited(CapturedTransaction committed) {
    return transaction.oneSnapshot
        || spread
        || call.after == null
        || committed.xid == 0
        || call.after.sees(committed.xid);
  }

  /** Whether it can have waited for nothing, and has no probe after it. It ends where it begins. */
  public boolean isInstant() {
    return footprint.needs.isEmpty() && !failed && !verb.isProbed();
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

  /** A failure there would free fewer locks, and some commands are refused. */
  public boolean isAlikeUnderASavepoint() {
    return (verb == Verb.QUERY || verb == Verb.DATA)
        && !(failed || exportsSnapshot())
        && Mends.canUndo(footprint.effects);
  }

  boolean exportsSnapshot() {
    return footprint.effects.session.exportsSnapshot && !failed;
  }

  /** Whether it is a failure that a replay repeats, which needs the right state. */
  public boolean isRepeatedFailure() {
    return failed && mayBeTried();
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

  /** Whether it may have met a serialization failure, even one that its code caught. */
  public boolean mayHaveMetConflict() {
    return metConflict() || (transaction.oneSnapshot && footprint.effects.catchesConflicts());
  }
}
