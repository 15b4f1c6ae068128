package reprise.postgres.objects;

import static reprise.postgres.objects.ValueNumbers.ABSENT;
import static reprise.postgres.objects.ValueNumbers.NULL;
import static reprise.postgres.objects.ValueNumbers.UNKNOWN;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import reprise.model.Hashes;
import reprise.postgres.objects.Catalog.Column;
import reprise.postgres.rows.RowChange;
import reprise.postgres.rows.SpillingMap;

/**
 * Answers a {@link Selection.Lookup} from the base and all row changes together. So an answer holds
 * wherever in the order a statement goes.
 */
final class LookupIndex {
  private static final int MAX_VALUES = 32;

  private final Tracing tracing;
  private final Selection.Lookup lookup;

  /** By key and a count from 0. A key with too many has one more than the limit. */
  private final SpillingMap values = new SpillingMap();

  private final Once built;
  private boolean lostTrack;

  LookupIndex(Tracing tracing, Selection.Lookup lookup) {
    this.tracing = tracing;
    this.lookup = lookup;
    built = new Once(() -> tracing.readChanges() && readBase() && !lostTrack);
  }

  /** Takes and gives {@link ValueNumbers}. */
  void find(long[] by, LongConsumer out) {
    long key = 0;
    for (long value : by) {
      key = Hashes.of(key, value);
    }
    if (!built.succeeded() || get(key, MAX_VALUES) != ABSENT) {
      out.accept(UNKNOWN);
      return;
    }
    for (int i = 0; get(key, i) != ABSENT; i++) {
      out.accept(get(key, i));
    }
  }

  void take(RowChange change) {
    if (change.kind() != RowChange.Kind.DELETE) {
      add(column -> ValueNumbers.ofCell(column, change.after()));
    }
  }

  private boolean readBase() {
    List<String> names =
        Stream.concat(lookup.by().stream(), Stream.of(lookup.wanted())).map(Column::name).toList();
    return tracing.readBase(
        lookup.table(),
        names,
        (_, cells) -> add(it -> ValueNumbers.ofCell(it, cells[names.indexOf(it.name())])));
  }

  private void add(ToLongFunction<Column> row) {
    long wanted = row.applyAsLong(lookup.wanted());
    boolean matches = wanted != NULL;
    long key = 0;
    for (Column column : lookup.by()) {
      long value = row.applyAsLong(column);
      matches &= value != NULL;
      lostTrack |= value == UNKNOWN;
      key = Hashes.of(key, value);
    }
    if (matches && get(key, MAX_VALUES) == ABSENT) {
      int place = 0;
      while (get(key, place) != ABSENT && get(key, place) != wanted) {
        place++;
      }
      values.put(Hashes.of(key, place), wanted);
    }
  }

  private long get(long key, int place) {
    return values.get(Hashes.of(key, place), ABSENT);
  }
}
