package reprise.postgres.order.output;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Request;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.PendingStep;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.state.cut.RequestIds;

/**
 * Gives steps their places. A place can be kept for a step that is decided later, which holds back
 * only the later steps of its own session.
 */
public final class StepOutput {
  /** A place in the order. */
  public final class Place implements Comparable<Place> {
    private final ArrayDeque<Place> session;
    private final long number = ++count;
    private @Nullable PendingStep step;
    private boolean decided;

    private Place(ArrayDeque<Place> session) {
      this.session = session;
    }

    @Override
    public int compareTo(Place other) {
      return Long.compare(number, other.number);
    }

    /** Null leaves the place empty. */
    public void fill(@Nullable PendingStep decision) {
      step = decision;
      decided = true;
      while (!session.isEmpty() && session.getFirst().decided) {
        session.removeFirst().emit();
      }
    }

    private void emit() {
      if (step != null) {
        step.settle(number);
        placed.accept(step, number);
        batches.add(step, number);
      } else {
        emptyPlaces.add(number);
      }
      if (indexing != null) {
        indexing.add(step, number);
      }
    }
  }

  private final @Nullable Indexing indexing;
  private final StepBatches batches;
  private final LongArrayList emptyPlaces = new LongArrayList();
  private final ObjLongConsumer<PendingStep> placed;
  private long count;

  /** {@code indexing} is null without row changes. */
  public StepOutput(
      ClockJumps times,
      @Nullable Indexing indexing,
      ObjLongConsumer<PendingStep> placed,
      Consumer<Supplier<List<Request>>> batches) {
    this.placed = placed;
    this.indexing = indexing;
    this.batches = new StepBatches(times, batches);
  }

  public Place reserve(CapturedSession client) {
    var place = new Place(client.places);
    client.places.addLast(place);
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
    batches.flush();
    if (indexing != null) {
      indexing.finish();
    }
  }
}
