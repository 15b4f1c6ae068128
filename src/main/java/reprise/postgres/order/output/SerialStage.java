package reprise.postgres.order.output;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.postgres.connection.WorkQueue;
import reprise.postgres.order.model.Action;

/** A serial stage of the ordering pass: a thread that takes items in order, a batch at a time. */
public final class SerialStage<T> {
  private static final int BATCH = 2048;
  private static final int BATCHES_AHEAD = 8;

  private final ExecutorService thread;
  private final Consumer<List<T>> work;
  private final WorkQueue backlog = new WorkQueue(BATCHES_AHEAD);
  private List<T> batch = new ArrayList<>(BATCH);

  /** {@code subject} is as for a {@link GroupPrefetch}. */
  public SerialStage(
      String name,
      GroupPrefetch prefetch,
      Function<T, @Nullable Action> subject,
      Consumer<T> work) {
    thread = Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name(name).factory());
    this.work = items -> prefetch.forEach(items, subject, work);
  }

  public void add(T item) {
    batch.add(item);
    if (batch.size() == BATCH) {
      handOver();
    }
  }

  /** Waits until all items are taken. */
  public void drain() {
    handOver();
    backlog.await();
  }

  /** Ends its thread. Items that have not been drained may be dropped. */
  public void close() {
    thread.shutdown();
  }

  private void handOver() {
    List<T> full = batch;
    batch = new ArrayList<>(BATCH);
    backlog.add(earlier -> earlier.thenRunAsync(() -> work.accept(full), thread));
  }
}
