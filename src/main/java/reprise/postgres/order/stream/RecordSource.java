package reprise.postgres.order.stream;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import reprise.postgres.raw.Exchange;

/** A gateway's raw stream, as far as it is known. */
public interface RecordSource {
  /** How many blocks it has. */
  int size();

  /** Each call reads the block anew. */
  CompletableFuture<List<Exchange>> block(int number);

  /** Those from one block on, from a pass of their own. */
  Stream<Exchange> records(int from);
}
