package reprise.postgres.analysis.actual;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.keys.KeyLayout;
import reprise.postgres.analysis.keys.KeyValues.Family;
import reprise.postgres.analysis.keys.Times;
import reprise.postgres.analysis.keys.ValueNumbers;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Selection.Bounds;
import reprise.postgres.analysis.tables.Selection.Choice;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.TracedTable.ValueLine;
import reprise.postgres.raw.Exchange;

/**
 * Turns {@link Selection}s into reads, for one execution. Null stands for reads that are unknown.
 */
public final class Search {

  /** About a quarter of a second. */
  private static final long TIME_STEP = 1 << 18;

  private final Exchange call;
  private final RowsWritten written;
  private final ChoiceValues choices;

  public Search(Exchange call, RowsWritten written) {
    this.call = call;
    this.written = written;
    choices = new ChoiceValues(call, written);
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
    List<long[]> keys = choices.combine(table.key(), columns, onlyGiven);
    int next = keys.isEmpty() ? Integer.MAX_VALUE : keys.getFirst().length;
    Bounds bounds = next < table.key().size() ? ranges.get(table.key().get(next)) : null;
    if (bounds == null) {
      return reads(table.name, table.layout(), keys);
    }
    long[] ends = ends(table.key().get(next), bounds, !onlyGiven);
    return keys.stream().map(it -> table.layout().range(table.name, it, ends[0], ends[1])).toList();
  }

  /** Of the part of an ordered line that holds such rows, or null if there is none. */
  public @Nullable List<Touch> byRange(Table table, Map<Column, Bounds> ranges, long decisive) {
    for (ValueLine line : table.valueLines()) {
      Column column = line.layout().columns().getFirst();
      Bounds bounds = line.isOrdered() ? ranges.get(column) : null;
      if (bounds != null && written.mayRead(line) && (decisive & ~line.mask()) == 0) {
        long[] ends = ends(column, bounds, true);
        if (ends[0] != Long.MIN_VALUE || ends[1] != Long.MAX_VALUE) {
          // Each finer step would cost a plan's writes an object.
          long step = Times.has(column.type()) ? TIME_STEP : 1;
          long low = Math.max(ends[0] & -step, ValueNumbers.ABSENT);
          var range =
              new Touch(Touch.Mode.READ, line.name(), low, Math.max(low, ends[1] | (step - 1)));
          // Nulls meet no condition, and may come first in an order.
          return bounds.last() == null
              ? List.of(range)
              : List.of(range, Touch.row(Touch.Mode.READ, line.name(), ValueNumbers.NULL));
        }
      }
    }
    return null;
  }

  private long[] ends(Column column, Bounds bounds, boolean byResult) {
    Family family = Family.of(column).orElse(Family.INTEGER);
    long low = end(bounds.low(), family, false);
    long high = end(bounds.high(), family, true);
    Selection.LastRow last = byResult ? bounds.last() : null;
    long value = last == null ? ValueNumbers.UNKNOWN : choices.inLastRow(last, column);
    if (last == null || value == ValueNumbers.UNKNOWN) {
      return new long[] {low, high};
    }
    return last.descends() ? new long[] {value, high} : new long[] {low, value};
  }

  private long end(@Nullable Choice bound, Family family, boolean high) {
    long[] values = bound == null ? null : choices.known(bound, family);
    if (values == null || values.length == 0) {
      return high ? Long.MAX_VALUE : Long.MIN_VALUE;
    }
    return values[high ? values.length - 1 : 0];
  }

  /** Null if they are not known. */
  public long @Nullable [] integers(Choice choice) {
    return choices.known(choice, Family.INTEGER);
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
      if (line.isOrdered() || line.ofQueues() || !written.mayRead(line)) {
        continue;
      }
      List<Column> own = line.layout().columns();
      if ((decisive & ~line.mask()) == 0 && columns.keySet().containsAll(own)) {
        List<long[]> values = choices.combine(own, columns, false);
        if (values.isEmpty() || values.getFirst().length == own.size()) {
          return reads(line.name(), line.layout(), values);
        }
      }
    }
    return null;
  }

  /** Of the values that the arguments give the first columns of a line of queues. */
  public @Nullable List<Touch> inQueues(ValueLine line, Selection selection) {
    List<long[]> values = choices.combine(line.layout().columns(), selection.columns(), true);
    return !written.mayRead(line) || values.isEmpty() || values.getFirst().length == 0
        ? null
        : reads(line.name(), line.layout(), values);
  }

  /** Of each row that ever has such values. */
  public @Nullable List<Touch> candidates(Table table, Selection selection) {
    var all = new ArrayList<Touch>();
    for (Map<Column, Choice> key : selection.candidates()) {
      List<Touch> rows = byKey(table, key, Map.of(), false);
      if (!Touch.areRows(rows)) {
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
}
