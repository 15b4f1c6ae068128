package reprise.postgres.result;

import com.dynatrace.hash4j.hashing.HashStream64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.model.Hashes;
import reprise.pgwire.Frame;

/** Hashes a row that comes in parts, to what {@link ResultDigest} makes of a whole one. */
final class LargeRow {
  private final HashStream64 row = Hashes.stream();
  private final HashStream64 value = Hashes.stream();
  private final List<Integer> sortColumns;
  private final @Nullable ColumnSums sums;
  private int missing;
  private int skipped;
  private long sortKey;

  /** The count of columns is read as the value of a column before the first. */
  private int column = -1;

  private int valueLeft = Short.BYTES;
  private int length;
  private int lengthBytes;

  /** A line of COPY TO counts as a row of one column, without its first {@code skipped} bytes. */
  LargeRow(Frame first, List<Integer> sortColumns, int skipped, @Nullable ColumnSums sums) {
    this.sums = sums;
    missing = first.bodyLength() + first.missingBytes();
    this.skipped = skipped;
    this.sortColumns = first.type() == 'D' ? sortColumns : List.of();
    if (first.type() == 'd') {
      row.putBytes(new ByteWriter().int16(1).int32(missing - skipped).toArray());
    }
    add(first.bytes(), first.bodyOffset(), first.bodyLength());
  }

  void add(byte[] bytes, int offset, int count) {
    int skip = Math.min(skipped, count);
    skipped -= skip;
    missing -= count;
    row.putBytes(bytes, offset + skip, count - skip);
    for (int at = offset, end = offset + count; at < end && (isSorted() || sums != null); ) {
      at += valueLeft > 0 ? addToValue(bytes, at, end - at) : addToLength(bytes[at]);
    }
  }

  boolean isComplete() {
    return missing == 0;
  }

  boolean isSorted() {
    return !sortColumns.isEmpty();
  }

  long hash() {
    return row.getAsLong();
  }

  long sortKey() {
    return sortKey;
  }

  private int addToLength(byte next) {
    length = length << Byte.SIZE | (next & 0xFF);
    if (++lengthBytes == Integer.BYTES) {
      lengthBytes = 0;
      valueLeft = Math.max(length, 0);
      endValueIfWhole();
    }
    return 1;
  }

  private int addToValue(byte[] bytes, int offset, int available) {
    int used = Math.min(valueLeft, available);
    value.putBytes(bytes, offset, used);
    valueLeft -= used;
    endValueIfWhole();
    return used;
  }

  private void endValueIfWhole() {
    if (valueLeft == 0) {
      long hash = length < 0 ? -1 : value.getAsLong();
      if (sortColumns.contains(column)) {
        sortKey = Hashes.of(sortKey, hash);
      }
      if (sums != null && column >= 0) {
        sums.add(column, hash);
      }
      value.reset();
      column++;
    }
  }
}
