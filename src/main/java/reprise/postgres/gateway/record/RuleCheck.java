package reprise.postgres.gateway.record;

import java.util.List;
import java.util.stream.IntStream;
import reprise.pgwire.Frontend;
import reprise.postgres.gateway.statement.SimpleQuery;
import reprise.postgres.gateway.wire.OutgoingMessage;

/**
 * Looks for new rules that return rows, ahead of a Query whose writes can have no block, and again
 * ahead of each later write. Those go as extended messages, for which the server drops such rows.
 */
final class RuleCheck {
  static final String FAILED =
      "behind a pooler, a simple query's write may have met a new rule that returns rows";
  private static final OutgoingMessage FLUSH =
      new OutgoingMessage(Frontend.Signal.FLUSH, OutgoingMessage.Audience.PROXY);

  private final SessionRecorder recorder;
  private final boolean needed;
  private int checkedPart = -1;
  private boolean passed;

  RuleCheck(SessionRecorder recorder, SimpleQuery query) {
    this.recorder = recorder;
    needed =
        !recorder.mayOpenBlock()
            && IntStream.range(0, query.parts.size())
                .anyMatch(
                    part -> recorder.recording.shapes.of(query.readAhead(part)).mayMeetRules());
    passed = !needed;
  }

  boolean isDue(int part, ProbedExecution next) {
    return needed
        && recorder.recording.planned != 0
        && part != checkedPart
        && (part == 0 || next.shape.mayMeetRules());
  }

  /** Ask once all is answered. */
  boolean hasPassed() {
    return passed;
  }

  /**
   * Returns what must follow. A write takes its locks ahead, and so keeps new rules out.
   *
   * @param offset as in {@link OutgoingMessage}
   */
  List<OutgoingMessage> send(int part, int offset, ProbedExecution next) {
    checkedPart = part;
    passed = false;
    var own =
        new OutgoingMessage(
            SessionRecorder.OWN_SYNC.frame(), OutgoingMessage.Audience.PROXY, offset, false);
    boolean writes = next.shape.mayMeetRules();
    if (writes) {
      next.lockTables(own);
    }
    recorder.probes.noOtherAnswers(
        recorder.recording.hazards.answering(), next.failed(own), none -> passed = none);
    return List.of(writes ? FLUSH : SessionRecorder.OWN_SYNC);
  }
}
