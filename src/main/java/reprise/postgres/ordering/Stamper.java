package reprise.postgres.ordering;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.base.Needs;
import reprise.postgres.objects.Difference;
import reprise.postgres.objects.Doubt;
import reprise.postgres.objects.Footprint;
import reprise.postgres.objects.Residue;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.replay.Directions;
import reprise.postgres.server.Raised;
import reprise.postgres.text.Verb;

/**
 * Turns events, in their order, into stamped steps that never wait for a lock in a replay.
 *
 * <p>A statement sits where it began, unless a lock that it needs was freed while it ran: then it
 * sits where it ended. If a commit leaves open what it saw, it has several {@link Places}. A
 * failure frees its transaction's locks where the statement began. A statement with no effect that
 * others got in the way of is tried after each of them.
 */
final class Stamper {
  private final Output output;
  private final Doubts doubts;
  private final LockTimeouts deadlockTimeouts;
  private final Ledger ledger;
  private final Horizons horizons;
  private final @Nullable Mender mender;

  private final Stamps stamps = new Stamps();
  private final Running running = new Running();
  private final OpenTransactions open = new OpenTransactions();
  private final Places places;
  private final RaceRules raceRules;
  final Deferrals deferrals = new Deferrals(this::closeNow);
  private final LateCauses lateCauses = new LateCauses();
  private final DeferredCode deferredCode = new DeferredCode();
  private final DoubledKeys doubledKeys = new DoubledKeys();
  private final StalePlans stalePlans = new StalePlans();
  private final SerializationFailures serializationFailures = new SerializationFailures();

  private long schemaChanges;

  /** {@code mender} is null without row changes. */
  Stamper(
      Output output,
      Doubts doubts,
      LockTimeouts deadlockTimeouts,
      Ledger ledger,
      Horizons horizons,
      @Nullable Mender mender) {
    this.mender = mender;
    this.output = output;
    this.doubts = doubts;
    this.deadlockTimeouts = deadlockTimeouts;
    this.ledger = ledger;
    this.horizons = horizons;
    places = new Places(output, open, doubts.lockers);
    raceRules = new RaceRules(doubts, mender);
  }

  /** Takes the next snapshot in the order, after all commits that it sees. */
  void observe(Snapshot snapshot) {
    deferrals.releaseAll();
    places.observe(snapshot);
    lateCauses.observe(snapshot);
    stalePlans.observe(snapshot);
    serializationFailures.observe(snapshot);
    ledger.observe(snapshot);
    horizons.observe(snapshot);
  }

  void begin(Action action) {
    deferrals.releaseOf(action.transaction.client);
    Transaction transaction = action.transaction;
    List<Touch> heldBefore = action.failed() ? transaction.held() : List.of();
    advance(transaction);
    horizons.begin(action, output.next());
    doubts.lockers.note(action);
    action.schemaChangesBefore = schemaChanges;
    stalePlans.begin(action);
    Output.Place start = output.reserve(transaction.client);
    running.add(action, start);
    places.begin(action, start);
    if (action.tooLate) {
      return;
    }
    if (UnreplayedCommands.failedHalfway(action)) {
      doubts.noteHalfDone(action);
    }
    // A failure may stop before a locked row in production, and meet that row first in a replay,
    // where rows lie in another order.
    action.waited = action.failed() && !action.needsOneRow() && isLockedByOthers(action);
    if (freesLocks(action)) {
      List<Touch> freed = freed(action);
      release(transaction, freed, action.failed() ? heldBefore : freed, false);
    }
  }

  /** Takes a failure at its gateway's time for it, which may be too early. */
  void mayHaveEnded(Action failure) {
    running.mayHaveEnded(failure);
    failure.endedUnderLock = isLockedByOthers(failure);
    if (!failure.hasTry(true) || !failure.hasTry(false)) {
      output.add(attempt(failure, Directions.Action.TRY));
    }
  }

  void end(Action action) {
    deferrals.releaseBefore(action);
    Output.Place start = running.remove(action);
    Footprint footprint = action.footprint;
    Placement placement = places.end(action);
    doubledKeys.follow(action);
    boolean early = action.endedUnderLock && isLockedByOthers(action);
    if (action.isForced()) {
      start.fill(forced(action));
    } else if (placement != null) {
      place(placement);
    } else if (early || (action.mayBeTried() && action.wasDisturbed())) {
      endTries(action, start, early);
    } else if (!action.tooLate && (action.waited || footprint.effects.isExclusive())) {
      action.transaction.block |= action.takesSnapshot();
      Step step = run(action, action.overtaken, null);
      start.fill(action.takesSnapshot() ? opening(action, idle(action)) : null);
      Output.Place place = output.reserve(action.transaction.client);
      onceJudged(action, step, () -> place.fill(step));
    } else {
      Step step = opening(action, run(action, action.raced, null));
      onceJudged(action, step, () -> start.fill(step));
    }
  }

