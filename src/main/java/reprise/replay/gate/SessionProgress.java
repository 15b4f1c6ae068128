package reprise.replay.gate;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import reprise.plan.format.Step;
import reprise.run.Mark;

/**
 * How far every session of the attempt is, on any gate, in {@linkplain Step#rank ranks}. All of a
 * gate's loops share it. A loop hears of another's step only if it has said that it waits for one.
 */
final class SessionProgress {
  static final int MOST_LOOPS = Long.SIZE;

  private final Map<Long, Counter> counters = new ConcurrentHashMap<>();
  private final AtomicLongArray settled = new AtomicLongArray(Step.LANES);
  private final AtomicReferenceArray<Listener> listeners = new AtomicReferenceArray<>(MOST_LOOPS);
  private int sizeAfterPruning;

  /** One loop. It is called on any thread. */
  interface Listener {
    /** The session got there at {@code nanos}. The loop must ask again for what it still lacks. */
    void reached(long session, long rank, long nanos);
  }

  /**
   * A session's rank. Whoever raises it then reads {@code awaited}, and whoever lowers that then
   * reads the rank, so one of the two sees the other.
   */
  final class Counter {
    private final long session;
    private volatile long rank;
    private volatile long awaited = Long.MAX_VALUE;

    /** A bit for each loop that waits. */
    private long waiting;

    private boolean held;
    private boolean dropped;

    private Counter(long session) {
      this.session = session;
    }

    /** Only its holder may call this. */
    void advance(long reached, long nanos) {
      rank = reached;
      if (reached >= awaited) {
        tell(reached, nanos);
      }
    }

    synchronized void release() {
      held = false;
    }

    private void tell(long reached, long nanos) {
      long loops;
      synchronized (this) {
        loops = waiting;
        waiting = 0;
        awaited = Long.MAX_VALUE;
      }
      for (; loops != 0; loops &= loops - 1) {
        listeners.get(Long.numberOfTrailingZeros(loops)).reached(session, reached, nanos);
      }
    }

    private synchronized boolean hold() {
      held = true;
      return !dropped;
    }

    private synchronized boolean await(int loop, long wanted) {
      waiting |= 1L << loop;
      awaited = Math.min(awaited, wanted);
      return !dropped;
    }

    private synchronized boolean raise(long reached) {
      rank = Math.max(rank, reached);
      return !dropped;
    }

    private synchronized boolean drop() {
      dropped = !held && waiting == 0 && rank <= settled.get(Step.laneOf(session));
      return dropped;
    }
  }

  SessionProgress(List<Mark> marks) {
    settle(marks);
  }

  void listen(int loop, Listener listener) {
    listeners.set(loop, listener);
  }

  /** The rank up to which the session's nodes have finished. */
  long of(long session) {
    Counter counter = counters.get(session);
    return Math.max(counter == null ? 0 : counter.rank, settled.get(Step.laneOf(session)));
  }

  /** For the loop that runs the session, until it releases the counter. */
  Counter hold(long session) {
    return update(session, Counter::hold);
  }

  /** Has a loop told once the session gets there. The caller must then look at {@link #of}. */
  void await(int loop, long session, long rank) {
    update(session, counter -> counter.await(loop, rank));
  }

  /** Takes news from another gate. Old or repeated news is harmless. */
  void hear(long session, long rank, long nanos) {
    if (rank > 0) {
      Counter counter = update(session, it -> it.held || it.raise(rank));
      if (!counter.held && rank >= counter.awaited) {
        counter.tell(rank, nanos);
      }
    }
  }

  private Counter update(long session, Predicate<Counter> unlessDropped) {
    while (true) {
      Counter counter = counters.computeIfAbsent(session, Counter::new);
      if (unlessDropped.test(counter)) {
        return counter;
      }
      counters.remove(session, counter);
    }
  }

  /** Takes in saved marks, which stand for every session of their lanes. For one thread only. */
  void settle(List<Mark> marks) {
    for (int lane = 0; lane < settled.length(); lane++) {
      long position = Math.min(marks.get(lane).settled(), Long.MAX_VALUE / 2);
      settled.accumulateAndGet(lane, Step.rank(position), Math::max);
    }
    if (counters.size() > 2 * sizeAfterPruning) {
      counters.values().removeIf(Counter::drop);
      sizeAfterPruning = counters.size();
    }
  }
}
