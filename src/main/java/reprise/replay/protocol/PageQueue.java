package reprise.replay.protocol;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import reprise.plan.format.Page;
import reprise.plan.format.StatementCache;
import reprise.plan.format.Step;
import reprise.plan.format.StepCursor;

/** A lane's pages in order, read one step at a time. A page is dropped once it has been read. */
public final class PageQueue {
  private final StatementCache statements;
  private final ArrayDeque<Page> pages = new ArrayDeque<>();
  private @Nullable Iterator<Step> cursor;
  private @Nullable Step head;
  private long lastNumber = -1;
  private boolean complete;

  public PageQueue(StatementCache statements) {
    this.statements = statements;
  }

  public void add(Page page) {
    pages.add(page);
    lastNumber = page.number();
    complete = page.last();
  }

  /** The next step, or null if it has not arrived or the lane has ended. */
  public @Nullable Step peek() {
    while (head == null && !pages.isEmpty()) {
      if (cursor == null) {
        cursor = new StepCursor(pages.element().bytes(), statements);
      }
      if (cursor.hasNext()) {
        head = cursor.next();
      } else {
        pages.remove();
        cursor = null;
      }
    }
    return head;
  }

  /** Passes the step that {@link #peek} returned. */
  public void advance() {
    head = null;
  }

  /** The page of the step that {@link #peek} returned. */
  public long headNumber() {
    return pages.element().number();
  }

  /** The last page added, or -1. */
  public long lastNumber() {
    return lastNumber;
  }

  /** Whether the lane's last page has been added. */
  public boolean isComplete() {
    return complete;
  }

  /** The pages that have steps left. */
  public Collection<Page> pages() {
    return Collections.unmodifiableCollection(pages);
  }
}
