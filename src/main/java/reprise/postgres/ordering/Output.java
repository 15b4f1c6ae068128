package reprise.postgres.ordering;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Request;

/** Steps in their order. A place can be kept for a step that is decided later. */
final class Output {
  private static final int BATCH = 2048;

  /** A place in the order. */
  final class Place {
    private @Nullable Step step;
    private boolean decided;

    /** Null leaves the place empty. */
    void fill(@Nullable Step decision) {
      step = decision;
      decided = true;
      drain();
    }
  }

  private final ArrayDeque<Place> places = new ArrayDeque<>();
  private final long origin;
  private final Consumer<Supplier<List<Request>>> batches;
  private List<Step> batch = new ArrayList<>(BATCH);
  private long count;

  /** {@code origin} is the server's clock at the start of the capture. */
  Output(long origin, Consumer<Supplier<List<Request>>> batches) {
    this.origin = origin;
    this.batches = batches;
  }

  Place reserve() {
    var place = new Place();
    places.addLast(place);
    return place;
  }

  void add(Step step) {
    reserve().fill(step);
  }

  void flush() {
    List<Step> steps = batch;
    batch = new ArrayList<>(BATCH);
    batches.accept(() -> steps.stream().map(step -> step.toRequest(origin)).toList());
  }

  private void drain() {
    while (!places.isEmpty() && places.getFirst().decided) {
      Step step = places.removeFirst().step;
      if (step != null) {
        step.settle(++count);
        batch.add(step);
        if (batch.size() == BATCH) {
          flush();
        }
      }
    }
  }
}
