package reprise.postgres.analysis.walk;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Table;

/**
 * Finds the columns that a capture's common statements update, in the tables where others read only
 * the rest. Any choice of them orders correctly, so rare statements need not be looked at.
 */
final class BusyColumns {
  private static final int MAX_COUNTED = 20_000;
  private static final int MAX_ANALYZED = 1000;

  private final Map<String, Integer> counts = new HashMap<>();

  /** Returns whether it had counted the statement before. */
  boolean count(String statement) {
    return (counts.size() < MAX_COUNTED || counts.containsKey(statement))
        && counts.merge(statement, 1, Integer::sum) > 1;
  }

  /** It may be called again after further statements. Returns the tables that it has changed. */
  Set<Table> mark(Schema schema, long since) {
    Comparator<String> byCount = Comparator.comparing(counts::get);
    List<Effects> common =
        counts.keySet().stream()
            .sorted(byCount.reversed().thenComparing(Comparator.naturalOrder()))
            .limit(MAX_ANALYZED)
            .toList()
            .parallelStream()
            .map(schema::effects)
            .toList();
    schema.common = common;
    if (counts.size() == MAX_COUNTED) {
      counts.values().removeIf(count -> count == 1);
    }
    List<Effects.Access> accesses =
        common.stream()
            .flatMap(it -> it.accesses.stream())
            .filter(it -> schema.hasTable(it.table().name))
            .toList();
    var updated = new HashMap<Table, Long>();
    for (Effects.Access access : accesses) {
      if ((access.changes() & access.table().identityMask()) == 0) {
        updated.merge(access.table(), access.changes(), (a, b) -> a | b);
      }
    }
    var changed = new LinkedHashSet<Table>();
    for (Effects.Access access : accesses) {
      long busy = updated.getOrDefault(access.table(), 0L);
      boolean reads = access.mode() == Effects.Mode.READ || access.mode() == Effects.Mode.SHARE;
      boolean searches = access.changes() != 0 && access.exposed() != 0 && !namesItsRows(access);
      if ((reads && (access.uses() & busy) == 0) || (searches && (access.exposed() & busy) == 0)) {
        if (access.table().addBusyColumns(busy, since)) {
          changed.add(access.table());
        }
      }
    }
    return changed;
  }

  private static boolean namesItsRows(Effects.Access access) {
    return access.rows() instanceof RowReach.Keys(var keys)
        && keys.getFirst().stream().noneMatch(RowReach.Unknown.class::isInstance);
  }
}
