package reprise.postgres.objects;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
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
  private int orderedWrites;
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

  /** Notes an update, and whether several like it leave the same in any order. */
  void write(boolean commutes) {
    orderedWrites += commutes ? 0 : 1;
  }

  /** Notes a default or an assignment that calls code whose runs depend on each other. */
  void orderedValue() {
    orderedValues = true;
  }

  /** Follows a trigger. One that runs before its row also sees the rows that came earlier. */
  void fire(Table table, Catalog.Trigger trigger, Runnable follow) {
    int before = effects.accesses.size();
    boolean depends =
        dependsOnOrder(follow)
            || (trigger.is(Catalog.Trigger.BEFORE)
                && since(before).stream().anyMatch(it -> reads(it) && it.table() == table));
    if (depends && trigger.is(Catalog.Trigger.ROW)) {
      orderDependent.add(table);
    }
  }

  /** Follows code, and tells whether one run of it may overwrite, or read, what another wrote. */
  boolean dependsOnOrder(Runnable follow) {
    int writesBefore = orderedWrites;
    int before = effects.accesses.size();
    follow.run();
    List<Effects.Access> made = since(before);
    return orderedWrites > writesBefore
        || made.stream()
            .filter(Repeats::reads)
            .anyMatch(
                read ->
                    made.stream()
                        .anyMatch(
                            it -> it.table() == read.table() && (it.changes() & read.uses()) != 0));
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

  private List<Effects.Access> since(int count) {
    return effects.accesses.subList(count, effects.accesses.size());
  }

  private static boolean reads(Effects.Access access) {
    return access.mode() == Effects.Mode.READ || access.mode() == Effects.Mode.LOCK;
  }
}
