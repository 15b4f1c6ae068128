package reprise.postgres.gateway.record;

import java.util.List;
import java.util.stream.IntStream;
import reprise.postgres.gateway.statement.SimpleQuery;
import reprise.postgres.gateway.wire.OutgoingMessage;

/**
 * Looks for new rules that return rows, ahead of a Query's writes that can have no block. Those go
 * as extended messages, for which the server drops such rows.
 */
final class RuleCheck {
  static final String FAILED =
      "behind a pooler, a simple query's write may have met a new rule that returns rows";

  private final SessionRecorder recorder;
  private boolean due;
  private boolean passed;

  RuleCheck(SessionRecorder recorder, SimpleQuery query) {
    this.recorder = recorder;
    passed =
        recorder.mayOpenBlock()
            || IntStream.range(0, query.parts.size())
                .noneMatch(
                    part -> recorder.recording.shapes.of(query.readAhead(part)).mayMeetRules());
    due = !passed && recorder.recording.planned != 0;
  }

  boolean isDue() {
    return due;
  }

  /** Ask once all is answered. */
  boolean hasPassed() {
    return passed;
  }

  /** Returns what must follow. A first write takes its locks ahead, and so keeps new rules out. */
  List<OutgoingMessage> send(ProbedExecution first) {
    due = false;
    boolean writes = first.shape.mayMeetRules();
    if (writes) {
      first.lockTables(SessionRecorder.OWN_SYNC);
    }
    recorder.probes.noOtherAnswers(
        recorder.recording.hazards.answering(),
        first.failed(SessionRecorder.OWN_SYNC),
        none -> passed = none);
    return writes ? List.of() : List.of(SessionRecorder.OWN_SYNC);
  }
}
