package reprise.postgres.gateway.wire;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.pgwire.Frame;
import reprise.pgwire.Wire;
import reprise.postgres.connection.Pipe;

/**
 * Keeps a server's large messages from filling the heap. A client's row passes in parts, as it
 * arrives. Any other message is gathered, since the gateway must read it. A large error or notice
 * does both, and the gateway reads a copy that is cut, unless it is recorded and the {@link
 * MemoryBudget} has room for it.
 */
public final class LargeReplies {
  /** A larger message comes in parts. */
  public static final int WHOLE_BYTES = 256 << 10;

  /** An error or a notice may quote a value of any size. Each field of the copy is cut here. */
  private static final int MAX_FIELD_BYTES = 16 << 20;

  /** The same, for one that has no room. */
  private static final int SHORT_FIELD_BYTES = 16 << 10;

  /** The message, its text, that of its digest, and what waits for the client. */
  private static final int COPIES = 4;

  private final Pipe pipe;
  private final Wire client;
  private final MemoryBudget budget;
  private final BooleanSupplier recorded;
  private final Consumer<Frame> next;
  private final Runnable cut;
  private @Nullable ByteWriter gathered;
  private int missing;
  private boolean report;
  private boolean passing;
  private int fieldBytes;
  private int fieldLimit;
  private long charged;
  private boolean cutting;

  /** {@code next} gets each whole message, and the first part of a row. */
  public LargeReplies(
      Pipe pipe,
      Wire client,
      MemoryBudget budget,
      BooleanSupplier recorded,
      Consumer<Frame> next,
      Runnable cut) {
    this.budget = budget;
    this.recorded = recorded;
    this.pipe = pipe;
    this.client = client;
    this.next = next;
    this.cut = cut;
  }

  /** Takes a message from the server, or a part of one. */
  public void take(Frame frame) {
    if (missing == 0) {
      begin(frame);
      return;
    }
    missing -= frame.length();
    if (gathered != null) {
      pass(frame);
      gather(gathered, frame.bytes(), frame.offset(), frame.length());
    } else {
      pipe.receivedRest(frame);
      client.forward(frame);
    }
  }

  /** The client has caught up. */
  public void release() {
    if (gathered == null) {
      budget.giveBack(charged);
      charged = 0;
    }
  }

  /** The server sends no more. */
  public void end() {
    gathered = null;
    release();
  }

  private boolean findsRoom(int size) {
    long cost = (long) COPIES * Math.min(size, 2 * MAX_FIELD_BYTES);
    boolean found = recorded.getAsBoolean() && budget.take(cost);
    charged += found ? cost : 0;
    return found;
  }

  private void begin(Frame first) {
    missing = first.missingBytes();
    if (missing == 0 || ("DdV".indexOf(first.type()) >= 0 && !pipe.awaitsOwnReply())) {
      next.accept(first);
      return;
    }
    report = first.type() == 'E' || first.type() == 'N';
    int size = first.length() + missing;
    boolean hasRoom = report && findsRoom(size);
    fieldLimit = hasRoom ? MAX_FIELD_BYTES : SHORT_FIELD_BYTES;
    passing =
        report
            && size > fieldLimit
            && !(first.type() == 'N' ? pipe.mutesNotices() : pipe.awaitsOwnReply());
    pass(first);
    gathered =
        new ByteWriter(report ? Math.min(size, fieldLimit) : size).int8(first.type()).int32(0);
    gather(gathered, first.bytes(), first.bodyOffset(), first.bodyLength());
  }

  private void gather(ByteWriter out, byte[] bytes, int offset, int length) {
    for (int i = offset; i < offset + length; i++) {
      if (!report || keeps(bytes[i])) {
        out.int8(bytes[i]);
      }
    }
    if (missing == 0) {
      gathered = null;
      out.setInt32(1, out.size() - 1);
      var copy = new Frame(out.array(), 0, out.size());
      if (passing) {
        client.withoutRepeating(copy.type(), () -> next.accept(copy));
      } else {
        next.accept(copy);
      }
      if (client.writable()) {
        release();
      }
    }
  }

  private void pass(Frame part) {
    if (passing) {
      client.forward(part);
    }
  }

  /** The cut falls between two characters of UTF-8. */
  private boolean keeps(byte value) {
    if (value == 0) {
      fieldBytes = 0;
      cutting = false;
    } else if (!cutting && ++fieldBytes > fieldLimit) {
      cutting = (value & 0xC0) != 0x80 || fieldBytes > fieldLimit + 3;
      cut.run();
    }
    return !cutting;
  }
}
