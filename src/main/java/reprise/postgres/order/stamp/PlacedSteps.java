package reprise.postgres.order.stamp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.analysis.footprint.Claim;
import reprise.postgres.analysis.footprint.Deviations;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.order.output.StepOutput;

/**
 * Fills a statement's places. A write or a plain read is tried in each, and stays in the first
 * where it does what it did in production. A locking query is bound in each, and runs where it
 * ended: under each of those snapshots, and with the newest versions of the rows that it locks.
 */
record PlacedSteps(Placement placement) {
  /** Has a query take its snapshot in an earlier step than the one that runs it, and gives that. */
  static PendingStep bindAhead(Action query, PendingStep last) {
    query.transaction.stamping.block = true;
    last.directions.action = Directions.Action.LAST_TRY;
    last.directions.flags.remove(Directions.Flag.BINDS_SECOND_QUERIES);
    last.directions.flags.add(Directions.Flag.SEEKS_PLACE);
    PendingStep bind = step(query, last.transaction, last, Directions.Action.NOTHING);
    bind.directions.flags.add(Directions.Flag.BINDS);
    last.directions.flags.add(Directions.Flag.RUNS_AS_BOUND);
    return bind;
  }

  /** Whether the statement has more steps than its last. */
  boolean hasEarlierSteps() {
    return !placement.fitsAtStart() && earlier().stream().anyMatch(it -> tries(it) || binds(it));
  }

  /** Whether a lock keeps a write behind a commit that it did not see. */
  boolean runsPastItsSnapshot() {
    return placement.sealed
        && !placement.fitsAtStart()
        && !endsAtLastSpot()
        && !placement.action.bindsItsSnapshot
        && placement.action.claims.isEmpty();
  }

  /** Call this where the statement ends. */
  StepOutput.Place lastPlace(StepOutput output) {
    return placement.fitsAtStart()
        ? placement.start
        : endsAtLastSpot()
            ? placement.spots.getLast().place
            : output.reserve(placement.action.transaction.client);
  }

  /** Fills all but the last place, and completes the step for that. */
  void fillEarlier(PendingStep last) {
    Action action = placement.action;
    if (placement.fitsAtStart()) {
      placement.spots.forEach(spot -> spot.place.fill(null));
      return;
    }
    PendingStep lock = lockingStep();
    if (action.isPassive) {
      last.directions.search = action.call.number;
    }
    var touches = new ArrayList<Touch>(0);
    for (Claim claim : action.claims) {
      touches.addAll(claim.obstacles);
      touches.add(Queues.locks(Touch.Mode.READ, claim));
      if (!claim.whole || (lock == null && !claim.rows.isEmpty())) {
        touches.add(Queues.locks(Touch.Mode.AMEND, claim));
      }
    }
    if (placement.raced && action.claims.isEmpty() && !action.isUnpinnedRead) {
      // In a wrong place it locks other rows for a moment.
      touches.addAll(action.locks());
      touches.addAll(action.footprint.reads);
      touches.addAll(Deviations.taken(action.footprint));
    }
    last.touch(touches);
    if (mayKeepSavepoint()) {
      (lock == null ? last : lock).directions.flags.add(Directions.Flag.KEEPS_SAVEPOINT);
    }
    if (hasEarlierSteps()) {
      action.transaction.stamping.block = true;
      last.directions.flags.add(Directions.Flag.SEEKS_PLACE);
    }
    if (placement.claimable != placement.start) {
      placement.start.fill(null);
    }
    placement.claimable.fill(placement.beginsAhead ? idle(last) : lock);
    for (Placement.Spot spot : earlier()) {
      spot.place.fill(tries(spot) || binds(spot) ? step(spot, last).touch(touches) : null);
    }
    if (givesUpLocks()) {
      last.directions.flags.add(Directions.Flag.GIVES_UP_LOCKS);
    }
    if (placement.sealed && action.bindsItsSnapshot) {
      last.directions.flags.add(Directions.Flag.RUNS_AS_BOUND);
    }
  }

