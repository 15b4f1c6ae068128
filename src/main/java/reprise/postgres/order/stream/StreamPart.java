package reprise.postgres.order.stream;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import reprise.postgres.raw.Exchange;

/**
 * What may be ordered of a gateway's stream for one segment.
 *
 * @param horizon every transaction that began before it is in those blocks
 * @param ends whether the stream has no others
 * @param splitsReaders whether the horizons pass long readers, which are then ordered in parts
 * @param due a block waits for a later segment unless all its records pass this
 */
public record StreamPart(
    RecordSource blocks,
    long horizon,
    boolean ends,
    boolean splitsReaders,
    Predicate<Exchange> due) {
  CompletableFuture<List<Exchange>> block(int number) {
    return splitsReaders
        ? blocks.block(number).thenApply(Exchange::splitReaders)
        : blocks.block(number);
  }

  boolean isDue(List<Exchange> block) {
    for (int i = 0; i < block.size(); i++) {
      if (!due.test(block.get(i))) {
        return false;
      }
    }
    return true;
  }
}
