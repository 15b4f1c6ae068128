package reprise.postgres.order.stamp;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.output.StepOutput;

/**
 * The passive reads that have begun and not ended. Each runs from an earlier snapshot to the latest
 * time of its answer, so those of one session overlap.
 *
 * <p>Their transactions' steps still follow each other. Where a read needs a later place than its
 * first, those behind it move their first places there. What tries they have by then become steps
 * of its transaction.
 */
final class PassiveReads {
  private final Stamper stamper;
  private final StepOutput output;
  private final Map<CapturedSession, ArrayDeque<Placement>> byClient = new LinkedHashMap<>();

  /** Those that have ended, and may have seen a commit that {@link Deferrals} holds. */
  private final List<Action> due = new ArrayList<>();

  PassiveReads(Stamper stamper, StepOutput output) {
    this.stamper = stamper;
    this.output = output;
  }

  boolean isEmpty() {
    return byClient.isEmpty();
  }

  void add(Placement read) {
    byClient.computeIfAbsent(read.action.transaction.client, _ -> new ArrayDeque<>(2)).add(read);
  }

  /** Ends a read that is still running, and those ahead of it. */
  void end(Action read) {
    ArrayDeque<Placement> running = byClient.get(read.transaction.client);
    while (running != null && !running.isEmpty() && !read.stamping.ended) {
      endFirst(running, false);
    }
  }

  void endAtNextSnapshot(Action read) {
    due.add(read);
  }

  void observe() {
    due.forEach(this::end);
    due.clear();
  }

  /**
   * Ends a session's reads ahead of anything else that it does.
   *
   * @param early false if the order has come to a snapshot from after them
   */
  void endAll(CapturedSession client, boolean early) {
    ArrayDeque<Placement> running = byClient.isEmpty() ? null : byClient.get(client);
    while (running != null && !running.isEmpty()) {
      endFirst(running, early);
    }
  }

  /**
   * Takes a step that may change the schema or lock a table, before it gets its place. Any read may
   * have run ahead of it, or have waited for it.
   */
  void beforeSchemaStep(boolean commits) {
    for (ArrayDeque<Placement> running : byClient.values()) {
      running.forEach(it -> it.beforeSchemaStep(output, commits));
    }
  }

  /** Takes those that the capture's end cuts off. */
  List<Placement> takeAll() {
    List<Placement> all = byClient.values().stream().flatMap(ArrayDeque::stream).toList();
    byClient.clear();
    return all;
  }

  private void endFirst(ArrayDeque<Placement> running, boolean early) {
    Placement read = running.removeFirst();
    CapturedTransaction transaction = read.action.transaction;
    if (running.isEmpty()) {
      byClient.remove(transaction.client);
    } else if (!read.fitsAtStart()) {
      read.beginsAhead |= running.stream().anyMatch(it -> !it.spots.isEmpty());
    }
    stamper.endPassive(read, early);
    if (!read.fitsAtStart() || (transaction.endsWithItsRead && transaction.stamping.block)) {
      running.forEach(it -> it.moveBehind(transaction, output));
    }
  }
}
