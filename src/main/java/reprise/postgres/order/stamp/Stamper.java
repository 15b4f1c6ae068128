package reprise.postgres.order.stamp;

import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Difference;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.footprint.SessionResidue;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.bypass.RecordedXids;
import reprise.postgres.order.bypass.VisibilityHorizons;
import reprise.postgres.order.doubt.DeferredCode;
import reprise.postgres.order.doubt.DoubleGrants;
import reprise.postgres.order.doubt.DoubledKeys;
import reprise.postgres.order.doubt.Doubts;
import reprise.postgres.order.doubt.ExistenceChecks;
import reprise.postgres.order.doubt.LockTimeouts;
import reprise.postgres.order.doubt.Mender;
import reprise.postgres.order.doubt.OldDefinitions;
import reprise.postgres.order.doubt.RemadeIdentities;
import reprise.postgres.order.doubt.SerializationFailures;
import reprise.postgres.order.doubt.SessionDoubts;
import reprise.postgres.order.doubt.StalePlans;
import reprise.postgres.order.doubt.UnreplayedCommands;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.ActionState;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.Tracker;
import reprise.postgres.order.model.TransactionDraft;
import reprise.postgres.order.model.Watchlist;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.order.output.StepOutput;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.result.NoticeDigest;
import reprise.postgres.sql.text.Verb;
import reprise.postgres.state.describe.Needs;

/**
 * Turns events, in their order, into stamped steps that never wait for a lock in a replay.
 *
 * <p>A statement sits where it began, unless a lock that it needs was freed while it ran: then it
 * sits where it ended. If a commit leaves open what it saw, it has several {@link Places}. A
 * failure frees its transaction's locks where the statement began. A statement with no effect that
 * others got in the way of is tried after each of them.
 */
public final class Stamper {
  private final StepOutput output;
  private final Doubts doubts;
  private final LockTimeouts deadlockTimeouts;
  private final RecordedXids recordedXids;
  private final VisibilityHorizons horizons;
  private final @Nullable Mender mender;

  private final StepStamps stamps = new StepStamps();
  private final RunningStatements running = new RunningStatements();
  private final OpenTransactions open;
  private final Places places;
  private final Tries tries;
  private final RaceRules raceRules;
  private final PassiveReads passiveReads;

  /** How many reads have had several places. */
  public long placedReads;

  private final Deferrals deferrals = new Deferrals(this);
  private final LateCauses lateCauses;
  private final DeferredCode deferredCode = new DeferredCode();
  private final DoubleGrants doubleGrants = new DoubleGrants();
  private final DoubledKeys doubledKeys = new DoubledKeys();
  private final ExistenceChecks existenceChecks = new ExistenceChecks();
  private final List<Tracker> trackers;
  public final TwoPhaseSteps phases = new TwoPhaseSteps();

  /** {@code mender} is null without row changes. */
  public Stamper(
      Schema schema,
      StepOutput output,
      Doubts doubts,
      LockTimeouts deadlockTimeouts,
      RecordedXids recordedXids,
      VisibilityHorizons horizons,
      @Nullable Mender mender) {
    this.mender = mender;
    this.output = output;
    this.doubts = doubts;
    this.deadlockTimeouts = deadlockTimeouts;
    this.recordedXids = recordedXids;
    this.horizons = horizons;
    open = new OpenTransactions(doubts);
    raceRules = new RaceRules(doubts, mender);
    places = new Places(output, open, doubts.lockers, raceRules);
    tries = new Tries(output);
    passiveReads = new PassiveReads(this, output);
    lateCauses = new LateCauses(doubts);
    trackers =
        List.of(
            doubts,
            doubts.lockers,
            places,
            lateCauses,
            doubledKeys,
            deferredCode,
            existenceChecks,
            new StalePlans(doubts.sessions),
            new OldDefinitions(),
            new RemadeIdentities(schema),
            new SerializationFailures(),
            recordedXids,
            horizons);
  }

