package reprise.store.sql;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.model.Touch;
import reprise.runtime.Futures;
import reprise.store.sql.expr.EvaluationFrame;
import reprise.store.sql.table.Keys;
import reprise.store.sql.table.StoreTable;
import reprise.store.sql.table.TableView;
import reprise.store.sql.table.Workspace;

/** One run of a plan: its values, where its rows go, and what it has read. */
final class Execution {
  final Transaction transaction;
  final EvaluationFrame frame;
  final RowSink sink;
  final List<Integer> resultFormats;
  final ByteWriter buffer = new ByteWriter();
  long rowCount;

  /** Null if nobody wants the stamp. */
  private final @Nullable List<Touch> reads;

  /** Where the reads of the statement's table begin. At first, its definition is there. */
  private final int firstRead;

  private int rowReads;

  Execution(
      Transaction transaction,
      EvaluationFrame frame,
      RowSink sink,
      List<Integer> resultFormats,
      @Nullable List<Touch> reads) {
    this.transaction = transaction;
    this.frame = frame;
    this.sink = sink;
    this.resultFormats = resultFormats;
    this.reads = reads;
    this.firstRead = reads == null ? 0 : reads.size() - 1;
  }

  TableView view(StoreTable table) {
    return transaction.workspace.view(table.name());
  }

  void readRow(StoreTable table, byte[] key) {
    if (reads != null && rowReads <= Workspace.MAX_ROW_TOUCHES) {
      readRows(Touch.row(Touch.Mode.READ, table.name(), Keys.position(table, key)));
    }
  }

  /** A read of the statement's table. It implies one of the definition, which it replaces. */
  void readRows(Touch touch) {
    if (reads == null) {
      return;
    }
    if (rowReads == 0) {
      reads.set(firstRead, touch);
    } else if (rowReads < Workspace.MAX_ROW_TOUCHES) {
      reads.add(touch);
    } else if (rowReads == Workspace.MAX_ROW_TOUCHES) {
      readAll(touch.table());
    }
    rowReads++;
  }

  /** Replaces the statement's reads, later ones too, with one of its whole table. */
  void readAll(String table) {
    if (reads == null) {
      return;
    }
    reads.subList(firstRead, reads.size()).clear();
    reads.add(Touch.wholeTable(Touch.Mode.READ, table));
    rowReads = Workspace.MAX_ROW_TOUCHES + 1;
  }

  /**
   * For work that notes its reads as it goes. If it fails, a replay on a faulty database may get
   * further, and the rows that it finds there must be ordered too.
   */
  <T> CompletableFuture<T> readAllIfFails(StoreTable table, CompletableFuture<T> work) {
    return work.whenComplete(
        (_, error) -> {
          if (error != null) {
            readAll(table.name());
          }
        });
  }

  /** Replaces the latest {@link #readRows}, when a scan stops short of its range's end. */
  void narrowLastRead(Touch touch) {
    if (reads != null && rowReads <= Workspace.MAX_ROW_TOUCHES) {
      reads.set(firstRead + rowReads - 1, touch);
    }
  }

  /** A read for a statement that has no one table of its own. */
  void read(Touch touch) {
    if (reads != null) {
      reads.add(touch);
    }
  }

  /** An execution whose own table is the one of the latest {@link #read}. */
  Execution forLastRead() {
    return new Execution(transaction, frame, sink, resultFormats, reads);
  }

  CompletableFuture<StatementResult> resultAfter(CompletableFuture<Done> work, String command) {
    return Futures.succeeded(work)
        ? CompletableFuture.completedFuture(result(command))
        : work.thenApply(_ -> result(command));
  }

  StatementResult result(String command) {
    return new StatementResult(command, true, rowCount);
  }
}
