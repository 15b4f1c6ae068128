package reprise.postgres.analysis.tables;

import static reprise.postgres.analysis.keys.ValueNumbers.ABSENT;
import static reprise.postgres.analysis.keys.ValueNumbers.UNKNOWN;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.keys.ValueNumbers;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.SpillingMap;

/**
 * What some columns of a table's rows held before each update or delete, which a row change does
 * not say. The base is read only once a change needs it.
 */
public final class OldValues extends ChangeSink {
  /** A row or a part of one, by 128 bits of a hash. Two that collided would lose an edge. */
  private record Id(long hash, long rest) {
    static final Id NONE = new Id(0, 0);

    static Id next(LongIterator numbers) {
      return new Id(numbers.nextLong(), numbers.nextLong());
    }

    void addTo(LongList out) {
      out.add(hash);
      out.add(rest);
    }

    boolean exists() {
      return hash != 0 || rest != 0;
    }

    Id part(long number) {
      return new Id(Hashes.of(hash, number), rest + number);
    }

    long in(SpillingMap map, long absent) {
      return map.get(hash, rest, absent);
    }

    void put(SpillingMap map, long value) {
      map.put(hash, rest, value);
    }
  }

  private static final Hasher128 HASHER = Hashing.xxh3_128();

  public final List<Column> columns;
  private final TracedRows tracing;
  private final List<String> key;

  /** By cell, what the latest change left. */
  private transient SpillingMap latest = new SpillingMap();

  /**
   * By cell and position, what a change found, if it left something else. It is absent for a row's
   * first change.
   */
  private transient SpillingMap found = new SpillingMap();

  /** By cell. */
  private transient SpillingMap inBase = new SpillingMap();

  private final Once base = new Once(this::readBase);
  private volatile boolean lostTrack;

  public OldValues(TracedRows tracing, Table table, List<String> key, List<Column> columns) {
    super(table);
    this.tracing = tracing;
    this.key = key;
    this.columns = columns;
  }

  @Override
  public void reloaded() {
    latest = new SpillingMap();
    found = new SpillingMap();
    inBase = new SpillingMap();
  }

  public boolean hasBase() {
    return hasBase;
  }

  /** One of the {@link ValueNumbers}. It is absent if only the base has it, and cannot be read. */
  long before(RowChange change, Column column) {
    Id row = row(change.table(), name -> cell(name, change.before(), change.after()));
    if (!row.exists() || !columns.contains(column) || !tracing.readChanges() || lostTrack) {
      return UNKNOWN;
    }
    Id cell = row.part(column.number());
    long value =
        cell.part(change.position()).in(found, ValueNumbers.ofCell(column, change.after()));
    return value == ABSENT && hasBase && base.succeeded() ? cell.in(inBase, ABSENT) : value;
  }

  /**
   * Gives the new row, the old row, the position and the new values. Either row may be {@link
   * Id#NONE}.
   */
  @Override
  public void extract(RowChange change, LongList out) {
    boolean hasNew = change.kind() != RowChange.Kind.DELETE;
    boolean hasOld = change.kind() != RowChange.Kind.INSERT;
    Id newRow =
        hasNew ? row(change.table(), name -> cell(name, change.after(), change.before())) : Id.NONE;
    Id oldRow =
        hasOld ? row(change.table(), name -> cell(name, change.before(), change.after())) : Id.NONE;
    if (hasNew != newRow.exists() || hasOld != oldRow.exists()) {
      lostTrack = true;
      return;
    }
    newRow.addTo(out);
    oldRow.addTo(out);
    out.add(change.position());
    columns.forEach(it -> out.add(ValueNumbers.ofCell(it, change.after())));
  }

  @Override
  public void take(LongIterator extracted) {
    Id newRow = Id.next(extracted);
    Id oldRow = Id.next(extracted);
    long position = extracted.nextLong();
    for (Column column : columns) {
      long value = extracted.nextLong();
      if (oldRow.exists()) {
        Id cell = oldRow.part(column.number());
        long earlier = cell.in(latest, ABSENT);
        if (earlier != value) {
          cell.part(position).put(found, earlier);
        }
      }
      if (newRow.exists()) {
        newRow.part(column.number()).put(latest, value);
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
          Id row = row(root, name -> cells[key.indexOf(name)]);
          if (row.exists()) {
            for (int i = 0; i < columns.size(); i++) {
              row.part(columns.get(i).number())
                  .put(inBase, ValueNumbers.ofCell(columns.get(i), cells[key.size() + i]));
            }
          }
        });
  }

  /** By its key, or none if a part of it is missing. A key covers all partitions. */
  private Id row(String relation, Function<String, @Nullable String> cells) {
    HashStream128 hash = HASHER.hashStream().putString(table.isPartitioned() ? "" : relation);
    for (String name : key) {
      String value = cells.apply(name);
      if (value == null) {
        return Id.NONE;
      }
      hash.putString(value);
    }
    HashValue128 bits = hash.get();
    return new Id(bits.getMostSignificantBits(), bits.getLeastSignificantBits());
  }

  private static @Nullable String cell(
      String name, Map<String, @Nullable String> row, Map<String, @Nullable String> otherwise) {
    String value = row.get(name);
    return value != null ? value : otherwise.get(name);
  }
}
