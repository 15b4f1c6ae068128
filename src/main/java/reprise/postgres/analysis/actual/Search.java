package reprise.postgres.analysis.actual;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.keys.KeyLayout;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.keys.KeyValues.Family;
import reprise.postgres.analysis.keys.ValueNumbers;
import reprise.postgres.analysis.tables.LookupIndex;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Selection.Choice;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.TracedTable;
import reprise.postgres.analysis.tables.TracedTable.ValueLine;
import reprise.postgres.raw.Exchange;

/**
 * Turns {@link Selection}s into reads, for one execution. Null stands for reads that are unknown.
 */
public final class Search {
  private static final int MAX_READS = 1000;
  private static final long[] UNKNOWN = {ValueNumbers.UNKNOWN};

  /** For a column that cannot be placed, whose values all count as equal. */
  private static final Choice ANY = new Selection.Listed(List.of());

  private final Exchange call;
  private final RowsWritten written;
  private @Nullable IdentityHashMap<Choice, long[]> known;

  public Search(Exchange call, RowsWritten written) {
    this.call = call;
    this.written = written;
  }

  /** The columns whose change in a row that it does not lock can matter to an access. */
  public static long decisive(Effects effects, Effects.Access access) {
    return Table.EXISTENCE
        | switch (access.mode()) {
          case READ -> effects.ignoresRowOrder() ? access.uses() : Table.ALL;
          case UPDATE, DELETE -> access.exposed() != 0 ? access.exposed() : Table.ALL;
          case SHARE, LOCK, INSERT -> access.uses();
        };
  }

  /** Of the rows whose primary keys begin with such values. */
  public @Nullable List<Touch> byKey(Table table, Map<Column, Choice> columns) {
    List<long[]> keys = combine(table.key(), columns);
    List<Touch> rows = reads(table.name, table.layout(), keys);
    return !rows.isEmpty() && rows.getFirst().isWholeTable() ? null : rows;
  }

  /** Of the rows whose whole keys the arguments give. For no key, any one row will do. */
  public @Nullable List<Touch> byArguments(Table table, Selection selection) {
    for (Column column : table.placedKey()) {
      Choice choice = selection.columns().get(column);
      if (!(choice instanceof Selection.Listed || choice instanceof Selection.Elements)) {
        return null;
      }
    }
    List<Touch> rows = byKey(table, selection.columns());
    if (rows == null || !Touch.areRows(rows)) {
      return null;
    }
    return rows.isEmpty()
        ? List.of(Touch.row(Touch.Mode.READ, table.name, Hashes.of(call.session, 0)))
        : rows;
  }

  /** Of the value objects that each change to those columns of such rows amends. */
  public @Nullable List<Touch> byValue(Table table, Map<Column, Choice> columns, long decisive) {
    for (ValueLine line : table.valueLines()) {
      if (!written.mayRead(line)) {
        continue;
      }
      List<Column> own = line.layout().columns();
      if ((decisive & ~line.mask()) == 0 && columns.keySet().containsAll(own)) {
        List<long[]> values = combine(own, columns);
        if (values.isEmpty() || values.getFirst().length == own.size()) {
          return reads(line.name(), line.layout(), values);
        }
      }
    }
    return null;
  }

  /** Of each row that ever has such values. */
  public @Nullable List<Touch> candidates(Table table, Selection selection) {
    var all = new ArrayList<Touch>();
    for (Map<Column, Choice> key : selection.candidates()) {
      List<Touch> rows = byKey(table, key);
      if (rows == null || !Touch.areRows(rows)) {
        return null;
      }
      all.addAll(rows);
    }
    return all;
  }

  private static List<Touch> reads(String line, KeyLayout layout, List<long[]> keys) {
    var reads = new ArrayList<Touch>(keys.size());
    keys.forEach(key -> reads.add(layout.prefix(line, key)));
    return reads;
  }

  /** All combinations of the values of as many leading columns as are known. */
  private List<long[]> combine(List<Column> columns, Map<Column, Choice> choices) {
    var leading = new ArrayList<Choice>(columns.size());
    for (Column column : columns) {
      Choice choice = KeyValues.canPlace(column) ? choices.get(column) : ANY;
      if (choice == null) {
        break;
      }
      leading.add(choice);
    }
    return combine(columns, leading);
  }

  private List<long[]> combine(List<Column> columns, List<Choice> choices) {
    List<long[]> keys = List.of(new long[0]);
    for (int i = 0; i < choices.size(); i++) {
      long[] values = values(choices.get(i), columns.get(i));
      if (Arrays.equals(values, UNKNOWN) || keys.size() * values.length > MAX_READS) {
        break;
      }
      var longer = new ArrayList<long[]>(keys.size() * values.length);
      for (long[] key : keys) {
        for (long value : values) {
          longer.add(Arrays.copyOf(key, i + 1));
          longer.getLast()[i] = value;
        }
      }
      keys = longer;
    }
    return keys;
  }

  /** Sorted, and without nulls, which equal nothing. */
  private long[] values(Choice choice, Column column) {
    if (!KeyValues.canPlace(column)) {
      return new long[1];
    }
    known = known == null ? new IdentityHashMap<>(2) : known;
    long[] values = known.get(choice);
    if (values == null) {
      var all = new LongArrayList(2);
      list(choice, Family.of(column).orElseThrow(), all::add);
      values = all.contains(ValueNumbers.UNKNOWN) ? UNKNOWN : distinct(all.toLongArray());
      known.put(choice, values);
    }
    return values;
  }

  private static long[] distinct(long[] values) {
    Arrays.sort(values);
    int count = 0;
    for (long value : values) {
      if (value != ValueNumbers.NULL && (count == 0 || values[count - 1] != value)) {
        values[count++] = value;
      }
    }
    return count > MAX_READS ? UNKNOWN : Arrays.copyOf(values, count);
  }

  private void list(Choice choice, Family family, LongConsumer out) {
    switch (choice) {
      case Selection.Listed(var values) ->
          values.forEach(it -> out.accept(ValueNumbers.of(it, family, call)));
      case Selection.Elements(var array) -> ValueNumbers.ofElements(array, family, call, out);
      case Selection.Changed(var table, var column, boolean old) ->
          written.values(table, column, old, out);
      case Selection.LookedUp(var lookup, var keys) -> lookUp(lookup, keys, out);
    }
  }

  private void lookUp(Selection.Lookup lookup, List<Choice> keys, LongConsumer out) {
    TracedTable table = lookup.table().traced;
    LookupIndex index = table == null ? null : table.indexes.get(lookup);
    if (index == null || written.mayHide(lookup)) {
      out.accept(ValueNumbers.UNKNOWN);
      return;
    }
    for (long[] key : combine(lookup.by(), keys)) {
      if (key.length < keys.size()) {
        out.accept(ValueNumbers.UNKNOWN);
      } else {
        index.find(key, out);
      }
    }
  }
}
