package reprise.store.backend;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.kv.CommitResult;
import reprise.store.kv.MemoryStore;
import reprise.store.kv.Row;
import reprise.store.kv.SentCommit;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.Window;
import reprise.store.kv.WriteSet;

/**
 * One gateway's view of a shared {@link MemoryStore}. Each call and each answer takes a random
 * time, so answers overtake each other, and a test can hold or lose them.
 */
final class DistantStore implements Storage {
  /** What a test can do to the calls of one kind. */
  static final class Path {
    /** While incomplete, it holds calls back before they reach the store. */
    CompletableFuture<Done> calls = Futures.done();

    /** While incomplete, it holds answers back. Failing it loses them. */
    CompletableFuture<Done> answers = Futures.done();

    CompletableFuture<Done> holdCalls() {
      calls = new CompletableFuture<>();
      return calls;
    }

    CompletableFuture<Done> holdAnswers() {
      answers = new CompletableFuture<>();
      return answers;
    }
  }

  final Path snapshots = new Path();
  final Path reads = new Path();
  final Path commits = new Path();
  int openSnapshots;
  long rowsScanned;

  private final Env env;
  private final MemoryStore store;
  private final UnaryOperator<Window> enroll;

  /** {@code enroll} puts the gateway on a window's roster, and gives the window its start time. */
  DistantStore(Env env, MemoryStore store, UnaryOperator<Window> enroll) {
    this.env = env;
    this.store = store;
    this.enroll = enroll;
  }

  @Override
  public CompletableFuture<StoreSnapshot> snapshot() {
    return call(
            snapshots,
            () ->
                store
                    .snapshot()
                    .thenApply(
                        at ->
                            new StoreSnapshot(
                                at.timestamp(), at.schemaTimestamp(), told(at.window()))))
        .thenApply(
            taken -> {
              openSnapshots++;
              return taken;
            });
  }

  @Override
  public void release(StoreSnapshot snapshot) {
    openSnapshots--;
    store.release(snapshot);
  }

  @Override
  public CompletableFuture<List<byte[]>> get(
      StoreSnapshot snapshot, String table, List<byte[]> keys) {
    return call(reads, () -> store.get(snapshot, table, keys));
  }

  @Override
  public CompletableFuture<List<Row>> scan(
      StoreSnapshot snapshot, String table, byte[] from, byte[] to, int limit) {
    return call(
        reads,
        () ->
            store
                .scan(snapshot, table, from, to, limit)
                .whenComplete((rows, _) -> rowsScanned += rows.size()));
  }

  @Override
  public CompletableFuture<CommitResult> commit(StoreSnapshot snapshot, WriteSet writes) {
    return call(
        commits,
        () ->
            store
                .commit(snapshot, writes)
                .thenApply(
                    end -> new CommitResult(end.committed(), end.timestamp(), told(end.window()))));
  }

  /** No lost answer can be settled here. */
  @Override
  public SentCommit send(StoreSnapshot snapshot, WriteSet writes) {
    CompletableFuture<CommitResult> answer = commit(snapshot, writes);
    return new SentCommit(answer, () -> answer);
  }

  @Override
  public CompletableFuture<Long> nextValues(String sequence, int count, long snapshot) {
    return call(reads, () -> store.nextValues(sequence, count, snapshot));
  }

  private Window told(Window window) {
    return window == null ? null : enroll.apply(window);
  }

  private <T> CompletableFuture<T> call(Path path, Supplier<CompletableFuture<T>> work) {
    return travel(path.calls)
        .thenCompose(_ -> work.get())
        .thenCompose(answer -> travel(path.answers).thenApply(_ -> answer));
  }

  private CompletableFuture<Done> travel(CompletableFuture<Done> way) {
    return way.thenCompose(
        _ -> Futures.sleep(env, Duration.ofNanos(20_000L << env.random().nextInt(7))));
  }
}