  private void place(Placement placement) {
    Action action = placement.action;
    var steps = new PlacedSteps(placement);
    Output.Place place = steps.lastPlace(output);
    Step last = run(action, placement.raced || steps.runsPastItsSnapshot(), placement);
    steps.fillEarlier(placement.fitsAtStart() ? opening(action, last) : last);
    placement.onceSettled(
        () -> {
          raceRules.settle(last, placement);
          place.fill(last);
        });
  }

  /** Runs {@code release} once no later commit can put the step in doubt. */
  private void onceJudged(Action action, Step step, Runnable release) {
    boolean maintains = action.verb == Verb.MAINTENANCE;
    if (maintains && action.schemaChangesBefore != schemaChanges) {
      doubtMaintenance(action, step);
      release.run();
    } else if (maintains) {
      Runnable doubt = () -> doubtMaintenance(action, step);
      lateCauses.watch(step.client, action.latestEnd, Step.SCHEMA_CELLS, doubt, release);
    } else if (action.isRepeatedFailure()
        && !action.surelyEnded
        && step.check == Request.Check.EXACT) {
      Runnable doubt = () -> doubts.judge(step, EnumSet.of(Doubt.RACED), action.call.statement);
      lateCauses.watch(step.client, action.latestEnd, action.footprint.uses, doubt, release);
    } else {
      release.run();
    }
  }

  /**
   * It looks its tables up at its start, and skips those that are gone when their turn comes. It
   * changes no row, so nothing else is in doubt, as long as an error leaves its transaction whole.
   */
  private void doubtMaintenance(Action action, Step step) {
    doubts.judge(step, EnumSet.of(Doubt.MET_SCHEMA_CHANGE), action.call.statement);
    if (action.transaction.block) {
      step.directions.flags.add(Directions.Flag.UNDONE);
    }
  }

  /** Takes a write for {@link #runAndCommit} where it began. */
  void postpone(Action write) {
    places.queues.postpone(write);
  }

  /** An autocommit write that holds a lock on all it read can run where it committed. */
  void runAndCommit(Action action) {
    deferrals.releaseBefore(action);
    advance(action.transaction);
    horizons.begin(action, output.next());
    doubts.lockers.note(action);
    action.schemaChangesBefore = schemaChanges;
    places.end(action);
    places.beforeEnd(action.transaction);
    output.add(
        run(action, false, null)
            .touch(action.footprint.actual.reads)
            .touch(action.transaction.held()));
    close(action.transaction);
  }

  void apply(Strays.Stray stray) {
    Transaction transaction = stray.transaction();
    Action write = transaction.actions.getFirst();
    deferrals.releaseBefore(write);
    advance(transaction);
    ledger.noteApplied(transaction.xid);
    doubts.followStray(write);
    places.beforeEnd(transaction);
    for (byte[] edits : stray.steps()) {
      var directions = new Directions(Directions.Action.APPLY);
      directions.edits = edits;
      output.add(
          new Step(transaction.client, transaction, transaction.closing, directions)
              .touch(write.footprint.actual.reads));
    }
    close(transaction);
  }

  void close(Transaction transaction) {
    deferrals.releaseOf(transaction.client);
    doubledKeys.closed(transaction);
    serializationFailures.closed(transaction);
    if (transaction.committed) {
      schemaChanges += transaction.mayDrop ? 1 : 0;
      lateCauses.committed(transaction);
      stalePlans.committed(transaction);
    }
    if (transaction.committed && transaction.xid != 0 && !transaction.deferred.isEmpty()) {
      deferrals.hold(transaction);
    } else {
      closeNow(transaction);
    }
  }

