package reprise.postgres.analysis.footprint;

import java.util.List;
import java.util.Set;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.raw.Exchange;
import reprise.postgres.result.NoticeDigest;
import reprise.postgres.sql.text.Tokens;

/** What READ COMMITTED does to a query that locks its rows. */
public final class LockedRows {
  private static final Set<String> QUERY_STARTS = Tokens.words("select with table (");

  private LockedRows() {}

  /** Whether it does nothing but read rows and lock some. */
  public static boolean areAllOf(Footprint footprint) {
    Effects effects = footprint.effects;
    return !effects.mayWrite() && footprint.changesNothing();
  }

  /** Whether such a query reads only under its Bind's snapshot, and that Bind raises nothing. */
  public static boolean areChosenAtBind(Footprint footprint) {
    Effects effects = footprint.effects;
    return areAllOf(footprint)
        && effects.command.isAny(0, QUERY_STARTS)
        && !effects.isExecute()
        && !effects.seesOwnWrites()
        && raisedNothing(footprint.call);
  }

  public static boolean raisedNothing(Exchange call) {
    return call.notices == NoticeDigest.NONE && call.warnings.isEmpty();
  }

  /**
   * Whether it may keep a lock on a row that it has not taken, and that another statement updated
   * meanwhile. It locks such a row before it checks the new version.
   */
  public static boolean mayInclude(
      Footprint query, List<Touch> taken, Footprint writer, List<Touch> written) {
    boolean tookAny = query.call.outcome.rowCount() > 0;
    for (Effects.Access access : query.effects.accesses) {
      Table table = access.table();
      if (access.mode() == Effects.Mode.LOCK
          && writer.effects.count(table, Effects.Mode.UPDATE) > 0) {
        for (Touch rows : written) {
          if (rows.table().equals(table.name)
              && !(tookAny && rows.isRow() && taken.contains(rows.asRead()))) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
