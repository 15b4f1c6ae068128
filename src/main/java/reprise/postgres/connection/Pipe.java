package reprise.postgres.connection;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Wire;

/**
 * A started connection to a server, which passes each reply to whoever sent its request. It follows
 * the server's rules: after an error, requests are skipped up to the next Sync, and a Sync during
 * COPY FROM is ignored.
 */
public final class Pipe {
  /** PostgreSQL's own limit. */
  public static final int MAX_MESSAGE_BYTES = 1 << 30;

  public static final Listener UNHEARD = muted(_ -> {});

  /** Takes the replies to one request, its error included. */
  public interface Listener {
    void reply(Frame frame);

    /** The server will not answer, because an earlier request failed. */
    default void skipped() {}

    /** Takes a later part of a large row. */
    default void rest(Frame part) {}

    /** Whether the notices that come while the server works on the request are dropped. */
    default boolean mutesNotices() {
      return false;
    }
  }

  private record Muted(Consumer<Frame> replies) implements Listener {
    @Override
    public void reply(Frame frame) {
      replies.accept(frame);
    }

    @Override
    public boolean mutesNotices() {
      return true;
    }
  }

  private record Awaited(char type, Listener listener) {
    boolean endsInReady() {
      return type == 'S' || type == 'Q' || type == 'F';
    }

    boolean endsCopy() {
      return type == 'c' || type == 'f';
    }

    boolean endsWith(char reply) {
      return endsInReady() ? reply == 'Z' : "123TnCsIE".indexOf(reply) >= 0;
    }
  }

  private final Wire wire;
  private final Listener unasked;
  private final ArrayDeque<Awaited> awaited = new ArrayDeque<>();
  private int readiesDue;
  private long readiesAsked;
  private boolean unsynced;
  private boolean skipping;
  private boolean copyingIn;
  private char status = 'I';

  /** {@code unasked} gets notices, notifications and whatever else no request waits for. */
  public Pipe(Wire wire, Listener unasked) {
    this.wire = wire;
    this.unasked = unasked;
  }

  /** For a request of Reprise's own, whose notices concern nobody. */
  public static Listener muted(Consumer<Frame> replies) {
    return new Muted(replies);
  }

  public void send(Frontend message, Listener listener) {
    wire.send(message);
    sent(message.type(), listener);
  }

  public void send(Frame frame, Listener listener) {
    wire.forward(frame);
    sent(frame.type(), listener);
  }

  public void flush() {
    wire.send(Frontend.Signal.FLUSH);
  }

  /** Takes a message from the server. */
  public void received(Frame frame) {
    char type = frame.type();
    while (!awaited.isEmpty() && awaited.getFirst().endsCopy()) {
      awaited.removeFirst();
    }
    Awaited first = awaited.peekFirst();
    if (type == 'N' && first != null && first.listener.mutesNotices()) {
      return;
    }
    if (type == 'Z') {
      status = (char) frame.body().int8();
    }
    if (first == null || "NAS".indexOf(type) >= 0 || (type == 'Z' && !first.endsInReady())) {
      skipping &= type != 'Z';
      unasked.reply(frame);
      return;
    }
    if (first.endsWith(type)) {
      awaited.removeFirst();
      readiesDue -= first.endsInReady() ? 1 : 0;
    }
    if (type == 'G') {
      beginCopy();
    } else if (type == 'E') {
      copyingIn = false;
      skipping |= !first.endsInReady() && readiesDue == 0;
    }
    int doomed = type == 'E' && !first.endsInReady() ? untilSync() : 0;
    first.listener.reply(frame);
    for (int i = 0; i < doomed; i++) {
      Awaited next = awaited.removeFirst();
      readiesDue -= next.endsInReady() ? 1 : 0;
      next.listener.skipped();
    }
  }

  /** As {@link Listener#rest}, after the row's first part was {@link #received}. */
  public void receivedRest(Frame part) {
    if (!awaited.isEmpty()) {
      awaited.getFirst().listener.rest(part);
    }
  }

  /** Whether the next reply is to a {@link #muted} request. */
  public boolean awaitsOwnReply() {
    return nextListener() instanceof Muted;
  }

  /** Whether a notice would be dropped now. */
  public boolean mutesNotices() {
    Listener next = nextListener();
    return next != null && next.mutesNotices();
  }

  /** I, T or E, as of the last ReadyForQuery. */
  public char status() {
    return status;
  }

  /** Whether no transaction is open, and nothing is under way that could open one. */
  public boolean isIdle() {
    return status == 'I' && isSettled();
  }

  /** Whether every request but a Close was followed by a Sync, and that was answered. */
  public boolean isSettled() {
    return !unsynced && !skipping && readiesDue == 0;
  }

  /** Whether no reply is due. */
  public boolean isAnswered() {
    return nextListener() == null;
  }

  public boolean awaitsReady() {
    return readiesDue > 0;
  }

  public int readiesDue() {
    return readiesDue;
  }

  /** How many Syncs and Queries have been sent. */
  public long readiesAsked() {
    return readiesAsked;
  }

  public boolean isSkipping() {
    return skipping;
  }

  public boolean isCopyingIn() {
    return copyingIn;
  }

  private @Nullable Listener nextListener() {
    for (Awaited request : awaited) {
      if (!request.endsCopy()) {
        return request.listener;
      }
    }
    return null;
  }

  private void sent(char type, Listener listener) {
    var request = new Awaited(type, listener);
    if ("HdX".indexOf(type) >= 0 || (copyingIn && type == 'S')) {
      return;
    }
    if (request.endsCopy()) {
      if (!copyingIn && !awaited.isEmpty()) {
        awaited.addLast(request);
      }
      copyingIn = false;
    } else if (skipping && type != 'S') {
      listener.skipped();
    } else {
      skipping = false;
      // A Close begins no transaction.
      unsynced = type == 'C' ? unsynced : !request.endsInReady();
      readiesDue += request.endsInReady() ? 1 : 0;
      readiesAsked += request.endsInReady() ? 1 : 0;
      awaited.addLast(request);
    }
  }

  private int untilSync() {
    int count = 0;
    for (Awaited request : awaited) {
      if (request.type == 'S') {
        return count;
      }
      count++;
    }
    skipping = true;
    return count;
  }

  /** Forgets the Syncs that were sent ahead of the COPY's end. */
  private void beginCopy() {
    Iterator<Awaited> later = awaited.iterator();
    boolean extended = !later.next().endsInReady();
    while (later.hasNext()) {
      Awaited request = later.next();
      if (request.endsCopy()) {
        later.remove();
        return;
      }
      if (request.type == 'S') {
        later.remove();
        readiesDue--;
        unsynced |= extended;
      }
    }
    copyingIn = true;
  }
}
