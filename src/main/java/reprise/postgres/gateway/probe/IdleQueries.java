package reprise.postgres.gateway.probe;

import java.util.List;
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
    return endWith(Frontend.Signal.SYNC, _ -> {});
  }

  /**
   * Asks what may be no PostgreSQL server, and so take only a Query. But that would drop an unnamed
   * statement.
   */
  public CompletableFuture<Done> askAnyServer(
      String sql, boolean hasUnnamedStatement, Consumer<Frame> replies) {
    asking = true;
    Consumer<Frame> heard =
        replies.andThen(
            reply -> {
              if (reply.type() == 'E') {
                failed(reply);
              }
            });
    if (!hasUnnamedStatement) {
      return endWith(new Frontend.Query(sql), heard);
    }
    String name = Probes.PORTAL;
    List.<Frontend>of(
            new Frontend.Close(false, name),
            new Frontend.Parse(name, sql, List.of()),
            new Frontend.Bind(name, name, List.of(), List.of(), List.of()),
            new Frontend.Execute(name, 0),
            new Frontend.Close(false, name))
        .forEach(message -> pipe.send(message, Pipe.muted(heard)));
    return endWith(Frontend.Signal.SYNC, heard);
  }

  private CompletableFuture<Done> endWith(Frontend last, Consumer<Frame> replies) {
    var answered = new CompletableFuture<Done>();
    pipe.send(
        last,
        Pipe.muted(
            reply -> {
              replies.accept(reply);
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