  /** Takes the next snapshot in the order, after all commits that it sees. */
  void observe(Snapshot snapshot) {
    deferrals.releaseAll();
    passiveReads.observe();
    for (Tracker tracker : trackers) {
      tracker.observe(snapshot);
    }
  }

  /** Gives their places to the deferred commits that change these. */
  void endCommitsOf(List<Touch> reads) {
    deferrals.releaseHolders(reads);
  }

  void keepSnapshot(Action first) {
    CapturedTransaction transaction = first.transaction;
    endCommitsOf(transaction.footprint);
    transaction.stamping.block = true;
    transaction.stamping.sharesSnapshots = true;
    PendingStep step = idle(first).touch(transaction.footprint);
    step.directions.flags.add(Directions.Flag.SHARES_SNAPSHOTS);
    output.add(step);
  }

  long oldestOpen() {
    return Math.min(open.oldest(), running.oldest());
  }

  void connect(PendingStep step) {
    doubts.sessions.connect(step.client);
    output.add(step);
  }

  void prepare(CapturedSession client, Exchange record) {
    deferrals.releaseOf(client);
    passiveReads.endAll(client, true);
    var step =
        new PendingStep(client, null, record.start, new Directions(Directions.Action.PREPARE));
    step.statement = record.statement;
    step.directions.describeAs(record);
    output.add(step);
  }

  /** A session's end frees its advisory locks. */
  void disconnect(PendingStep step) {
    CapturedSession client = step.client;
    deferrals.releaseOf(client);
    passiveReads.endAll(client, true);
    List<Touch> locks =
        client.totals.advisoryLocks ? List.of(Footprint.advisoryLocks()) : List.of();
    output.add(step.touch(locks));
    release(new TransactionDraft(client).freeze(), locks, locks, false);
    doubts.advisoryLocks.left(client, open::onceEnded);
    doubts.sessions.disconnect(client);
  }

  void begin(Action action) {
    deferrals.releaseOf(action.transaction.client);
    CapturedTransaction transaction = action.transaction;
    passiveReads.endAll(transaction.client, action.call.before == null);
    beforeStepOf(action);
    List<Touch> heldBefore = action.failed() ? transaction.stamping.held() : List.of();
    advance(action);
    noteBegun(action);
    StepOutput.Place start = output.reserve(transaction.client);
    running.add(action, start);
    places.begin(action, start);
    tries.begin(action);
    doubleGrants.begin(action);
    if (action.tooLate) {
      return;
    }
    if (UnreplayedCommands.failedHalfway(action)) {
      doubts.noteHalfDone(action);
    }
    // A failure may stop before a locked row in production, and meet that row first in a replay,
    // where rows lie in another order.
    action.stamping.waited = action.failed() && !action.needsOneRow() && isLockedByOthers(action);
    if (freesLocks(action)) {
      List<Touch> freed = freed(action);
      release(transaction, freed, action.failed() ? heldBefore : freed, false);
    }
  }

  void beginPassive(Action read) {
    CapturedSession client = read.transaction.client;
    deferrals.releaseOf(client);
    advance(read);
    noteBegun(read);
    passiveReads.add(Objects.requireNonNull(places.begin(read, output.reserve(client))));
  }

  /** Takes a passive read at the latest time of its answer. */
  void passed(Action read) {
    if (deferrals.isEmpty()) {
      passiveReads.end(read);
    } else {
      passiveReads.endAtNextSnapshot(read);
    }
  }

  /** If it is {@code early}, the order may yet come to a commit that it saw. */
  void endPassive(Placement placement, boolean early) {
    Action read = placement.action;
    CapturedTransaction transaction = read.transaction;
    places.end(read);
    doubledKeys.follow(read);
    horizons.passed(read, early);
    var steps = new PlacedSteps(placement);
    placedReads += steps.hasEarlierSteps() ? 1 : 0;
    StepOutput.Place place = steps.lastPlace(output);
    PendingStep last = run(read, false, placement);
    steps.fillEarlier(last);
    if (early && last.check != Request.Check.UNDECIDABLE) {
      lateCauses.watch(
          new LateCauses.Early(last, Doubt.RACED, read.latestEnd, place, last),
          Stream.concat(read.footprint.actual.exposed.stream(), PendingStep.SCHEMA_CELLS.stream())
              .toList());
      deferrals.forEach(lateCauses::closed);
    } else {
      place.fill(last);
    }
    if (transaction.endsWithItsRead) {
      close(transaction, null);
    }
  }

