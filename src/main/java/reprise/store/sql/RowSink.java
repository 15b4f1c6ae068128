package reprise.store.sql;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.runtime.Futures;

/** Takes a statement's rows as they are made. */
public interface RowSink {
  /** Where the line of a row of COPY TO starts, after the column count and the length. */
  int COPY_LINE = 6;

  /** Comes first, for a statement that returns rows. A shape passes the same list each time. */
  default void columns(List<ResultColumn> columns) {}

  /**
   * The body of a DataRow message, valid during the call. A row of COPY TO has one column, which
   * starts at {@code offset + COPY_LINE} and is the body of its CopyData message.
   */
  void row(byte[] body, int offset, int length);

  /** Follows each row of a statement with ORDER BY: a hash of the values that it is ordered by. */
  void sortKey(long hash);

  /**
   * A hash of something that the data decided and the rows do not show: a row with its hidden sort
   * key, the key at which a LIMIT stopped a scan, or a key that a row moves to.
   */
  default void witness(long hash) {}

  /** Whether {@link #ready} would complete at once. */
  default boolean isReady() {
    return true;
  }

  /**
   * The engine waits for this between pages of rows. Failing it ends the statement. It may answer
   * the client, so the statement must not fail by itself while it waits.
   */
  default CompletableFuture<Done> ready() {
    return Futures.done();
  }
}
