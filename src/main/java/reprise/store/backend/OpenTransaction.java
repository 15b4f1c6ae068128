package reprise.store.backend;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.runtime.Futures;
import reprise.store.kv.Snapshot;
import reprise.store.kv.WriteSet;
import reprise.store.sql.CopyIn;
import reprise.store.sql.Description;
import reprise.store.sql.Inputs;
import reprise.store.sql.Result;
import reprise.store.sql.RowSink;
import reprise.store.sql.SqlEngine;
import reprise.store.sql.Transaction;

/** Runs one transaction, live or replayed. Its first statement takes the snapshot. */
final class OpenTransaction {
  private static final Result PIECE_TAKEN = new Result("COPY", false, 0);

  private final Consumer<Snapshot> release;
  private final SqlEngine engine;
  private final Supplier<CompletableFuture<Snapshot>> takeSnapshot;
  private @Nullable Snapshot snapshot;
  private @Nullable Transaction statements;
  private @Nullable CopyIn copy;
  private boolean aborted;
  private boolean ended;

  /** That of its current request, in a replay. */
  long position;

  OpenTransaction(
      Consumer<Snapshot> release,
      SqlEngine engine,
      Supplier<CompletableFuture<Snapshot>> takeSnapshot) {
    this.release = release;
    this.engine = engine;
    this.takeSnapshot = takeSnapshot;
  }

  @Nullable Snapshot snapshot() {
    return snapshot;
  }

  /**
   * Outside a block, a snapshot that is taken only for this is let go again, since the client has
   * begun nothing yet. After a failure it stays, for the request that records the failure.
   */
  CompletableFuture<Description> describe(Statement statement, boolean inBlock, List<Touch> reads) {
    boolean passing = snapshot == null && !inBlock;
    return statements()
        .thenCompose(open -> open.describe(statement, reads))
        .thenApply(
            description -> {
              if (passing && !aborted && !ended) {
                dropChanges();
                release.accept(Objects.requireNonNull(snapshot));
                snapshot = null;
              }
              return description;
            });
  }

  CompletableFuture<Result> execute(
      Statement statement,
      List<byte @Nullable []> arguments,
      Inputs inputs,
      RowSink sink,
      List<Touch> reads) {
    return statements != null
        ? statements.execute(statement, arguments, inputs, sink, reads)
        : Futures.then(
            statements(), open -> open.execute(statement, arguments, inputs, sink, reads));
  }

  /** The COPY FROM STDIN under way, which this begins if there is none. */
  CompletableFuture<CopyIn> copy(Statement statement, Inputs inputs, List<Touch> reads) {
    return copy != null && !aborted
        ? completedFuture(copy)
        : statements()
            .thenCompose(open -> open.copyIn(statement, inputs, reads))
            .thenApply(begun -> copy = begun);
  }

  CompletableFuture<Result> copyPiece(
      Statement statement, byte[] data, boolean last, Inputs inputs, List<Touch> reads) {
    return copy(statement, inputs, reads)
        .thenCompose(
            target -> {
              if (last) {
                copy = null;
              }
              return target
                  .write(data, 0, data.length)
                  .thenCompose(_ -> last ? target.finish() : completedFuture(PIECE_TAKEN));
            });
  }

  /** Makes every later statement fail, as after any error. */
  void abort() {
    aborted = true;
    dropChanges();
  }

  boolean aborted() {
    return aborted;
  }

  /** How long its reads have waited for memory. */
  long waitedNanos() {
    return statements == null ? 0 : statements.waitedNanos();
  }

  boolean hasWrites() {
    return statements != null && statements.hasWrites();
  }

  WriteSet writeSet() {
    return Objects.requireNonNull(statements).writeSet();
  }

  List<Touch> writes() {
    return Footprint.bounded(Objects.requireNonNull(statements).writes());
  }

  /** Takes the snapshot, unless a statement has. */
  CompletableFuture<Snapshot> begun() {
    return statements().thenApply(_ -> Objects.requireNonNull(snapshot));
  }

  /** Releases the snapshot, also one that has yet to arrive. */
  void end() {
    if (!ended && snapshot != null) {
      release.accept(snapshot);
    }
    ended = true;
    dropChanges();
  }

  private void dropChanges() {
    if (statements != null) {
      statements.close();
    }
    statements = null;
    copy = null;
  }

  private CompletableFuture<Transaction> statements() {
    if (aborted || ended) {
      return failedFuture(Outcomes.aborted());
    }
    return statements != null
        ? completedFuture(statements)
        : takeSnapshot.get().thenApply(this::begin);
  }

  private Transaction begin(Snapshot taken) {
    if (aborted || ended) {
      release.accept(taken);
      throw Outcomes.aborted();
    }
    snapshot = taken;
    statements = engine.begin(taken, () -> position);
    return statements;
  }
}
