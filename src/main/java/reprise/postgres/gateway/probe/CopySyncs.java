package reprise.postgres.gateway.probe;

import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Wire;
import reprise.postgres.connection.Pipe;

/**
 * The Syncs that a client sends during COPY FROM. The server ignores those that it reads while it
 * copies, and answers those that it reads after an error. Only it knows where the error fell, so
 * their answers are counted up to a marker, and none is taken for that of a later request.
 */
public final class CopySyncs {
  private static final Frontend MARKER = new Frontend.Close(true, Probes.PORTAL);

  private final Pipe pipe;
  private int sent;
  private int answered;
  private boolean counting;

  /** Whether the server would be skipping to the next Sync, but for those around the marker. */
  private boolean skipping;

  public CopySyncs(Pipe pipe) {
    this.pipe = pipe;
  }

  /** Takes each of the client's messages. Returns false if the server would have skipped it. */
  public boolean passes(Frame frame) {
    boolean sync = frame.type() == 'S';
    sent = pipe.isCopyingIn() ? sent + (sync ? 1 : 0) : 0;
    skipping &= !sync;
    return !skipping || frame.type() == 'X';
  }

  /** Call it on any tag. A COPY that succeeds has ignored them all, whatever fails after it. */
  public void succeeded() {
    sent = 0;
  }

  /**
   * Call it on any error.
   *
   * @param simple whether the error ends a simple query, after which nothing is skipped
   * @param ready gets the reply to the Sync that follows the marker
   */
  public void failed(boolean simple, Pipe.Listener ready) {
    if (sent > 0) {
      sent = 0;
      counting = true;
      skipping = !simple && pipe.isSkipping();
      pipe.send(Frontend.Signal.SYNC, Pipe.UNHEARD);
      pipe.send(MARKER, _ -> counting = false);
      pipe.send(Frontend.Signal.SYNC, ready);
    }
  }

  /** Takes a message that no request waits for. Returns whether it answers one of these Syncs. */
  public boolean claims(Frame reply) {
    boolean mine = counting && reply.type() == 'Z';
    if (mine) {
      answered++;
      skipping = false;
    }
    return mine;
  }

  /** Passes those answers on. Call it when the failed request is over. */
  public void answer(Wire client) {
    for (; answered > 0; answered--) {
      client.send(new Backend.Ready(pipe.status()));
    }
  }

  public boolean isSkipping() {
    return skipping;
  }
}
