package reprise.replay.agent;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import reprise.plan.format.Page;
import reprise.plan.format.StepOutline;

/** The pages of a lane that have steps left to judge, in order. */
final class LanePages {
  private final ShapeNames shapes;
  private final ArrayDeque<Page> pages = new ArrayDeque<>();
  private @Nullable StepOutline<Shape> head;
  private long lastNumber = -1;
  private long bytes;
  private boolean complete;

  LanePages(ShapeNames shapes) {
    this.shapes = shapes;
  }

  void add(Page page) {
    pages.add(page);
    bytes += page.bytes().length;
    lastNumber = page.number();
    complete = page.last();
    if (head == null) {
      advance();
    }
  }

  /** Stands on the next step. Null if that has not arrived, or the lane has ended. */
  @Nullable StepOutline<Shape> head() {
    return head;
  }

  /** Passes the step that {@link #head} stands on. */
  void advance() {
    while (!pages.isEmpty()) {
      if (head == null) {
        head = new StepOutline<>(pages.element().bytes(), shapes::of);
      }
      if (head.advance()) {
        return;
      }
      bytes -= pages.remove().bytes().length;
      head = null;
    }
  }

  long headNumber() {
    return pages.element().number();
  }

  /** The last page added, or -1. */
  long lastNumber() {
    return lastNumber;
  }

  /** Whether the lane's last page has been added. */
  boolean isComplete() {
    return complete;
  }

  Iterable<Page> all() {
    return pages;
  }

  int count() {
    return pages.size();
  }

  long bytes() {
    return bytes;
  }
}
