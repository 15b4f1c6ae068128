package reprise.postgres.result;

import java.util.List;
import java.util.Set;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.OutcomeBuilder;
import reprise.pgwire.Frame;

/**
 * A result's rows with only their integers and UUIDs, and nulls for the rest. They tell which rows
 * a batch has locked, if its sample cannot hold them all.
 */
public final class KeyCells {
  private static final Set<Integer> TYPES = Set.of(20, 21, 23, 2950);
  private static final int MAX_BYTES = 128 << 10;

  private final List<Integer> types;
  private final ByteWriter rows = new ByteWriter(0);
  private long wholeBytes;
  private boolean lacksSome;

  public KeyCells(List<Integer> types) {
    this.types = types;
  }

  /** Takes a row, and ignores other messages. */
  public void add(Frame frame) {
    if (frame.type() != 'D') {
      return;
    }
    wholeBytes += frame.bodyLength();
    lacksSome |= frame.missingBytes() > 0 || rows.size() > MAX_BYTES;
    if (lacksSome) {
      return;
    }
    ByteReader in = frame.body();
    int count = in.int16();
    rows.int16(count);
    for (int column = 0; column < count; column++) {
      int length = in.int32();
      int start = in.skip(Math.max(length, 0));
      if (length >= 0 && column < types.size() && TYPES.contains(types.get(column))) {
        rows.int32(length).raw(frame.bytes(), start, length);
      } else {
        rows.int32(-1);
      }
    }
  }

  /** In the form of a sample. None if the sample has all rows, or these do not. */
  public byte[] toArray() {
    return lacksSome || wholeBytes <= OutcomeBuilder.SAMPLE_BYTES ? RowOrder.NONE : rows.toArray();
  }
}
