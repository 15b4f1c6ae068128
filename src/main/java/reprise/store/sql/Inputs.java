package reprise.store.sql;

import java.time.ZoneId;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;

/**
 * All that a statement depends on besides its snapshot and arguments. The engine asks only for what
 * a statement needs, and in the same order each time, so a capture can record the answers.
 */
public interface Inputs {
  /** The value of {@code now()}: the transaction's start, in microseconds since 1970. */
  long nowMicros();

  /** The session's TimeZone setting. */
  ZoneId zone();

  /** Reserves {@code count} values of a sequence, and returns the first. */
  CompletableFuture<Long> nextValues(String sequence, int count);

  /** Uses up values that no result shows, so a capture need not record them. */
  CompletableFuture<Done> skipValues(String sequence, int count);
}
