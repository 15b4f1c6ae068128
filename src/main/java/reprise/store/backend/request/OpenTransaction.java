package reprise.store.backend.request;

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
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.WriteSet;
import reprise.store.sql.CopyLoader;
import reprise.store.sql.Description;
import reprise.store.sql.Inputs;
import reprise.store.sql.RowSink;
import reprise.store.sql.SqlEngine;
import reprise.store.sql.StatementResult;
import reprise.store.sql.Transaction;

/** Runs one transaction, live or replayed. Its first statement takes the snapshot. */
public final class OpenTransaction {
  private static final StatementResult PIECE_TAKEN = new StatementResult("COPY", false, 0);

  private final Consumer<StoreSnapshot> release;
  private final SqlEngine engine;
  private final Supplier<CompletableFuture<StoreSnapshot>> takeSnapshot;
  private @Nullable StoreSnapshot snapshot;
  private @Nullable Transaction statements;
  private @Nullable CopyLoader copy;
  private boolean aborted;
  private boolean ended;

  /** That of its current request, in a replay. */
  public long position;

  public OpenTransaction(
      Consumer<StoreSnapshot> release,
      SqlEngine engine,
      Supplier<CompletableFuture<StoreSnapshot>> takeSnapshot) {
    this.release = release;
    this.engine = engine;
    this.takeSnapshot = takeSnapshot;
  }

  public @Nullable StoreSnapshot snapshot() {
    return snapshot;
  }

  /**
   * Outside a block, a snapshot that is taken only for this is let go again, since the client has
   * begun nothing yet. After a failure it stays, for the request that records the failure.
   */
  public CompletableFuture<Description> describe(
      Statement statement, boolean inBlock, List<Touch> reads) {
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

  public CompletableFuture<StatementResult> execute(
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
  public CompletableFuture<CopyLoader> copy(Statement statement, Inputs inputs, List<Touch> reads) {
    return copy != null && !aborted
        ? completedFuture(copy)
        : statements()
            .thenCompose(open -> open.copyIn(statement, inputs, reads))
            .thenApply(begun -> copy = begun);
  }

  public CompletableFuture<StatementResult> copyPiece(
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
  public void abort() {
    aborted = true;
    dropChanges();
  }

  public boolean aborted() {
    return aborted;
  }

  /** How long its reads have waited for memory. */
  public long waitedNanos() {
    return statements == null ? 0 : statements.waitedNanos();
  }

  public boolean hasWrites() {
    return statements != null && statements.hasWrites();
  }

  public WriteSet writeSet() {
    return Objects.requireNonNull(statements).writeSet();
  }

  public List<Touch> writes() {
    return StoreFootprint.bounded(Objects.requireNonNull(statements).writes());
  }

  /** Takes the snapshot, unless a statement has. */
  public CompletableFuture<StoreSnapshot> begun() {
    return statements().thenApply(_ -> Objects.requireNonNull(snapshot));
  }

  /** Releases the snapshot, also one that has yet to arrive. */
  public void end() {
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

  private Transaction begin(StoreSnapshot taken) {
    if (aborted || ended) {
      release.accept(taken);
      throw Outcomes.aborted();
    }
    snapshot = taken;
    statements = engine.begin(taken, () -> position);
    return statements;
  }
}
