package reprise.postgres.order.stream;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import reprise.postgres.raw.Exchange;

/** A gateway's raw stream. Each iterator reads its blocks from the start, as it comes to them. */
public interface RecordSource extends Iterable<CompletableFuture<List<Exchange>>> {
  /** From a pass of their own. */
  Stream<Exchange> records();
}
