package reprise.postgres.objects;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds code that runs for each of many rows, in the order in which those lie on disk, and leaves
 * something else in another order.
 */
final class Repeats {
  private final Effects effects;
  private final Set<Table> orderDependent = new HashSet<>();
  private final Set<Table> firedByOwnRows = new HashSet<>();
  private final Set<Table> firedByOtherRows = new HashSet<>();
  private boolean orderedValues;
  private boolean manyOtherRows;

  Repeats(Effects effects) {
    this.effects = effects;
  }

  /** Notes a write to a table that may reach many rows, and fire its triggers for each. */
  void manyRows(Table table, boolean own) {
    effects.manyRows = true;
    manyOtherRows |= !own;
    if (!table.all(Catalog.Relation::triggers).isEmpty()) {
      effects.unordered |= !own;
      (own ? firedByOwnRows : firedByOtherRows).add(table);
    }
  }

  /** Notes a default or an assignment that calls code whose runs depend on each other. */
  void orderedValue() {
    orderedValues = true;
  }

  /** Notes a trigger. One that runs before its row also sees the rows that came earlier. */
  void fire(Table table, Catalog.Trigger trigger, Trace trace) {
    boolean depends =
        trace.dependsOnOrder()
            || (trigger.is(Catalog.Trigger.BEFORE)
                && trace.reads().stream().anyMatch(it -> it.table() == table));
    if (depends && trigger.is(Catalog.Trigger.ROW)) {
      orderDependent.add(table);
    }
  }

  /** Once all of the statement has been followed. */
  void judge() {
    effects.orderMatters |=
        (orderedValues && effects.manyRows)
            || !Collections.disjoint(firedByOwnRows, orderDependent);
    if ((orderedValues && manyOtherRows)
        || !Collections.disjoint(firedByOtherRows, orderDependent)) {
      effects.doubts.add(Doubt.ARBITRARY);
    }
  }
}
