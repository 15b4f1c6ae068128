package reprise.postgres.gateway.proxy;

import org.jspecify.annotations.Nullable;
import reprise.pgwire.Frame;
import reprise.postgres.connection.Pipe;
import reprise.postgres.gateway.probe.Loss;
import reprise.postgres.gateway.record.SessionMemory;
import reprise.postgres.gateway.record.SessionRecorder;
import reprise.postgres.gateway.statement.SimpleQuery;
import reprise.postgres.gateway.wire.Pipeline;
import reprise.postgres.gateway.wire.UnsentMessages;

/** Tells whether a recorder can take a client's next message, once that has been screened. */
final class Admission {
  private static final Loss FORGOTTEN =
      Loss.unrecordable(
          "a client ran a prepared statement that did not fit in the gateway's heap: raise its"
              + " heap_mib");
  private static final Loss UNSYNCED =
      Loss.unrecordable(
          "a client sent a simple query or a fast-path call with no Sync behind a pipeline");

  private Admission() {}

  /** Why it never can, if so. */
  static @Nullable Loss obstacle(
      SessionRecorder recorder, MessageScreen screening, SessionMemory memory, Frame next) {
    Loss screened = screening.obstacle();
    if (screened != null) {
      return screened;
    }
    if (memory.hasForgotten(next)) {
      return FORGOTTEN;
    }
    return meetsAnImplicitBlock(recorder, next.type(), screening.query()) ? UNSYNCED : null;
  }

  /** Whether it can now. */
  static boolean isDue(SessionRecorder recorder, Frame next, UnsentMessages waiting) {
    return (!recorder.isRestating() && recorder.batch.admits(next))
        || (recorder.isReadyFor(next.type()) && knowsSequel(recorder, next, waiting));
  }

  /**
   * No probe may begin a {@link Pipeline} that the client would not begin at once. So a Bind waits
   * for the client's next message, without which the server would not answer it either.
   */
  private static boolean knowsSequel(SessionRecorder recorder, Frame next, UnsentMessages waiting) {
    if (next.type() != 'B' || !recorder.probeWouldBeginPipeline() || recorder.pipe.isCopyingIn()) {
      return true;
    }
    UnsentMessages.Sequel sequel = waiting.afterBind();
    recorder.bindsForLater = sequel == UnsentMessages.Sequel.OTHER;
    return sequel != UnsentMessages.Sequel.UNKNOWN;
  }

  /** Whether the recorder would end the client's block. */
  private static boolean meetsAnImplicitBlock(
      SessionRecorder recorder, char type, @Nullable SimpleQuery query) {
    Pipe pipe = recorder.pipe;
    if ((type != 'Q' && type != 'F')
        || !recorder.reported.isAtLeast(18)
        || !recorder.isReadyFor(type)
        || pipe.isSkipping()
        || recorder.sessionLog.inBlock) {
      return false;
    }
    return query == null
        ? type == 'F' && !pipe.isSettled()
        : recorder.pipeline.hasBegun() && query.mayLeaveABlockOpen();
  }
}
