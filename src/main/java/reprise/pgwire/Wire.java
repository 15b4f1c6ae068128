package reprise.pgwire;

import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.runtime.Link;

/** A link that carries PostgreSQL messages, to a client or to a server. */
public final class Wire {
  /** The largest message, and so the largest statement, parameter list or row. */
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  /** The limit until a client has shown who it is. */
  public static final int MAX_STARTUP_BYTES = 10_000;

  /** The first byte of TLS. No start-up packet is long enough to begin with it. */
  private static final byte TLS_HANDSHAKE = 0x16;

  private static final int KEPT_BUFFER_BYTES = 16 << 10;

  /** While paused, reading goes on up to this, which spares most pauses two system calls. */
  private static final int READ_AHEAD_BYTES = 64 << 10;

  /** The size of a server's output buffer, and the messages for which it sends that at once. */
  private static final int SERVER_BUFFER_BYTES = 8 << 10;

  private static final String FLUSHED_BY_SERVERS = "ENG";

  /** Takes a wire's input. */
  public interface Handler {
    /** A {@link Failure} thrown from here comes back through {@link #violated}. */
    void message(Frame frame);

    /** The peer broke the protocol or a limit. Nothing more is read, and the wire closes next. */
    void violated(String why);

    default void drained() {}

    /** Whether messages that are waiting when the peer closes are delivered, paused or not. */
    default boolean wantsRest() {
      return false;
    }

    /**
     * After {@link #allowHalfClose}, follows the last message for a handler that wants the rest.
     */
    default void inputEnded() {}

    /** Called once, whichever side closed, and even while paused. */
    void closed();
  }

  private final Link link;
  private final Outbox outbox;
  private Handler handler;
  private @Nullable Consumer<Startup> startup;
  private @Nullable Consumer<Boolean> tlsAnswer;
  private byte[] tlsGreeting = new byte[0];
  private ByteWriter unread = new ByteWriter(0);
  private int unreadFrom;
  private ByteWriter outgoing = new ByteWriter();
  private @Nullable ByteWriter buffered;
  private int limit = MAX_MESSAGE_BYTES;
  private int limitInParts;
  private int missingBytes;
  private long undelivered;
  private char sentAlready;
  private boolean endUntold;
  private boolean peerDone;
  private boolean paused;
  private boolean reading = true;
  private boolean delivering;
  private boolean ending;
  private boolean closed;

  /** Nothing is delivered before {@link #start}. */
  public Wire(Link link, Handler handler) {
    this.link = link;
    this.handler = handler;
    outbox = new Outbox(link, this::fail);
  }

  public void start() {
    link.receive(new Input());
  }

  /** Passes all later input to another handler. */
  public void handTo(Handler next) {
    handler = next;
  }

  /** Reads the next packet as a start-up packet. */
  public void expectStartup(Consumer<Startup> receiver) {
    startup = receiver;
  }

  /** Asks a server for TLS, and passes on whether it agreed. */
  public void requestTls(Consumer<Boolean> answer) {
    tlsAnswer = answer;
    send(Startup.Encrypt.TLS);
  }

  /** Completes with the handshake. */
  public CompletableFuture<Done> startTls(SSLEngine engine) {
    return link.startTls(engine, tlsGreeting);
  }

  /** As {@link Link#moveTo}. The wire must be paused. */
  public void moveTo(Env loop, Runnable arrived) {
    link.moveTo(loop, arrived);
  }

  /** Sets the size of the largest message that the peer may send. */
  public void limit(int bytes) {
    limit = bytes;
  }

  /**
   * Takes larger messages too, up to this size, and hands each over in parts as it arrives. The
   * first part has the header, and the others are bare bytes.
   */
  public void limitInParts(int bytes) {
    limitInParts = bytes;
  }

  /** As {@link Link#allowHalfClose}. */
  public void allowHalfClose() {
    link.allowHalfClose();
  }

  /** As {@link Link#shutdownOutput}. */
  public void shutdownOutput() {
    link.shutdownOutput();
  }

  /**
   * Keeps forwarded messages back for as long as a server would, until the next {@link
   * #send(Message)}. A client that has a first result may block until it has the rest.
   */
  public void bufferAsAServer() {
    buffered = buffered == null ? new ByteWriter() : buffered;
  }

