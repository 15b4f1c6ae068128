package reprise.store.sql;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.pgtypes.SqlError;
import reprise.runtime.Futures;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.expr.Draws;
import reprise.store.sql.expr.NameScope;
import reprise.store.sql.expr.TypedExpr;
import reprise.store.sql.syntax.StoreCommand;
import reprise.store.sql.syntax.SyntaxNode;
import reprise.store.sql.table.Column;
import reprise.store.sql.table.StoreTable;

/** COPY FROM STDIN. Lines are inserted in batches whose ends depend only on the data. */
final class CopyFromPlan implements StatementPlan {
  private static final int BATCH_LINES = 1024;
  private static final int BATCH_BYTES = 1 << 20;

  /** Room for the largest row as bytea in hex. */
  private static final int MAX_LINE_BYTES = 3 * StoreTable.MAX_ROW_BYTES;

  private final StoreTable table;
  private final StoreCommand.CopyFormat format;
  private final int width;
  private final Draws draws = new Draws();

  /** Each column's value, from a line's fields or from its default. */
  private final List<TypedExpr> values = new ArrayList<>();

  private final Projection nothing;

  CopyFromPlan(Binder binder, StoreCommand.CopyFrom copy) {
    table = binder.relation(copy.table(), StoreTable.class);
    format = copy.format();
    List<Integer> targets = InsertPlan.targets(table, copy.columns());
    width = targets.size();
    NameScope scope = NameScope.of("COPY", null, "").with(draws);
    for (int i = 0; i < table.columns().size(); i++) {
      Column column = table.columns().get(i);
      values.add(
          targets.contains(i)
              ? binder.storedFromText(targets.indexOf(i), column)
              : binder.stored(new SyntaxNode.Default(), column, scope));
    }
    nothing = Projection.returning(binder, List.of(), scope);
  }

  @Override
  public List<ResultColumn> columns() {
    return List.of();
  }

  /** With no data, it copies nothing. */
  @Override
  public CompletableFuture<StatementResult> run(Execution execution) {
    return start(execution).finish();
  }

  CopyLoader start(Execution execution) {
    return new Load(execution);
  }

  private final class Load implements CopyLoader {
    private final Execution execution;
    private final RowWriter writer;
    private final ByteWriter line = new ByteWriter();
    private final Queue<List<byte[]>> fullBatches = new ArrayDeque<>();
    private List<byte[]> batch = new ArrayList<>();
    private int batchBytes;
    private boolean skipLine = format.header();
    private boolean ended;

    /** Whether a line break here is data: inside CSV quotes, or after a backslash in text. */
    private boolean protectedByte;

    Load(Execution execution) {
      this.execution = execution;
      this.writer = new RowWriter(table, nothing, execution);
    }

    @Override
    public int columnCount() {
      return width;
    }

    @Override
    public CompletableFuture<Done> write(byte[] data, int offset, int length) {
      int start = offset;
      for (int i = offset; i < offset + length && !ended; i++) {
        byte b = data[i];
        if (b == '\n' && !protectedByte) {
          line.raw(data, start, i - start);
          start = i + 1;
          endLine();
        } else {
          protectedByte = format.csv() ? protectedByte != (b == '"') : !protectedByte && b == '\\';
        }
      }
      if (!ended) {
        line.raw(data, start, offset + length - start);
      }
      if (line.size() > MAX_LINE_BYTES + 1) {
        endLine();
      }
      return insertFullBatches();
    }

    @Override
    public CompletableFuture<StatementResult> finish() {
      if (line.size() > 0) {
        endLine();
      }
      endBatch();
      return insertFullBatches().thenApply(_ -> execution.result("COPY"));
    }

    private void endLine() {
      int length = line.size();
      byte[] text =
          Arrays.copyOf(
              line.array(), length > 0 && line.array()[length - 1] == '\r' ? length - 1 : length);
      line.truncate(0);
      ended = Arrays.equals(text, CopyLines.END_MARKER);
      if (!ended && (!skipLine || text.length > MAX_LINE_BYTES)) {
        batch.add(text);
        batchBytes += text.length;
      }
      skipLine = false;
      if (batch.size() == BATCH_LINES || batchBytes >= BATCH_BYTES) {
        endBatch();
      }
    }

    private void endBatch() {
      fullBatches.add(batch);
      batch = new ArrayList<>();
      batchBytes = 0;
    }

    private CompletableFuture<Done> insertFullBatches() {
      if (fullBatches.isEmpty()) {
        return Futures.done();
      }
      return execution.readAllIfFails(
          table,
          Futures.repeat(
              () -> {
                List<byte[]> lines = fullBatches.remove();
                return draws
                    .reserve(execution.frame, lines.size())
                    .thenCompose(_ -> writer.insert(rows(lines)))
                    .thenApply(_ -> !fullBatches.isEmpty());
              }));
    }

    private List<@Nullable Object[]> rows(List<byte[]> lines) {
      List<@Nullable Object[]> rows = new ArrayList<>(lines.size());
      for (byte[] text : lines) {
        if (text.length > MAX_LINE_BYTES) {
          throw StoreTable.tooLarge();
        }
        List<byte @Nullable []> fields = CopyLines.parse(format, text);
        if (fields.size() != width) {
          throw new SqlError(
              SqlError.BAD_COPY_DATA,
              "row %d of COPY has %d fields, and needs %d"
                  .formatted(execution.rowCount + rows.size() + 1, fields.size(), width));
        }
        execution.frame.row = fields.toArray();
        rows.add(InsertPlan.evaluate(values, execution.frame));
        table.checkNotNull(rows.getLast());
      }
      return rows;
    }
  }
}
