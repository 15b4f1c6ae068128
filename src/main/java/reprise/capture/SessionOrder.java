package reprise.capture;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import reprise.model.OrderKey;
import reprise.model.Request;

/**
 * Checks that the keys of a session's transactions grow in the order in which they ran. Sorting
 * hides that order from the planner. A transaction's first request may come after its others, so
 * firsts are compared with firsts and lasts with lasts.
 */
final class SessionOrder {
  private static final int REMEMBERED_SESSIONS = 1 << 16;

  /** It holds numbers and not keys, which would each cost production's loop a cache miss. */
  private static final class Latest {
    long openedMajor = Long.MIN_VALUE;
    long openedMinor = Long.MIN_VALUE;
    long closedMajor = Long.MIN_VALUE;
    long closedMinor = Long.MIN_VALUE;
  }

  private final Long2ObjectLinkedOpenHashMap<Latest> sessions =
      new Long2ObjectLinkedOpenHashMap<>();

  boolean grows(Request request) {
    if (request.kind() == Request.Kind.AUXILIARY || !(request.opens() || request.closes())) {
      return true;
    }
    Latest latest = sessions.get(request.session());
    if (latest == null) {
      latest = new Latest();
      sessions.put(request.session(), latest);
      if (sessions.size() > REMEMBERED_SESSIONS) {
        sessions.removeFirst();
      }
    }
    OrderKey key = request.key();
    boolean grows = true;
    if (request.opens()) {
      grows = key.compareTo(new OrderKey(latest.openedMajor, latest.openedMinor)) > 0;
      latest.openedMajor = key.major();
      latest.openedMinor = key.minor();
    }
    if (request.closes()) {
      grows &= key.compareTo(new OrderKey(latest.closedMajor, latest.closedMinor)) > 0;
      latest.closedMajor = key.major();
      latest.closedMinor = key.minor();
    }
    return grows;
  }
}
