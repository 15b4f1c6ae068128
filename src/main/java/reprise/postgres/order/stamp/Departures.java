package reprise.postgres.order.stamp;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;

/**
 * The sessions that may have ended, and so freed their advisory locks, before their gateways heard
 * of it. Each leaves once that is sure, or ahead of a statement that may have waited for it.
 */
final class Departures {
  private final SequencedSet<CapturedSession> due = new LinkedHashSet<>();
  private final PendingFailures failures;

  Departures(PendingFailures failures) {
    this.failures = failures;
  }

  void mayHaveLeft(CapturedSession client) {
    due.add(client);
  }

  void hasLeft(Event.Disconnect disconnect) {
    if (due.remove(disconnect.client())) {
      failures.thenDisconnect(disconnect);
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
      if (!client.totals.advisoryLocks || client.totals.lockCalls.mayShareAKeyWith(action)) {
        hasLeft(new Event.Disconnect(client, action.call.end));
      }
    }
  }
}
