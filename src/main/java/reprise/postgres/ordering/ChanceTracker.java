package reprise.postgres.ordering;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import reprise.model.Touch;
import reprise.postgres.base.Needs;
import reprise.postgres.objects.Doubt;
import reprise.postgres.objects.Footprint;
import reprise.postgres.objects.HiddenChance;
import reprise.postgres.objects.Schema;
import reprise.postgres.replay.Directions;
import reprise.postgres.replay.Directions.ChanceReach;

/**
 * Tells apart the doubts that every replay decides in the same way, so that a control can speak for
 * the test server. Any other counts as chance.
 */
final class ChanceTracker {
  private static final Set<Doubt> REPEATABLE = EnumSet.of(Doubt.MATERIALIZED, Doubt.BEFORE_BASE);

  /** Those, and what stems from them or from a race. Unreadable code may hide any source. */
  private static final Set<Doubt> NOT_CHANCE =
      EnumSet.of(Doubt.MATERIALIZED, Doubt.BEFORE_BASE, Doubt.INHERITED);

  private final HiddenChance hidden;

  /** The part of the capture's taints that stems from chance. */
  private final Taints taints;

  private final Set<String> tables = new TreeSet<>();
  private boolean sparesRequests;

  ChanceTracker(Schema schema) {
    hidden = new HiddenChance(schema);
    taints = new Taints(schema);
  }

  /** Whether a known source of chance reaches a statement that has these doubts. */
  boolean reaches(Action action, Set<Doubt> doubts) {
    return !NOT_CHANCE.containsAll(doubts) || isBehindDoubts(action, doubts);
  }

  /** For a step whose doubts, if any, are its own and not its session's. */
  void describe(Directions directions, Action action, Set<Doubt> doubts) {
    if (!reaches(action, doubts)) {
      boolean sure = !doubts.isEmpty() && REPEATABLE.containsAll(doubts);
      set(directions, sure ? ChanceReach.IN_ITS_COLUMNS : ChanceReach.MAY_HIDE);
    }
  }

  /** For a read of a materialized view whose other doubts reach only these columns. */
  void describeColumns(Directions directions, Action action, List<Integer> columns) {
    if (!columns.isEmpty() && !hidden.isStoredFor(action.footprint.effects)) {
      set(directions, ChanceReach.IN_ITS_COLUMNS);
      directions.chanceColumns = columns;
    }
  }

  /** The graph fixes the outcome of a race, but one that is lost can lead to any values. */
  static void followRace(Directions directions, boolean plansDecide) {
    if (plansDecide || !directions.chanceColumns.isEmpty()) {
      directions.chance = ChanceReach.ANYWHERE;
    } else if (directions.chance == ChanceReach.IN_ITS_COLUMNS) {
      directions.chance = ChanceReach.MAY_HIDE;
    }
  }

  void taint(Touch rows, long columns) {
    tables.addAll(taints.add(rows, columns));
  }

  Needs.ChanceSummary summary() {
    return new Needs.ChanceSummary(List.copyOf(tables), sparesRequests);
  }

  private void set(Directions directions, ChanceReach chance) {
    directions.chance = chance;
    sparesRequests = true;
  }

  /** A write that comes out otherwise may need more generated values than production made. */
  private boolean isBehindDoubts(Action action, Set<Doubt> doubts) {
    Footprint footprint = action.footprint;
    return footprint.takesAnyRows()
        || footprint.makesValues()
        || (doubts.contains(Doubt.INHERITED) && taints.reach(footprint.uses))
        || (doubts.contains(Doubt.MATERIALIZED) && hidden.isStoredFor(footprint.effects));
  }
}
