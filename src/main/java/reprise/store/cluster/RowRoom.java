package reprise.store.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.kv.RowSizes;
import reprise.store.kv.StoreFull;
import reprise.store.kv.WriteSet;

/**
 * Keeps each node's latest rows within a limit. Only the shards know what a write replaces. So the
 * sequencer counts every write as growth of the fullest node, and asks them when that would pass
 * the limit. A commit is then judged by exact sizes, with no other under way.
 */
final class RowRoom {
  private static final WriteSet NOTHING = new WriteSet(List.of());

  private final Env env;
  private final ShardClient shards;
  private final LongSupplier timestamp;
  private final long limit;

  /** The bytes of all writes that were let through, and how far they may go without asking. */
  private long written;

  private long safeUntil = -1;
  private boolean overfull;
  private int waiting;
  private CompletableFuture<List<RowSizes>> asked = new CompletableFuture<>();
  private @Nullable Failure stopped;
  private CompletableFuture<?> turn = Futures.done();

  /** {@code timestamp} gives that of the last decision, and has it sent to the shards. */
  RowRoom(Env env, ShardClient shards, LongSupplier timestamp, long heapBytes) {
    this.env = env;
    this.shards = shards;
    this.timestamp = timestamp;
    this.limit = RowSizes.fitting(heapBytes);
  }

  /** Calls {@code decide} with whether the writes fit. They do if they grow no node. */
  <T> CompletableFuture<T> commit(WriteSet writes, Function<Boolean, CompletableFuture<T>> decide) {
    return admit(RowSizes.of(writes), () -> fitsExactly(writes), decide);
  }

  /** A load is not opened here, so it fits unless a node is over the limit already. */
  <T> CompletableFuture<T> load(long mostBytes, Function<Boolean, CompletableFuture<T>> decide) {
    return admit(mostBytes, () -> completedFuture(!overfull), decide);
  }

  /**
   * Production had room for a replayed commit, so it does not wait, and is never a mismatch. The
   * replay fails soon after a node has passed the limit.
   */
  void replayed(WriteSet writes) {
    if (overfull) {
      throw StoreFull.ofReplay();
    }
    if (written > safeUntil && waiting == 0) {
      refresh();
    }
    written += RowSizes.of(writes);
  }

  /** Asks the shards before anybody has to wait for that. */
  void refresh() {
    overfull = false;
    waiting++;
    turn =
        turn.thenCompose(_ -> remeasure())
            .handle(
                (_, error) -> {
                  // The next write asks again, and meets the error itself.
                  if (error != null) {
                    Failure.expect(error);
                  }
                  return waiting--;
                });
    Futures.detach(env, turn);
  }

  /** The heap that the fullest node's rows take, once the shards have all decisions so far. */
  CompletableFuture<Long> fullestHeap() {
    if (stopped != null) {
      throw stopped;
    }
    return shards
        .measure(timestamp.getAsLong(), NOTHING)
        .thenApply(partitions -> RowSizes.heapFor(fullest(byNode(partitions))));
  }

  /** Fails those who wait. */
  void stop(Failure why) {
    stopped = why;
    asked.completeExceptionally(why);
  }

  private <T> CompletableFuture<T> admit(
      long bytes,
      Supplier<CompletableFuture<Boolean>> judge,
      Function<Boolean, CompletableFuture<T>> decide) {
    if (waiting == 0 && isSafe(bytes)) {
      written += bytes;
      return decide.apply(true);
    }
    waiting++;
    CompletableFuture<CompletableFuture<T>> decided =
        turn.thenComposeAsync(_ -> isSafe(bytes) ? Futures.done() : remeasure(), env)
            .thenCompose(_ -> isSafe(bytes) ? completedFuture(true) : judge.get())
            .thenApply(
                fits -> {
                  written += fits ? bytes : 0;
                  return decide.apply(fits);
                });
    turn = decided.handle((_, _) -> waiting--);
    return decided.thenCompose(answer -> answer);
  }

  private boolean isSafe(long bytes) {
    return written + bytes <= safeUntil;
  }

  private CompletableFuture<Done> remeasure() {
    return measure(NOTHING).thenApply(_ -> Done.DONE);
  }

  private CompletableFuture<Boolean> fitsExactly(WriteSet writes) {
    return measure(writes)
        .thenApply(nodes -> nodes.stream().allMatch(it -> it.growth() <= 0 || it.after() <= limit));
  }

  /** Each node's sizes. */
  private CompletableFuture<List<RowSizes>> measure(WriteSet writes) {
    if (stopped != null) {
      throw stopped;
    }
    long before = written;
    asked = shards.measure(timestamp.getAsLong(), writes);
    return asked.thenApply(
        partitions -> {
          List<RowSizes> nodes = byNode(partitions);
          long fullest = fullest(nodes);
          safeUntil = before + limit - fullest;
          overfull = fullest > limit;
          return nodes;
        });
  }

  private List<RowSizes> byNode(List<RowSizes> partitions) {
    var nodes = new ArrayList<>(partitions);
    for (int partition = 0; partition < partitions.size(); partition++) {
      int second = shards.layout.holder(partition, 1);
      nodes.set(second, nodes.get(second).plus(partitions.get(partition)));
    }
    return nodes;
  }

  private static long fullest(List<RowSizes> nodes) {
    return nodes.stream().mapToLong(RowSizes::bytes).max().orElseThrow();
  }
}
