package reprise.postgres.analysis.footprint;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.Recomputed;
import reprise.postgres.analysis.keys.KeyLayout;

/** Tells whether two executions can have met in a row that one of them has {@link Recomputed}. */
final class RecomputedRows {
  private RecomputedRows() {}

  /**
   * Whether a writer may be the first to change a row since another statement's snapshot of it. The
   * first finds the same version as that statement did, so the row meets the conditions of both.
   */
  static boolean mayFollow(Footprint writer, Footprint statement, Effects.Access computed) {
    return writer.effects.code.opaque
        || writer.effects.accesses.stream()
            .filter(it -> it.table() == computed.table() && Recomputed.rewrites(it))
            .anyMatch(it -> !exclude(values(writer, it), values(statement, computed)));
  }

  /** Each column's values as points on a line. One that is not known is the whole line. */
  private static Map<Catalog.Column, List<Touch>> values(
      Footprint footprint, Effects.Access access) {
    var values = new HashMap<Catalog.Column, List<Touch>>();
    footprint
        .effects
        .recomputed
        .equalities
        .getOrDefault(access, Map.of())
        .forEach(
            (column, rows) ->
                values.put(
                    column,
                    footprint.values.rows(column.name(), new KeyLayout(List.of(column)), rows)));
    return values;
  }

  private static boolean exclude(
      Map<Catalog.Column, List<Touch>> one, Map<Catalog.Column, List<Touch>> other) {
    return one.entrySet().stream()
        .anyMatch(
            it -> {
              List<Touch> theirs = other.get(it.getKey());
              return theirs != null
                  && Stream.concat(theirs.stream(), it.getValue().stream()).allMatch(Touch::isRow)
                  && Collections.disjoint(theirs, it.getValue());
            });
  }
}
