package reprise.replay.gate;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import reprise.plan.format.Step;
import reprise.run.Mark;

/**
 * How far every session of the attempt is, on any gate, and who waits for which. It counts in
 * {@linkplain Step#rank ranks}.
 */
final class SessionProgress {
  private final Long2LongOpenHashMap finished = new Long2LongOpenHashMap();
  private final Long2ObjectOpenHashMap<Waiters> waiting = new Long2ObjectOpenHashMap<>();
  private final long[] settled = new long[Step.LANES];
  private int sizeAfterPruning;

  /** Told when what it waited for has finished. It must not call back at once. */
  interface Waiter {
    long awaitedRank();

    /** {@code lagNanos} ago, as far as is known. */
    void wake(long lagNanos);
  }

  private static final class Waiters {
    final List<Waiter> all = new ArrayList<>(2);
    long lowest = Long.MAX_VALUE;
  }

  SessionProgress(List<Mark> marks) {
    settle(marks);
  }

  /** The rank up to which the session's nodes have finished. */
  long of(long session) {
    return Math.max(finished.get(session), settled[Step.laneOf(session)]);
  }

  void await(long session, Waiter waiter) {
    Waiters waiters = waiting.computeIfAbsent(session, _ -> new Waiters());
    waiters.all.add(waiter);
    waiters.lowest = Math.min(waiters.lowest, waiter.awaitedRank());
  }

  /** Old or repeated news is harmless. */
  void advance(long session, long rank, long lagNanos) {
    if (rank > finished.get(session)) {
      finished.put(session, rank);
    }
    Waiters waiters = waiting.get(session);
    if (waiters == null || rank < waiters.lowest) {
      return;
    }
    int kept = 0;
    waiters.lowest = Long.MAX_VALUE;
    for (int i = 0; i < waiters.all.size(); i++) {
      Waiter waiter = waiters.all.get(i);
      if (waiter.awaitedRank() <= rank) {
        waiter.wake(lagNanos);
      } else {
        waiters.all.set(kept++, waiter);
        waiters.lowest = Math.min(waiters.lowest, waiter.awaitedRank());
      }
    }
    if (kept == 0) {
      waiting.remove(session);
    } else {
      waiters.all.subList(kept, waiters.all.size()).clear();
    }
  }

  long[] awaitedSessions() {
    return waiting.keySet().toLongArray();
  }

  /** Takes in saved marks, which stand for every session of their lanes. */
  void settle(List<Mark> marks) {
    for (int lane = 0; lane < settled.length; lane++) {
      long position = Math.min(marks.get(lane).settled(), Long.MAX_VALUE / 2);
      settled[lane] = Math.max(settled[lane], Step.rank(position));
    }
    if (finished.size() > 2 * sizeAfterPruning) {
      finished
          .long2LongEntrySet()
          .removeIf(entry -> entry.getLongValue() <= settled[Step.laneOf(entry.getLongKey())]);
      sizeAfterPruning = finished.size();
    }
  }
}
