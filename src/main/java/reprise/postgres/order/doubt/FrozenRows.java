package reprise.postgres.order.doubt;

import java.util.HashMap;
import java.util.Map;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.order.model.Action;

/**
 * The tables that a bypass commit made or emptied, and filled. If it used COPY FREEZE, older
 * snapshots see its rows. In a replay they do not.
 */
final class FrozenRows {
  /** By table, the number of the latest such transaction. */
  private final Map<String, Long> loads = new HashMap<>();

  void follow(Action bypass) {
    Effects effects = bypass.footprint.effects;
    for (Effects.Access access : effects.accesses) {
      if (effects.isExclusive() && access.mode() == Effects.Mode.INSERT) {
        loads.put(access.table().name, bypass.transaction.stamping.number);
        loads.put(Touch.EVERY_TABLE, bypass.transaction.stamping.number);
      }
    }
  }

  /** Under READ COMMITTED, only code takes a table's lock after its snapshot. */
  boolean mayShowTo(Action action) {
    return !loads.isEmpty()
        && (action.transaction.oneSnapshot || !action.footprint.effects.routines().isEmpty())
        && action.footprint.uses.stream()
            .anyMatch(
                it ->
                    action.transaction.firstPart().stamping.number
                        < loads.getOrDefault(it.rows().table(), 0L));
  }
}
