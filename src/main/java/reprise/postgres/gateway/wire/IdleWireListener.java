package reprise.postgres.gateway.wire;

import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.pgwire.Frame;
import reprise.pgwire.Wire;

/** Watches a wire on which no message is due. */
public final class IdleWireListener implements Wire.Handler {
  public final CompletableFuture<Done> gone = new CompletableFuture<>();

  @Override
  public void message(Frame frame) {}

  @Override
  public void violated(String why) {}

  @Override
  public void closed() {
    gone.complete(Done.DONE);
  }
}
