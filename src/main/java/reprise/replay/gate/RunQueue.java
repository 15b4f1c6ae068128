package reprise.replay.gate;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import reprise.model.Request;
import reprise.plan.format.Step;

/** The sessions that may be able to run, by how soon other steps need their next one. */
final class RunQueue<T> {
  /** One turn in so many goes to the least urgent, so that none waits without end. */
  private static final int FAIR_TURN = 16;

  private static final int LOOK_AHEAD = 8;

  private final Deadlines deadlines;
  private final List<ArrayDeque<T>> queues =
      Stream.of(Urgency.values()).map(_ -> new ArrayDeque<T>()).toList();
  private int turns;

  enum Urgency {
    /** A join node, or a step of a transaction that has a successor close behind it. */
    NOW,
    /** Takes a snapshot, or leads to a commit. */
    SOON,
    /** Only its own session waits for it. */
    LATER
  }

  RunQueue(Deadlines deadlines) {
    this.deadlines = deadlines;
  }

  /**
   * A step is as urgent as any later one of its transaction.
   *
   * @param wrote whether the open transaction has written
   */
  Urgency add(T session, Queue<HeldStep> steps, boolean wrote) {
    Urgency urgency = wrote ? Urgency.SOON : Urgency.LATER;
    int seen = 0;
    for (HeldStep held : steps) {
      Step.Work work = held.step.work();
      if (work == null || deadlines.isUrgent(held.step.position())) {
        urgency = Urgency.NOW;
        break;
      } else if (work.opens() || work.kind() == Request.Kind.WRITE) {
        urgency = Urgency.SOON;
      }
      if (work.closes() || ++seen == LOOK_AHEAD) {
        break;
      }
    }
    queues.get(urgency.ordinal()).add(session);
    return urgency;
  }

  /** The one queue that this turn serves, so that news of urgent steps waits for no others. */
  Queue<T> nextTurn() {
    boolean fair = ++turns % FAIR_TURN == 0;
    // Fair turns begin with each of the lesser queues in turn.
    int first = fair ? 1 + (turns / FAIR_TURN & 1) : 0;
    for (int i = 0; i < queues.size(); i++) {
      Queue<T> queue = queues.get((first + i) % queues.size());
      if (!queue.isEmpty()) {
        return queue;
      }
    }
    return queues.getFirst();
  }

  boolean isEmpty() {
    for (int i = 0; i < queues.size(); i++) {
      if (!queues.get(i).isEmpty()) {
        return false;
      }
    }
    return true;
  }
}