  /** Call it wherever a statement may get its place. */
  private void beforeStepOf(Action action) {
    if (!passiveReads.isEmpty() && !action.tooLate && action.footprint.effects.mayLockTables()) {
      passiveReads.beforeSchemaStep(false);
      // It may have waited for one of them.
      action.stamping.waited |= action.stamping.ended;
    }
  }

  /** Takes a failure at its gateway's time for it, which may be too early. */
  void mayHaveEnded(Action failure) {
    running.mayHaveEnded(failure);
    failure.stamping.endedUnderLock = isLockedByOthers(failure);
    if (!failure.stamping.hasTry(true) || !failure.stamping.hasTry(false)) {
      output.add(attempt(failure, Directions.Action.TRY));
    }
  }

  void end(Action action) {
    assert !action.stamping.ended : "a statement ends once";
    deferrals.releaseBefore(action);
    boolean waitedAfterBind = running.waitedAfterBind(action);
    StepOutput.Place start = running.remove(action);
    Footprint footprint = action.footprint;
    Placement placement = places.end(action);
    beforeStepOf(action);
    doubledKeys.follow(action);
    action.stamping.sharedItsLock = doubleGrants.end(action);
    boolean early = action.stamping.endedUnderLock && isLockedByOthers(action);
    action.stamping.skippedItsWork = existenceChecks.skippedBesideACommit(action);
    action.transaction.stamping.block |= action.stamping.skippedItsWork;
    Tries.Kept kept = tries.end(action);
    StepOutput.Place only = kept == null ? null : kept.onlyPlace(action, start);
    if (action.isForced()) {
      start.fill(forced(action));
    } else if (placement != null) {
      place(placement);
    } else if (only != null) {
      only.fill(runOnce(action));
    } else if (early || (action.mayBeTried() && action.stamping.wasDisturbed())) {
      endTries(action, start, early, kept);
    } else if (waitedAfterBind) {
      PendingStep last = run(action, false, null);
      start.fill(PlacedSteps.bindAhead(action, last));
      output.add(last);
    } else if (!action.tooLate
        && (action.stamping.waited
            || action.stamping.makesWayForFailure()
            || footprint.effects.isExclusive())) {
      action.transaction.stamping.block |= action.takesSnapshot();
      PendingStep step = run(action, action.stamping.overtaken, null);
      start.fill(action.takesSnapshot() ? opening(action, idle(action)) : null);
      StepOutput.Place place = output.reserve(action.transaction.client);
      onceJudged(action, step, place, step);
    } else {
      PendingStep step = opening(action, run(action, action.stamping.raced, null));
      onceJudged(action, step, start, step);
    }
  }

  private void place(Placement placement) {
    Action action = placement.action;
    var steps = new PlacedSteps(placement);
    placedReads += action.isUnpinnedRead && steps.hasEarlierSteps() ? 1 : 0;
    StepOutput.Place place = steps.lastPlace(output);
    PendingStep last = run(action, placement.raced || steps.runsPastItsSnapshot(), placement);
    steps.fillEarlier(placement.fitsAtStart() ? opening(action, last) : last);
    placement.endWith(last, place, raceRules);
  }

  /** For the one place that {@link Tries} has found. */
  private PendingStep runOnce(Action action) {
    action.transaction.stamping.block |=
        action.wasRefused || (action.miss != null && action.stamping.wasDisturbed());
    action.stamping.isSettled = !action.wasGranted;
    PendingStep step = run(action, false, null);
    if (action.wasRefused) {
      // It follows the holder's grant, and gives the lock back if it gets it after all.
      step.touch(action.footprint.releases).directions.flags.add(Directions.Flag.CHOOSES_ROWS);
    }
    return step;
  }

