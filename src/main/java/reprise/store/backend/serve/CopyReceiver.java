package reprise.store.backend.serve;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.pgtypes.SqlError;
import reprise.pgwire.Frontend;
import reprise.runtime.Futures;
import reprise.store.backend.request.Context;
import reprise.store.sql.StatementResult;

/** Gathers a client's COPY data, however it is cut, into pieces of a fixed size. */
final class CopyReceiver {
  /** Completes once the COPY has ended, in whatever way. */
  final CompletableFuture<StatementResult> result = new CompletableFuture<>();

  private final Session session;
  private final LiveTransaction.Copy copy;
  private final ByteWriter piece = new ByteWriter();

  CopyReceiver(Session session, LiveTransaction.Copy copy) {
    this.session = session;
    this.copy = copy;
  }

  /** Completes when the next message may come. Errors go to {@link #result}. */
  CompletableFuture<?> take(Frontend message) {
    CompletableFuture<?> taken =
        switch (message) {
          case Frontend.CopyData data -> gather(new ByteReader(data.data()));
          case Frontend.Signal.COPY_DONE ->
              session.copyPiece(copy, piece.toArray(), true).thenAccept(result::complete);
          case Frontend.Signal.FLUSH, Frontend.Signal.SYNC -> Futures.done();
          case Frontend.CopyFail fail ->
              abandon(new SqlError("57014", "COPY from stdin failed: " + fail.reason()));
          default ->
              abandon(
                  new SqlError(
                      SqlError.PROTOCOL_VIOLATION,
                      "unexpected message type '" + message.type() + "' during COPY from stdin"));
        };
    return taken.handle((_, error) -> error != null && result.completeExceptionally(error));
  }

  CompletableFuture<Done> abandon(SqlError why) {
    session.abandon(copy, why);
    result.completeExceptionally(why);
    return Futures.done();
  }

  private CompletableFuture<Done> gather(ByteReader data) {
    return Futures.repeat(
        () -> {
          int length = Math.min(data.remaining(), Context.PIECE_BYTES - piece.size());
          piece.raw(data.array(), data.skip(length), length);
          if (piece.size() < Context.PIECE_BYTES) {
            return completedFuture(false);
          }
          byte[] full = piece.toArray();
          piece.truncate(0);
          return session.copyPiece(copy, full, false).thenApply(_ -> true);
        });
  }
}
