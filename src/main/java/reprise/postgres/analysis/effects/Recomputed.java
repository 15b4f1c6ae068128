package reprise.postgres.analysis.effects;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.Table;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.keys.KeyLayout;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.raw.Exchange;
import reprise.postgres.result.NoticeDigest;

/**
 * The tables for whose rows a statement may run code twice, in a way that shows. Under READ
 * COMMITTED, the server computes a row again if it has changed by the time that it is locked.
 */
public final class Recomputed {
  /** Where that code writes or draws. */
  public final Set<Table> withEffects = new HashSet<>(0);

  final Set<Table> withNotices = new HashSet<>(0);

  /**
   * The {@link reprise.postgres.analysis.walk.KeyFinder#equalities} of the accesses that lock or
   * change rows.
   */
  public final IdentityHashMap<Effects.Access, Map<Catalog.Column, RowReach>> equalities =
      new IdentityHashMap<>(0);

  /** The statement's own update, if it draws from a sequence each time that it computes a row. */
  public Effects.@Nullable Access counted;

  /**
   * Whether computing one of these rows again would show, and this execution may have done so.
   *
   * @param sequences how many sources of generated values the statement has
   */
  public boolean mayShowIn(Effects.Access access, Exchange call, int sequences) {
    Table table = access.table();
    return (rewrites(access) || access.mode() == Effects.Mode.LOCK)
        && (withEffects.contains(table)
            || (call.notices != NoticeDigest.NONE && withNotices.contains(table)))
        && !(access.equals(counted) && sequences == 1 && drewOncePerRow(call));
  }

  /**
   * Whether a writer may be the first to change a row since another statement's snapshot of it. The
   * first finds the same version as that statement did, so the row meets the conditions of both.
   */
  public static boolean mayFollow(Footprint writer, Footprint statement, Effects.Access computed) {
    return writer.effects.code.opaque
        || writer.effects.accesses.stream()
            .filter(it -> it.table() == computed.table() && rewrites(it))
            .anyMatch(it -> !exclude(values(writer, it), values(statement, computed)));
  }

  private static boolean rewrites(Effects.Access access) {
    return access.mode() == Effects.Mode.UPDATE || access.mode() == Effects.Mode.DELETE;
  }

  private static boolean drewOncePerRow(Exchange call) {
    return !call.outcome.failed()
        && !call.is(Exchange.Flag.SUSPENDED)
        && call.draws.size() == 1
        && call.outcome.rowCount() > 0
        && call.draws.getFirst().count() == call.outcome.rowCount();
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

  /** {@code computed} is what runs for a row of those tables before it is locked. */
  public void note(List<Table> tables, CodeEffects computed) {
    if (computed.draws || computed.accesses.stream().anyMatch(it -> it.changes() != 0)) {
      withEffects.addAll(tables);
    }
    if (computed.raisesNotices) {
      withNotices.addAll(tables);
    }
  }
}