  /** Fills a place of a statement once no later commit can put its last step in doubt. */
  private void onceJudged(
      Action action, PendingStep last, StepOutput.Place place, PendingStep filling) {
    boolean maintains = action.verb == Verb.MAINTENANCE;
    if (maintains && existenceChecks.schemaChangedSince(action)) {
      lateCauses.doubt(last, Doubt.MET_SCHEMA_CHANGE);
      place.fill(filling);
    } else if (maintains) {
      lateCauses.watch(
          new LateCauses.Early(last, Doubt.MET_SCHEMA_CHANGE, action.latestEnd, place, filling),
          PendingStep.SCHEMA_CELLS);
    } else if (action.isRepeatedFailure()
        && !action.stamping.surelyEnded
        && last.check == Request.Check.EXACT) {
      lateCauses.watch(
          new LateCauses.Early(last, Doubt.RACED, action.latestEnd, place, filling),
          action.footprint.uses);
    } else {
      place.fill(filling);
    }
  }

  /** Takes a write for {@link #runAndCommit} where it began. */
  void postpone(Action write) {
    places.queues.postpone(write);
  }

  /** An autocommit write that holds a lock on all it read can run where it committed. */
  void runAndCommit(Action action) {
    passiveReads.endAll(action.transaction.client, false);
    deferrals.releaseBefore(action);
    advance(action);
    noteBegun(action);
    places.end(action);
    if (places.queues.wasPassedOver(action.transaction)) {
      action.transaction.stamping.block = true;
    } else {
      places.beforeEnd(action.transaction);
    }
    output.add(
        run(action, false, null)
            .touch(action.footprint.actual.reads)
            .touch(action.transaction.stamping.held()));
    close(action.transaction);
  }

  void apply(CapturedTransaction transaction, List<byte[]> steps) {
    Action write = transaction.actions.getFirst();
    deferrals.releaseBefore(write);
    advance(write);
    recordedXids.noteApplied(transaction.xid);
    doubts.followBypass(write);
    places.beforeEnd(transaction);
    if (transaction.redefines) {
      passiveReads.beforeSchemaStep(false);
    }
    for (byte[] edits : steps) {
      var directions = new Directions(Directions.Action.APPLY);
      directions.edits = edits;
      output.add(
          new PendingStep(transaction.client, transaction, transaction.closing, directions)
              .touch(write.footprint.actual.reads)
              .touch(write.footprint.effects.isExclusive() ? write.locks() : List.of()));
    }
    close(transaction);
  }

  void close(CapturedTransaction transaction) {
    deferrals.releaseOf(transaction.client);
    passiveReads.endAll(transaction.client, true);
    CapturedTransaction head = transaction.head;
    if (head != null && transaction.continues) {
      head.stamping.inherit(transaction.stamping);
      dropPart(transaction);
      return;
    }
    if (head != null) {
      requireLocksFreedInOrder(transaction, head);
      transaction.stamping.inherit(head.stamping);
      dropPart(head);
    }
    CapturedTransaction prepared = phases.resolvedBy(transaction);
    if (transaction.prepares != null) {
      transaction.stamping.firstPlace =
          transaction.stamping.started == 0 ? output.next() : transaction.stamping.firstPlace;
      output.add(phases.prepare(ending(transaction), transaction, transaction.prepares));
    } else if (prepared != null) {
      PendingStep second = phases.resolve(transaction);
      if (prepared.stamping.doubtful) {
        doubts.judge(second, EnumSet.of(Doubt.LOST_OBJECT), second.statement);
      }
      close(prepared, second);
      transaction.stamping.placed = true;
    } else {
      close(transaction, null);
    }
  }

  /** Ends an earlier part of a long reader, which has no step for that. */
  private void dropPart(CapturedTransaction part) {
    trackers.forEach(it -> it.closed(part));
    open.remove(part);
    trackers.forEach(it -> it.released(part));
  }