  private void closeNow(Transaction transaction) {
    open.remove(transaction);
    places.beforeEnd(transaction);
    places.queues.closed(transaction);
    if (!transaction.deferred.isEmpty() || transaction.commitFailed) {
      horizons.await(transaction.client, output.next(), transaction.latestEnd);
      doubts.aftermath.closing(transaction);
    }
    List<Touch> held = transaction.held();
    if (transaction.block || transaction.endCounts) {
      Step step = ending(transaction).touch(held).touch(transaction.checked);
      Output.Place place = output.reserve(transaction.client);
      if (transaction.failedDeferredCheck() && step.check == Request.Check.EXACT) {
        lateCauses.watch(
            step.client,
            transaction.latestEnd,
            Watchlist.allColumns(transaction.deferred),
            () -> doubts.judge(step, EnumSet.of(Doubt.DEFERRED), step.statement),
            () -> place.fill(step));
      } else {
        place.fill(step);
      }
    }
    release(transaction, held, transaction.doomed ? List.of() : held, transaction.committed);
    deferredCode.closed(transaction);
    ledger.account(transaction);
    doubts.closed(transaction, open::onceEnded);
  }

  /** Lets statements that are running know of locks freed by a session's end. */
  void freedAtExit(Client client, List<Touch> locks) {
    release(new Transaction(client), locks, locks, false);
    doubts.advisoryLocks.left(client, open::onceEnded);
  }

  /** Drops the statements that had not ended when the capture did, and rolls back what is open. */
  void finish(long time) {
    deferrals.releaseAll();
    lateCauses.releaseBefore(Long.MAX_VALUE);
    places.queues.finish();
    running.forEach(
        (action, start) -> {
          if (action.placement != null) {
            new PlacedSteps(action.placement).abandon();
          }
          action.transaction.block = true;
          boolean unanswered = action.verb.isProbed() && action.call.is(Exchange.Flag.ABANDONED);
          boolean fails = action.failed() && !action.tooLate && !unanswered;
          start.fill(fails ? forced(action) : opening(action, idle(action)));
        });
    open.forEach(ledger::accountForOpen);
    open.forEach(transaction -> abandon(transaction, time));
  }

  private void abandon(Transaction transaction, long time) {
    var step =
        new Step(
            transaction.client, transaction, time, new Directions(Directions.Action.ROLL_BACK));
    step.statement = Statement.ROLLBACK;
    step.closes = transaction.opened && !transaction.closed;
    step.kind = step.closes ? Request.Kind.ROLLBACK : Request.Kind.AUXILIARY;
    output.add(step.touch(transaction.held()));
  }

  private void advance(Transaction transaction) {
    if (transaction.started == 0) {
      doubledKeys.opened(transaction);
      deferredCode.opened(transaction);
      serializationFailures.opened(transaction);
    }
    open.advance(transaction);
  }

  private boolean isLockedByOthers(Action action) {
    return open.isLockedByOthers(action.transaction, action.footprint.needs);
  }

  private boolean deferredCodeRaced(Transaction transaction) {
    return deferredCode.wasOvertaken(transaction)
        || (deferredCode.isIn(transaction)
            && open.isLockedByOthers(transaction, transaction.deferred));
  }

  private static boolean freesLocks(Action action) {
    return !action.tooLate && (action.failed() || action.verb == Verb.ROLLBACK_TO || action.loose);
  }

  private static List<Touch> freed(Action action) {
    boolean all = action.failed() || action.verb == Verb.ROLLBACK_TO;
    return all ? action.transaction.held() : action.locks();
  }

  private void release(
      Transaction source, List<Touch> locks, List<Touch> inReplay, boolean commits) {
    for (Action other : running.release(source, locks, inReplay, commits)) {
      output.add(attempt(other, Directions.Action.TRY));
    }
    places.freed(source, locks, commits);
  }

  private void endTries(Action action, Output.Place start, boolean early) {
    action.transaction.block = true;
    Step first = action.lostOneRow() ? idle(action) : attempt(action, Directions.Action.TRY);
    if (action.failed()) {
      first.directions.rollBackTo = action.savepoint;
    }
    Step last = counted(action, attempt(action, Directions.Action.LAST_TRY));
    Set<Doubt> reasons = doubtsAbout(action);
    if (early || action.metDoubledKey || !action.lostOneRow()) {
      reasons.add(Doubt.RACED);
    }
    doubts.judge(last, reasons, action.call.statement);
    doubts.relateToRaces(last, action, Directions.Race.NONE);
    doubts.followBeyondRows(action, reasons);
    if (!mend(last, action, reasons) && !action.leavesRowsAlone()) {
      Stamps.mayKeepAnything(action);
      doubts.spread(action, reasons);
    }
    opening(action, first);
    onceJudged(action, last, () -> start.fill(first));
    output.add(last);
  }

