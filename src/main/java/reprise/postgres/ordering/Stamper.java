package reprise.postgres.ordering;

import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.objects.Difference;
import reprise.postgres.objects.Doubt;
import reprise.postgres.objects.Footprint;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.replay.Directions;
import reprise.postgres.server.Raised;
import reprise.postgres.text.Verb;

/**
 * Turns events, in their order, into stamped steps that never wait for a lock in a replay.
 *
 * <p>A statement sits where it began, unless a lock that it needs was freed while it ran: then it
 * sits where it ended. A failure frees its transaction's locks where the statement began. A
 * statement with no effect that others got in the way of is tried after each of them.
 */
final class Stamper {
  private final Output output;
  private final Doubts doubts;
  private final Ledger ledger;

  /** The statements that have begun and not ended, each with the place where it began. */
  private final Map<Action, Output.Place> running = new LinkedHashMap<>();

  private final Map<Client, Transaction> open = new LinkedHashMap<>();

  final Deferrals deferrals = new Deferrals(this::closeNow);
  private final LateCauses lateCauses;
  private final DeferredCode deferredCode = new DeferredCode();
  private final DoubledKeys doubledKeys = new DoubledKeys();

  Stamper(Output output, Doubts doubts, Ledger ledger) {
    this.output = output;
    this.doubts = doubts;
    this.ledger = ledger;
    lateCauses = new LateCauses(doubts);
  }

  /** Takes the next snapshot in the order, after all commits that it sees. */
  void observe(Snapshot snapshot) {
    deferrals.releaseAll();
    lateCauses.observe(snapshot);
    ledger.observe(snapshot);
  }

  void begin(Action action) {
    deferrals.releaseOf(action.transaction.client);
    Transaction transaction = open(action.transaction);
    List<Touch> heldBefore = action.failed() ? transaction.held() : List.of();
    transaction.started++;
    running.put(action, output.reserve(transaction.client));
    if (action.tooLate) {
      return;
    }
    // A failure may stop before a locked row in production, and meet that row first in a replay,
    // where rows lie in another order.
    action.waited = action.failed() && !needsOneRow(action) && isLockedByOthers(action);
    if (freesLocks(action)) {
      List<Touch> freed = freed(action);
      release(transaction, freed, action.failed() ? heldBefore : freed, false);
    }
  }

  void end(Action action) {
    deferrals.releaseBefore(action);
    Output.Place start = Objects.requireNonNull(running.remove(action));
    Footprint footprint = action.footprint;
    doubledKeys.follow(action);
    // No probe can follow a failure, so it may be dated before the commit that it waited for.
    boolean early = action.failed() && action.mayBeTried() && isLockedByOthers(action);
    if (action.isForced()) {
      start.fill(forced(action));
    } else if (early || (action.mayBeTried() && wasDisturbed(action))) {
      endTries(action, start, early);
    } else if (!action.tooLate && (action.waited || footprint.effects.isExclusive())) {
      action.transaction.block |= action.takesSnapshot();
      Step step = run(action, action.overtaken);
      start.fill(action.takesSnapshot() ? opening(action, idle(action)) : null);
      output.add(step);
    } else {
      Step step = opening(action, run(action, action.raced));
      lateCauses.watch(action, step, () -> start.fill(step));
    }
  }

  /** An autocommit write that holds a lock on all it read can run where it committed. */
  void runAndCommit(Action action) {
    deferrals.releaseBefore(action);
    Transaction transaction = open(action.transaction);
    transaction.started++;
    output.add(run(action, false).touch(action.footprint.reads).touch(action.footprint.releases));
    close(transaction);
  }

  void close(Transaction transaction) {
    deferrals.releaseOf(transaction.client);
    doubledKeys.closed(transaction);
    if (!transaction.changes.isEmpty()) {
      lateCauses.committed(transaction);
    }
    if (transaction.committed && transaction.xid != 0 && !transaction.deferred.isEmpty()) {
      deferrals.hold(transaction);
    } else {
      closeNow(transaction);
    }
  }

  private void closeNow(Transaction transaction) {
    open.remove(transaction.client);
    List<Touch> held = transaction.held();
    if (transaction.block || transaction.endCounts) {
      output.add(ending(transaction).touch(held).touch(transaction.deferred));
    }
    release(transaction, held, transaction.doomed ? List.of() : held, transaction.committed);
    deferredCode.closed(transaction);
    ledger.account(transaction);
  }

  /** Lets statements that are running know of locks freed by a session's end. */
  void freedAtExit(Client client, List<Touch> locks) {
    release(new Transaction(client), locks, locks, false);
  }

