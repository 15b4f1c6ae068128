package reprise.postgres.gateway.record;

import java.util.function.Consumer;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.connection.Pipe;

/**
 * Keeps a write that goes as a Query in one transaction with its probes, all in one round trip.
 * Outside a block that takes a block of the gateway's own, which neither the client nor the capture
 * sees.
 */
final class WriteBlock {
  private static final Frontend ROLLBACK = new Frontend.Query("ROLLBACK");

  private final SessionRecorder recorder;
  private final boolean own;

  WriteBlock(SessionRecorder recorder) {
    this.recorder = recorder;
    own = !recorder.sessionLog.inBlock;
  }

  void begin(Consumer<Frame> failed) {
    // The server answers the flight in parts, and each would wake the client.
    recorder.bufferReplies();
    if (own) {
      recorder.probes.begin(failed);
    }
  }

  /**
   * Call it right ahead of the Query. A pooler waits for ever for the answer to one that the server
   * has skipped. Behind a Sync it is refused instead, since its block has failed.
   */
  void keepFromBeingSkipped() {
    if (recorder.recording.hazards.pooled() && !own) {
      recorder.pipe.send(Frontend.Signal.SYNC, Pipe.UNHEARD);
    }
  }

  /**
   * The server skips all up to a Sync behind a failed write's probe. The COMMIT behind that rolls
   * back, so the session is never idle in the block.
   */
  void end() {
    recorder.sessionLog.syncing();
    if (own) {
      recorder.pipe.send(Frontend.Signal.SYNC, Pipe.UNHEARD);
      recorder.probes.commit(error -> recorder.ready(SessionRecorder.OWN_SYNC, error));
    }
    recorder.pipe.send(Frontend.Signal.SYNC, this::synced);
  }

  private void synced(Frame reply) {
    if (reply.type() != 'Z') {
      return;
    }
    if (own && recorder.pipe.status() != 'I') {
      recorder.pipe.send(ROLLBACK, this::synced);
    } else {
      recorder.ready(SessionRecorder.OWN_SYNC, reply);
    }
  }
}
