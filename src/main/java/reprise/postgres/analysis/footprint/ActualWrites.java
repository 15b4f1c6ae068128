package reprise.postgres.analysis.footprint;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.actual.RowsWritten;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.Effects.Access;
import reprise.postgres.analysis.effects.Effects.Mode;
import reprise.postgres.analysis.generated.WritingTransaction;
import reprise.postgres.analysis.keys.KeyLayout;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.tables.SameNamedTables;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.TracedTable.ValueLine;
import reprise.postgres.changes.logical.RowChange;

/** The part of an {@link ActualFootprint} that comes from its writes to one table. */
final class ActualWrites {

  final Table table;
  private final ActualFootprint actual;
  private final Footprint footprint;
  private final WritingTransaction writer;

  /** Null if they are not known. */
  private final @Nullable List<RowChange> changes;

  /** The rows that it may have locked or waited for, and left as they were. Null if unknown. */
  private final @Nullable List<Touch> passed;

  private boolean takesTrueRows;

  /** The locks that its text gives it, once a row change is checked against them. */
  private @Nullable Set<Touch> allowed;

  ActualWrites(ActualFootprint actual, Table table, WritingTransaction writer) {
    this.actual = actual;
    this.table = table;
    this.writer = writer;
    footprint = actual.footprint;
    changes = actual.written.in(table);
    passed = changes == null || Objects.requireNonNull(table.traced).skipsRows ? null : passed();
  }

  /** Whether the rows that it locked are known. If so, it takes them for all its accesses. */
  boolean takesTrueRows() {
    takesTrueRows = passed != null;
    return takesTrueRows;
  }

  boolean passedNone() {
    return passed != null && passed.isEmpty();
  }

  /** Takes those that the text allows, unless the true ones are known. */
  void takeUniqueValues(Access access) {
    if (passed != null || (access.changes() & table.contestedMask()) == 0) {
      return;
    }
    if (access.mode() == Mode.INSERT
        && !table.defersUniqueKeys()
        && writer.keepsAllOf(footprint.call, footprint.effects)
        && !footprint.effects.survivesDuplicates(table)) {
      // Whoever else gives a row such a value fails, or follows the write that freed it.
      actual.locks.uniqueValues(access).forEach(actual.locks::need);
    } else {
      actual.locks.takeUniqueValues(access);
    }
  }

  void finish() {
    SameNamedTables namesakes = table.namesakes;
    if (namesakes == null) {
      takeUnknown();
    } else {
      actual.inSchema(null, this::takeUnknown);
    }
    for (RowChange change : changes == null ? List.<RowChange>of() : changes) {
      if (namesakes == null) {
        take(change);
      } else {
        actual.inSchema(namesakes.schemaOf(change.table()), () -> take(change));
      }
    }
  }

  /** Takes what no row change shows. */
  private void takeUnknown() {
    if (changes == null && writer.mayKeepAnyOf(footprint.call, footprint.effects)) {
      for (ValueLine line : table.valueLines()) {
        amend(line, Touch.wholeTable(Touch.Mode.READ, line.name()), changed());
      }
    }
    if (passed != null) {
      passed.forEach(row -> actual.locks.take(table, Mode.UPDATE, changed(), row));
    }
  }

  private void take(RowChange change) {
    long columns = actual.written.columns(table, change);
    take(change, true, columns);
    take(change, false, columns);
  }

  private void take(RowChange change, boolean old, long columns) {
    RowsWritten written = actual.written;
    Touch row = written.place(table, change, old, table.name, table.layout(), true);
    if (row != null && (takesTrueRows || isMissed(row))) {
      Mode mode = change.kind() == RowChange.Kind.INSERT ? Mode.INSERT : Mode.UPDATE;
      actual.locks.take(table, mode, columns, row);
      actual.changes.add(new Cells(Footprint.written(row), columns));
    }
    for (ValueLine line : table.valueLines()) {
      Touch value = (columns & line.mask()) == 0 ? null : written.place(table, change, old, line);
      if (value != null) {
        amend(line, value, columns);
      }
    }
    if (passed != null && (columns & table.contestedMask()) != 0) {
      takeUniqueValues(change, old);
    }
  }

  /** Whether it changed a row that its text was not found to allow. */
  private boolean isMissed(Touch row) {
    if (allowed == null) {
      allowed = new HashSet<>(actual.releases);
    }
    return row.isRow()
        && !allowed.contains(Footprint.written(row))
        && !allowed.contains(Touch.wholeTable(Touch.Mode.AMEND, table.name));
  }

  private void takeUniqueValues(RowChange change, boolean old) {
    for (KeyLayout key : table.contestedKeys()) {
      Touch value =
          actual.written.place(table, change, old, table.uniqueLine, key, table.nullsCollide());
      if (value != null && (!old || table.defersUniqueKeys())) {
        actual.locks.need(value);
      }
      if (value != null && (old || table.defersUniqueKeys())) {
        actual.releases.add(Footprint.written(value));
      }
    }
    if (table.defersUniqueKeys()) {
      actual.deferred.add(Touch.wholeTable(Touch.Mode.READ, table.name));
    }
  }

  /** Writers of one value need no order among themselves. */
  private void amend(ValueLine line, Touch values, long columns) {
    if ((columns & line.mask()) != 0) {
      var amended = new Touch(Touch.Mode.AMEND, line.name(), values.low(), values.high());
      actual.releases.add(amended);
      actual.changes.add(new Cells(amended, columns));
    }
  }

  private long changed() {
    long columns = 0;
    for (Access access : footprint.effects.accesses) {
      columns |= access.table() == table ? access.changes() : 0;
    }
    return columns;
  }

  private @Nullable List<Touch> passed() {
    Effects effects = footprint.effects;
    var rows = new ArrayList<Touch>(0);
    for (Access insert : effects.accesses) {
      if (insert.table() != table || insert.mode() != Mode.INSERT) {
        continue;
      }
      Selection selection = effects.selections.get(insert);
      boolean wroteAll =
          insert.own()
              && effects.writing.listedRows > 0
              && effects.writing.listedRows == footprint.call.outcome.rowCount();
      if (wroteAll || (selection != null && selection.reach() == Selection.Reach.WRITTEN)) {
        continue;
      }
      List<Touch> named = footprint.values.rows(table, insert.rows());
      List<Touch> others =
          selection != null && Touch.areRows(named)
              ? actual.search.candidates(table, selection)
              : null;
      if (others == null) {
        return null;
      }
      rows.addAll(named);
      rows.addAll(others);
    }
    return rows;
  }
}
