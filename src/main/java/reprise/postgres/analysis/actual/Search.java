package reprise.postgres.analysis.actual;

import java.util.stream.LongStream;
import reprise.postgres.analysis.tables.Selection.Bounds;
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
  /** The most combinations that are worth having of values of which few may be the true ones. */
  private static final int MAX_GUESSES = 100;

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

  /**
   * Of the rows whose primary keys it allows, if those are fewer than {@code bound}. For no key,
   * any one row will do.
   */
  public List<Touch> byArguments(Table table, Selection selection, List<Touch> bound) {
    List<Touch> rows = byKey(table, selection.columns(), selection.ranges(), true);
    return rows.isEmpty()
        ? List.of(Touch.row(Touch.Mode.READ, table.name, Hashes.of(call.session, 0)))
        : narrower(rows, bound);
  }

  /** The same, with all that production's rows tell. */
  public List<Touch> byKey(Table table, Selection selection, List<Touch> bound) {
    return narrower(byKey(table, selection.columns(), selection.ranges(), false), bound);
  }

  private List<Touch> byKey(
      Table table, Map<Column, Choice> columns, Map<Column, Bounds> ranges, boolean onlyGiven) {
    List<long[]> keys = combine(table.key(), columns, onlyGiven);
    int next = keys.isEmpty() ? Integer.MAX_VALUE : keys.getFirst().length;
    Bounds bounds = next < table.key().size() ? ranges.get(table.key().get(next)) : null;
    if (bounds == null) {
      return reads(table.name, table.layout(), keys);
    }
    Family family = Family.of(table.key().get(next)).orElseThrow();
    long low = end(bounds.low(), family, false);
    long high = end(bounds.high(), family, true);
    return keys.stream().map(it -> table.layout().range(table.name, it, low, high)).toList();
  }

  private long end(@Nullable Choice bound, Family family, boolean high) {
    long[] values = bound == null ? UNKNOWN : values(bound, family);
    if (values.length == 0 || isUnknown(values)) {
      return high ? Long.MAX_VALUE : Long.MIN_VALUE;
    }
    return values[high ? values.length - 1 : 0];
  }

  private static List<Touch> narrower(List<Touch> rows, List<Touch> bound) {
    return width(rows) < width(bound) ? rows : bound;
  }

  private static double width(List<Touch> rows) {
    double width = 0;
    for (Touch each : rows) {
      long span = each.high() - each.low();
      width += 1 + (span < 0 ? span + 0x1p64 : span);
    }
    return width;
  }

  /** Of the value objects that each change to those columns of such rows amends. */
  public @Nullable List<Touch> byValue(Table table, Map<Column, Choice> columns, long decisive) {
    for (ValueLine line : table.valueLines()) {
      if (!written.mayRead(line)) {
        continue;
      }
      List<Column> own = line.layout().columns();
      if ((decisive & ~line.mask()) == 0 && columns.keySet().containsAll(own)) {
        List<long[]> values = combine(own, columns, false);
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
      List<Touch> rows = byKey(table, key, Map.of(), false); if (!Touch.areRows(rows)) {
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
  private List<long[]> combine(List<Column> columns, Map<Column, Choice> choices, boolean onlyGiven) {
    var leading = new ArrayList<Choice>(columns.size());
    for (Column column : columns) {
      Choice choice = KeyValues.canPlace(column) ? choices.get(column) : ANY;
      if (choice == null || (onlyGiven && !choice.isGiven())) {
        break;
      }
      leading.add(choice);
    }
    return combine(columns, leading);
  }

  private List<long[]> combine(List<Column> columns, List<Choice> choices) {
    List<long[]> keys = List.of(new long[0]);
    for (int i = 0; i < choices.size(); i++) {
      Family family = Family.of(columns.get(i)).orElse(null);
      long[] values = family == null ? new long[1] : values(choices.get(i), family);
      boolean guesses = keys.size() > 1 && values.length > 1 && !choices.get(i).isGiven();
      if (isUnknown(values) || keys.size() * values.length > (guesses ? MAX_GUESSES : MAX_READS)) {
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
  private long[] values(Choice choice, Family family) {
    known = known == null ? new IdentityHashMap<>(2) : known;
    long[] values = known.get(choice);
    if (values == null) {
      var all = new LongArrayList(2);
      list(choice, family, all::add);
      values = all.contains(ValueNumbers.UNKNOWN) ? UNKNOWN : distinct(all.toLongArray());
      known.put(choice, values);
    }
    return values;
  }

  private static boolean isUnknown(long[] values) {
    return Arrays.equals(values, UNKNOWN);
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
      case Selection.Either(var parts) -> parts.forEach(it -> Arrays.stream(values(it, family)).forEach(out));
      case Selection.Computed(char operator, var parts) -> compute(operator, values(parts.getFirst(), family), values(parts.getLast(), family), out);
      case Selection.Series(var parts) -> count(values(parts.getFirst(), family), out);
    }
  }

  private static void compute(char operator, long[] lefts, long[] rights, LongConsumer out) {
    if (isUnknown(lefts) || isUnknown(rights) || lefts.length * rights.length > MAX_READS) {
      out.accept(ValueNumbers.UNKNOWN);
      return;
    }
    for (long left : lefts) {
      for (long right : rights) {
        out.accept(ValueNumbers.compute(operator, left, right));
      }
    }
  }

  private static void count(long[] ends, LongConsumer out) {
    if (ends.length == 0) {
      return;
    }
    long last = ends[ends.length - 1];
    if (isUnknown(ends) || Long.compareUnsigned(last - ends[0], MAX_READS) >= 0) {
      out.accept(ValueNumbers.UNKNOWN);
    } else {
      LongStream.rangeClosed(ends[0], last).forEach(out);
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