  public void send(Message message) {
    sendBuffered();
    buffered = null;
    outgoing.truncate(0);
    message.writeTo(outgoing);
    noteIfLeft((char) outgoing.array()[0], outgoing.size());
    outbox.send(outgoing.array(), 0, outgoing.size());
    if (outgoing.size() > KEPT_BUFFER_BYTES) {
      outgoing = new ByteWriter();
    }
  }

  /** Sends a message whose body is already encoded. */
  public void send(char type, byte[] body, int offset, int length) {
    outgoing.truncate(0);
    outgoing.int8(type).int32(length + Integer.BYTES);
    outbox.send(outgoing.array(), 0, outgoing.size());
    outbox.send(body, offset, length);
  }

  /**
   * Sends a message that is fetched once the peer has room for it. Later messages wait behind it.
   * If it cannot be had, the handler hears of a violation.
   */
  public void sendFetched(Supplier<CompletableFuture<Message>> fetch) {
    outbox.sendFetched(
        () ->
            fetch
                .get()
                .thenApply(
                    message -> {
                      var out = new ByteWriter();
                      message.writeTo(out);
                      return out.toArray();
                    }));
  }

  /** Passes a message on as it is. */
  public void forward(Frame frame) {
    noteIfLeft(frame.type(), frame.length());
    if (sentAlready != 0 && frame.type() == sentAlready) {
      return;
    }
    if (buffered != null
        && buffered.size() + frame.length() < SERVER_BUFFER_BYTES
        && FLUSHED_BY_SERVERS.indexOf(frame.type()) < 0) {
      buffered.raw(frame.bytes(), frame.offset(), frame.length());
    } else {
      sendBuffered();
      outbox.send(frame.bytes(), frame.offset(), frame.length());
    }
  }

  /** Runs the work, and drops what it forwards of this type, which the peer has got already. */
  public void withoutRepeating(char type, Runnable work) {
    sentAlready = type;
    try {
      work.run();
    } finally {
      sentAlready = 0;
    }
  }

  /** Sends whole messages that were built ahead, or the one-byte answer to a request to encrypt. */
  public void sendRaw(byte[] bytes) {
    outbox.send(bytes, 0, bytes.length);
  }

  /** False while the peer is behind. {@link Handler#drained} tells when it has caught up. */
  public boolean writable() {
    return link.writable();
  }

  /** As {@link Link#limitUnsent}. */
  public void limitUnsent(int bytes) {
    link.limitUnsent(bytes);
  }

  public boolean isLoopback() {
    return link.isLoopback();
  }

  /** As {@link Link#peerAddress}. */
  public Optional<Address> peerAddress() {
    return link.peerAddress();
  }

  /** Whether a server's write would have failed by now, with what this wire has been given. */
  public boolean hasFailedToFlush() {
    return closed && undelivered >= SERVER_BUFFER_BYTES;
  }

  private void noteIfLeft(char type, int bytes) {
    if (closed || peerDone) {
      undelivered +=
          type == 'Z' || FLUSHED_BY_SERVERS.indexOf(type) >= 0 ? SERVER_BUFFER_BYTES : bytes;
    }
  }

  /** Delivers no further message until {@link #resume}. */
  public void pause() {
    paused = true;
  }

  /** Delivers what has waited, before it returns unless it is called from a handler. */
  public void resume() {
    paused = false;
    if (!delivering) {
      deliverUnread();
    }
  }

  /** Sends what is buffered and closes. {@link Handler#closed} follows, later. */
  public void close() {
    if (!closed) {
      closed = true;
      sendBuffered();
      link.close();
    }
  }

  private void sendBuffered() {
    if (buffered != null && buffered.size() > 0) {
      outbox.send(buffered.array(), 0, buffered.size());
      buffered.truncate(0);
    }
  }

  private void deliverUnread() {
    boolean ends = endUntold && handler.wantsRest();
    endUntold &= !ends;
    ending |= ends;
    unreadFrom += deliver(unread.array(), unreadFrom, unread.size() - unreadFrom);
    int left = unread.size() - unreadFrom;
    if (unreadFrom > 0 && unreadFrom >= left) {
      byte[] bytes = unread.array();
      if (bytes.length > KEPT_BUFFER_BYTES) {
        unread = new ByteWriter(left);
      }
      unread.truncate(0);
      unread.raw(bytes, unreadFrom, left);
      unreadFrom = 0;
    }
    throttle();
    if (ends && !closed) {
      handler.inputEnded();
    }
  }