  private Step attempt(Action action, Directions.Action how) {
    return Stamps.mayMeetAnything(action.step(how), action).touch(action.footprint.releases);
  }

  private Step idle(Action action) {
    return new Step(
        action.transaction.client,
        action.transaction,
        action.call.start,
        new Directions(Directions.Action.NOTHING));
  }

  private Step forced(Action action) {
    Client client = action.transaction.client;
    client.currentValues.follow(action.footprint, false);
    client.locksInDoubt |= !action.tooLate && new Residue(action.footprint).mayChangeLocksHalfway();
    Step step = counted(action, action.step(Directions.Action.FAIL));
    step.check = Request.Check.INTERRUPTED;
    return opening(action, step);
  }

  /** The step that runs a statement once. One that is in doubt and had no effect is undone. */
  private Step run(Action action, boolean raced, @Nullable Placement placement) {
    Footprint footprint = action.footprint;
    Set<Doubt> reasons = doubtsAbout(action);
    Directions.Race race = raceRules.classify(action, raced, placement, reasons);
    deferredCode.ran(action, !reasons.isEmpty() || !footprint.doubtsAboutMessages().isEmpty());
    boolean runsDeferredCode = footprint.effects.command().is(0, "set", "constraints");
    if (runsDeferredCode && deferredCodeRaced(action.transaction)) {
      race = Directions.Race.UNSEEN;
    }
    boolean undone =
        !reasons.isEmpty()
            && ((action.leavesRowsAlone() && action.transaction.block)
                || (action.contained && action.bindsItsSnapshot));
    // No probe may follow a LOCK, so the time of its grant is unknown. The graph keeps the order.
    boolean omitted = action.verb == Verb.LOCK && !action.failed();
    Directions.Action how =
        omitted
            ? Directions.Action.NOTHING
            : undone ? Directions.Action.LAST_TRY : Directions.Action.RUN;
    Step step = counted(action, action.step(action.isSkipped() ? Directions.Action.SKIP : how));
    if (step.kind != Request.Kind.AUXILIARY) {
      doubts.judge(step, reasons, action.call.statement);
      doubts.confine(step, action, reasons);
    }
    if (step.check == Request.Check.EXACT && footprint.takesAnyRows() && !action.failed()) {
      step.check = Request.Check.ROW_COUNT;
    }
    if (runsDeferredCode && deferredCode.isInDoubt(action.transaction)) {
      step.directions.excuses.addAll(Difference.OF_MESSAGES);
    }
    if (action.recomputed && reasons.isEmpty()) {
      step.directions.excuses.addAll(Difference.OF_MESSAGES);
      doubts.count(Doubt.RECOMPUTED, action.call.statement);
    }
    doubts.relateToRaces(step, action, race);
    doubts.followBeyondRows(action, reasons);
    action.transaction.cursors.follow(
        action, !reasons.isEmpty() || step.directions.race != Directions.Race.NONE);
    boolean putRight = mend(step, action, reasons) || undone;
    if (!putRight) {
      doubts.spread(action, reasons);
    }
    raceRules.direct(step, action, race, placement, reasons);
    step.bindSecondQueries(action);
    if (step.directions.action == Directions.Action.RUN
        && footprint.mayMeetBadRow()
        && action.mayBeTried()
        && !action.failed()) {
      step.directions.flags.add(
          action.transaction.block ? Directions.Flag.UNDONE : Directions.Flag.LONE_READ);
    }
    if (step.directions.action == Directions.Action.RUN
        && step.check == Request.Check.UNDECIDABLE
        && action.transaction.block
        && action.onlyUsesItsSession()) {
      step.directions.flags.add(Directions.Flag.UNDONE);
    }
    if (footprint.mayMeetBadRow() && !action.mayBeTried()) {
      doubts.aftermath.include(action.transaction, Needs.Causes.BAD_ROWS);
    }
    if (!reasons.isEmpty() && footprint.mayMeetBadRow() && !Doubts.upsets(action, reasons)) {
      step.directions.flags.add(Directions.Flag.ALONE_IN_DOUBT);
    }
    boolean races = race != Directions.Race.NONE || (action.contained && placement == null);
    stamps.run(
        step,
        action,
        races || Stamps.mayDeviate(step, action, reasons),
        putRight || action.contained);
    return step;
  }

