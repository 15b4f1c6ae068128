package reprise.postgres.server;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Hashes;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.pgwire.Backend;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;

/** Turns a statement's replies into an outcome as they stream past, alike on both sides. */
public final class ResultDigest {
  private final OutcomeBuilder rows = new OutcomeBuilder();
  private final List<Integer> sortColumns;
  private final @Nullable RowOrder order;
  private long rowCount;

  /** {@code listsRows} is true if the sort columns alone do not show the order. */
  public ResultDigest(List<Integer> sortColumns, boolean listsRows) {
    this.sortColumns = sortColumns;
    order = listsRows ? new RowOrder() : null;
  }

  /** The outcome that an ErrorResponse stands for. */
  public static Outcome failure(Frame error, long micros) {
    var report = (Backend.Report) Backend.parse(error);
    return OutcomeBuilder.failed(report.sqlState(), report.message(), micros);
  }

  /** Takes a row, a line of COPY TO or the command's tag, and ignores other messages. */
  public void add(Frame frame) {
    switch (frame.type()) {
      case 'D' -> {
        count(frame);
        rows.row(frame.bytes(), frame.bodyOffset(), frame.bodyLength());
        if (!sortColumns.isEmpty()) {
          rows.sortKey(sortKey(frame));
        }
      }
      case 'd' -> {
        count(frame);
        var row = new ByteWriter(frame.length() + 1).int16(1).int32(frame.bodyLength());
        row.raw(frame.bytes(), frame.bodyOffset(), frame.bodyLength());
        rows.row(row.array(), 0, row.size());
      }
      case 'C' -> {
        String tag = Fields.string(frame.body());
        if (rowCount == 0 && !tag.isEmpty() && Character.isDigit(tag.charAt(tag.length() - 1))) {
          rowCount = Long.parseLong(tag.substring(tag.lastIndexOf(' ') + 1));
        }
      }
      default -> {}
    }
  }

  /** The outcome so far. */
  public Outcome outcome(long micros) {
    return rows.succeeded(rowCount, micros);
  }

  /** The {@link RowOrder} so far. */
  public byte[] rowOrder() {
    return order == null ? RowOrder.NONE : order.toArray();
  }

  private void count(Frame row) {
    rowCount++;
    if (order != null) {
      order.add(Hashes.of(row.bytes(), row.bodyOffset(), row.bodyLength()));
    }
  }

  private long sortKey(Frame frame) {
    ByteReader in = frame.body();
    long key = 0;
    for (int column = 0, count = in.int16(); column < count; column++) {
      int length = in.int32();
      int start = in.skip(Math.max(length, 0));
      if (sortColumns.contains(column)) {
        key = Hashes.of(key, length < 0 ? -1 : Hashes.of(frame.bytes(), start, length));
      }
    }
    return key;
  }
}
