package reprise.postgres.proxy;

import java.util.function.Consumer;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.server.Pipe;

/**
 * Keeps a write that goes as a Query in one transaction with its probes, all in one round trip.
 * Outside a block that takes a block of the gateway's own, which neither the client nor the capture
 * sees.
 */
final class WriteBlock {
  private static final Frontend ROLLBACK = new Frontend.Query("ROLLBACK");

  private final Tap tap;
  private final boolean own;

  WriteBlock(Tap tap) {
    this.tap = tap;
    own = !tap.diary.inBlock;
  }

  void begin(Consumer<Frame> failed) {
    // The server answers the flight in parts, and each would wake the client.
    tap.bufferReplies();
    if (own) {
      tap.probes.begin(failed);
    }
  }

  /**
   * The server skips all up to a Sync behind a failed write's probe. The COMMIT behind that rolls
   * back, so the session is never idle in the block.
   */
  void end() {
    tap.diary.syncing();
    if (own) {
      tap.pipe.send(Frontend.Signal.SYNC, Pipe.UNHEARD);
      tap.probes.commit(error -> tap.ready(Tap.OWN_SYNC, error));
    }
    tap.pipe.send(Frontend.Signal.SYNC, this::synced);
  }

  private void synced(Frame reply) {
    if (reply.type() != 'Z') {
      return;
    }
    if (own && tap.pipe.status() != 'I') {
      tap.pipe.send(ROLLBACK, this::synced);
    } else {
      tap.ready(Tap.OWN_SYNC, reply);
    }
  }
}
