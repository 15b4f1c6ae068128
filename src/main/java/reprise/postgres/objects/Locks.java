package reprise.postgres.objects;

import java.util.List;
import reprise.model.Touch;
import reprise.postgres.objects.Effects.Access;
import reprise.postgres.objects.Effects.Mode;

/**
 * Turns an execution's accesses into what it reads, waits for and frees. A table's rows are objects
 * on up to three lines:
 *
 * <ul>
 *   <li>the table's own, which every write and lock of a row takes
 *   <li>one for its {@link Table#busyColumns steady columns}, which an update of busy ones leaves
 *       alone
 *   <li>one for the locks of foreign keys' checks, which keep out only {@code FOR UPDATE}, a delete
 *       and a change of a key
 * </ul>
 */
record Locks(Footprint footprint, boolean failed) {
  /** {@code rows} are reads on the table's own line. */
  void add(Access access, List<Touch> rows) {
    for (Touch read : rows) {
      switch (access.mode()) {
        case READ -> footprint.reads.add(ignoresUpdates(read) ? narrowed(access, read) : read);
        case SHARE -> share(access, read);
        case LOCK, INSERT, UPDATE, DELETE -> take(access, read);
      }
    }
    if ((access.changes() & access.table().contestedMask()) != 0) {
      takeUniqueValues(access);
    }
  }

  void lock(Touch write) {
    footprint.need(write.asRead());
    footprint.releases.add(write);
  }

  /** Any update moves its row, which may show in a scan's order or in a system column. */
  private boolean ignoresUpdates(Touch read) {
    Effects effects = footprint.effects;
    return effects.doubts.isEmpty()
        && (read.isRow() || effects.totallyOrdered || (effects.orderOpen && !effects.anyRows));
  }

  private static Touch narrowed(Access access, Touch read) {
    Table table = access.table();
    return table.busyColumns() != 0 && (access.uses() & table.busyColumns()) == 0
        ? on(table.steadyLine, read)
        : read;
  }

  private void share(Access access, Touch read) {
    Touch needed = narrowed(access, read);
    footprint.need(needed);
    if (footprint.effects.defers) {
      footprint.deferred.add(needed);
    }
    footprint.releases.add(
        new Touch(Touch.Mode.AMEND, access.table().checksLine, read.low(), read.high()));
  }

  private void take(Access access, Touch read) {
    Table table = access.table();
    boolean inserts = access.mode() == Mode.INSERT;
    if (!inserts || !table.surelyHasNoPrimaryKey()) {
      footprint.need(read);
    }
    release(read, inserts);
    boolean stopsChecks =
        !inserts
            && table.isLinked()
            && (access.mode() == Mode.LOCK || (access.changes() & table.identityMask()) != 0);
    if (stopsChecks) {
      footprint.need(on(table.checksLine, read));
    }
    if (table.busyColumns() != 0
        && (stopsChecks || (access.changes() & ~table.busyColumns()) != 0)) {
      release(on(table.steadyLine, read), inserts);
    }
  }

  private void release(Touch rows, boolean inserts) {
    footprint.releases.add(Footprint.written(rows));
    if (!inserts && !rows.isRow()) {
      footprint.searched.add(footprint.releases.getLast());
    }
  }

  /** Only an insert names all the values that it takes or frees. */
  private void takeUniqueValues(Access access) {
    Table table = access.table();
    Touch all = table.uniqueValues();
    List<Rows> named = footprint.effects.uniqueValues.get(access);
    if (named == null) {
      lock(all);
    } else {
      for (int i = 0; i < named.size(); i++) {
        footprint
            .values
            .rows(all.table(), table.contestedKeys().get(i), named.get(i))
            .forEach(values -> lock(Footprint.written(values)));
      }
    }
    if (table.definitions.stream().anyMatch(Catalog.Relation::defers)) {
      footprint.deferred.add(Touch.wholeTable(Touch.Mode.READ, table.name));
    }
    if (failed || footprint.effects.survivesDuplicates(table)) {
      // A duplicate is reported only after any writer of its row has ended.
      lock(Touch.wholeTable(Touch.Mode.AMEND, table.name));
    }
  }

  private static Touch on(String line, Touch read) {
    return new Touch(Touch.Mode.READ, line, read.low(), read.high());
  }
}
