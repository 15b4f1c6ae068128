package reprise.postgres.order.output;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Request;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.state.cut.RequestIds;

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

  /** A place in the order. */
  public final class Place implements Comparable<Place> {
    private final CapturedSession client;
    private final long number = ++count;
    private @Nullable PendingStep step;
    private boolean decided;

    /** Whether an earlier place of its session is not settled. */
    private boolean heldBack;

    /** Its session's next place. */
    private @Nullable Place next;

    private Place(CapturedSession client) {
      this.client = client;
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
        step.settle(number);
        batches.add(step, number);
      } else {
        emptyPlaces.add(number);
      }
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

  private final List<Listener> listeners;
  private final StepBatches batches;
  private final LongArrayList emptyPlaces = new LongArrayList();
  private final IdentityHashMap<CapturedSession, Place> lastUnsettled = new IdentityHashMap<>();
  private long count;

  public StepOutput(
      ClockJumps times, List<Listener> listeners, Consumer<Supplier<List<Request>>> batches) {
    this.listeners = listeners;
    this.batches = new StepBatches(times, batches);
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

  /** The place that the next step gets. */
  public long next() {
    return count + 1;
  }

  /** Once all places are decided, gives for each the ID of the first request there or later. */
  public LongUnaryOperator ids() {
    var ids = new RequestIds(emptyPlaces.longStream());
    return place -> ids.of(Math.min(place, next()));
  }

  public void add(PendingStep step) {
    reserve(step.client).fill(step);
  }

  public void flush() {
    assert lastUnsettled.isEmpty() : "every place is filled";
    batches.flush();
  }
}
