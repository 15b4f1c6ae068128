package reprise.postgres.gateway.probe;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import reprise.model.Done;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.connection.Pipe;
import reprise.postgres.gateway.wire.PendingCancel;

/**
 * Asks an idle session's server something, in a transaction of the gateway's own. The client's
 * requests wait meanwhile, so that a cancel which hits the question can still fall on them.
 */
public final class IdleQueries {
  private final Pipe pipe;
  private final Probes probes;
  private final PendingCancel cancel;
  private boolean asking;

  public IdleQueries(Pipe pipe, Probes probes, PendingCancel cancel) {
    this.pipe = pipe;
    this.probes = probes;
    this.cancel = cancel;
  }

  public boolean isAsking() {
    return asking;
  }

  /** {@code probing} sends probes, and is given what takes their errors. */
  public CompletableFuture<Done> ask(Consumer<Consumer<Frame>> probing) {
    asking = true;
    probes.readCommitted(this::failed);
    probing.accept(this::failed);
    var answered = new CompletableFuture<Done>();
    pipe.send(
        Frontend.Signal.SYNC,
        Pipe.muted(
            reply -> {
              if (reply.type() == 'Z') {
                asking = false;
                answered.complete(Done.DONE);
              }
            }));
    return answered;
  }

  /** The session's own timeout has the same code, and may spare the client's statement. */
  private void failed(Frame error) {
    var report = (Backend.Report) Backend.parse(error);
    if (report.sqlState().equals(PendingCancel.CANCELED)
        && String.valueOf(report.fields().get('M')).endsWith("user request")) {
      cancel.misdirected();
    }
  }
}
