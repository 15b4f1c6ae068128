package reprise.postgres.analysis.actual;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.generated.WritingTransaction;
import reprise.postgres.analysis.keys.KeyLayout;
import reprise.postgres.analysis.keys.ValueNumbers;
import reprise.postgres.analysis.tables.SameNamedTables;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.TracedTable;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.raw.Exchange;

/** The old and new rows of one execution's writes, as far as its row changes tell. */
public final class RowsWritten {
  private static final int MAX_ROWS = 100_000;

  private final Effects effects;
  private final Exchange call;
  private final WritingTransaction writer;
  private final @Nullable List<RowChange> changes;

  /** Whether the execution may write other rows and values than it did in production. */
  public final boolean mayDeviate;

  public RowsWritten(
      Effects effects, Exchange call, WritingTransaction writer, boolean mayDeviate) {
    this.mayDeviate = mayDeviate;
    this.effects = effects;
    this.call = call;
    this.writer = writer;
    changes = mayDeviate ? null : writer.allChanges(call, effects);
  }

  /** Whether a change has an old row, or a new one. */
  static boolean has(RowChange change, boolean old) {
    return change.kind() != (old ? RowChange.Kind.INSERT : RowChange.Kind.DELETE);
  }

  /** Whether its transaction began late enough to read a line. */
  boolean mayRead(TracedTable.ValueLine line) {
    return writer.began > line.since();
  }

  public boolean hasAny() {
    return changes != null && !changes.isEmpty();
  }

  public boolean areKnown() {
    return changes != null;
  }

  /** Null if they are not known, or too many. */
  public @Nullable List<RowChange> in(Table table) {
    TracedTable traced = table.traced;
    if (changes == null || traced == null) {
      return null;
    }
    var own = new ArrayList<RowChange>(1);
    for (RowChange change : changes) {
      if (traced.names.contains(change.table())) {
        own.add(change);
      }
    }
    return own.size() > MAX_ROWS ? null : own;
  }

  /** Whether its changes to a table are known, and no two of them are to one row. */
  public boolean changedEachOnce(Table table) {
    List<RowChange> own = in(table);
    if (own == null) {
      return false;
    }
    var keys = new HashSet<List<String>>();
    for (RowChange change : own) {
      List<String> key =
          table.key().stream()
              .map(it -> change.after().get(it.name()))
              .filter(Objects::nonNull)
              .toList();
      if (key.size() < table.key().size() || !keys.add(key)) {
        return false;
      }
    }
    return true;
  }

  /** Null unless all its changes to such tables are known, and are in one schema. */
  public @Nullable String onlySchema(Table table, SameNamedTables tables) {
    List<RowChange> own = in(table);
    return own != null && own.stream().map(RowChange::table).distinct().count() == 1
        ? tables.schemaOf(own.getFirst().table())
        : null;
  }

  /** The columns that a change may have given other values. */
  public long columns(Table table, RowChange change) {
    long assigned = 0;
    if (change.kind() == RowChange.Kind.UPDATE) {
      for (Effects.Access access : effects.accesses) {
        if (access.table() == table && access.mode() == Effects.Mode.UPDATE) {
          assigned |= access.changes();
        }
      }
    }
    return assigned == 0 || changesKey(table, change) ? Table.ALL : assigned;
  }

  /** Gives {@link ValueNumbers}. */
  void values(Table table, Column column, boolean old, LongConsumer out) {
    List<RowChange> own = in(table);
    if (own == null) {
      out.accept(ValueNumbers.UNKNOWN);
      return;
    }
    for (RowChange change : own) {
      if (has(change, old)) {
        out.accept(value(table, change, column, old));
      }
    }
  }

  /**
   * A read of where a change's old or new row lies on a line. Null if it has no such row, or if a
   * null keeps that off the line.
   */
  public @Nullable Touch place(
      Table table, RowChange change, boolean old, String line, KeyLayout layout, boolean nulls) {
    if (!has(change, old)) {
      return null;
    }
    var values = new long[layout.columns().size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = value(table, change, layout.columns().get(i), old);
      if (values[i] == ValueNumbers.NULL && !nulls) {
        return null;
      }
    }
    return layout.prefix(line, values);
  }

  /** The same for a line of values. */
  public @Nullable Touch place(
      Table table, RowChange change, boolean old, TracedTable.ValueLine line) {
    if (!line.isOrdered() || !has(change, old)) {
      return place(table, change, old, line.name(), line.layout(), false);
    }
    long value = value(table, change, line.layout().columns().getFirst(), old);
    return value == ValueNumbers.UNKNOWN
        ? Touch.wholeTable(Touch.Mode.READ, line.name())
        : Touch.row(Touch.Mode.READ, line.name(), value);
  }

  /** Whether its transaction may see rows of its own that a look-up would not find. */
  boolean mayHide(Selection.Lookup lookup) {
    Table table = lookup.table();
    long columns = table.bit(lookup.wanted());
    for (Column column : lookup.by()) {
      columns |= table.bit(column);
    }
    return writer.mayStoreUnseen(table, columns) || (mayDeviate && mayStore(table, columns));
  }

  private boolean mayStore(Table table, long columns) {
    return effects.accesses.stream()
        .anyMatch(
            it ->
                it.table() == table
                    && it.mode() != Effects.Mode.DELETE
                    && (it.changes() & columns) != 0);
  }

  private long value(Table table, RowChange change, Column column, boolean old) {
    if (!old) {
      return ValueNumbers.ofCell(column, change.after());
    }
    boolean assigned = (columns(table, change) & table.bit(column)) != 0;
    long value = assigned ? selected(table, column) : ValueNumbers.UNKNOWN;
    if (value == ValueNumbers.UNKNOWN) {
      value = Objects.requireNonNull(table.traced).before(change, column, assigned);
    }
    if (value != ValueNumbers.ABSENT) {
      return value;
    }
    return writer.returnedRows == null
        ? ValueNumbers.UNKNOWN
        : writer.returnedRows.before(table, change, column);
  }

  /** The value by which its only write to the table chose its rows. */
  private long selected(Table table, Column column) {
    long value = ValueNumbers.ABSENT;
    for (Effects.Access access : effects.accesses) {
      if (access.table() == table && access.changes() != 0) {
        Selection selection = effects.selections.get(access);
        value =
            value != ValueNumbers.ABSENT || selection == null
                ? ValueNumbers.UNKNOWN
                : selection.onlyValue(column, call);
      }
    }
    return value == ValueNumbers.ABSENT ? ValueNumbers.UNKNOWN : value;
  }

  private static boolean changesKey(Table table, RowChange change) {
    return !change.before().isEmpty()
        && change.before().keySet().stream()
            .filter(it -> (table.mask(List.of(it)) & table.keyMask()) != 0)
            .anyMatch(it -> !Objects.equals(change.before().get(it), change.after().get(it)));
  }
}
