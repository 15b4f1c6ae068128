package reprise.postgres.gateway.wire;

import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.connection.Pipe;

/**
 * A cancel for work that the gateway has partly held back. The server ignores one that comes while
 * it waits for the next part. So nothing is sent until the server has had the cancel, and if that
 * has hit nothing, the next part fails in its place.
 */
public final class PendingCancel {
  public static final String CANCELED = "57014";
  private static final Frame ERROR =
      OutgoingMessage.frameOf(
          Backend.Report.error(CANCELED, "canceling statement due to user request"));

  /** No such statement exists. Its name tells a reader of the server's log what happened. */
  private static final Frontend FAILS = new Frontend.Describe(false, "canceled by its client");

  private final Pipe pipe;
  private int onTheirWay;
  private boolean due;

  public PendingCancel(Pipe pipe) {
    this.pipe = pipe;
  }

  /** {@code byClient} is false for one that is meant only for the statement that is running. */
  public void sent(boolean byClient) {
    onTheirWay++;
    due |= byClient;
  }

  public void arrived() {
    onTheirWay--;
  }

  public boolean isOnItsWay() {
    return onTheirWay > 0;
  }

  /** A cancel has hit a question of the gateway's own, and was meant for what waits behind that. */
  public void misdirected() {
    due = true;
  }

  /** Takes an error from the server that its client gets. */
  public void observe(Backend.Report error) {
    due &= !error.sqlState().equals(CANCELED);
  }

  /** Takes a notice. A commit that waits for a standby uses a cancel up, and succeeds. */
  public void noticed(Backend.Report notice) {
    due &= !"SyncRepWaitForLSN".equals(notice.fields().get('R'));
  }

  /** Nothing is held back any more, so it came too late. */
  public void lapse() {
    due = false;
  }

  /** Whether the cancel falls on this message, which is about to go. */
  public boolean strikes(Frame next) {
    return due && "PBEQF".indexOf(next.type()) >= 0 && !pipe.isSkipping();
  }

  /**
   * Fails the transaction as a cancel does. The server then skips all up to a Sync, so one must go
   * in place of a Query.
   */
  public void fail(Pipe.Listener error) {
    due = false;
    pipe.send(FAILS, _ -> error.reply(ERROR));
  }
}
