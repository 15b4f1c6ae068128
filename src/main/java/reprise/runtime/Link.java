package reprise.runtime;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLEngine;
import reprise.model.Done;

/** One TCP connection. A partition is silent: only a timeout tells of it. */
public interface Link {
  /** Starts delivery. Nothing is delivered before this call. */
  void receive(Receiver receiver);

  /**
   * Copies the bytes to the send buffer, which is flushed once the loop's ready input has been
   * handled. A closed link drops them.
   */
  void send(byte[] bytes, int offset, int length);

  default void send(byte[] bytes) {
    send(bytes, 0, bytes.length);
  }

  /**
   * False while the send buffer is over its limit. {@link Receiver#drained} tells when it clears.
   */
  boolean writable();

  /** Sets that limit. */
  default void limitUnsent(int bytes) {}

  /** Stops or restarts reading from the socket. Bytes already read may still arrive. */
  void reading(boolean on);

  /**
   * Sends what is buffered in the clear, and all later bytes in both directions through TLS.
   * Completes with the handshake, of which the peer may have sent the part {@code received}.
   */
  CompletableFuture<Done> startTls(SSLEngine engine, byte[] received);

  boolean isLoopback();

  /** The other end's numeric address, if it has one. */
  default Optional<Address> peerAddress() {
    return Optional.empty();
  }

  /**
   * Leaves the link, open or closed, to another loop of the node, and runs {@code arrived} there.
   * It must not be used until then, and its receiver may be called on either loop.
   */
  default void moveTo(Env loop, Runnable arrived) {
    throw new UnsupportedOperationException("only real sockets move between loops");
  }

  /** From now on the end of the peer's output is told by {@link Receiver#inputEnded}. */
  default void allowHalfClose() {}

  /** Sends what is buffered, and then the end of the output. Later bytes are dropped. */
  default void shutdownOutput() {}

  /** Sends what is buffered, then closes. {@link Receiver#closed} follows, later. */
  void close();

  /** Takes a link's input. */
  interface Receiver {
    /** The next bytes, cut anywhere. The array is reused after the call. */
    void received(byte[] bytes, int offset, int length);

    default void drained() {}

    /** The peer sends no more. It may still read. */
    default void inputEnded() {}

    /** Called once, whichever side closed. */
    void closed();
  }
}
