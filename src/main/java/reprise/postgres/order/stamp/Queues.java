package reprise.postgres.order.stamp;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.footprint.Claim;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.doubt.Lockers;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.TouchSet;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.order.output.StepOutput;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.sql.text.Verb;

/**
 * Makes a statement with SKIP LOCKED find those rows locked that it skipped in production. Of two
 * that overlap, either may have skipped the other's. So each locks its {@link Claim} where it
 * began, and runs where it ended. Any other statement's lock keeps its order with it in the graph,
 * so every replay finds the same rows locked.
 */
final class Queues {
  /** The running statements that skip in one table, and the claim of any of them. */
  private record Queue(Claim any, Set<Placement> takers) {}

  /** What is known of one transaction's locks in one table. */
  private static final class Holding {
    final Set<Touch> claimed = new HashSet<>();

    /** The claims that may have locked further rows, which no longer met their conditions. */
    final List<Action> rechecking = new ArrayList<>(0);

    /** How many of its statements that covers. */
    int examined;

    boolean any;

    /** Whether a replay may hold fewer of them, or for less long. */
    boolean unsure;
  }

  private final StepOutput output;
  private final OpenTransactions open;
  private final Lockers lockers;
  private final RaceRules rules;
  private final Map<String, Queue> byTable = new LinkedHashMap<>();

  /** A claim in each table that has had one. */
  private final Map<String, Claim> skipped = new LinkedHashMap<>();

  private final Map<CapturedTransaction, Map<String, Holding>> holdings = new HashMap<>();

  /** Writes that hold their locks already, and that a replay runs only where they commit. */
  private final Set<Action> postponed = new HashSet<>();

  /** The open ones that may hold rows which they rechecked and passed over. */
  private final Set<CapturedTransaction> raced = new LinkedHashSet<>();

  /** Rolled back in the order, and maybe not yet on the server. */
  private final List<CapturedTransaction> aborting = new ArrayList<>();

  Queues(StepOutput output, OpenTransactions open, Lockers lockers, RaceRules rules) {
    this.rules = rules;
    this.output = output;
    this.open = open;
    this.lockers = lockers;
  }

  static Touch locks(Touch.Mode mode, Claim claim) {
    return Touch.wholeTable(mode, Claim.locksLine(claim.table));
  }

  void observe(Snapshot snapshot) {
    if (!aborting.isEmpty()) {
      aborting.removeIf(it -> snapshot.sees(it.xid));
    }
  }

  /** Takes an autocommit write as it begins, if it runs at its commit. */
  void postpone(Action write) {
    postponed.add(write);
    begin(write, null);
  }

  void begin(Action action, @Nullable Placement placement) {
    if (!skipped.isEmpty() && !action.locks().isEmpty()) {
      skipped.values().forEach(any -> meet(any, action));
    }
    for (Claim claim : action.claims) {
      skipped.put(claim.table, claim);
      Placement taker = Objects.requireNonNull(placement);
      Queue queue =
          byTable.computeIfAbsent(claim.table, _ -> new Queue(claim, new LinkedHashSet<>()));
      for (Placement rival : queue.takers) {
        rival.hasRivals = true;
        taker.hasRivals = true;
        rival.mayFitNowhere |= !claim.whole;
        rival.locksChanged |= !claim.rows.isEmpty() && !rival.spots.isEmpty();
        taker.mayFitNowhere |=
            !claimOf(rival, queue).whole
                || (rival.action.stamping.mayHoldMore && !areAlike(rival.action, action));
      }
      queue.takers.add(taker);
      Set<CapturedTransaction> holders = open.holders(claim.obstacles);
      holders.addAll(raced);
      for (CapturedTransaction holder : holders) {
        if (holder != action.transaction) {
          meet(taker, claim, holder);
        }
      }
      taker.mayFitNowhere |=
          postponed.stream().anyMatch(it -> obstructs(it, claim, Set.of()))
              || aborting.stream().anyMatch(it -> it.stamping.holds(claim.obstacles));
    }
  }

  /** Notes that a statement has got a spot. */
  void runsHere(Placement taker) {
    for (Claim claim : taker.action.claims) {
      queueOf(claim).takers.forEach(rival -> rival.locksAhead |= rival != taker);
    }
  }

  /** Notes that a statement may have locked a row, and found that it no longer wants it. */
  void mayHoldMore(Placement taker) {
    for (Claim claim : taker.action.claims) {
      for (Placement rival : queueOf(claim).takers) {
        rival.mayFitNowhere |= !areAlike(rival.action, taker.action);
      }
    }
  }

  /** The running statements for which a row may be free once this transaction has ended. */
  Set<Placement> mayHaveSkipped(CapturedTransaction holder) {
    return takers(claim -> obstructs(holder, claim));
  }

