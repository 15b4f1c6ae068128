package reprise.postgres.objects;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Function;

/**
 * Finds the casts to a time that may meet a stored word such as {@code now}, which reads the clock.
 */
public final class StoredTimes {
  /** Some of the columns that may hold text, in one table. */
  private record Columns(String table, long mask) {}

  private final Schema schema;
  private final Function<String, Set<String>> inBase;
  private final Map<String, Long> ofBase = new HashMap<>();

  /** For each table, the columns to which the capture may have written such a word. */
  private final Map<String, Long> written = new HashMap<>();

  /**
   * For each table, what its writes have read, and the columns to which they may have copied that.
   * Only a cast follows these back, so that the base is searched for no other table.
   */
  private final Map<String, Map<Columns, Long>> copied = new HashMap<>();

  private final Set<Effects> copiers = Collections.newSetFromMap(new WeakHashMap<>());

  /** What {@link #holds} has found since {@link #written} or {@link #copied} last grew. */
  private final Map<Columns, Boolean> known = new HashMap<>();

  /**
   * {@code inBase} gives the columns that have one in the base, by their table's qualified name.
   */
  public StoredTimes(Schema schema, Function<String, Set<String>> inBase) {
    this.schema = schema;
    this.inBase = inBase;
  }

  /** Takes the next statement. Returns whether it may cast such a word. */
  public boolean follow(Footprint footprint) {
    Effects effects = footprint.effects;
    if (footprint.storesTimeWord) {
      footprint.changes.forEach(it -> add(written, it.rows().table(), it.columns()));
    }
    if (!footprint.changes.isEmpty() && copiers.add(effects)) {
      noteCopies(effects);
    }
    return effects.castsAnyToTime
        ? footprint.uses.stream()
            .anyMatch(it -> holds(schema.table(it.rows().table()), it.columns()))
        : effects.castToTime.entrySet().stream().anyMatch(it -> holds(it.getKey(), it.getValue()));
  }

  private void noteCopies(Effects effects) {
    for (Effects.Access read : effects.accesses) {
      Columns source = textOf(read.table(), read.uses());
      for (Effects.Access write : effects.accesses) {
        if (source.mask != 0 && write.changes() != 0) {
          add(
              copied.computeIfAbsent(write.table().name, _ -> new HashMap<>()),
              source,
              write.changes());
        }
      }
    }
  }

  private <K> void add(Map<K, Long> masks, K key, long columns) {
    long before = masks.getOrDefault(key, 0L);
    if ((columns & ~before) != 0) {
      masks.put(key, before | columns);
      known.clear();
    }
  }

  private boolean holds(Table table, long used) {
    return known.computeIfAbsent(textOf(table, used), it -> reaches(it, new HashSet<>()));
  }

  private boolean reaches(Columns columns, Set<Columns> seen) {
    return columns.mask != 0
        && seen.add(columns)
        && ((written.getOrDefault(columns.table, 0L) & columns.mask) != 0
            || (ofBase.computeIfAbsent(columns.table, this::search) & columns.mask) != 0
            || copied.getOrDefault(columns.table, Map.of()).entrySet().stream()
                .anyMatch(it -> (it.getValue() & columns.mask) != 0 && reaches(it.getKey(), seen)));
  }

  /** Any column of a table that no catalog shows may be text. */
  private static Columns textOf(Table table, long used) {
    return new Columns(
        table.name,
        table.parts.isEmpty() ? Table.ALL : used & table.maskWhere(StoredTimes::mayHoldText));
  }

  private static boolean mayHoldText(Catalog.Column column) {
    ValueType type = ValueType.of(column.type());
    return !(type.isInteger() || type.is(ValueType.Trait.TIME) || type.is(ValueType.Trait.FLOAT));
  }

  private long search(String name) {
    Table table = schema.table(name);
    return table.mask(
        table.qualifiedNames().stream().flatMap(it -> inBase.apply(it).stream()).toList());
  }
}
