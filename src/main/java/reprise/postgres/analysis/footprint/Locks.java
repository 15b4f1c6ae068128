package reprise.postgres.analysis.footprint;

import java.util.ArrayList;
import java.util.List;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Effects.Access;
import reprise.postgres.analysis.effects.Effects.Mode;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Table;

/**
 * Turns an execution's accesses into what it reads, waits for and frees. A table's rows are objects
 * on up to three lines:
 *
 * <ul>
 *   <li>the table's own, which every write and lock of a row takes
 *   <li>one for its {@link Table#areSteady steady columns}, which an update of busy ones leaves
 *       alone
 *   <li>one for the locks of foreign keys' checks, which keep out only {@code FOR UPDATE}, a delete
 *       and a change of a key
 * </ul>
 */
public record Locks(
    Footprint footprint,
    List<Touch> reads,
    List<Touch> needs,
    List<Touch> releases,
    List<Touch> deferred) {
  /** {@code read} is on the table's own line. */
  public void add(Access access, Touch read) {
    switch (access.mode()) {
      case READ ->
          reads.add(ignoresUpdates(read) ? narrowed(access.table(), access.uses(), read) : read);
      case SHARE -> share(access, read);
      case LOCK, INSERT, UPDATE, DELETE ->
          take(access.table(), access.mode(), access.changes(), read);
    }
  }

  public void need(Touch read) {
    reads.add(read);
    needs.add(read);
  }

  void lock(Touch write) {
    need(write.asRead());
    releases.add(write);
  }

  /** A read of some columns, on the line that the fewest writes take. */
  public Touch narrowed(Table table, long uses, Touch read) {
    return table.areSteady(uses, footprint.began) ? on(table.steadyLine, read) : read;
  }

  public void take(Table table, Mode mode, long changes, Touch read) {
    boolean inserts = mode == Mode.INSERT;
    if (!inserts || !table.surelyHasNoPrimaryKey()) {
      need(read);
    }
    releases.add(Footprint.written(read));
    boolean stopsChecks =
        !inserts
            && table.isLinked()
            && (mode == Mode.LOCK || (changes & table.identityMask()) != 0);
    if (stopsChecks) {
      need(on(table.checksLine, read));
    }
    if (table.mayBeSteady(stopsChecks ? Table.ALL : changes, footprint.began)) {
      releases.add(Footprint.written(on(table.steadyLine, read)));
    }
  }

  public void takeUniqueValues(Access access) {
    Table table = access.table();
    if (table.defersUniqueKeys()) {
      deferred.add(Touch.wholeTable(Touch.Mode.READ, table.name));
    }
    if (table.isPrivate()) {
      return;
    }
    uniqueValues(access).forEach(values -> lock(Footprint.written(values)));
    if (footprint.call.outcome.failed() || footprint.effects.survivesDuplicates(table)) {
      // A duplicate is reported only after any writer of its row has ended.
      lock(Touch.wholeTable(Touch.Mode.AMEND, table.name));
    }
  }

  /** As reads. Only an insert names all the values that it takes or frees. */
  public List<Touch> uniqueValues(Access access) {
    Table table = access.table();
    List<RowReach> named = footprint.effects.uniqueValues.get(access);
    if (named == null) {
      return List.of(table.uniqueValues().asRead());
    }
    var values = new ArrayList<Touch>(named.size());
    for (int i = 0; i < named.size(); i++) {
      values.addAll(
          footprint.values.rows(table.uniqueLine, table.contestedKeys().get(i), named.get(i)));
    }
    return values;
  }

  private boolean ignoresUpdates(Touch read) {
    return read.isRow() ? footprint.effects.doubts.isEmpty() : footprint.effects.ignoresRowOrder();
  }

  private void share(Access access, Touch read) {
    Touch needed = narrowed(access.table(), access.uses(), read);
    need(needed);
    if (footprint.effects.writing.defersChecks) {
      deferred.add(needed);
    }
    releases.add(new Touch(Touch.Mode.AMEND, access.table().checksLine, read.low(), read.high()));
  }

  private static Touch on(String line, Touch read) {
    return new Touch(Touch.Mode.READ, line, read.low(), read.high());
  }
}