  /**
   * Whether a commit only adds rows to queues, and the takes that are running took none of those,
   * but others. A commit that they did see may come later in the order, if no probe tells the two
   * apart.
   */
  boolean wasPassedOver(CapturedTransaction adder) {
    boolean passed = false;
    for (Queue queue : byTable.values()) {
      if (adder.stamping.holds(queue.any.obstacles)) {
        for (Placement taker : queue.takers) {
          List<Touch> taken = claimOf(taker, queue).rows;
          if (adder.stamping.holds(taken) || obstructs(adder, queue.any)) {
            return false;
          }
          passed |= !taken.isEmpty();
        }
      }
    }
    return passed;
  }

  /** Those to which it is the same whether this transaction's rows are locked, or gone. */
  Set<Placement> indifferentTo(CapturedTransaction holder) {
    Set<Placement> found = takers(claim -> deletesAllItHolds(holder, claim));
    found.removeIf(it -> !it.action.claims.getFirst().readsNothingElse);
    return found;
  }

  void freed(CapturedTransaction source, List<Touch> locks, boolean commits) {
    for (Queue queue : byTable.values()) {
      if (TouchSet.conflict(queue.any.obstacles, locks)) {
        for (Placement taker : queue.takers) {
          if (taker.action.transaction != source) {
            taker.mayFitNowhere |= !source.stamping.ending;
            if ((!commits || taker.action.mayHaveAwaited(source))
                && TouchSet.conflict(claimOf(taker, queue).rows, locks)) {
              claimLater(queue, taker, source);
            }
          }
        }
      }
    }
  }

  void end(Action action, @Nullable Placement placement) {
    action.stamping.ended = true;
    if ((action.stamping.raced && !action.mayLock().isEmpty()) || action.stamping.mayHoldMore) {
      raced.add(action.transaction);
    }
    if (action.transaction.runsAtItsCommit) {
      postponed.remove(action);
    }
    for (Claim claim : action.claims) {
      Placement taker = Objects.requireNonNull(placement);
      taker.mayFitNowhere |= lockers.mayMeetUnseen(action);
      Queue queue = queueOf(claim);
      queue.takers.remove(taker);
      for (Placement rival : queue.takers) {
        if (!claimOf(rival, queue).rows.isEmpty()) {
          rival.locksAhead = true;
          taker.dependOn(rival);
          // That rival may yet put it in doubt, when its earlier steps have been given out.
          taker.locksAhead = true;
        }
      }
      if (queue.takers.isEmpty()) {
        byTable.remove(claim.table);
      }
      release(taker);
    }
  }

  void closed(CapturedTransaction transaction) {
    holdings.remove(transaction);
    raced.remove(transaction);
    if (!transaction.committed && transaction.xid != 0) {
      aborting.add(transaction);
    }
  }

  /** A statement that has not ended by the capture's end locks nothing in a replay. */
  void finish() {
    for (Queue queue : byTable.values()) {
      for (Placement taker : queue.takers) {
        taker.dependants.forEach(it -> it.mayFitNowhere = true);
        release(taker);
      }
    }
  }

  /** Nothing shows whether another kind of statement had its locks by the time they were tested. */
  private void meet(Claim any, Action action) {
    if (obstructs(action, any, Set.of())
        && action.claimIn(any.table) == null
        && obstructs(action, any, holding(action.transaction, any).claimed)) {
      order(action, any);
      Queue queue = byTable.get(any.table);
      if (queue != null) {
        queue.takers.forEach(it -> it.mayFitNowhere = true);
      }
    }
  }

  /** Has a statement that has not ended amend the table's locks, if it may take any. */
  private static void order(Action locker, Claim any) {
    if (isOrdered(locker, any)) {
      return;
    }
    Effects effects = locker.footprint.effects;
    if (effects.isOpaque()
        || effects.isExclusive()
        || locker.locks().stream().anyMatch(any::isOfItsLocks)) {
      locker.stamping.queueLocks =
          TouchSet.union(
              List.of(locker.stamping.queueLocks, List.of(locks(Touch.Mode.AMEND, any))));
    }
  }

  private static boolean isOrdered(Action locker, Claim any) {
    return locker.stamping.queueLocks.stream()
        .anyMatch(it -> it.table().equals(Claim.locksLine(any.table)));
  }

  private void meet(Placement taker, Claim claim, CapturedTransaction holder) {
    Holding holding = holding(holder, claim);
    Action last = holder.actions.get(holder.stamping.started - 1);
    boolean isLocking =
        !last.stamping.ended
            && last.claimIn(claim.table) == null
            && obstructs(last, claim, holding.claimed);
    if (isLocking) {
      order(last, claim);
    }
    taker.hasRivals |= holding.any;
    taker.mayFitNowhere |=
        holding.unsure
            || isLocking
            || (holding.any && undoes(last))
            || holding.rechecking.stream().anyMatch(it -> !areAlike(it, taker.action));
  }