  /** Leaves all of its places empty, but for that of its start. */
  void abandon() {
    placement.dropSpots();
    if (placement.claimable != placement.start) {
      placement.claimable.fill(null);
    }
  }

  /**
   * Only a transaction's first take, and only if the rest of that is the same under a savepoint.
   */
  private boolean mayKeepSavepoint() {
    Action take = placement.action;
    List<Action> all = take.transaction.actions;
    if (take.claims.isEmpty() || take == all.getLast()) {
      return false;
    }
    return take == all.stream().filter(it -> !it.claims.isEmpty()).findFirst().orElseThrow()
        && all.stream().allMatch(Action::isAlikeUnderASavepoint);
  }

  private boolean givesUpLocks() {
    return placement.action.bindsItsSnapshot && placement.action.stamping.mayHoldMore;
  }

  private boolean endsAtLastSpot() {
    return placement.sealed
        && !placement.action.bindsItsSnapshot
        && !placement.spots.isEmpty()
        && !placement.spots.getLast().locked;
  }

  private List<Placement.Spot> earlier() {
    return placement.spots.subList(0, placement.spots.size() - (endsAtLastSpot() ? 1 : 0));
  }

  private boolean tries(Placement.Spot spot) {
    return !spot.locked && placement.needsTries;
  }

  private boolean binds(Placement.Spot spot) {
    return spot.ofSnapshot && placement.action.bindsItsSnapshot;
  }

  private PendingStep step(Placement.Spot spot, PendingStep last) {
    PendingStep step =
        step(
            placement.action,
            spot.host == null ? last.transaction : spot.host,
            last,
            tries(spot) ? Directions.Action.LAST_TRY : Directions.Action.NOTHING);
    if (placement.action.isPassive) {
      // It may lie ahead of a schema change, which its locks would keep waiting.
      step.directions.flags.add(Directions.Flag.GIVES_UP_LOCKS);
    }
    if (binds(spot)) {
      step.directions.flags.add(Directions.Flag.BINDS);
    }
    if (spot.amidUnordered) {
      step.directions.flags.add(Directions.Flag.AMID_UNORDERED);
    }
    return step;
  }

  private static PendingStep idle(PendingStep last) {
    return new PendingStep(
        last.client, last.transaction, last.time, new Directions(Directions.Action.NOTHING));
  }

  private static PendingStep step(
      Action action,
      @Nullable CapturedTransaction transaction,
      PendingStep last,
      Directions.Action how) {
    Directions directions = Directions.decode(last.directions.encode());
    directions.action = how;
    directions.flags.remove(Directions.Flag.UNDONE);
    directions.flags.add(Directions.Flag.PROVISIONAL);
    directions.flags.add(Directions.Flag.CHOOSES_ROWS);
    var step = new PendingStep(last.client, transaction, last.time, directions);
    step.action = action;
    step.mend = last.mend;
    return step.touch(action.footprint.actual.reads);
  }

  /**
   * If it may fit nowhere, its rows are locked all the same, so that no later statement is upset.
   */
  private @Nullable PendingStep lockingStep() {
    Action action = placement.action;
    if (action.claims.size() != 1
        || action.claims.getFirst().rows.isEmpty()
        || !(placement.locksAhead || action.stamping.inDoubt || givesUpLocks())) {
      return null;
    }
    Claim claim = action.claims.getFirst();
    var directions = new Directions(Directions.Action.RUN);
    directions.flags.add(Directions.Flag.PREPARED);
    directions.flags.add(Directions.Flag.UNDONE);
    var step =
        new PendingStep(
            action.transaction.client, action.transaction, action.call.start, directions);
    step.statement = Statement.plain(claim.lockQuery());
    var arguments = new ArrayList<byte @Nullable []>();
    claim.lockArguments().forEach(it -> arguments.add(it.getBytes(US_ASCII)));
    step.arguments = arguments;
    return step.touch(claim.rows).touch(List.of(Queues.locks(Touch.Mode.AMEND, claim)));
  }
}
