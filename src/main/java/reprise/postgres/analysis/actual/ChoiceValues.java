package reprise.postgres.analysis.actual;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.pgwire.Fields;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.keys.InputText;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.keys.KeyValues.Family;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.keys.TextHash;
import reprise.postgres.analysis.keys.Times;
import reprise.postgres.analysis.keys.ValueNumbers;
import reprise.postgres.analysis.tables.LookupIndex;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Selection.Choice;
import reprise.postgres.analysis.tables.TracedTable;
import reprise.postgres.raw.Exchange;

/** Gives {@link Choice}s their {@link ValueNumbers}, for one execution. */
final class ChoiceValues {
  private static final int MAX_READS = 1000;

  /** The most combinations that are worth having of values of which few may be the true ones. */
  private static final int MAX_GUESSES = 100;

  private static final long[] UNKNOWN = {ValueNumbers.UNKNOWN};

  /** For a column that cannot be placed, whose values all count as equal. */
  private static final Choice ANY = new Selection.Listed(List.of());

  private final Exchange call;
  private final RowsWritten written;
  private @Nullable IdentityHashMap<Choice, long[]> known;

  ChoiceValues(Exchange call, RowsWritten written) {
    this.call = call;
    this.written = written;
  }

  /** Sorted, or null if they are not known. */
  long @Nullable [] known(Choice choice, Family family) {
    long[] values = values(choice, family);
    return isUnknown(values) ? null : values;
  }

  /** All combinations of the values of as many leading columns as are known. */
  List<long[]> combine(List<Column> columns, Map<Column, Choice> choices, boolean onlyGiven) {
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
      case Selection.Either(var parts) ->
          parts.forEach(it -> Arrays.stream(values(it, family)).forEach(out));
      case Selection.Computed(char operator, var parts) ->
          compute(operator, values(parts.getFirst(), family), values(parts.getLast(), family), out);
      case Selection.Series(var parts) -> count(values(parts.getFirst(), family), out);
      case Selection.Joined _, Selection.Digits _ ->
          spell(choice, it -> out.accept(ValueNumbers.ofText(it)), out);
      case Selection.Hashed(var parts) -> hash(parts, out);
      case Selection.Moment moment -> {
        Times.Span span = span(moment);
        out.accept(span == null ? ValueNumbers.UNKNOWN : span.low());
        out.accept(span == null ? ValueNumbers.UNKNOWN : span.high());
      }
    }
  }

  private Times.@Nullable Span span(Selection.Moment moment) {
    Times.Span span = Times.of(moment.value(), moment.type(), moment.converted(), call);
    for (boolean adds : List.of(false, true)) {
      for (RowReach.Value interval : adds ? moment.plus() : moment.less()) {
        Times.Span shift = Times.ofInterval(interval, call);
        span = span == null || shift == null ? null : span.plus(adds ? shift : shift.negated());
      }
    }
    return span;
  }

  /** A column's value in the last row of a result that fills its limit. Otherwise unknown. */
  long inLastRow(Selection.LastRow last, Column column) {
    long count = call.outcome.rowCount();
    if (written.mayDeviate
        || !Arrays.equals(values(last.limit(), Family.INTEGER), new long[] {count})
        || last.place() >= call.statement.columnTypes().size()) {
      return ValueNumbers.UNKNOWN;
    }
    byte[] cell = null;
    for (var rows = new ByteReader(call.outcome.sample()); rows.hasMore(); count--) {
      cell = Fields.values(rows).get(last.place());
    }
    return count != 0 || cell == null
        ? ValueNumbers.UNKNOWN
        : InputText.of(call, last.place(), cell)
            .map(it -> ValueNumbers.ofCell(column, it))
            .orElse(ValueNumbers.UNKNOWN);
  }

  private void hash(List<Choice> parts, LongConsumer out) {
    long[] seeds = parts.size() == 1 ? new long[1] : values(parts.getLast(), Family.INTEGER);
    if (seeds.length != 1 || isUnknown(seeds)) {
      out.accept(ValueNumbers.UNKNOWN);
      return;
    }
    spell(
        parts.getFirst(),
        text -> {
          long hash = TextHash.of(text, seeds[0]);
          out.accept(parts.size() == 1 ? (int) hash : hash);
        },
        out);
  }

  private void spell(Choice choice, Consumer<String> each, LongConsumer otherwise) {
    List<String> texts = texts(choice);
    if (texts == null) {
      otherwise.accept(ValueNumbers.UNKNOWN);
    } else {
      texts.forEach(each);
    }
  }

  /** Null if they are not known. */
  private @Nullable List<String> texts(Choice choice) {
    return switch (choice) {
      case Selection.Listed(var values) -> {
        List<String> texts =
            values.stream()
                .map(it -> ValueNumbers.spelled(it, call))
                .filter(Objects::nonNull)
                .toList();
        yield texts.size() == values.size() ? texts : null;
      }
      case Selection.Digits(var parts) -> {
        long[] values = known(parts.getFirst(), Family.INTEGER);
        yield values == null ? null : Arrays.stream(values).mapToObj(Long::toString).toList();
      }
      case Selection.Joined(var parts) -> {
        List<String> heads = texts(parts.getFirst());
        List<String> tails = texts(parts.getLast());
        yield heads == null || tails == null || heads.size() * tails.size() > MAX_GUESSES
            ? null
            : heads.stream().flatMap(head -> tails.stream().map(head::concat)).toList();
      }
      default -> null;
    };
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
