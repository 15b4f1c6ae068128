package reprise.postgres.analysis.tables;

import static reprise.postgres.analysis.keys.ValueNumbers.ABSENT;
import static reprise.postgres.analysis.keys.ValueNumbers.NULL;
import static reprise.postgres.analysis.keys.ValueNumbers.UNKNOWN;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import reprise.model.Hashes;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.keys.ValueNumbers;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.SpillingMap;

/**
 * Answers a {@link Selection.Lookup} from the base and all row changes so far. So an answer holds
 * wherever in the order a statement goes, up to its end.
 */
public final class LookupIndex extends ChangeSink {
  private static final int MAX_VALUES = 32;

  private final TracedRows tracing;
  private final Selection.Lookup lookup;

  /**
   * By key and a count from 0. A key with too many has one more than the limit. Keys that collide
   * share their values, which only adds edges.
   */
  private transient SpillingMap values = new SpillingMap();

  private final Once base = new Once(this::readBase);
  private volatile boolean lostTrack;

  public LookupIndex(TracedRows tracing, Selection.Lookup lookup) {
    super(lookup.table());
    this.tracing = tracing;
    this.lookup = lookup;
  }

  @Override
  public void reloaded() {
    values = new SpillingMap();
  }

  /** Takes and gives {@link ValueNumbers}. They are sorted, since a reload stores them anew. */
  public void find(long[] by, LongConsumer out) {
    long key = 0;
    for (long value : by) {
      key = Hashes.of(key, value);
    }
    if (!isWhole() || get(key, MAX_VALUES) != ABSENT) {
      out.accept(UNKNOWN);
      return;
    }
    var found = new LongArrayList(2);
    for (long value; (value = get(key, found.size())) != ABSENT; ) {
      found.add(value);
    }
    found.sort(null);
    found.forEach(out);
  }

  @Override
  public void extract(RowChange change, LongList out) {
    if (change.kind() != RowChange.Kind.DELETE) {
      extractRow(column -> ValueNumbers.ofCell(column, change.after()), out);
    }
  }

  private boolean isWhole() {
    return hasBase && tracing.readChanges() && base.succeeded() && !lostTrack;
  }

  private boolean readBase() {
    List<String> names =
        Stream.concat(lookup.by().stream(), Stream.of(lookup.wanted())).map(Column::name).toList();
    return tracing.readBase(
        lookup.table(),
        names,
        (_, cells) -> {
          var row = new LongArrayList(2);
          extractRow(it -> ValueNumbers.ofCell(it, cells[names.indexOf(it.name())]), row);
          if (!row.isEmpty()) {
            take(row.iterator());
          }
        });
  }

  private void extractRow(ToLongFunction<Column> row, LongList out) {
    long wanted = row.applyAsLong(lookup.wanted());
    boolean matches = wanted != NULL;
    long key = 0;
    for (Column column : lookup.by()) {
      long value = row.applyAsLong(column);
      matches &= value != NULL;
      if (value == UNKNOWN) {
        lostTrack = true;
      }
      key = Hashes.of(key, value);
    }
    if (matches) {
      out.add(key);
      out.add(wanted);
    }
  }

  @Override
  public void take(LongIterator extracted) {
    long key = extracted.nextLong();
    long wanted = extracted.nextLong();
    if (get(key, MAX_VALUES) == ABSENT) {
      int place = 0;
      while (get(key, place) != ABSENT && get(key, place) != wanted) {
        place++;
      }
      values.put(Hashes.of(key, place), key, wanted);
    }
  }

  private long get(long key, int place) {
    return values.get(Hashes.of(key, place), key, ABSENT);
  }
}