  /** A failure or a lost link frees a reader's tables sooner than a replay of its parts does. */
  private void requireLocksFreedInOrder(CapturedTransaction last, CapturedTransaction head) {
    if ((last.doomed || last.endedUnheard)
        && existenceChecks.schemaChangedSince(head.actions.getFirst())) {
      doubts.concessions.doubtFrom(1, "a long reader failed or was cut off after a schema change");
    }
  }

  private void close(CapturedTransaction transaction, @Nullable PendingStep secondPhase) {
    assert transaction.stamping.started == transaction.actions.size()
        : "a transaction ends after its statements";
    for (Tracker tracker : trackers) {
      tracker.closed(transaction);
    }
    if (transaction.committed
        && transaction.xid != 0
        && (!transaction.deferred.isEmpty()
            || (!transaction.stamping.ending
                && transaction.stamping.block
                && places.queues.wasPassedOver(transaction)))
        && secondPhase == null) {
      deferrals.hold(transaction);
    } else {
      closeNow(transaction, secondPhase);
    }
  }

  void closeNow(CapturedTransaction transaction, @Nullable PendingStep secondPhase) {
    open.remove(transaction);
    transaction.stamping.placed = true;
    places.beforeEnd(transaction);
    if (transaction.committed && (transaction.mayDrop || transaction.redefines)) {
      passiveReads.beforeSchemaStep(true);
    }
    tries.beforeEnd(transaction);
    places.queues.closed(transaction);
    if (!transaction.deferred.isEmpty() || transaction.commitFailed) {
      horizons.await(transaction.client, output.next(), transaction.latestEnd);
      doubts.causeTaints.closing(transaction);
    }
    List<Touch> held = transaction.stamping.heldInReplay();
    if (secondPhase != null) {
      output.add(secondPhase.touch(held).touch(transaction.allQueues()));
    } else if (transaction.stamping.block || transaction.endCounts) {
      PendingStep step = ending(transaction).touch(held).touch(transaction.stamping.checked);
      StepOutput.Place place = output.reserve(transaction.client);
      if (transaction.head != null && transaction.lastRequest == null && !transaction.endCounts) {
        closeIfOpened(step, transaction.head);
      }
      if (transaction.failedDeferredCheck() && step.check == Request.Check.EXACT) {
        lateCauses.watch(
            new LateCauses.Early(step, Doubt.DEFERRED, transaction.latestEnd, place, step),
            Watchlist.allColumns(transaction.deferred));
      } else {
        place.fill(step);
      }
    }
    release(
        transaction,
        transaction.stamping.held(),
        transaction.doomed ? List.of() : held,
        transaction.committed);
    for (Tracker tracker : trackers) {
      tracker.released(transaction);
    }
    doubts.settle(transaction, open::onceEnded);
  }

  /** Drops the statements that had not ended when the capture did, and rolls back what is open. */
  void finish(long time) {
    deferrals.releaseAll();
    passiveReads.observe();
    lateCauses.releaseBefore(Long.MAX_VALUE);
    passiveReads.takeAll().forEach(this::dropPassive);
    places.queues.finish();
    running.forEach(
        (action, start) -> {
          places.abandon(action);
          tries.abandon(action);
          action.transaction.stamping.block = true;
          boolean unanswered = action.verb.isProbed() && action.call.is(Exchange.Flag.ABANDONED);
          boolean fails = action.failed() && !action.tooLate && !unanswered;
          start.fill(fails ? forced(action) : opening(action, idle(action)));
        });
    open.forEach(recordedXids::accountForOpen);
    // Of a reader's parts, the latest is rolled back for all.
    var latest = new LinkedHashMap<CapturedTransaction, CapturedTransaction>();
    open.forEach(part -> latest.put(part.firstPart(), part));
    latest.values().forEach(transaction -> abandon(transaction, time));
  }

  private void dropPassive(Placement read) {
    CapturedTransaction transaction = read.action.transaction;
    places.abandon(read.action);
    read.start.fill(null);
    if (transaction.endsWithItsRead) {
      open.remove(transaction);
    } else {
      transaction.stamping.block = true;
    }
  }

