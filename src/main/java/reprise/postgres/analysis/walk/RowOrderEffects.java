package reprise.postgres.analysis.walk;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.CodeEffects;
import reprise.postgres.analysis.effects.Commutativity;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Table;

/**
 * Finds code that runs for each of many rows, in the order in which those lie on disk, and leaves
 * something else in another order.
 */
public final class RowOrderEffects {
  /** The triggers that run one after the other for a row, before any does for the next. */
  private record Moment(Table table, boolean before, boolean deferred) {}

  private final Effects effects;
  private final Map<Moment, CodeEffects> fired = new HashMap<>(0);
  private final Set<Table> orderDependent = new HashSet<>();
  private final Set<Table> firedByOwnRows = new HashSet<>();
  private final Set<Table> firedByOtherRows = new HashSet<>();
  private boolean orderedValues;
  private boolean manyOtherRows;

  public RowOrderEffects(Effects effects) {
    this.effects = effects;
  }

  /** Notes a write to a table that may reach many rows, and fire its triggers for each. */
  public void manyRows(Table table, boolean own) {
    effects.writing.manyRows = true;
    manyOtherRows |= !own;
    if (!table.all(Catalog.Relation::triggers).isEmpty()) {
      effects.generation.unordered |= !own;
      (own ? firedByOwnRows : firedByOtherRows).add(table);
    }
  }

  /** Notes a default or an assignment that calls code whose runs depend on each other. */
  public void orderedValue() {
    orderedValues = true;
  }

  /** Notes a trigger. One that runs before its row also sees the rows that came earlier. */
  public void fire(Table table, Catalog.Trigger trigger, CodeEffects trace) {
    if (!trigger.is(Catalog.Trigger.ROW)) {
      return;
    }
    boolean before = trigger.is(Catalog.Trigger.BEFORE);
    CodeEffects all =
        fired.computeIfAbsent(
            new Moment(table, before, trigger.isDeferrable()), _ -> new CodeEffects());
    all.include(trace);
    if (all.overwrites
        || !Commutativity.holds(all, table)
        || (before
            && trace.accesses.stream()
                .anyMatch(
                    it ->
                        it.table() == table
                            && it.mode() != Effects.Mode.SHARE
                            && it.mode() != Effects.Mode.INSERT))) {
      orderDependent.add(table);
    }
  }

  /** Once all of the statement has been followed. */
  public void judge() {
    effects.writing.orderMatters |=
        (orderedValues && effects.writing.manyRows)
            || !Collections.disjoint(firedByOwnRows, orderDependent);
    if ((orderedValues && manyOtherRows)
        || !Collections.disjoint(firedByOtherRows, orderDependent)) {
      effects.doubts.add(Doubt.ARBITRARY);
    }
  }
}
