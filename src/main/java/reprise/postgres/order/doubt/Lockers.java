package reprise.postgres.order.doubt;

import java.util.HashMap;
import java.util.Map;
import reprise.model.Touch;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.Tracker;

/** Which tables have had their rows locked by one session only, which then had none to skip. */
public final class Lockers implements Tracker {
  private static final Long SEVERAL = Long.MIN_VALUE;

  private final Map<String, Long> byTable = new HashMap<>();

  /** Those of the stretch that is being ordered. Each sets its own. */
  public transient UnseenLockers unseen = UnseenLockers.none();

  @Override
  public void began(Action action, long place) {
    for (Touch lock : action.footprint.releases) {
      long own = action.transaction.client.id;
      Long known = byTable.get(lock.table());
      if (known == null || (known != own && !known.equals(SEVERAL))) {
        byTable.put(lock.table(), known == null ? own : SEVERAL);
      }
    }
  }

  /** Whether a transaction that no gateway recorded may have held a lock that it needs. */
  public boolean mayMeetUnseen(Action action) {
    return !action.footprint.needs.isEmpty() && unseen.mayOverlap(action);
  }

  /**
   * An advisory lock may be held by a session that no gateway has seen take it. So may a table's
   * lock, which code can test by catching an error.
   */
  boolean isAlone(Action action) {
    Long own = action.transaction.client.id;
    return !action.footprint.effects.usesAdvisoryLocks()
        && !action.footprint.effects.maySubcommit()
        && own.equals(byTable.getOrDefault(Touch.EVERY_TABLE, own))
        && action.footprint.needs.stream()
            .allMatch(it -> own.equals(byTable.getOrDefault(it.table(), own)))
        && !unseen.mayOverlap(action);
  }
}
