package reprise.postgres.order.stamp;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;

/**
 * No probe can follow a failure, so its gateway's time for it may be before the commit that caused
 * it. A failure therefore counts as running until the latest time that it can have had, or until
 * its session's next snapshot. The session's next events wait behind it if they free no lock in a
 * replay. Any other event cuts the wait short, and leaves the failure to {@link LateCauses}.
 */
final class PendingFailures {
  private record Pending(Action failure, List<Event> behind) {}

  private final Stamper stamper;
  private final Dispatcher dispatcher;
  private final Map<CapturedSession, Pending> byClient = new LinkedHashMap<>();

  /** Those whose disconnects wait. */
  private final SequencedSet<CapturedSession> leaving = new LinkedHashSet<>();

  PendingFailures(Stamper stamper, Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
    this.stamper = stamper;
  }

  /** Takes a failure at its gateway's time for it. */
  void add(Action failure) {
    stamper.mayHaveEnded(failure);
    byClient.put(failure.transaction.client, new Pending(failure, new ArrayList<>(2)));
    if (failure.stamping.surelyEnded) {
      end(failure.transaction.client);
    }
  }

  /** Takes it at its latest time. */
  void expire(Action failure) {
    failure.stamping.surelyEnded = true;
    Pending pending = byClient.get(failure.transaction.client);
    if (pending != null && pending.failure == failure) {
      end(failure.transaction.client);
    }
  }

  /** The session's next snapshot sees whatever commit its failure had waited for. */
  void atSnapshot(CapturedSession client) {
    Pending pending = byClient.get(client);
    if (pending != null) {
      expire(pending.failure);
    }
  }

  /** Runs a session's next event, now or after its failure. */
  void then(CapturedSession client, boolean mayWait, Event event) {
    Pending pending = byClient.get(client);
    if (pending != null && mayWait) {
      pending.behind.add(event);
    } else {
      end(client);
      dispatcher.run(event);
    }
  }

  void thenDisconnect(Event.Disconnect disconnect) {
    CapturedSession client = disconnect.client();
    then(client, !client.totals.advisoryLocks, disconnect);
    if (byClient.containsKey(client)) {
      leaving.add(client);
    }
  }

  /** Lets one waiting session go, since another needs its connection. */
  void freeConnection() {
    if (!leaving.isEmpty()) {
      end(leaving.getFirst());
    }
  }

  void endAll() {
    List.copyOf(byClient.keySet()).forEach(this::end);
  }

  private void end(CapturedSession client) {
    Pending pending = byClient.remove(client);
    if (pending != null) {
      leaving.remove(client);
      stamper.end(pending.failure);
      pending.behind.forEach(dispatcher::run);
    }
  }
}
