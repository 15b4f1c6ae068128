package reprise.postgres.analysis.footprint;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.text.Tokens;

/**
 * What a statement does with unique keys. A primary key is its row's place. All of a table's other
 * unique values count as one object.
 */
public final class UniqueKeys {
  private static final Set<Effects.Mode> LOCKS = Set.of(Effects.Mode.SHARE, Effects.Mode.LOCK);
  private static final Set<Effects.Mode> LOCKS_OR_WRITES =
      Set.of(Effects.Mode.SHARE, Effects.Mode.LOCK, Effects.Mode.UPDATE, Effects.Mode.DELETE);

  private UniqueKeys() {}

  /** Those that it may give to rows, as reads. */
  public static List<Touch> taken(Footprint footprint) {
    return changed(footprint, Effects.Mode.INSERT).stream().map(Touch::asRead).toList();
  }

  /** Those that it may take from rows, as writes. */
  public static List<Touch> freed(Footprint footprint) {
    return changed(footprint, Effects.Mode.DELETE);
  }

  /** Those for which a query in it may expect one row at most. */
  public static List<Touch> trustedByQueries(Footprint footprint) {
    Effects effects = footprint.effects;
    return effects.mayWriteAnyRow() || effects.code.readsAnything
        ? List.of(Footprint.EVERYTHING.asRead())
        : reached(footprint, Set.of(Effects.Mode.READ));
  }

  /**
   * Those of which it may lock only the first row, so that it fails or not by the plan. A write
   * with no join comes to every row, so one that succeeded always does.
   */
  public static List<Touch> trustedByLocks(Footprint footprint) {
    Tokens sql = footprint.effects.command;
    boolean maySkip =
        footprint.hadNoEffect()
            || sql.has("using")
            || (sql.has("update") && sql.has("from"))
            || footprint.effects.accesses.stream().anyMatch(it -> it.mode() == Effects.Mode.READ);
    return reached(footprint, maySkip ? LOCKS_OR_WRITES : LOCKS);
  }

  private static List<Touch> reached(Footprint footprint, Set<Effects.Mode> modes) {
    var keys = new ArrayList<Touch>();
    for (Effects.Access access : footprint.effects.accesses) {
      Table table = access.table();
      if (modes.contains(access.mode()) && !footprint.effects.totals.contains(access)) {
        List<Touch> rows = footprint.values.rows(table, access.rows());
        keys.addAll(rows);
        if ((access.mode() == Effects.Mode.SHARE || (access.uses() & table.uniqueMask()) != 0)
            && rows.stream().anyMatch(it -> !it.isRow())) {
          keys.add(table.uniqueValues().asRead());
        }
      }
    }
    return keys;
  }

  private static List<Touch> changed(Footprint footprint, Effects.Mode besidesUpdate) {
    if (footprint.hadNoEffect() || footprint.changes.isEmpty()) {
      return List.of();
    }
    if (footprint.effects.mayWriteAnyRow()) {
      return List.of(Footprint.EVERYTHING);
    }
    var keys = new ArrayList<Touch>();
    for (Effects.Access access : footprint.effects.accesses) {
      Table table = access.table();
      if (access.mode() == besidesUpdate || access.mode() == Effects.Mode.UPDATE) {
        boolean fresh =
            access.mode() == Effects.Mode.INSERT && makesUpKey(footprint.effects, table);
        if (!fresh && ((access.changes() & table.keyMask()) != 0 || table.parts.isEmpty())) {
          footprint
              .values
              .rows(table, access.rows())
              .forEach(it -> keys.add(Footprint.written(it)));
        }
        if ((access.changes() & table.uniqueMask()) != 0) {
          keys.add(table.uniqueValues());
        }
      }
    }
    return keys;
  }

  /** A key from a sequence or another default that makes up values has not been used before. */
  private static boolean makesUpKey(Effects effects, Table table) {
    return effects.generation.values.stream()
        .filter(it -> it.table() == table && !effects.generation.given.contains(it))
        .anyMatch(it -> (table.mask(List.of(it.column())) & table.keyMask()) != 0);
  }
}
