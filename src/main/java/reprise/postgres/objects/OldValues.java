package reprise.postgres.objects;

import static reprise.postgres.objects.ValueNumbers.ABSENT;
import static reprise.postgres.objects.ValueNumbers.UNKNOWN;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.postgres.objects.Catalog.Column;
import reprise.postgres.rows.RowChange;
import reprise.postgres.rows.SpillingMap;

/**
 * What some columns of a table's rows held before each update or delete, which a row change does
 * not say. It takes the changes backward, so that a row which is only inserted costs nothing. The
 * base is read only once a change needs it.
 */
final class OldValues {
  final boolean hasBase;
  private final Tracing tracing;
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
  private boolean lostTrack;

  OldValues(Tracing tracing, Table table, List<String> key, List<Column> columns) {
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

  /** Takes the change before the last one that it took. */
  void take(RowChange change) {
    if (change.kind() != RowChange.Kind.DELETE) {
      long row = row(change.table(), name -> cell(name, change.after(), change.before()));
      lostTrack |= row == 0;
      long next = earliest.get(row, 0);
      if (next != 0) {
        earliest.put(row, 0);
        for (Column column : columns) {
          long cell = Hashes.of(row, column.number());
          long value = ValueNumbers.ofCell(column, change.after());
          if (value != left.get(cell, ABSENT)) {
            found.put(Hashes.of(cell, next), value);
          }
        }
      }
    }
    if (change.kind() != RowChange.Kind.INSERT) {
      long row = row(change.table(), name -> cell(name, change.before(), change.after()));
      lostTrack |= row == 0;
      earliest.put(row, change.position());
      for (Column column : columns) {
        left.put(Hashes.of(row, column.number()), ValueNumbers.ofCell(column, change.after()));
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
