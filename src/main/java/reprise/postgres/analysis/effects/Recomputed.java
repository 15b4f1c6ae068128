package reprise.postgres.analysis.effects;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.tables.Table;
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

  public static boolean rewrites(Effects.Access access) {
    return access.mode() == Effects.Mode.UPDATE || access.mode() == Effects.Mode.DELETE;
  }

  private static boolean drewOncePerRow(Exchange call) {
    return !call.outcome.failed()
        && !call.is(Exchange.Flag.SUSPENDED)
        && call.draws.size() == 1
        && call.outcome.rowCount() > 0
        && call.draws.getFirst().count() == call.outcome.rowCount();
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