  /** Drops the statements that had not ended when the capture did, and rolls back what is open. */
  void finish(long time) {
    deferrals.releaseAll();
    lateCauses.releaseBefore(Long.MAX_VALUE);
    running.forEach(
        (action, start) -> {
          action.transaction.block = true;
          start.fill(
              action.failed() && !action.tooLate ? forced(action) : opening(action, idle(action)));
        });
    open.values().forEach(transaction -> abandon(transaction, time));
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

  private Transaction open(Transaction transaction) {
    if (transaction.started == 0) {
      open.put(transaction.client, transaction);
      doubledKeys.opened(transaction);
    }
    return transaction;
  }

  private boolean isLockedByOthers(Action action) {
    return isLockedByOthers(action.transaction, action.footprint.needs);
  }

  private boolean isLockedByOthers(Transaction transaction, List<Touch> needs) {
    return open.values().stream().anyMatch(other -> other != transaction && other.holds(needs));
  }

  private boolean deferredCodeRaced(Transaction transaction) {
    return deferredCode.wasOvertaken(transaction)
        || (deferredCode.isIn(transaction) && isLockedByOthers(transaction, transaction.deferred));
  }

  private static boolean freesLocks(Action action) {
    return !action.tooLate && (action.failed() || action.verb == Verb.ROLLBACK_TO || action.loose);
  }

  private static List<Touch> freed(Action action) {
    boolean all = action.failed() || action.verb == Verb.ROLLBACK_TO;
    return all ? action.transaction.held() : action.footprint.releases;
  }

  private static boolean wasDisturbed(Action action) {
    boolean snapshotDecides =
        action.transaction.oneSnapshot && action.footprint.needs.isEmpty() && !action.failed();
    return !snapshotDecides
        && (action.waited || action.raced || action.footprint.effects.isExclusive());
  }

  /**
   * {@code inReplay} are those of the locks that a replay holds until here. A failure keeps none.
   */
  private void release(
      Transaction source, List<Touch> locks, List<Touch> inReplay, boolean commits) {
    if (locks.isEmpty()) {
      return;
    }
    List<Footprint.Cells> changes = commits ? source.changes : List.of();
    for (Action other : running.keySet()) {
      if (other.transaction.client == source.client
          || other.tooLate
          || (commits && source.xid != 0 && other.isPinnedRead())) {
        continue;
      }
      List<Touch> needs = other.footprint.needs.isEmpty() ? Step.SCHEMA : other.footprint.needs;
      boolean waited = Touches.conflict(needs, locks);
      boolean overtaken =
          other.floats() && Footprint.Cells.overlap(other.footprint.exposed, changes);
      Snapshot after = other.call.after;
      boolean raced = overtaken && (after == null || after.sees(source.xid));
      other.waited |= waited;
      other.overtaken |= overtaken;
      other.overtakenUnseen |=
          overtaken && Footprint.Cells.overlap(other.footprint.exposedUnseen, changes);
      other.raced |= raced;
      boolean differs = raced || (waited && Touches.conflict(needs, inReplay));
      boolean worthTrying = differs && other.mayBeTried() && wasDisturbed(other);
      if (worthTrying && !lostOneRow(other) && other.takeTry(changes)) {
        output.add(attempt(other, Directions.Action.TRY));
      }
    }
  }

  /** Once a row's newer version is committed, a write under the old snapshot always fails. */
  private static boolean lostOneRow(Action action) {
    return action.call.outcome.sqlState().equals(Action.CONFLICT) && needsOneRow(action);
  }

  private static boolean needsOneRow(Action action) {
    List<Touch> needs = action.footprint.needs;
    return needs.size() == 1 && needs.getFirst().low() == needs.getFirst().high();
  }

  private void endTries(Action action, Output.Place start, boolean early) {
    action.transaction.block = true;
    Step first = lostOneRow(action) ? idle(action) : attempt(action, Directions.Action.TRY);
    if (action.failed()) {
      first.directions.rollBackTo = action.savepoint;
    }
    Step last = counted(action, attempt(action, Directions.Action.LAST_TRY));
    Set<Doubt> reasons = doubts.of(action);
    if (early || action.metDoubledKey || !lostOneRow(action)) {
      reasons.add(Doubt.RACED);
    }
    doubts.judge(last, reasons, action.call.statement);
    doubts.relateToRaces(last, action, Directions.Race.NONE);
    opening(action, first);
    lateCauses.watch(action, last, () -> start.fill(first));
    output.add(last);
  }

  private Step attempt(Action action, Directions.Action how) {
    return action.step(how).touch(action.footprint.reads).touch(action.footprint.releases);
  }

  private Step idle(Action action) {
    return new Step(
        action.transaction.client,
        action.transaction,
        action.call.start,
        new Directions(Directions.Action.NOTHING));
  }

  private Step forced(Action action) {
    action.transaction.client.currentValues.follow(action.footprint, false);
    Step step = counted(action, action.step(Directions.Action.FAIL));
    step.check = Request.Check.INTERRUPTED;
    return opening(action, step);
  }

  /** The step that runs a statement once. One that is in doubt and had no effect is undone. */
  private Step run(Action action, boolean raced) {
    Footprint footprint = action.footprint;
    Set<Doubt> reasons = doubts.of(action);
    Directions.Race race = Directions.Race.NONE;
    if (raced || action.metDoubledKey || (action.waited && action.loose)) {
      if (reasons.isEmpty() && !action.hadNoEffect && !footprint.releases.isEmpty()) {
        race = action.mayLoseRaceUnseen() ? Directions.Race.UNSEEN : Directions.Race.SHOWN;
      } else {
        reasons.add(action.raceDoubt());
      }
    }
    deferredCode.ran(action, !reasons.isEmpty() || !footprint.doubtsAboutMessages().isEmpty());
    boolean runsDeferredCode = footprint.effects.command().is(0, "set", "constraints");
    if (runsDeferredCode && deferredCodeRaced(action.transaction)) {
      race = Directions.Race.UNSEEN;
    }
    boolean undone = !reasons.isEmpty() && action.mayBeTried() && action.transaction.block;
    // No probe may follow a LOCK, so the time of its grant is unknown. The graph keeps the order.
    boolean omitted = action.verb == Verb.LOCK && !action.failed();
    Directions.Action how =
        omitted
            ? Directions.Action.NOTHING
            : undone ? Directions.Action.LAST_TRY : Directions.Action.RUN;
    Step step = counted(action, action.step(action.isSkipped() ? Directions.Action.SKIP : how));
    if (step.kind != Request.Kind.AUXILIARY) {
      doubts.judge(step, reasons, action.call.statement);
    }
    if (step.check == Request.Check.EXACT && footprint.takesAnyRows() && !action.failed()) {
      step.check = Request.Check.ROW_COUNT;
    }
    if (runsDeferredCode && deferredCode.isInDoubt(action.transaction)) {
      step.directions.excuses.addAll(Difference.OF_MESSAGES);
    }
    doubts.relateToRaces(step, action, race);
    if (!undone) {
      doubts.spread(action, reasons);
    }
    if (how == Directions.Action.RUN
        && footprint.mayMeetBadRow()
        && action.mayBeTried()
        && !action.failed()) {
      step.directions.flags.add(
          action.transaction.block ? Directions.Flag.UNDONE : Directions.Flag.LONE_READ);
    }
    boolean ownStamp = action.loose || footprint.effects.isExclusive();
    boolean covered = action.transaction.oneSnapshot && footprint.needs.isEmpty();
    if (!action.tooLate && !covered) {
      step.touch(footprint.reads).touch(ownStamp ? footprint.releases : List.of());
    }
    if (!action.tooLate && (!reasons.isEmpty() || action.transaction.afterRace)) {
      // It may lock other rows than in production, and must not keep an earlier statement from
      // them.
      step.touch(footprint.searched);
    }
    return step;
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
    boolean checks =
        outcome.sqlState().matches("(23|P0).*")
            || (outcome.failed() && outcome.digest() != Raised.NONE);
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
    } else if (outcome.failed() && !transaction.deferred.isEmpty()) {
      doubts.judge(step, EnumSet.of(Doubt.DEFERRED), step.statement);
    } else if (commit && transaction.doubtful) {
      doubts.judge(step, EnumSet.of(Doubt.INHERITED), step.statement);
    } else if (transaction.committed && deferredCodeRaced(transaction)) {
      doubts.noteRaceAtCommit(transaction, step);
    } else if (transaction.committed
        && !transaction.deferred.isEmpty()
        && isLockedByOthers(transaction, transaction.deferred)) {
      // Nothing shows for sure that its checks did not need those locks.
      doubts.aftermath.include(transaction);
      step.directions.race = Directions.Race.SHOWN;
    } else if (transaction.afterRace) {
      step.directions.race = Directions.Race.AFTER;
    }
    return step;
  }
}
