package reprise.postgres.ordering;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Request;
import reprise.postgres.raw.ClockJumps;

/**
 * Gives steps their places. A place can be kept for a step that is decided later, which holds back
 * only the later steps of its own session.
 */
final class Output {
  /** A place in the order. */
  final class Place implements Comparable<Place> {
    private final ArrayDeque<Place> session;
    private final long number = ++count;
    private @Nullable Step step;
    private boolean decided;

    private Place(ArrayDeque<Place> session) {
      this.session = session;
    }

    @Override
    public int compareTo(Place other) {
      return Long.compare(number, other.number);
    }

    /** Null leaves the place empty. */
    void fill(@Nullable Step decision) {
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
  private final ObjLongConsumer<Step> placed;
  private long count;

  /** {@code indexing} is null without row changes. */
  Output(
      ClockJumps times,
      @Nullable Indexing indexing,
      ObjLongConsumer<Step> placed,
      Consumer<Supplier<List<Request>>> batches) {
    this.placed = placed;
    this.indexing = indexing;
    this.batches = new StepBatches(times, batches);
  }

  Place reserve(Client client) {
    var place = new Place(client.places);
    client.places.addLast(place);
    return place;
  }

  /** The place that the next step gets. */
  long next() {
    return count + 1;
  }

  /** Once all places are decided, gives for each the ID of the first request there or later. */
  LongUnaryOperator ids() {
    long[] empty = emptyPlaces.longStream().sorted().toArray();
    return wished -> {
      long place = Math.min(wished, next());
      int found = Arrays.binarySearch(empty, place);
      return place - (found < 0 ? -1 - found : found);
    };
  }

  void add(Step step) {
    reserve(step.client).fill(step);
  }

  void flush() {
    batches.flush();
    if (indexing != null) {
      indexing.finish();
    }
  }
}