  private void abandon(CapturedTransaction transaction, long time) {
    // The run's end rolls it back, since its session may be gone.
    if (phases.isPrepared(transaction)) {
      return;
    }
    var step =
        new PendingStep(
            transaction.client, transaction, time, new Directions(Directions.Action.ROLL_BACK));
    step.statement = Statement.ROLLBACK;
    closeIfOpened(step, transaction.firstPart());
    output.add(step.touch(transaction.stamping.held()));
  }

  /** For a rollback that no client sent. */
  private static void closeIfOpened(PendingStep step, CapturedTransaction transaction) {
    step.closes = transaction.stamping.opened && !transaction.stamping.closed;
    step.kind = step.closes ? Request.Kind.ROLLBACK : Request.Kind.AUXILIARY;
  }

  private void advance(Action action) {
    CapturedTransaction transaction = action.transaction;
    assert transaction.actions.get(transaction.stamping.started) == action
        : "a transaction's statements begin in their order";
    if (transaction.stamping.started == 0) {
      transaction.stamping.firstPlace = output.next();
      transaction.stamping.inherit(transaction.firstPart().stamping);
      for (Tracker tracker : trackers) {
        tracker.opened(transaction);
      }
    }
    open.advance(transaction);
  }

  private void noteBegun(Action action) {
    for (Tracker tracker : trackers) {
      tracker.began(action, output.next());
    }
  }

  private boolean isLockedByOthers(Action action) {
    return open.isLockedByOthers(action.transaction, action.footprint.needs);
  }

  private boolean deferredCodeRaced(CapturedTransaction transaction) {
    return deferredCode.wasOvertaken(transaction)
        || (deferredCode.isIn(transaction)
            && open.isLockedByOthers(transaction, transaction.deferred));
  }

  private static boolean freesLocks(Action action) {
    return !action.tooLate && (action.failed() || action.verb == Verb.ROLLBACK_TO || action.loose);
  }

  private static List<Touch> freed(Action action) {
    boolean all = action.failed() || action.verb == Verb.ROLLBACK_TO;
    return all ? action.transaction.stamping.held() : action.locks();
  }

  private void release(
      CapturedTransaction source, List<Touch> locks, List<Touch> inReplay, boolean commits) {
    tries.freed(source, locks);
    for (Action other : running.release(source, locks, inReplay, commits)) {
      if (!tries.defer(other, source)) {
        output.add(attempt(other, Directions.Action.TRY));
      }
    }
    places.freed(source, locks, commits);
  }

  private void endTries(
      Action action, StepOutput.Place start, boolean early, Tries.@Nullable Kept kept) {
    action.transaction.stamping.block = true;
    boolean bySnapshots = action.keepsSnapshots && kept != null && !kept.metSchemaChange;
    Supplier<PendingStep> earlier =
        () -> bySnapshots ? keepingSnapshot(action) : attempt(action, Directions.Action.TRY);
    PendingStep first = action.lostOneRow() ? idle(action) : earlier.get();
    if (action.failed()) {
      first.directions.rollBackTo = action.savepoint;
    }
    PendingStep last =
        counted(
            action,
            bySnapshots ? underKeptSnapshots(action) : attempt(action, Directions.Action.LAST_TRY));
    Set<Doubt> reasons = doubtsAbout(action);
    if (kept != null) {
      // With another doubt, no snapshot need give production's result.
      kept.fill(
          bySnapshots && reasons.isEmpty() ? ActionState.MAX_SNAPSHOTS : ActionState.MAX_TRIES,
          earlier);
    }
    if (bySnapshots && reasons.isEmpty() && !action.footprint.takesAnyRows()) {
      last.directions.flags.add(Directions.Flag.ONLY_RACED);
    }
    if (early || action.stamping.metDoubledKey || !action.lostOneRow()) {
      reasons.add(Doubt.RACED);
    }
    doubts.judge(last, reasons, action.call.statement);
    doubts.relateToRaces(last, action, Directions.Race.NONE);
    doubts.followBeyondRows(action, reasons);
    if (!mend(last, action, reasons) && !action.stamping.leavesRowsAlone()) {
      StepStamps.mayKeepAnything(action);
      doubts.spread(action, reasons);
    }
    opening(action, first);
    onceJudged(action, last, start, first);
    output.add(last);
  }

