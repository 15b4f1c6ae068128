package reprise.capture;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;
import reprise.model.OrderKey;
import reprise.model.Request;

/**
 * Checks that the keys of a session's transactions grow in the order in which they ran. Sorting
 * hides that order from the planner. A transaction's first request may come after its others, so
 * firsts are compared with firsts and lasts with lasts.
 */
final class SessionOrder {
  private static final int REMEMBERED_SESSIONS = 1 << 16;

  private static final class Latest {
    @Nullable OrderKey opened;
    @Nullable OrderKey closed;
  }

  private final Long2ObjectLinkedOpenHashMap<Latest> sessions =
      new Long2ObjectLinkedOpenHashMap<>();

  boolean grows(Request request) {
    if (request.kind() == Request.Kind.AUXILIARY || !(request.opens() || request.closes())) {
      return true;
    }
    Latest latest = sessions.getAndMoveToLast(request.session());
    if (latest == null) {
      latest = new Latest();
      sessions.put(request.session(), latest);
      if (sessions.size() > REMEMBERED_SESSIONS) {
        sessions.removeFirst();
      }
    }
    boolean grows = true;
    if (request.opens()) {
      grows = isAfter(request.key(), latest.opened);
      latest.opened = request.key();
    }
    if (request.closes()) {
      grows &= isAfter(request.key(), latest.closed);
      latest.closed = request.key();
    }
    return grows;
  }

  private static boolean isAfter(OrderKey key, @Nullable OrderKey earlier) {
    return earlier == null || key.compareTo(earlier) > 0;
  }
}
