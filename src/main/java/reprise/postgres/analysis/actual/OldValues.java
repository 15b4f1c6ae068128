package reprise.postgres.analysis.actual;

import static reprise.postgres.analysis.keys.ValueNumbers.ABSENT;
import static reprise.postgres.analysis.keys.ValueNumbers.UNKNOWN;

import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.catalog.Table;
import reprise.postgres.analysis.keys.ValueNumbers;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.SpillingMap;

/**
 * What some columns of a table's rows held before each update or delete, which a row change does
 * not say. It takes the changes backward, so that a row which is only inserted costs nothing. The
 * base is read only once a change needs it.
 */
final class OldValues implements ChangeSink {
  final boolean hasBase;
  private final TableTracer tracing;
  private final Table table;
  private final List<String> key;
  private final List<Column> columns;

  /** By row, the position of its earliest change so far, or 0 if that is an insert. */
  private final SpillingMap earliest = new SpillingMap();

  /** By cell, what that change left. */
  private final SpillingMap left = new SpillingMap();

  /** By cell and position, what a change found, if it left something else. */
  private final SpillingMap found = new SpillingMap();

  /** By cell, for the rows whose earliest change is no insert. */
  private final SpillingMap inBase = new SpillingMap();

  private final Once base = new Once(this::readBase);
  private volatile boolean lostTrack;

  OldValues(TableTracer tracing, Table table, List<String> key, List<Column> columns) {
    this.tracing = tracing;
    this.table = table;
    this.key = key;
    this.columns = columns;
    hasBase = tracing.hasBase(table);
  }

  /** One of the {@link ValueNumbers}. It is absent if only the base has it, and cannot be read. */
  long before(RowChange change, Column column) {
    long row = row(change.table(), name -> cell(name, change.before(), change.after()));
    if (row == 0 || !columns.contains(column) || !tracing.readChanges() || lostTrack) {
      return UNKNOWN;
    }
    long cell = Hashes.of(row, column.number());
    if (earliest.get(row, 0) == change.position()) {
      return base.succeeded() ? inBase.get(cell, ABSENT) : ABSENT;
    }
    long other = found.get(Hashes.of(cell, change.position()), ABSENT);
    return other == ABSENT ? ValueNumbers.ofCell(column, change.after()) : other;
  }

  /**
   * Gives the new row, the old row, the position and the new values. A row is 0 if there is none.
   */
  @Override
  public void extract(RowChange change, LongList out) {
    boolean hasNew = change.kind() != RowChange.Kind.DELETE;
    boolean hasOld = change.kind() != RowChange.Kind.INSERT;
    long newRow =
        hasNew ? row(change.table(), name -> cell(name, change.after(), change.before())) : 0;
    long oldRow =
        hasOld ? row(change.table(), name -> cell(name, change.before(), change.after())) : 0;
    if ((hasNew && newRow == 0) || (hasOld && oldRow == 0)) {
      lostTrack = true;
      return;
    }
    out.add(newRow);
    out.add(oldRow);
    out.add(change.position());
    columns.forEach(it -> out.add(ValueNumbers.ofCell(it, change.after())));
  }

  @Override
  public void take(LongIterator extracted) {
    long newRow = extracted.nextLong();
    long oldRow = extracted.nextLong();
    long position = extracted.nextLong();
    long next = newRow == 0 ? 0 : earliest.get(newRow, 0);
    if (next != 0) {
      earliest.put(newRow, 0);
    }
    if (oldRow != 0) {
      earliest.put(oldRow, position);
    }
    for (Column column : columns) {
      long value = extracted.nextLong();
      long cell = Hashes.of(newRow, column.number());
      if (next != 0 && value != left.get(cell, ABSENT)) {
        found.put(Hashes.of(cell, next), value);
      }
      if (oldRow != 0) {
        left.put(Hashes.of(oldRow, column.number()), value);
      }
    }
  }

  private boolean readBase() {
    var names = new ArrayList<>(key);
    columns.forEach(it -> names.add(it.name()));
    return tracing.readBase(
        table,
        names,
        (root, cells) -> {
          long row = row(root, name -> cells[key.indexOf(name)]);
          if (earliest.get(row, 0) != 0) {
            for (int i = 0; i < columns.size(); i++) {
              inBase.put(
                  Hashes.of(row, columns.get(i).number()),
                  ValueNumbers.ofCell(columns.get(i), cells[key.size() + i]));
            }
          }
        });
  }

  /** A hash of the key, or 0 if a part of it is missing. A key covers all partitions. */
  private long row(String relation, Function<String, @Nullable String> cells) {
    long hash = table.isPartitioned() ? 1 : Hashes.of(relation);
    for (String name : key) {
      String value = cells.apply(name);
      if (value == null) {
        return 0;
      }
      hash = Hashes.of(hash, Hashes.of(value));
    }
    return hash;
  }

  private static @Nullable String cell(
      String name, Map<String, @Nullable String> row, Map<String, @Nullable String> otherwise) {
    String value = row.get(name);
    return value != null ? value : otherwise.get(name);
  }
}
