package reprise.postgres.ordering;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.model.Request;

/** Steps in their order. A place can be kept for a step that is decided later. */
final class Output {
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
  private final Consumer<Request> requests;
  private long count;

  /** {@code origin} is the server's clock at the start of the capture. */
  Output(long origin, Consumer<Request> requests) {
    this.origin = origin;
    this.requests = requests;
  }

  Place reserve() {
    var place = new Place();
    places.addLast(place);
    return place;
  }

  void add(Step step) {
    reserve().fill(step);
  }

  private void drain() {
    while (!places.isEmpty() && places.getFirst().decided) {
      Step step = places.removeFirst().step;
      if (step != null) {
        requests.accept(step.toRequest(++count, origin));
      }
    }
  }
}
