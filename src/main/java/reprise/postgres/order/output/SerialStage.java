package reprise.postgres.order.output;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import reprise.model.Reloadable;
import reprise.model.SerializableConsumer;
import reprise.model.SerializableFunction;
import reprise.postgres.connection.WorkQueue;
import reprise.postgres.order.model.Action;

/** A serial stage of the ordering pass: a thread that takes items in order, a batch at a time. */
public final class SerialStage<T> implements Reloadable {
  private static final int BATCH = 2048;
  private static final int BATCHES_AHEAD = 8;

  private final String name;
  private final GroupPrefetch prefetch;
  private final SerializableFunction<T, @Nullable Action> subject;
  private final SerializableConsumer<T> work;
  private transient ExecutorService thread;
  private transient WorkQueue backlog;
  private List<T> batch = new ArrayList<>(BATCH);

  /** {@code subject} is as for a {@link GroupPrefetch}. */
  public SerialStage(
      String name,
      GroupPrefetch prefetch,
      SerializableFunction<T, @Nullable Action> subject,
      SerializableConsumer<T> work) {
    this.name = name;
    this.prefetch = prefetch;
    this.subject = subject;
    this.work = work;
    reloaded();
  }

  @Override
  public void reloaded() {
    thread = Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name(name).factory());
    backlog = new WorkQueue(BATCHES_AHEAD);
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
    backlog.add(
        earlier -> earlier.thenRunAsync(() -> prefetch.forEach(full, subject, work), thread));
  }
}
