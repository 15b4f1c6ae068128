package reprise.replay.agent;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.plan.format.Page;
import reprise.plan.format.StepCursor;
import reprise.plan.format.StepOutline;

/**
 * The pages of a lane that have steps left to judge, in order. A large one that the agent has no
 * room for is put off: only its place is kept, and it is fetched again.
 */
final class LanePages {
  /** A large page's place. */
  record Large(long number, long position, long weight) {}

  private final PageRoom room;
  private final ArrayDeque<Large> large = new ArrayDeque<>(0);
  private @Nullable Large putOff;

  /** Whether the page that was put off has its room now. */
  private boolean reserved;

  /** What it has taken of the room. */
  private long weight;

  private final ShapeNames shapes;
  private final ArrayDeque<Page> pages = new ArrayDeque<>();
  private @Nullable StepOutline<StatementText> head;
  private long lastNumber = -1;
  private long bytes;
  private boolean complete;

  LanePages(ShapeNames shapes, PageRoom room) {
    this.shapes = shapes;
    this.room = room;
  }

  /** Whether there is room to fetch the next page. A {@code needed} one always gets it. */
  boolean makeRoom(boolean needed) {
    if (putOff == null) {
      return head == null || room.allowsReadAhead();
    }
    if (!reserved && (needed || room.fitsLarge(putOff.weight))) {
      reserved = true;
      take(putOff.weight);
    }
    return reserved;
  }

  CompletableFuture<Done> inTurn(Supplier<CompletableFuture<Done>> fetch) {
    return room.inTurn(fetch);
  }

  void add(Page page) {
    if (putOff != null) {
      large.add(putOff);
      putOff = null;
      reserved = false;
    } else if (page.weight() <= Page.USUAL_WEIGHT) {
      take(page.weight());
    } else {
      var place = new Large(page.number(), StepCursor.firstPosition(page.bytes()), page.weight());
      if (!room.fitsLarge(place.weight)) {
        putOff = place;
        return;
      }
      large.add(place);
      take(place.weight);
    }
    pages.add(page);
    bytes += page.bytes().length;
    lastNumber = page.number();
    complete = page.last();
    if (head == null) {
      advance();
    }
  }

  /** Stands on the next step. Null if that has not arrived, or the lane has ended. */
  @Nullable StepOutline<StatementText> head() {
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
      Page done = pages.remove();
      bytes -= done.bytes().length;
      take(-done.weight());
      large.removeIf(it -> it.number == done.number());
      head = null;
    }
  }

  @Nullable Large putOff() {
    return putOff;
  }

  /** The first position of the next page after that number if it is large, or else 0. */
  long largeAfter(long number) {
    for (Page page : pages) {
      if (page.number() > number) {
        return large.stream()
            .filter(it -> it.number == page.number())
            .mapToLong(Large::position)
            .findAny()
            .orElse(0);
      }
    }
    return putOff == null ? 0 : putOff.position;
  }

  /** Gives its room back. */
  void close() {
    take(-weight);
  }

  private void take(long more) {
    weight += more;
    room.take(more);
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
