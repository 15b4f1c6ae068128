package reprise.runtime;

import java.util.function.Consumer;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;

/** Length-prefixed messages over a link. */
final class Frames implements Link.Receiver {
  private static final int MAX_BYTES = 256 << 20;

  /** No share counts the two buffers that each link keeps between messages, so they are small. */
  private static final int HEAP_PER_KEPT_BYTE = 1024;

  /** For the start of the next frame, which may come in one read with the end of this one. */
  private static final int SLACK_BYTES = 256 << 10;

  private final Link link;
  private final int keptBytes;
  private final boolean answers;
  private final Consumer<ByteReader> onFrame;
  private final Runnable onClosed;
  private ByteWriter partial = new ByteWriter(0);
  private ByteWriter outgoing = new ByteWriter();
  private boolean broken;
  private boolean heldBack;

  /**
   * An end that {@code answers} takes no message while its peer is behind in reading. Otherwise the
   * answers to a paused peer would pile up.
   */
  Frames(Env env, Link link, boolean answers, Consumer<ByteReader> onFrame, Runnable onClosed) {
    this.keptBytes = Math.clamp(env.heapBytes() / HEAP_PER_KEPT_BYTE, SLACK_BYTES, 4 << 20);
    this.answers = answers;
    this.link = link;
    this.onFrame = onFrame;
    this.onClosed = onClosed;
  }

  static boolean fits(int bodyBytes) {
    return bodyBytes <= MAX_BYTES - Integer.BYTES;
  }

  static Failure tooLarge() {
    return Failure.badInput(
        "a message between nodes is over the limit of " + (MAX_BYTES >> 20) + " MiB");
  }

  void send(Consumer<ByteWriter> body) {
    outgoing.truncate(0);
    body.accept(outgoing.int32(0));
    if (!fits(outgoing.size() - Integer.BYTES)) {
      outgoing = new ByteWriter();
      throw tooLarge();
    }
    outgoing.setInt32(0, outgoing.size() - Integer.BYTES);
    link.send(outgoing.array(), 0, outgoing.size());
    if (outgoing.array().length > keptBytes) {
      outgoing = new ByteWriter();
    }
  }

  @Override
  public void received(byte[] bytes, int offset, int length) {
    if (partial.size() == 0) {
      int used = deliver(bytes, offset, length);
      partial.raw(bytes, offset + used, length - used);
      return;
    }
    if (partial.size() >= Integer.BYTES && !broken) {
      // A buffer that grew by doubling would take up to three times a large frame's size.
      int size = new ByteReader(partial.array()).int32();
      if (size > keptBytes && size <= MAX_BYTES && size > partial.array().length) {
        partial.reserve(size - partial.size() + SLACK_BYTES);
      }
    }
    partial.raw(bytes, offset, length);
    deliverBuffered();
  }

  @Override
  public void drained() {
    if (heldBack) {
      heldBack = false;
      deliverBuffered();
      link.reading(!heldBack);
    }
  }

  private void deliverBuffered() {
    byte[] buffered = partial.array();
    int used = deliver(buffered, 0, partial.size());
    if (used > 0) {
      int left = partial.size() - used;
      if (buffered.length > keptBytes) {
        partial = new ByteWriter(left);
      }
      partial.truncate(0);
      partial.raw(buffered, used, left);
    }
  }

  /** Hands over whole frames, and returns the bytes used. */
  private int deliver(byte[] bytes, int offset, int length) {
    var in = new ByteReader(bytes, offset, length);
    int used = 0;
    while (!broken && in.remaining() >= Integer.BYTES) {
      int size = in.int32();
      if (size < 0 || size > MAX_BYTES) {
        broken = true;
        link.close();
      } else if (size > in.remaining()) {
        break;
      } else if (answers && !link.writable()) {
        heldBack = true;
        link.reading(false);
        break;
      } else {
        onFrame.accept(new ByteReader(bytes, in.skip(size), size));
        used = in.position() - offset;
      }
    }
    return broken ? length : used;
  }

  @Override
  public void closed() {
    onClosed.run();
  }
}
