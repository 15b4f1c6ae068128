package reprise.postgres.gateway.wire;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.pgwire.Backend;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;

/**
 * A client's messages that have not gone to the server yet. One that is too large to hold comes in
 * parts, and each part of a COPY's data becomes a message of its own.
 */
public final class UnsentMessages {
  private static final int MAX_BYTES = 64 << 10;

  /** What follows a Bind, past one Describe. */
  public enum Sequel {
    UNKNOWN,
    ITS_EXECUTE,
    OTHER
  }

  private final ArrayDeque<Frame> frames = new ArrayDeque<>();
  private int bytes;

  /** Of the large message that is arriving, and of the one that is leaving. */
  private int unreceived;

  private int unsent;
  private boolean copyData;

  public void add(Frame frame) {
    int from = frame.offset();
    if (unreceived > 0) {
      unreceived -= frame.length();
    } else {
      unreceived = frame.missingBytes();
      copyData = unreceived > 0 && frame.type() == 'd';
      from = frame.bodyOffset();
    }
    Frame kept =
        copyData
            ? OutgoingMessage.frameOf(
                new Backend.CopyData(
                    Arrays.copyOfRange(frame.bytes(), from, frame.offset() + frame.length())))
            : frame.copy();
    keep(kept);
  }

  /** Takes a frame whose array nobody will change. */
  public void keep(Frame frame) {
    frames.addLast(frame);
    bytes += frame.length();
  }

  /** Whether this, the latest from the client, is a whole message with nothing ahead of it. */
  public boolean mayBeBypassedBy(Frame frame) {
    return frames.isEmpty() && !isCutShort() && frame.missingBytes() == 0;
  }

  public @Nullable Frame peek() {
    return frames.peekFirst();
  }

  /** Ask if the next to leave is a Bind, or none is waiting. */
  public Sequel afterBind() {
    Iterator<Frame> later = frames.iterator();
    Frame bind = later.hasNext() ? later.next() : null;
    for (boolean first = true; bind != null && later.hasNext(); first = false) {
      Frame next = later.next();
      if (next.missingBytes() > 0) {
        return Sequel.OTHER;
      }
      if (!first || next.type() != 'D') {
        return next.type() == 'E' && haveOnePortal(bind, next) ? Sequel.ITS_EXECUTE : Sequel.OTHER;
      }
    }
    return Sequel.UNKNOWN;
  }

  public Frame remove() {
    Frame next = frames.removeFirst();
    bytes -= next.length();
    unsent = unsent > 0 ? unsent - next.length() : next.missingBytes();
    return next;
  }

  /** Whether the next to leave is a later part of a large message. */
  public boolean isAmidMessage() {
    return unsent > 0;
  }

  /** Whether the client has sent only a part of its last message. */
  public boolean isCutShort() {
    return unreceived > 0;
  }

  public boolean isEmpty() {
    return frames.isEmpty();
  }

  /** A Bind of any size may wait for what follows it. */
  public boolean isFull() {
    return bytes > MAX_BYTES && !(beginsWithBind() && afterBind() == Sequel.UNKNOWN);
  }

  public void clear() {
    frames.clear();
  }

  private boolean beginsWithBind() {
    Frame first = peek();
    return first != null && !isAmidMessage() && first.type() == 'B' && first.missingBytes() == 0;
  }

  private static boolean haveOnePortal(Frame bind, Frame execute) {
    try {
      return Fields.name(bind.body()).equals(Fields.name(execute.body()));
    } catch (Failure malformed) {
      return false;
    }
  }
}