  private boolean mend(Step step, Action action, Set<Doubt> reasons) {
    return mender != null && mender.mend(step, action, reasons);
  }

  private Set<Doubt> doubtsAbout(Action action) {
    Set<Doubt> reasons = doubts.of(action);
    // Looking up a name that is a value takes no lock, so its object may be gone by the end.
    if (reasons.contains(Doubt.SERVER_STATE) && action.schemaChangesBefore != schemaChanges) {
      reasons.add(Doubt.MET_SCHEMA_CHANGE);
    }
    if (action.recomputed && action.footprint.recomputesEffects()) {
      reasons.add(Doubt.RECOMPUTED);
    }
    if (stalePlans.mayHaveRun(action) || serializationFailures.mayHaveMetOne(action)) {
      reasons.add(Doubt.RACED);
    }
    if (deadlockTimeouts.follow(action)
        && action.footprint.effects.catchesDeadlocks()
        && (isLockedByOthers(action) || doubts.lockers.mayMeetUnseen(action))) {
      reasons.add(Doubt.SKIPS_LOCKED);
    }
    return reasons;
  }

  private static Step counted(Action action, Step step) {
    Transaction transaction = action.transaction;
    step.kind = action.kind();
    step.closes = transaction.lastRequest == action && !transaction.endCounts;
    return step;
  }

  /** Adds what belongs where a statement began: the snapshot, and the locks that it freed. */
  private static Step opening(Action action, Step step) {
    if (action.takesSnapshot()) {
      step.touch(action.transaction.footprint);
      if (step.directions.action != Directions.Action.RUN
          || action.failed()
          || !action.verb.isProbed()) {
        step.directions.flags.add(Directions.Flag.TAKE_SNAPSHOT);
      }
    }
    if (freesLocks(action)) {
      step.touch(freed(action));
    }
    return step;
  }

  private Step ending(Transaction transaction) {
    Exchange end = transaction.end;
    Outcome outcome = end == null ? Exchange.NOTHING : end.outcome;
    // A portal's or statement's name that is taken fails the message, and the commit never begins.
    boolean checks =
        outcome.sqlState().matches("(?!42P0[35])(2[0-3]|42|44|P0).*") || Raised.isByCode(outcome);
    Directions.Action how =
        !transaction.block
            ? Directions.Action.NOTHING
            : transaction.committed
                ? Directions.Action.COMMIT
                : checks ? Directions.Action.CHECK_AND_ROLL_BACK : Directions.Action.ROLL_BACK;
    var step = new Step(transaction.client, transaction, transaction.closing, new Directions(how));
    boolean commit = transaction.committed || transaction.commitFailed;
    step.statement = commit ? Statement.COMMIT : Statement.ROLLBACK;
    step.outcome = outcome;
    step.directions.notices = end != null ? end.notices : transaction.commitNotices;
    if (how == Directions.Action.COMMIT) {
      step.directions.warnings = end != null ? end.warnings : transaction.commitWarnings;
    }
    if (deferredCode.isInDoubt(transaction)) {
      step.directions.excuses.addAll(Difference.OF_MESSAGES);
    }
    if (!transaction.endCounts) {
      return step;
    }
    step.kind = commit ? Request.Kind.COMMIT : Request.Kind.ROLLBACK;
    step.closes = true;
    if (outcome.failed() && !checks) {
      step.check = Request.Check.INTERRUPTED;
    } else if (transaction.failedDeferredCheck()
        && (deferredCodeRaced(transaction) || transaction.wroteManyRows())) {
      doubts.judge(step, EnumSet.of(Doubt.DEFERRED), step.statement);
    } else if (commit && transaction.doubtful) {
      doubts.judge(step, EnumSet.of(Doubt.INHERITED), step.statement);
    } else if (transaction.committed && deferredCodeRaced(transaction)) {
      doubts.noteRaceAtCommit(transaction, step, Directions.Race.UNSEEN);
      doubts.count(Doubt.RACED_WRITE, step.statement);
    } else if (transaction.committed
        && !transaction.deferred.isEmpty()
        && open.isLockedByOthers(transaction, transaction.deferred)) {
      // Nothing shows for sure that its checks did not need those locks.
      doubts.noteRaceAtCommit(transaction, step, Directions.Race.SHOWN);
    } else if (transaction.races() != 0) {
      step.directions.race = Directions.Race.AFTER;
      step.directions.races = transaction.races();
    }
    return step;
  }
}