  private PendingStep attempt(Action action, Directions.Action how) {
    return StepStamps.mayMeetAnything(PendingStep.of(action, how), action)
        .touch(action.footprint.releases);
  }

  private PendingStep keepingSnapshot(Action action) {
    PendingStep step = StepStamps.mayMeetAnything(idle(action), action);
    step.directions.flags.add(Directions.Flag.KEEPS_SNAPSHOTS);
    return step;
  }

  /** It has no touches, since those snapshots decide what it reads. */
  private static PendingStep underKeptSnapshots(Action action) {
    PendingStep step = PendingStep.of(action, Directions.Action.LAST_TRY);
    step.directions.flags.addAll(
        Set.of(
            Directions.Flag.KEEPS_SNAPSHOTS,
            Directions.Flag.PLACES_A_READ,
            Directions.Flag.CHOOSES_ROWS));
    return step;
  }

  private PendingStep idle(Action action) {
    return new PendingStep(
        action.transaction.client,
        action.transaction,
        action.call.start,
        new Directions(Directions.Action.NOTHING));
  }

  private PendingStep forced(Action action) {
    SessionDoubts session = doubts.sessions.of(action);
    session.currentValues.follow(action.footprint, false);
    session.locksInDoubt |=
        !action.tooLate && new SessionResidue(action.footprint).mayChangeLocksHalfway();
    PendingStep step = counted(action, PendingStep.of(action, Directions.Action.FAIL));
    step.check = Request.Check.INTERRUPTED;
    return opening(action, step);
  }

