package reprise.postgres.gateway.record;

import java.util.Set;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.postgres.gateway.statement.SimpleQuery;
import reprise.postgres.gateway.wire.OutgoingMessage;

/**
 * A BEGIN that goes as a Query, and is recorded as it is sent. JDBC sends a block's first statement
 * right behind one, and that need not wait for the answer. Only a cancel can fail it, and then that
 * statement commits at its Sync, as its record will say.
 */
final class SimpleBegin {
  private static final Set<String> TEXTS = Set.of("BEGIN", "BEGIN READ ONLY");
  private static final Frame TAG = OutgoingMessage.frameOf(new Backend.CommandComplete("BEGIN"));

  private final SessionRecorder recorder;
  private boolean unanswered;

  SimpleBegin(SessionRecorder recorder) {
    this.recorder = recorder;
  }

  /** Whether the server owes a ReadyForQuery for anything else. */
  boolean awaitsOtherReady() {
    return recorder.pipe.readiesDue() > (unanswered ? 1 : 0);
  }

  /** Returns whether it has taken the query. */
  boolean takes(OutgoingMessage piece, SimpleQuery query) {
    if (!TEXTS.contains(query.whole.text())
        || !recorder.pipe.isIdle()
        || recorder.recording.hazards.pooled()) {
      return false;
    }
    unanswered = true;
    recorder.pipe.send(piece.frame(), reply -> answered(piece, reply));
    recorder.memory.forgetUnnamed();
    new ProbedExecution(recorder, query.statement(0)).assume(TAG);
    recorder.sessionLog.ready('T');
    return true;
  }

  private void answered(OutgoingMessage piece, Frame reply) {
    recorder.show(piece, reply);
    if (reply.type() == 'Z') {
      unanswered = false;
      if (recorder.pipe.isIdle()) {
        recorder.sessionLog.ready('I');
      } else if (recorder.pipe.status() == 'I') {
        recorder.sessionLog.inBlock = false;
      }
    }
  }
}
