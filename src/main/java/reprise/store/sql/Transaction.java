package reprise.store.sql;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.store.kv.WriteSet;

/**
 * Statements on one snapshot. Calls never throw: their futures fail, with a {@link
 * reprise.pgtypes.SqlError} if the failure is the statement's result, and otherwise with the error
 * of the storage, the inputs or the sink. After a failure the transaction can only be dropped.
 *
 * <p>Statements run one at a time, except that others may run while a SELECT waits for its sink.
 * Each adds what it depended on to {@code reads}, also when it fails.
 */
public final class Transaction {
  Transaction() {}

  public CompletableFuture<Description> describe(Statement statement, List<Touch> reads) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Runs a READ, a WRITE or a COPY_OUT. */
  public CompletableFuture<Result> execute(
      Statement statement,
      List<byte @Nullable []> arguments,
      Inputs inputs,
      RowSink sink,
      List<Touch> reads) {
    throw new UnsupportedOperationException("not built yet");
  }

  public CompletableFuture<CopyIn> copyIn(Statement statement, Inputs inputs, List<Touch> reads) {
    throw new UnsupportedOperationException("not built yet");
  }

  public boolean hasWrites() {
    throw new UnsupportedOperationException("not built yet");
  }

  public WriteSet writeSet() {
    throw new UnsupportedOperationException("not built yet");
  }

  /** The stamp of a commit of {@link #writeSet}. */
  public List<Touch> writes() {
    throw new UnsupportedOperationException("not built yet");
  }
}
