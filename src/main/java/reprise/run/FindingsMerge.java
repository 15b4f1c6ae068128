package reprise.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.model.Done;
import reprise.runtime.Futures;

/** Reads the findings of several chains in request order. A request comes once. */
final class FindingsMerge {
  private static final int BATCH = 32_768;
  private static final int CHAINS_AT_ONCE = 16;

  private final Function<List<Finding>, CompletableFuture<?>> consumer;
  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(Comparator.comparingLong(Cursor::through));
  private final PriorityQueue<Ranked> unordered =
      new PriorityQueue<>(
          Comparator.comparingLong((Ranked it) -> it.finding.request())
              .thenComparingInt(Ranked::rank));
  private final List<Finding> batch = new ArrayList<>();
  private long left;
  private long lastRequest;

  /**
   * A chain's checkpoints from {@code next} up to {@code end} have no finding up to {@code
   * through}.
   */
  private record Cursor(CheckpointReader reader, int rank, int next, int end, long through) {}

  private record Ranked(Finding finding, int rank) {}

  private FindingsMerge(long most, Function<List<Finding>, CompletableFuture<?>> consumer) {
    this.consumer = consumer;
    left = most;
  }

  /** As {@link Runs#findings}. Where chains have the same request, the first in the list counts. */
  static CompletableFuture<Done> read(
      RunFolder folder,
      List<Chain> chains,
      long most,
      Function<List<Finding>, CompletableFuture<?>> consumer) {
    var merge = new FindingsMerge(most, consumer);
    return Futures.forEach(
            chains,
            CHAINS_AT_ONCE,
            chain ->
                chain
                    .keysWith(folder, Counts::mismatches)
                    .thenAccept(
                        keys ->
                            merge.keep(
                                new Cursor(
                                    chain.reader(folder, keys),
                                    chains.indexOf(chain),
                                    0,
                                    keys.size(),
                                    chain.from() - 1))))
        .thenCompose(_ -> Futures.repeat(merge::step));
  }

  private void keep(Cursor cursor) {
    if (cursor.next < cursor.end) {
      cursors.add(cursor);
    }
  }

  private CompletableFuture<Boolean> step() {
    long through = cursors.isEmpty() ? Long.MAX_VALUE : cursors.element().through;
    long wanted = Math.min(BATCH, left);
    while (batch.size() < wanted
        && !unordered.isEmpty()
        && unordered.element().finding.request() <= through) {
      Finding next = unordered.remove().finding;
      if (next.request() != lastRequest) {
        lastRequest = next.request();
        batch.add(next);
      }
    }
    if (batch.size() < wanted && !cursors.isEmpty()) {
      return readNext(cursors.remove());
    } else if (batch.isEmpty()) {
      return completedFuture(false);
    }
    List<Finding> full = List.copyOf(batch);
    left -= full.size();
    batch.clear();
    return consumer.apply(full).thenApply(_ -> true);
  }

  private CompletableFuture<Boolean> readNext(Cursor at) {
    return at.reader
        .read(at.next)
        .thenApply(
            checkpoint -> {
              checkpoint.findings().forEach(it -> unordered.add(new Ranked(it, at.rank)));
              keep(new Cursor(at.reader, at.rank, at.next + 1, at.end, checkpoint.compared()));
              return true;
            });
  }
}
