package reprise.postgres.order.doubt;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.footprint.HiddenNondeterminism;
import reprise.postgres.analysis.footprint.StoredTimes;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.directions.Directions;
import reprise.postgres.directions.Directions.NondeterminismReach;
import reprise.postgres.order.model.Action;
import reprise.postgres.state.describe.Needs;

/**
 * Tells apart the doubts that every replay decides in the same way, so that a control can speak for
 * the test server. Any other counts as nondeterminism.
 */
public final class NondeterminismTracker {
  private static final Set<Doubt> REPEATABLE = EnumSet.of(Doubt.MATERIALIZED, Doubt.BEFORE_BASE);

  /** Those, and what stems from them or from a race. Unreadable code may hide any source. */
  private static final Set<Doubt> DETERMINISTIC =
      EnumSet.of(Doubt.MATERIALIZED, Doubt.BEFORE_BASE, Doubt.INHERITED);

  private final HiddenNondeterminism hidden;

  /** The part of the capture's taints that stems from nondeterminism. */
  private final Taints taints;

  private final Set<String> tables = new TreeSet<>();
  private boolean sparesRequests;

  NondeterminismTracker(Schema schema, StoredTimes storedTimes) {
    hidden = new HiddenNondeterminism(schema, storedTimes);
    taints = new Taints(schema);
  }

  /** Whether a known source of nondeterminism reaches a statement that has these doubts. */
  boolean reaches(Action action, Set<Doubt> doubts) {
    return !DETERMINISTIC.containsAll(doubts) || isBehindDoubts(action, doubts);
  }

  /** For a step whose doubts, if any, are its own and not its session's. */
  void describe(Directions directions, Action action, Set<Doubt> doubts) {
    if (!reaches(action, doubts)) {
      boolean sure = !doubts.isEmpty() && REPEATABLE.containsAll(doubts);
      set(directions, sure ? NondeterminismReach.IN_ITS_COLUMNS : NondeterminismReach.MAY_HIDE);
    }
  }

  /** For a read of a materialized view whose other doubts reach only these columns. */
  void describeColumns(Directions directions, Action action, List<Integer> columns) {
    if (!columns.isEmpty() && !hidden.isStoredFor(action.footprint.effects)) {
      set(directions, NondeterminismReach.IN_ITS_COLUMNS);
      directions.nondeterministicColumns = columns;
    }
  }

  /** The graph fixes the outcome of a race, but one that is lost can lead to any values. */
  static void followRace(Directions directions, boolean plansDecide) {
    if (plansDecide || !directions.nondeterministicColumns.isEmpty()) {
      directions.nondeterminism = NondeterminismReach.ANYWHERE;
    } else if (directions.nondeterminism == NondeterminismReach.IN_ITS_COLUMNS) {
      directions.nondeterminism = NondeterminismReach.MAY_HIDE;
    }
  }

  void taint(Touch rows, long columns) {
    tables.addAll(taints.add(rows, columns));
  }

  void redefine() {
    taints.names().forEach(tables::add);
  }

  public Needs.NondeterminismSummary summary() {
    return new Needs.NondeterminismSummary(List.copyOf(tables), sparesRequests);
  }

  private void set(Directions directions, NondeterminismReach nondeterminism) {
    directions.nondeterminism = nondeterminism;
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
