package reprise.postgres.order.output;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.postgres.changes.logical.EmptyPlaces;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.raw.ClockJumps;

/**
 * Gives steps their places. A place can be kept for a step that is decided later, which holds back
 * only the later steps of its own session.
 */
public final class StepOutput {
  /** Hears of each place once it is settled. A session's come in their order. */
  public interface Listener {
    /** {@code step} is null for an empty place. */
    void placed(@Nullable PendingStep step, long place);
  }

  /**
   * The part of the order that is settled and given out.
   *
   * @param end the place after it. No batch has steps on both sides.
   * @param requests how many of its places are not empty
   * @param clock the server's, as far as the order had come there
   */
  public record Prefix(long end, long requests, long clock) {}

  /** The places between two marks, which have batches of their own. */
  private final class Stretch {
    final StepBatches batches = new StepBatches(() -> times, receiver);
    long unsettled;
    long requests;

    /** 0 until its closing mark. */
    long end;

    long clock;

    void flushIfWhole() {
      if (end != 0 && unsettled == 0) {
        batches.flush();
      }
    }
  }

  /**
   * Touches for the first step from a place on. Until that is known, each that may be gets them.
   */
  private static final class Fence {
    final long from;
    final List<Touch> touches;
    long lowest = Long.MAX_VALUE;

    Fence(long from, List<Touch> touches) {
      this.from = from;
      this.touches = touches;
    }

    void offer(PendingStep step, long place) {
      if (from <= place && place < lowest) {
        lowest = place;
        step.touch(touches);
      }
    }
  }

  /** A place in the order. */
  public final class Place implements Comparable<Place> {
    private final CapturedSession client;
    private final long number = ++count;
    private final Stretch stretch = stretches.getLast();
    private @Nullable PendingStep step;
    private boolean decided;

    /** Whether an earlier place of its session is not settled. */
    private boolean heldBack;

    /** Its session's next place. */
    private @Nullable Place next;

    private Place(CapturedSession client) {
      this.client = client;
      stretch.unsettled++;
    }

    @Override
    public int compareTo(Place other) {
      return Long.compare(number, other.number);
    }

    /** Null leaves the place empty. */
    public void fill(@Nullable PendingStep decision) {
      assert !decided : "a place is filled once";
      assert decision == null || decision.client == client : "a step has its own session's place";
      step = decision;
      decided = true;
      for (Place due = this; due != null && due.decided && !due.heldBack; due = due.next) {
        due.settle();
      }
    }

    private void settle() {
      if (step != null) {
        for (int i = 0; i < fences.size(); i++) {
          fences.get(i).offer(step, number);
        }
        step.settle(number);
        stretch.batches.add(step, number);
        stretch.requests++;
      } else {
        emptyPlaces.add(number);
      }
      stretch.unsettled--;
      stretch.flushIfWhole();
      for (int i = 0; i < listeners.size(); i++) {
        listeners.get(i).placed(step, number);
      }
      if (next != null) {
        next.heldBack = false;
      } else {
        lastUnsettled.remove(client);
      }
    }
  }

  public final EmptyPlaces emptyPlaces = new EmptyPlaces();

  /** As far as they are known. */
  public ClockJumps times;

  private final List<Listener> listeners;
  private final Consumer<Supplier<List<Request>>> receiver;
  private final ArrayDeque<Stretch> stretches = new ArrayDeque<>();
  private final List<Fence> fences = new ArrayList<>();
  private final IdentityHashMap<CapturedSession, Place> lastUnsettled = new IdentityHashMap<>();
  private Prefix settled = new Prefix(1, 0, 0);
  private long count;

  public StepOutput(
      ClockJumps times, List<Listener> listeners, Consumer<Supplier<List<Request>>> batches) {
    this.times = times;
    this.listeners = listeners;
    receiver = batches;
    stretches.add(new Stretch());
  }

  public Place reserve(CapturedSession client) {
    var place = new Place(client);
    Place previous = lastUnsettled.put(client, place);
    if (previous != null) {
      previous.next = place;
      place.heldBack = true;
    }
    return place;
  }

  /** Whether the listeners have heard of all its places. */
  public boolean isSettled(CapturedSession client) {
    return !lastUnsettled.containsKey(client);
  }

  /** The place that the next step gets. */
  public long next() {
    return count + 1;
  }

  /** Once all places are decided, gives for each the ID of the first request there or later. */
  public LongUnaryOperator ids() {
    LongUnaryOperator ids = emptyPlaces.ids();
    return place -> ids.applyAsLong(Math.min(place, next()));
  }

  public void add(PendingStep step) {
    reserve(step.client).fill(step);
  }

  /** Keeps the steps that have such touches on their sides of here. */
  public void fence(List<Touch> touches) {
    fences.add(new Fence(next(), touches));
  }

  /** Lets a {@link Prefix} end here. */
  public void mark(long clock) {
    Stretch ended = stretches.getLast();
    ended.end = next();
    ended.clock = clock;
    ended.flushIfWhole();
    stretches.add(new Stretch());
  }

  /** The longest that ends at a mark. */
  public Prefix settled() {
    while (stretches.getFirst().end != 0 && stretches.getFirst().unsettled == 0) {
      Stretch whole = stretches.removeFirst();
      settled = new Prefix(whole.end, settled.requests + whole.requests, whole.clock);
    }
    fences.removeIf(it -> it.lowest < settled.end);
    return settled;
  }

  public void flush() {
    assert lastUnsettled.isEmpty() : "every place is filled";
    stretches.getLast().batches.flush();
  }
}
