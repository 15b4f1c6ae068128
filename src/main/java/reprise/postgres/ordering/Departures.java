package reprise.postgres.ordering;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.ObjLongConsumer;

/**
 * The sessions that may have ended, and so freed their advisory locks, before their gateways heard
 * of it. Each leaves once that is sure, or ahead of a statement that may have waited for it.
 */
final class Departures {
  private final SequencedSet<Client> due = new LinkedHashSet<>();
  private final ObjLongConsumer<Client> disconnect;

  /** {@code disconnect} takes the time too. */
  Departures(ObjLongConsumer<Client> disconnect) {
    this.disconnect = disconnect;
  }

  void mayHaveLeft(Client client) {
    due.add(client);
  }

  void hasLeft(Client client, long time) {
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
    for (Client client : List.copyOf(due)) {
      if (!client.advisoryLocks || client.lockCalls.mayShareAKeyWith(action)) {
        hasLeft(client, action.call.end);
      }
    }
  }
}
