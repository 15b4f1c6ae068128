package reprise.store.backend;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.pgtypes.SqlError;
import reprise.pgwire.Frame;
import reprise.store.sql.table.Memory;

/** A client's message that arrives in parts. It is read to its end and dropped if it cannot fit. */
final class LargeMessage {
  /** Smaller messages come whole, and are not counted. */
  static final int FROM_BYTES = 64 << 10;

  /** The bytes, and what they are decoded to. */
  private static final int COPIES = 2;

  /** Parsing makes these besides, but only for one message at a time. */
  private static final int PASSING_COPIES = 4;

  final char type;

  private final Memory.Share memory;
  private final List<byte[]> parts = new ArrayList<>();
  private final int size;
  private int received;
  private long held;
  private @Nullable SqlError refusal;

  /** {@code first} is the part with the header, which must be added like the others. */
  LargeMessage(Frame first, Memory.Share memory) {
    this.memory = memory;
    type = first.type();
    size = first.length() + first.missingBytes();
  }

  /** Returns whether it was the last. */
  boolean add(Frame part) {
    received += part.length();
    if (refusal == null) {
      try {
        memory.reserve((long) COPIES * part.length());
        held += (long) COPIES * part.length();
        parts.add(part.copy().bytes());
      } catch (SqlError noRoom) {
        refusal = noRoom;
        release();
      }
    }
    return received == size;
  }

  /** Throws if there was no room for it. */
  Frame whole() {
    if (refusal != null) {
      throw refusal;
    }
    memory.reserve((long) PASSING_COPIES * size);
    memory.giveBack((long) PASSING_COPIES * size);
    var whole = new ByteWriter(size);
    parts.forEach(whole::raw);
    parts.clear();
    return new Frame(whole.array(), 0, size);
  }

  /** Call it once the message is answered. */
  void release() {
    parts.clear();
    memory.giveBack(held);
    held = 0;
  }
}
