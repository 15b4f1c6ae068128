package reprise.postgres.order.stamp;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.footprint.Deviations;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.output.PendingStep;

/**
 * Gives steps their touches. A statement that will do what it did in production has just what it
 * touched there. One that may not has all that its text allows.
 */
final class StepStamps {
  private static final Touch RACES = Touch.row(Touch.Mode.WRITE, "#races", 0);
  private static final List<Touch> AFTER_RACES = List.of(RACES.asRead());

  /** For each table, the races that its earlier writes depend on. */
  private final Map<Table, Long> reached = new HashMap<>();

  /**
   * For the step that runs a statement.
   *
   * @param putRight whether a replay undoes what it does otherwise than in production
   */
  void run(PendingStep step, Action action, boolean mayDeviate, boolean putRight) {
    if (action.tooLate) {
      return;
    }
    if (!action.stamping.queueLocks.isEmpty()) {
      step.touch(action.stamping.queueLocks);
    }
    Footprint footprint = action.footprint;
    if (action.stamping.isSettled && !mayDeviate && action.transaction.stamping.races() == 0) {
      action.stamping.locksNothing = true;
      action.transaction.stamping.hasLockless = true;
      step.touch(footprint.actual.reads);
      return;
    }
    boolean freesLocks = action.loose || footprint.effects.mayLockTables();
    if (!action.transaction.oneSnapshot || !footprint.needs.isEmpty()) {
      step.touch(footprint.actual.reads).touch(freesLocks ? action.locks() : List.of());
    }
    if (footprint.releases.isEmpty()) {
      return;
    }
    if (mayDeviate) {
      List<Touch> own =
          action.stamping.deviatesByItself && action.transaction.stamping.races() == 0
              ? footprint.ownDeviation
              : null;
      (own == null ? mayMeetAnything(step, action) : step.touch(own))
          .touch(freesLocks ? action.mayLock() : List.of());
      if (!putRight) {
        mayKeepAnything(action);
      }
    }
    if (action.transaction.stamping.races() != 0) {
      followRaces(step, footprint, action.transaction.stamping.races());
    }
  }

  /** For a step in which a statement may come to other rows than in production. */
  static PendingStep mayMeetAnything(PendingStep step, Action action) {
    return step.touch(action.footprint.reads).touch(Deviations.taken(action.footprint));
  }

  /** For a statement whose transaction may then keep those rows locked, and commit them. */
  static void mayKeepAnything(Action action) {
    CapturedTransaction transaction = action.transaction;
    List<Touch> more = Deviations.values(action.footprint);
    if (!action.mayLock().equals(action.locks())) {
      more.addAll(action.mayLock());
    }
    if (!more.isEmpty()) {
      transaction.stamping.mayAlsoHold(more);
    }
    transaction.stamping.checked = transaction.deferred;
  }

  /** Takes the step once its mending is in it, which may show that only values are in doubt. */
  static boolean mayDeviate(PendingStep step, Action action, Set<Doubt> reasons) {
    return !(reasons.isEmpty() && action.footprint.values.unknown.isEmpty())
        && (!step.directions.is(Directions.Flag.COUNTS_WRITES)
            || step.directions.is(Directions.Flag.CHOOSES_ROWS));
  }

  /**
   * After a race that a replay loses, a write may come to other rows. Only the requests that depend
   * on that race are excused for it, and those are all of a table's from its first such write on.
   * So that write alone need follow the table's earlier requests, and later ones follow it.
   */
  private void followRaces(PendingStep step, Footprint footprint, long races) {
    step.touch(AFTER_RACES);
    List<Table> traced = Deviations.tracedTables(footprint);
    for (Table table : traced) {
      if ((races & ~reached.getOrDefault(table, 0L)) != 0) {
        reached.merge(table, races, (a, b) -> a | b);
        step.touch(Deviations.allOf(table)).touch(List.of(RACES));
      }
    }
    for (Touch rows : footprint.searched) {
      if (traced.stream().noneMatch(it -> it.hasLine(rows.table()))) {
        step.touch(List.of(rows));
      }
    }
  }
}
