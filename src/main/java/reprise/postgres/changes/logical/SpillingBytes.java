package reprise.postgres.changes.logical;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/** A list of byte strings in {@link SpillSpace}, which only grows. */
final class SpillingBytes {
  private static final long FIRST_BYTES = 1 << 16;
  private static final long MOST_BYTES = 64 << 20;

  private final List<MemorySegment> pieces =
      new ArrayList<>(List.of(SpillSpace.allocate(FIRST_BYTES)));
  private long used;

  /** Gives its address, which is above all earlier ones. */
  long add(ByteWriter bytes) {
    long size = Integer.BYTES + (long) bytes.size();
    while (used + size > pieces.getLast().byteSize()) {
      long doubled = 2 * pieces.getLast().byteSize();
      pieces.add(SpillSpace.allocate(Math.min(doubled, Math.max(size, MOST_BYTES))));
      used = 0;
    }
    MemorySegment piece = pieces.getLast();
    piece.set(JAVA_INT_UNALIGNED, used, bytes.size());
    MemorySegment.copy(bytes.array(), 0, piece, JAVA_BYTE, used + Integer.BYTES, bytes.size());
    long address = ((long) (pieces.size() - 1) << Integer.SIZE) | used;
    used += size;
    return address;
  }

  ByteReader get(long address) {
    MemorySegment piece = pieces.get((int) (address >> Integer.SIZE));
    long at = Integer.toUnsignedLong((int) address);
    int size = piece.get(JAVA_INT_UNALIGNED, at);
    return new ByteReader(piece.asSlice(at + Integer.BYTES, size).toArray(JAVA_BYTE));
  }
}
