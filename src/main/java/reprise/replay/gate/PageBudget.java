package reprise.replay.gate;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import reprise.plan.format.Page;
import reprise.runtime.HeapShare;

/** Bounds the pages that a gate's lanes hold. It is kept at each exchange, not each step. */
final class PageBudget {
  /** A lane with nothing to run always has room for this part of the heap. */
  private static final int LANES_TO_FILL = 4096;

  /** A page of several steps weighs no more. */
  private static final long FULL_WEIGHT = 3 * Page.USUAL_WEIGHT;

  private final long limit;
  private final long leastRoom;
  private final LongSupplier frontier;
  private final AtomicLong held = new AtomicLong();

  /** {@code frontier} gives the position of the gate's earliest unfinished step, or less. */
  PageBudget(long heapBytes, LongSupplier frontier) {
    this.frontier = frontier;
    limit = HeapShare.REPLAY_PAGES.of(heapBytes);
    leastRoom = Math.clamp(heapBytes / LANES_TO_FILL, Page.USUAL_WEIGHT, FULL_WEIGHT);
  }

  /** Any thread may ask. */
  long bytes() {
    return held.get();
  }

  /** One lane's part. */
  final class Lane {
    private record Held(long number, long bytes) {}

    private final ArrayDeque<Held> pages = new ArrayDeque<>();

    /** Whether a page that begins there is taken whatever it weighs, so that the replay goes on. */
    boolean needs(long position) {
      return position > 0 && position <= frontier.getAsLong();
    }

    /** Half of the budget is left to the lanes that have nothing to run. */
    long room(boolean starved) {
      return room(starved, held.get());
    }

    private long room(boolean starved, long taken) {
      return starved ? Math.max(leastRoom, limit - taken) : Math.max(0, limit / 2 - taken);
    }

    boolean tryAdd(Page page, boolean starved, boolean needed) {
      long weight = page.weight();
      long taken;
      do {
        taken = held.get();
        if (!needed && weight > room(starved, taken)) {
          return false;
        }
      } while (!held.compareAndSet(taken, taken + weight));
      pages.add(new Held(page.number(), weight));
      return true;
    }

    void dropBefore(long number) {
      while (!pages.isEmpty() && pages.element().number < number) {
        held.addAndGet(-pages.remove().bytes);
      }
    }
  }
}
