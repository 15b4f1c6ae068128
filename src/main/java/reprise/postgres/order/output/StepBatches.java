package reprise.postgres.order.output;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import reprise.model.Request;
import reprise.model.SerializableSupplier;
import reprise.postgres.raw.ClockJumps;

/**
 * Gathers settled steps into the batches that become blocks. Steps that come more than a batch late
 * have batches of their own, so that the key ranges of the others stay narrow.
 */
final class StepBatches {
  private static final int FULL = 4096;

  /** Late steps wait for at most this many other batches. */
  private static final int PATIENCE = 32;

  private final SerializableSupplier<ClockJumps> times;
  private final Consumer<Supplier<List<Request>>> receiver;
  private final List<PendingStep> ordinary = new ArrayList<>();
  private final List<PendingStep> late = new ArrayList<>();
  private long highest;
  private long batches;

  StepBatches(SerializableSupplier<ClockJumps> times, Consumer<Supplier<List<Request>>> receiver) {
    this.times = times;
    this.receiver = receiver;
  }

  void add(PendingStep step, long place) {
    highest = Math.max(highest, place);
    List<PendingStep> batch = place < highest - FULL ? late : ordinary;
    batch.add(step);
    if (batch.size() == FULL) {
      cut(batch);
      if (++batches % PATIENCE == 0) {
        cut(late);
      }
    }
  }

  void flush() {
    cut(ordinary);
    cut(late);
  }

  private void cut(List<PendingStep> batch) {
    if (!batch.isEmpty()) {
      var steps = new ArrayList<>(batch);
      batch.clear();
      ClockJumps known = times.get();
      receiver.accept(() -> requests(steps, known));
    }
  }

  private static List<Request> requests(List<PendingStep> steps, ClockJumps times) {
    var requests = new ArrayList<Request>(steps.size());
    new GroupPrefetch(false)
        .forEach(steps, step -> step.action, step -> requests.add(step.toRequest(times)));
    requests.sort(Comparator.comparing(Request::key));
    return requests;
  }
}
