package reprise.postgres.proxy;

import java.util.function.Consumer;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;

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
    if (own) {
      tap.probes.begin(failed);
    }
  }

  /** Call it behind a probe, whose error makes the server skip the commit of a failed write. */
  void end() {
    tap.diary.syncing();
    if (own) {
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