  /** Takes in the statements that have ended, and has their locks precede what is placed next. */
  private Holding holding(CapturedTransaction holder, Claim any) {
    Holding holding =
        holdings
            .computeIfAbsent(holder, _ -> new HashMap<>(2))
            .computeIfAbsent(any.table, _ -> new Holding());
    boolean unordered = false;
    while (holding.examined < holder.stamping.started
        && holder.actions.get(holding.examined).stamping.ended) {
      Action action = holder.actions.get(holding.examined++);
      Claim claim = action.claimIn(any.table);
      holding.unsure |= holding.any && undoes(action);
      if (claim != null && claim.whole) {
        holding.claimed.addAll(claim.rows);
        holding.any |= !claim.rows.isEmpty();
        if (action.stamping.mayHoldMore) {
          holding.rechecking.add(action);
        }
      } else if (obstructs(action, any, holding.claimed)) {
        holding.any = true;
        holding.unsure |=
            action.failed()
                || action.stamping.raced
                || action.stamping.mayHoldMore
                || action.stamping.inDoubt
                || (action.stamping.waited && action.loose);
        unordered |= claim == null && !isOrdered(action, any);
      } else if (action.stamping.raced) {
        holding.unsure |=
            any.mayBeObstructedBy(action.footprint.effects, action.mayLock(), holding.claimed);
      }
    }
    if (unordered) {
      long time = holder.actions.get(holding.examined - 1).call.start;
      output.add(
          new PendingStep(holder.client, holder, time, new Directions(Directions.Action.NOTHING))
              .touch(List.of(locks(Touch.Mode.AMEND, any))));
    }
    return holding;
  }

  /** Its rivals so far were placed in the belief that it held its rows. */
  private void claimLater(Queue queue, Placement taker, CapturedTransaction source) {
    if (taker.claimable != taker.start) {
      taker.claimable.fill(null);
    }
    taker.claimable = output.reserve(taker.action.transaction.client);
    boolean wasInserted = claimOf(taker, queue).rows.size() == 1 && !obstructs(source, queue.any);
    taker.dependants.forEach(it -> it.mayFitNowhere |= !wasInserted);
    queue.takers.forEach(it -> it.locksChanged |= !it.spots.isEmpty());
  }

  private Set<Placement> takers(Predicate<Claim> ofTable) {
    var found = new LinkedHashSet<Placement>(0);
    for (Queue queue : byTable.values()) {
      if (ofTable.test(queue.any)) {
        found.addAll(queue.takers);
      }
    }
    return found;
  }

  private static boolean obstructs(CapturedTransaction holder, Claim claim) {
    return holder.stamping.holds(claim.obstacles)
        && holder.actions.stream().anyMatch(it -> obstructs(it, claim, Set.of()));
  }

  private static boolean deletesAllItHolds(CapturedTransaction holder, Claim claim) {
    if (!holder.committed || !holder.stamping.holds(claim.obstacles)) {
      return false;
    }
    var deleted = new HashSet<Touch>();
    for (Action action : holder.actions) {
      if (undoes(action) || claim.mayGetRowsFrom(action.footprint.effects)) {
        return false;
      }
      deleted.addAll(claim.deletedBy(action.footprint, action.locks()));
    }
    return holder.actions.stream().noneMatch(it -> obstructs(it, claim, deleted));
  }

  private void release(Placement taker) {
    taker.dependants.forEach(it -> it.rivalEnded(rules));
    taker.dependants.clear();
  }

  /** A replay frees such a statement's locks where it began. */
  private static boolean undoes(Action action) {
    return action.failed() || action.verb == Verb.ROLLBACK_TO;
  }

  private static boolean obstructs(Action action, Claim claim, Set<Touch> held) {
    return claim.mayBeObstructedBy(action.footprint.effects, action.locks(), held);
  }

  /** If so, a row that no longer meets one's conditions does not meet the other's. */
  private static boolean areAlike(Action one, Action other) {
    return one.footprint.effects.command().equals(other.footprint.effects.command())
        && Arrays.deepEquals(one.call.arguments.toArray(), other.call.arguments.toArray());
  }

  private static Claim claimOf(Placement taker, Queue queue) {
    return Objects.requireNonNull(taker.action.claimIn(queue.any.table));
  }

  private Queue queueOf(Claim claim) {
    return Objects.requireNonNull(byTable.get(claim.table));
  }
}
