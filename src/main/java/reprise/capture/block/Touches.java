package reprise.capture.block;

import java.util.Arrays;
import java.util.List;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Touch;

/**
 * A cursor over encoded touches, which allocates nothing. A request's touches are a count and then,
 * for each, a number that holds its table's index, mode and shape, and the bounds that it needs.
 */
public final class Touches {
  private static final Touch.Mode[] MODES = Touch.Mode.values();
  private static final int POINT = 0;
  private static final int RANGE = 1;
  private static final int WHOLE = 2;

  public Touch.Mode mode = Touch.Mode.READ;
  public int table;
  public long low;
  public long high;

  public static void write(Touch.Mode mode, int table, long low, long high, ByteWriter out) {
    int shape =
        low == high ? POINT : low == Long.MIN_VALUE && high == Long.MAX_VALUE ? WHOLE : RANGE;
    out.varint((long) table << 4 | mode.ordinal() << 2 | shape);
    if (shape != WHOLE) {
      out.signed(low);
    }
    if (shape == RANGE) {
      out.varint(high - low);
    }
  }

  /** Reads one touch into the fields. */
  public void read(ByteReader in) {
    int head = in.smallVarint();
    table = head >> 4;
    mode = MODES[head >> 2 & 3];
    int shape = head & 3;
    low = shape == WHOLE ? Long.MIN_VALUE : in.signed();
    high = shape == WHOLE ? Long.MAX_VALUE : shape == RANGE ? low + in.varint() : low;
  }

  /** Passes over one request's count and touches, and returns the count. */
  public int skipAll(ByteReader in) {
    int count = in.count();
    for (int i = 0; i < count; i++) {
      read(in);
    }
    return count;
  }

  /** Reads {@code count} touches as objects. */
  public List<Touch> readAll(ByteReader in, int count, List<String> tables) {
    var touches = new Touch[count];
    for (int i = 0; i < count; i++) {
      read(in);
      touches[i] = new Touch(mode, tables.get(table), low, high);
    }
    return count == 0 ? List.of() : Arrays.asList(touches);
  }
}
