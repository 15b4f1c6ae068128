package reprise.replay.gate;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import reprise.plan.format.Page;
import reprise.plan.format.StepCursor;

/** Bounds the pages that the lanes of one loop hold. It is kept at each exchange, not each step. */
final class PageBudget {
  private final long limit;
  private final AtomicLong held = new AtomicLong();

  PageBudget(long limit) {
    this.limit = limit;
  }

  /** Any thread may ask. */
  long bytes() {
    return held.get();
  }

  /** One lane's part. */
  final class Lane {
    private record Held(long number, long bytes) {}

    private final ArrayDeque<Held> pages = new ArrayDeque<>();

    /** Large arguments count twice: in the inflated page, and in its steps. */
    void add(Page page) {
      pages.add(
          new Held(page.number(), page.bytes().length + 2 * StepCursor.unusualBytes(page.bytes())));
      held.addAndGet(pages.getLast().bytes);
    }

    void dropBefore(long number) {
      while (!pages.isEmpty() && pages.element().number < number) {
        held.addAndGet(-pages.remove().bytes);
      }
    }

    boolean isSpent() {
      return bytes() >= limit;
    }
  }
}
