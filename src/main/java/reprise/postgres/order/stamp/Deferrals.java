package reprise.postgres.order.stamp;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import reprise.model.Touch;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.raw.Snapshot;

/**
 * Commits that run deferred checks, and so may wait for locks after they were sent. Each is held
 * back until something shows that it had ended, which puts it after all that it waited for. So is
 * one that a take {@link Queues#wasPassedOver}.
 */
final class Deferrals {
  private final List<CapturedTransaction> held = new ArrayList<>();
  private final Stamper stamper;

  Deferrals(Stamper stamper) {
    this.stamper = stamper;
  }

  void hold(CapturedTransaction transaction) {
    held.add(transaction);
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  void forEach(Consumer<CapturedTransaction> visitor) {
    held.forEach(visitor);
  }

  /** The next snapshot in the order sees them all. */
  void releaseAll() {
    release(_ -> true);
  }

  void releaseOf(CapturedSession client) {
    if (!held.isEmpty()) {
      release(transaction -> transaction.client == client);
    }
  }

  void releaseHolders(List<Touch> touches) {
    if (!held.isEmpty()) {
      release(it -> it.stamping.holds(touches));
    }
  }

  /** Those that had ended when a statement did. Without a snapshot, all that it may have needed. */
  void releaseBefore(Action action) {
    if (!held.isEmpty()) {
      Snapshot after = action.call.after;
      release(it -> after == null ? it.stamping.holds(action.footprint.needs) : after.sees(it.xid));
    }
  }

  private void release(Predicate<CapturedTransaction> ended) {
    if (held.isEmpty()) {
      return;
    }
    var due = new ArrayList<>(held.stream().filter(ended).toList());
    due.sort(Comparator.comparingLong(CapturedTransaction::answered));
    while (!due.isEmpty()) {
      CapturedTransaction next =
          due.stream().filter(it -> !mayWait(it)).findFirst().orElse(due.getFirst());
      due.remove(next);
      held.remove(next);
      stamper.closeNow(next, null);
    }
  }

  private boolean mayWait(CapturedTransaction transaction) {
    return held.stream()
        .anyMatch(it -> it != transaction && it.stamping.holds(transaction.deferred));
  }
}
