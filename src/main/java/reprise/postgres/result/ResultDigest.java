package reprise.postgres.result;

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
  private static final int BINARY_HEADER_BYTES = 19;

  private final OutcomeBuilder rows = new OutcomeBuilder();
  private final List<Integer> sortColumns;
  private final @Nullable RowOrder order;
  private @Nullable LargeRow large;
  private boolean sumsColumns;

  /** Begun once the rows outgrow the sample. */
  private @Nullable ColumnSums sums;

  private @Nullable KeyCells keys;
  private long rowBytes;
  private boolean binaryCopy;
  private long header;
  private long rowCount;
  private long orderHash;

  /** {@code listsRows} is true if a {@link RowOrder} is wanted. */
  public ResultDigest(List<Integer> sortColumns, boolean listsRows) {
    this.sortColumns = sortColumns;
    order = listsRows ? new RowOrder() : null;
  }

  /** Has it keep {@link #columnSums}. Call it before the first row. */
  public void sumColumns() {
    sumsColumns = true;
  }

  /** Has it keep {@link #keyCells}, given its columns' types. Call it before the first row. */
  public void keepKeys(List<Integer> types) {
    keys = new KeyCells(types);
  }

  /** The {@link KeyCells} so far. */
  public byte[] keyCells() {
    return keys == null ? RowOrder.NONE : keys.toArray();
  }

  /** The outcome that an ErrorResponse stands for. */
  public static Outcome failure(Frame error, long micros) {
    var report = (Backend.Report) Backend.parse(error);
    return OutcomeBuilder.failed(report.sqlState(), report.message(), micros)
        .withDigest(NoticeDigest.ofError(report));
  }

  /** Takes a row, a line of COPY TO or the command's tag, and ignores other messages. */
  public void add(Frame frame) {
    if (keys != null) {
      keys.add(frame);
    }
    ColumnSums wanted = sumsColumns && frame.type() == 'D' ? sumsFor(frame) : null;
    if (frame.missingBytes() > 0) {
      int skipped = binaryCopy && rowCount == 0 ? BINARY_HEADER_BYTES : 0;
      large = new LargeRow(frame, sortColumns, skipped, wanted);
      return;
    }
    switch (frame.type()) {
      case 'D' -> {
        count(rows.row(frame.bytes(), frame.bodyOffset(), frame.bodyLength()));
        if (!sortColumns.isEmpty()) {
          rows.sortKey(sortKey(frame));
        }
        if (wanted != null) {
          wanted.addRow(frame.body());
        }
      }
      case 'H' -> binaryCopy = frame.body().bool();
      case 'd' -> {
        ByteWriter row = lineAsRow(frame, 0);
        if (binaryCopy && rowCount == 0) {
          // The header comes with whichever row is first.
          ByteWriter bare = lineAsRow(frame, BINARY_HEADER_BYTES);
          header = Hashes.of(row.array(), 0, row.size()) - Hashes.of(bare.array(), 0, bare.size());
          row = bare;
        }
        count(rows.row(row.array(), 0, row.size()));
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

  /** Takes a later part of a row or line, if its first part was added. */
  public void addRest(Frame part) {
    if (large == null) {
      return;
    }
    large.add(part.bytes(), part.offset(), part.length());
    if (large.isComplete()) {
      rows.largeRow(large.hash());
      count(large.hash());
      if (large.isSorted()) {
        rows.sortKey(large.sortKey());
      }
      large = null;
    }
  }

  /** The outcome so far. */
  public Outcome outcome(long micros) {
    Outcome whole = rows.succeeded(rowCount, micros);
    return new Outcome("", rowCount, whole.digest(), PasswordHashes.masked(whole.sample()), micros);
  }

  /** As {@link #outcome}, given one from release 0.1.0, which digested binary COPY's header too. */
  public Outcome outcomeBeside(Outcome captured, long micros) {
    Outcome outcome = outcome(micros);
    return outcome.digest() + header == captured.digest() && header != 0
        ? outcome.withDigest(captured.digest())
        : outcome;
  }

  private static ByteWriter lineAsRow(Frame line, int skipped) {
    int length = line.bodyLength() - skipped;
    return new ByteWriter(length + 6)
        .int16(1)
        .int32(length)
        .raw(line.bytes(), line.bodyOffset() + skipped, length);
  }

  /** The {@link ColumnSums} so far, or none if the sample has all the rows. */
  public byte[] columnSums() {
    return sums == null ? RowOrder.NONE : sums.toArray();
  }

  /** Whether it differs from a result that has those sums, in the columns that are in no doubt. */
  public boolean differsFrom(byte[] columnSums, List<Integer> doubted) {
    return columnSums.length > 0
        && ColumnSums.differ(columnSums, (sums == null ? sumsOfSample() : sums).toArray(), doubted);
  }

  /** Those to add a row to, if the sample cannot hold it. */
  private @Nullable ColumnSums sumsFor(Frame row) {
    rowBytes += row.bodyLength();
    if (sums == null && (rowBytes > OutcomeBuilder.SAMPLE_BYTES || row.missingBytes() > 0)) {
      sums = sumsOfSample();
    }
    return sums;
  }

  private ColumnSums sumsOfSample() {
    var found = new ColumnSums();
    for (var sample = new ByteReader(rows.succeeded(0, 0).sample()); sample.hasMore(); ) {
      found.addRow(sample);
    }
    return found;
  }

  /** The {@link RowOrder} so far. */
  public byte[] rowOrder() {
    return order == null ? RowOrder.NONE : order.toArray();
  }

  /** A hash of the rows so far that depends on their order, or 0 if they have only one. */
  public long orderHash() {
    return rowCount < 2 ? 0 : orderHash;
  }

  private void count(long hash) {
    rowCount++;
    orderHash = Hashes.of(orderHash, hash);
    if (order != null) {
      order.add(hash);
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
