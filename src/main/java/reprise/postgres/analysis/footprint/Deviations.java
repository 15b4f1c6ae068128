package reprise.postgres.analysis.footprint;

import java.util.ArrayList;
import java.util.List;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.SameNamedTables;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.TracedTable;

/**
 * What keeps an execution that may do otherwise than in production in order against the {@link
 * ActualFootprint} touches of others, beside its own {@link Footprint}.
 */
public final class Deviations {
  private Deviations() {}

  /** What it may take from an earlier statement, if it runs ahead of that. */
  public static List<Touch> taken(Footprint footprint) {
    var taken = new ArrayList<>(footprint.searched);
    taken.addAll(uniqueValues(footprint));
    return taken;
  }

  static List<Touch> uniqueValues(Footprint footprint) {
    var taken = new ArrayList<Touch>(0);
    for (Touch lock : footprint.releases) {
      if (lock.table().contains(Table.UNIQUE_VALUES)) {
        taken.add(lock);
      }
    }
    return taken;
  }

  /** The value objects that its commit may change. */
  public static List<Touch> values(Footprint footprint) {
    var values = new ArrayList<Touch>(0);
    for (Effects.Access access : footprint.effects.accesses) {
      for (TracedTable.ValueLine line : access.table().valueLines()) {
        if ((access.changes() & line.mask()) != 0) {
          values.add(Touch.wholeTable(Touch.Mode.AMEND, line.name()));
          SameNamedTables.placeInAny(access.table(), values, values.size() - 1);
        }
      }
    }
    return values;
  }

  /** The tables with row changes in which it may lock or write rows. */
  public static List<Table> tracedTables(Footprint footprint) {
    var tables = new ArrayList<Table>(1);
    for (Effects.Access access : footprint.effects.accesses) {
      if (access.table().traced != null
          && (access.changes() != 0 || access.mode() == Effects.Mode.LOCK)) {
        tables.add(access.table());
      }
    }
    return tables;
  }

  /** Touches that conflict with every read and lock in the table. */
  public static List<Touch> allOf(Table table) {
    var lines = new ArrayList<>(List.of(table.name, table.steadyLine, table.uniqueLine));
    table.valueLines().forEach(it -> lines.add(it.name()));
    var all = new ArrayList<Touch>();
    lines.forEach(it -> all.add(Touch.wholeTable(Touch.Mode.AMEND, it)));
    SameNamedTables.placeInAny(table, all, 0);
    return all;
  }
}
