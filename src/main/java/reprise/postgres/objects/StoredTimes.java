package reprise.postgres.objects;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Finds the casts to a time that may meet a stored word such as {@code now}, which reads the clock.
 */
public final class StoredTimes {
  private final Schema schema;
  private final Function<String, Set<String>> inBase;
  private final Map<String, Long> ofBase = new HashMap<>();

  /** For each table, the columns to which the capture may have written such a word. */
  private final Map<String, Long> written = new HashMap<>();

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
      footprint.changes.forEach(
          it -> written.merge(it.rows().table(), it.columns(), (a, b) -> a | b));
    }
    return effects.castsAnyToTime
        ? footprint.uses.stream()
            .anyMatch(it -> holds(schema.table(it.rows().table()), it.columns()))
        : effects.castToTime.entrySet().stream().anyMatch(it -> holds(it.getKey(), it.getValue()));
  }

  private boolean holds(Table table, long used) {
    long columns = used & table.maskWhere(StoredTimes::mayHoldText);
    return columns != 0
        && ((written.getOrDefault(table.name, 0L) & columns) != 0
            || (ofBase.computeIfAbsent(table.name, _ -> search(table)) & columns) != 0);
  }

  private static boolean mayHoldText(Catalog.Column column) {
    ValueType type = ValueType.of(column.type());
    return !(type.isInteger() || type.is(ValueType.Trait.TIME) || type.is(ValueType.Trait.FLOAT));
  }

  private long search(Table table) {
    return table.mask(
        table.qualifiedNames().stream().flatMap(it -> inBase.apply(it).stream()).toList());
  }
}