  /** The step that runs a statement once. One that is in doubt and had no effect is undone. */
  private PendingStep run(Action action, boolean raced, @Nullable Placement placement) {
    Footprint footprint = action.footprint;
    Set<Doubt> reasons = doubtsAbout(action);
    action.stamping.deviatesByItself =
        footprint.ownDeviation != null
            && !raced
            && !action.transaction.stamping.doubtful
            && footprint.doubts.containsAll(reasons);
    Directions.Race race = raceRules.classify(action, raced, placement, reasons);
    deferredCode.ran(action, !reasons.isEmpty() || !footprint.doubtsAboutMessages().isEmpty());
    boolean runsDeferredCode = footprint.effects.setsConstraints();
    if (runsDeferredCode && deferredCodeRaced(action.transaction)) {
      race = Directions.Race.UNSEEN;
    }
    boolean undone =
        !reasons.isEmpty()
            && ((action.stamping.leavesRowsAlone() && action.transaction.stamping.block)
                || (action.stamping.contained && action.bindsItsSnapshot));
    // No probe may follow a LOCK, so the time of its grant is unknown. The graph keeps the order.
    boolean omitted = action.verb == Verb.LOCK && !action.failed();
    Directions.Action how =
        omitted
            ? Directions.Action.NOTHING
            : undone ? Directions.Action.LAST_TRY : Directions.Action.RUN;
    PendingStep step =
        counted(action, PendingStep.of(action, action.isSkipped() ? Directions.Action.SKIP : how));
    if (action.stamping.skippedItsWork) {
      step.directions.flags.add(Directions.Flag.NEVER_STAYS);
    }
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
    if (action.stamping.recomputed && reasons.isEmpty()) {
      step.directions.excuses.addAll(Difference.OF_MESSAGES);
      doubts.count(Doubt.RECOMPUTED, action.call.statement);
    }
    doubts.relateToRaces(step, action, race);
    doubts.followBeyondRows(action, reasons);
    doubts
        .sessions
        .of(action)
        .cursors
        .follow(action, !reasons.isEmpty() || step.directions.race != Directions.Race.NONE);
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
          action.transaction.stamping.block ? Directions.Flag.UNDONE : Directions.Flag.LONE_READ);
    }
    if (step.directions.action == Directions.Action.RUN
        && step.check == Request.Check.UNDECIDABLE
        && action.transaction.stamping.block
        && (action.onlyUsesItsSession() || action.stamping.mayBeLeftOut())) {
      step.directions.flags.add(Directions.Flag.UNDONE);
    }
    if (footprint.mayMeetBadRow() && !action.mayBeTried()) {
      doubts.causeTaints.include(action.transaction, Needs.Causes.BAD_ROWS);
    }
    if (!reasons.isEmpty() && footprint.mayMeetBadRow() && !Doubts.upsets(action, reasons)) {
      step.directions.flags.add(Directions.Flag.ALONE_IN_DOUBT);
    }
    boolean races =
        race != Directions.Race.NONE || (action.stamping.contained && placement == null);
    stamps.run(
        step,
        action,
        races || StepStamps.mayDeviate(step, action, reasons),
        putRight || action.stamping.contained);
    return step;
  }

  private boolean mend(PendingStep step, Action action, Set<Doubt> reasons) {
    return mender != null && mender.mend(step, action, reasons);
  }

  private Set<Doubt> doubtsAbout(Action action) {
    Set<Doubt> reasons = doubts.of(action);
    for (Tracker tracker : trackers) {
      tracker.addDoubts(action, reasons);
    }
    if (action.stamping.recomputed && action.footprint.recomputesEffects()) {
      reasons.add(Doubt.RECOMPUTED);
    }
    if (deadlockTimeouts.follow(action, doubts.sessions.of(action))
        && action.footprint.effects.catchesDeadlocks()
        && (isLockedByOthers(action) || doubts.lockers.mayMeetUnseen(action))) {
      reasons.add(Doubt.SKIPS_LOCKED);
    }
    return reasons;
  }

  private static PendingStep counted(Action action, PendingStep step) {
    CapturedTransaction transaction = action.transaction;
    step.kind = action.kind();
    step.closes = transaction.lastRequest == action && !transaction.endCounts;
    return step;
  }

  /** Adds what belongs where a statement began: the snapshot, and the locks that it freed. */
  private static PendingStep opening(Action action, PendingStep step) {
    if (action.transaction.stamping.sharesSnapshots) {
      step.directions.action = Directions.Action.LAST_TRY;
      step.directions.flags.addAll(
          Set.of(
              Directions.Flag.SHARES_SNAPSHOTS,
              Directions.Flag.PLACES_A_READ,
              Directions.Flag.CHOOSES_ROWS));
    } else if (action.takesSnapshot()) {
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

  private PendingStep ending(CapturedTransaction transaction) {
    Exchange end = transaction.end;
    Outcome outcome = end == null ? Exchange.NOTHING : end.outcome;
    // A portal's or statement's name that is taken fails the message, and the commit never begins.
    boolean checks =
        outcome.failed()
            && (outcome.sqlState().matches("(?!42P0[35]|42710)(2[0-3]|42|44|P0).*")
                || NoticeDigest.isByCode(outcome));
    Directions.Action how =
        !transaction.stamping.block
            ? Directions.Action.NOTHING
            : transaction.committed
                ? Directions.Action.COMMIT
                : checks ? Directions.Action.CHECK_AND_ROLL_BACK : Directions.Action.ROLL_BACK;
    var step =
        new PendingStep(transaction.client, transaction, transaction.closing, new Directions(how));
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
    } else if (commit && transaction.stamping.doubtful) {
      doubts.judge(step, EnumSet.of(Doubt.INHERITED), step.statement);
    } else if (transaction.committed && deferredCodeRaced(transaction)) {
      doubts.noteRaceAtCommit(transaction, step, Directions.Race.UNSEEN);
      doubts.count(Doubt.RACED_WRITE, step.statement);
    } else if (transaction.committed
        && !transaction.deferred.isEmpty()
        && open.isLockedByOthers(transaction, transaction.deferred)) {
      // Nothing shows for sure that its checks did not need those locks.
      doubts.noteRaceAtCommit(transaction, step, Directions.Race.SHOWN);
    } else if (transaction.stamping.races() != 0) {
      step.directions.race = Directions.Race.AFTER;
      step.directions.races = transaction.stamping.races();
    }
    return step;
  }
}
