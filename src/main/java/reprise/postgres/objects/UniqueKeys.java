package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.List;
import reprise.model.Touch;

/**
 * What a statement does with unique keys. A primary key is its row's place. All of a table's other
 * unique values count as one object.
 */
public final class UniqueKeys {
  private UniqueKeys() {}

  /** Those that it may give to rows, as reads. */
  public static List<Touch> taken(Footprint footprint) {
    return changed(footprint, Effects.Mode.INSERT).stream().map(Touch::asRead).toList();
  }

  /** Those that it may take from rows, as writes. */
  public static List<Touch> freed(Footprint footprint) {
    return changed(footprint, Effects.Mode.DELETE);
  }

  /** Those for which its plan may expect one row at most, as reads. */
  public static List<Touch> trusted(Footprint footprint) {
    if (footprint.effects.opaque || footprint.effects.readsAnything) {
      return List.of(Footprint.EVERYTHING.asRead());
    }
    var keys = new ArrayList<Touch>();
    for (Effects.Access access : footprint.effects.accesses) {
      Table table = access.table();
      if (access.mode() != Effects.Mode.INSERT) {
        List<Touch> rows = footprint.values.rows(table, access.rows());
        keys.addAll(rows);
        if ((access.mode() == Effects.Mode.SHARE || (access.uses() & table.uniqueMask()) != 0)
            && rows.stream().anyMatch(it -> it.low() != it.high())) {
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
    if (footprint.effects.opaque) {
      return List.of(Footprint.EVERYTHING);
    }
    var keys = new ArrayList<Touch>();
    for (Effects.Access access : footprint.effects.accesses) {
      Table table = access.table();
      if (access.mode() == besidesUpdate || access.mode() == Effects.Mode.UPDATE) {
        if ((access.changes() & table.keyMask()) != 0 || table.parts.isEmpty()) {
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
}
