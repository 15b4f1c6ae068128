package reprise.store.backend.serve;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.pgtypes.SqlError;
import reprise.pgwire.Frame;
import reprise.sqltext.Lexer;
import reprise.store.sql.table.Memory;

/**
 * A client's message that may arrive in parts. It is read to its end and dropped if it cannot fit.
 */
final class LargeMessage {
  /** Smaller messages come whole. */
  static final int IN_PARTS_FROM_BYTES = 64 << 10;

  /** The bytes, and what they are decoded to. */
  private static final int COPIES = 2;

  /** Parsing makes these besides, but only for one message at a time. */
  private static final int PASSING_COPIES = 4;

  /** About what a token of SQL takes with its part of the parse tree, the plan and the values. */
  private static final int TOKEN_BYTES = 128;

  private static final int HEADER_BYTES = 5;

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

  /** Whether a message that came whole is counted. A COPY takes one piece at a time. */
  static boolean isLarge(Frame whole) {
    return whole.length() > Memory.ALWAYS_BYTES && whole.type() != ClientConnection.COPY_DATA;
  }

  /** Returns whether it was the last. */
  boolean add(Frame part) {
    received += part.length();
    if (refusal == null) {
      try {
        hold((long) COPIES * part.length());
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
    if (type == 'Q' || type == 'P') {
      hold(TOKEN_BYTES * tokens(whole.array()));
    }
    return new Frame(whole.array(), 0, size);
  }

  /** Every byte beyond ASCII is part of a word or a string, so the encoding does not matter. */
  private long tokens(byte[] message) {
    String body = new String(message, HEADER_BYTES, size - HEADER_BYTES, ISO_8859_1);
    long[] count = {0};
    Lexer.forEach(type == 'P' ? body.substring(body.indexOf(0) + 1) : body, _ -> count[0]++);
    return count[0];
  }

  private void hold(long bytes) {
    memory.reserve(bytes);
    held += bytes;
  }

  /** Call it once the message is answered. */
  void release() {
    parts.clear();
    memory.giveBack(held);
    held = 0;
  }
}
