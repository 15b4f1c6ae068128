package reprise.postgres.analysis.generated;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Hashes;
import reprise.postgres.changes.logical.SpillSpace;
import reprise.postgres.changes.logical.SpillingMap;

/**
 * Rows of text, found by a number that several may share. They take no heap, since a capture may
 * have written millions in each of its tables. Several threads may read it once it is filled.
 */
final class StoredRows {
  /** One number's rows must fit the heap. */
  private static final int MOST_WITH_A_NUMBER = 2_000_000;

  private static final long NONE = -1;
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** By number, the offset of its latest row. */
  private final SpillingMap latest = new SpillingMap();

  /** Each row follows the offset of the one before with its number, and its own length. */
  private MemorySegment bytes = SpillSpace.allocate(1024);

  private long size;

  void add(long number, List<String> row) {
    byte[] encoded = new ByteWriter().list(row, Codec.STRING).toArray();
    while (size + HEADER_BYTES + encoded.length > bytes.byteSize()) {
      bytes = SpillSpace.allocate(2 * bytes.byteSize()).copyFrom(bytes);
    }
    bytes.set(JAVA_LONG_UNALIGNED, size, latestWith(number));
    bytes.set(JAVA_INT_UNALIGNED, size + Long.BYTES, encoded.length);
    MemorySegment.copy(encoded, 0, bytes, JAVA_BYTE, size + HEADER_BYTES, encoded.length);
    latest.put(Hashes.of(number, 0), number, size);
    size += HEADER_BYTES + encoded.length;
  }

  /** In the order in which they were added. None if there are too many. */
  List<List<String>> withNumber(long number) {
    var rows = new ArrayList<List<String>>(1);
    for (long at = latestWith(number); at != NONE; at = bytes.get(JAVA_LONG_UNALIGNED, at)) {
      if (rows.size() == MOST_WITH_A_NUMBER) {
        return List.of();
      }
      int length = bytes.get(JAVA_INT_UNALIGNED, at + Long.BYTES);
      rows.add(
          new ByteReader(bytes.asSlice(at + HEADER_BYTES, length).toArray(JAVA_BYTE))
              .list(Codec.STRING));
    }
    return rows.reversed();
  }

  private long latestWith(long number) {
    return latest.get(Hashes.of(number, 0), number, NONE);
  }
}
