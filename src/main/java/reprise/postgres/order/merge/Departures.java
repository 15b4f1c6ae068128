package reprise.postgres.order.merge;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.ObjLongConsumer;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;

/**
 * The sessions that may have ended, and so freed their advisory locks, before their gateways heard
 * of it. Each leaves once that is sure, or ahead of a statement that may have waited for it.
 */
final class Departures {
  private final SequencedSet<CapturedSession> due = new LinkedHashSet<>();
  private final ObjLongConsumer<CapturedSession> disconnect;

  /** {@code disconnect} takes the time too. */
  Departures(ObjLongConsumer<CapturedSession> disconnect) {
    this.disconnect = disconnect;
  }

  void mayHaveLeft(CapturedSession client) {
    due.add(client);
  }

  void hasLeft(CapturedSession client, long time) {
    if (due.remove(client)) {
      disconnect.accept(client, time);
    }
  }

  /**
   * Takes a statement that has ended. One that a replay does not run may never have got its locks.
   */
  void before(Action action) {
    if (due.isEmpty() || action.isForced() || !action.footprint.effects.awaitsAdvisoryLocks()) {
      return;
    }
    for (CapturedSession client : List.copyOf(due)) {
      if (!client.advisoryLocks || client.lockCalls.mayShareAKeyWith(action)) {
        hasLeft(client, action.call.end);
      }
    }
  }
}