  private void throttle() {
    boolean wanted = !paused || unread.size() - unreadFrom < READ_AHEAD_BYTES;
    if (wanted != reading && !closed) {
      reading = wanted;
      link.reading(wanted);
    }
  }

  /** Hands over whole messages, and returns the bytes used. */
  private int deliver(byte[] bytes, int offset, int length) {
    int used = 0;
    delivering = true;
    try {
      while ((!paused || ending) && !closed && used < length) {
        int size = deliverOne(bytes, offset + used, length - used);
        if (size == 0) {
          break;
        }
        used += size;
      }
    } catch (Failure malformed) {
      fail(malformed);
    } finally {
      delivering = false;
    }
    return closed ? length : used;
  }

  private void fail(Throwable cause) {
    handler.violated(Failure.describe(cause));
    close();
  }

  private int deliverOne(byte[] bytes, int offset, int available) {
    if (missingBytes > 0) {
      int part = Math.min(missingBytes, available);
      missingBytes -= part;
      handler.message(new Frame(bytes, offset, part));
      return part;
    }
    if (tlsAnswer != null) {
      Consumer<Boolean> answer = tlsAnswer;
      tlsAnswer = null;
      if (available > 1 || (bytes[offset] != 'S' && bytes[offset] != 'N')) {
        throw Failure.badInput("invalid answer to the request for TLS");
      }
      answer.accept(bytes[offset] == 'S');
      return 1;
    }
    Consumer<Startup> receiver = startup;
    if (receiver != null && bytes[offset] == TLS_HANDSHAKE) {
      startup = null;
      tlsGreeting = Arrays.copyOfRange(bytes, offset, offset + available);
      receiver.accept(Startup.DirectTls.BEGUN);
      return available;
    }
    int typeBytes = receiver == null ? 1 : 0;
    if (available < typeBytes + Integer.BYTES) {
      return 0;
    }
    int size = new ByteReader(bytes, offset + typeBytes, Integer.BYTES).int32();
    checkSize(size, receiver == null ? Math.max(limit, limitInParts) : MAX_STARTUP_BYTES);
    if (size > available - typeBytes) {
      if (receiver == null && size > limit) {
        missingBytes = size + 1 - available;
        handler.message(new Frame(bytes, offset, available));
        return available;
      }
      return 0;
    }
    if (receiver == null) {
      handler.message(new Frame(bytes, offset, size + 1));
      return size + 1;
    }
    startup = null;
    Startup packet =
        Startup.parse(new ByteReader(bytes, offset + Integer.BYTES, size - Integer.BYTES));
    if (packet instanceof Startup.Encrypt && available > size) {
      throw Failure.badInput("received unencrypted data after the request to encrypt");
    }
    receiver.accept(packet);
    return size;
  }

  private static void checkSize(int size, int most) {
    if (size < Integer.BYTES) {
      throw Failure.badInput("invalid message length " + size);
    }
    if (size > most) {
      throw Failure.badInput(
          "a message of " + size + " bytes is over the limit of " + most + " bytes");
    }
  }

  private final class Input implements Link.Receiver {
    @Override
    public void received(byte[] bytes, int offset, int length) {
      if (closed) {
        return;
      }
      if (unread.size() == 0) {
        int used = deliver(bytes, offset, length);
        unread.raw(bytes, offset + used, length - used);
        throttle();
      } else {
        unread.raw(bytes, offset, length);
        deliverUnread();
      }
    }

    @Override
    public void drained() {
      outbox.advance();
      handler.drained();
    }

    @Override
    public void inputEnded() {
      endUntold = true;
      // The first write to a peer that has left succeeds.
      undelivered -= peerDone ? 0 : SERVER_BUFFER_BYTES;
      peerDone = true;
      deliverUnread();
    }

    @Override
    public void closed() {
      ending = handler.wantsRest();
      if (ending) {
        deliverUnread();
      }
      closed = true;
      outbox.clear();
      handler.closed();
    }
  }
}
